package broadcast

import "github.com/hillcrest-clearing/quorate/internal/broadcast/local"

// Links describes the speed of this member's links.
type Links = local.Links

// GetLinks returns what this member knows about its links.
func (v View) GetLinks() Links { return v.roles.member.GetLinks() }

package broadcast

import (
	"github.com/hillcrest-clearing/quorate/internal/broadcast/catchup"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

// Links describes the speed of this member's links.
type Links = local.Links

// CopyLimits tells which copies this member must limit as a forwarder.
type CopyLimits = election.CopyLimits

// ReplySize fits the replies to a series of fetches to this member's downlink.
type ReplySize = catchup.ReplySize

// NewMinimalReplySize returns a ReplySize that starts at the smallest size.
func NewMinimalReplySize() ReplySize { return catchup.NewMinimalReplySize() }

// GetLinks returns what this member knows about its links.
func (v View) GetLinks() Links { return v.roles.member.GetLinks() }

// GetCopyLimits returns the limits that follow from this member's lapses of trusted time.
func (v View) GetCopyLimits() CopyLimits { return v.roles.election.GetCopyLimits() }

// HandleReadReply records that the reply to read, from Output.Reads, has byteCount bytes. It has an effect only on slow links.
func (e *Engine) HandleReadReply(now Now, read Read, byteCount int) {
	e.applyInput(now, func() { e.roles.supplier.HandleReadReply(read, byteCount) })
}

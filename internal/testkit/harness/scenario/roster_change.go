package scenario

import (
	"fmt"
	"slices"
)

// The values of RosterChange.Change.
const (
	ReplaceKey   = "replace_key"
	RemoveMember = "remove"
	AddMember    = "add"
)

// RosterChange holds the settings of ChangeRoster.
type RosterChange struct {
	// Change is what the successor does to the event's targets.
	Change string `toml:"change,omitempty"`
	// HasRival applies a second successor at another member at the same time. It differs in a limit.
	HasRival bool `toml:"rival,omitempty"`
}

func (e *Event) validateRosterChange() error {
	changes := []string{ReplaceKey, RemoveMember, AddMember}
	if e.Action == ChangeRoster && !slices.Contains(changes, e.Change) || e.Action != ChangeRoster && e.RosterChange != (RosterChange{}) {
		return fmt.Errorf("change is %q and rival is %t, expected one of %v on %q, and neither on another action",
			e.Change, e.HasRival, changes, ChangeRoster)
	}
	return nil
}

package history

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// RosterChange is the adoption of a successor.
type RosterChange struct {
	// Span runs from the first request to apply it until every member that is not impaired is ready in its epoch.
	Span        timeline.Span
	Epoch       uint64
	MemberCount int
}

// IsChangingRoster reports whether a change of the roster overlaps span.
func (h *History) IsChangingRoster(span timeline.Span) bool {
	return slices.ContainsFunc(h.RosterChanges, func(change RosterChange) bool { return change.Span.Overlaps(span) })
}

// ListMemberCounts returns the size of each roster whose time rounds a member may serve during span.
func (h *History) ListMemberCounts(span timeline.Span) []int {
	counts := []int{h.Setup.MemberCount}
	for _, change := range h.RosterChanges {
		if change.Span.End+h.Setup.MaxRoundAge < span.Start {
			counts = nil
		}
		if change.Span.Start <= span.End {
			counts = append(counts, change.MemberCount)
		}
	}
	return counts
}

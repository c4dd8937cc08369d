package local

import "time"

// GetHandoverTime returns the time from the start of a term in which its relay can settle the links that its predecessor has left.
// It keeps finishers from a reserved lock, so it is short against the maximal lag, however long the timeouts are at a change.
func (m *Member) GetHandoverTime() time.Duration {
	maxLag := m.Roster.ComputeMaxLag()
	return min(max(2*m.GetFinishingTimeout(), maxLag/8), maxLag/4)
}

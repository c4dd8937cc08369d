package local

import "time"

// GetHandoverTime returns the time from the start of a term in which its relay can settle the links that its predecessor has left.
// Finishers wait for at least as long after a lock.
func (m *Member) GetHandoverTime() time.Duration {
	return max(2*m.GetFinishingTimeout(), m.Roster.ComputeMaxLag()/8)
}

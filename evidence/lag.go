package evidence

import "time"

// ComputeMaxLag returns how long a node or a subscriber can lack a delivered link while it counts as live.
func (r *Roster) ComputeMaxLag() time.Duration {
	if r.IsLargeGroup() {
		return min(time.Duration(r.GetMemberCount())*40*time.Millisecond, 10*time.Second)
	}
	return 2500 * time.Millisecond
}

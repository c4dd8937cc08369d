package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// advancingFloor carries the archive's time floor forward on the counter, for a node that has no reference yet.
// A fixed floor would accept sources that have stepped back as soon as their wrong time passes it.
type advancingFloor struct {
	// The true time at the counter value stampAt is at least stamp, a result of Config.GetTimeFloor.
	stamp   evidence.Time
	stampAt time.Duration
	// isViolated is true once the source or a round has been behind the floor. Until then the floor allows for the
	// largest supported drift, so that a fast counter alone cannot make it overtake the true time.
	isViolated bool
}

// getTimeFloor returns a lower bound on the true time at now, or 0.
func (n *Node) getTimeFloor(now time.Duration) evidence.Time {
	stamp := n.config.GetTimeFloor()
	if stamp == 0 || n.trusted.hasReference {
		return stamp
	}
	floor, drift := &n.trusted.floor, NewDrift(MaxDriftPPM)
	if floor.isViolated {
		drift = n.config.Drift
	}
	advanced := Estimate{Earliest: floor.stamp, EarliestAt: floor.stampAt}.Project(now, drift).Earliest
	if floor.stamp == 0 || stamp < floor.stamp || stamp > advanced {
		floor.stamp, floor.stampAt = stamp, now
		return stamp
	}
	if reachesLeap(evidence.Interval{Latest: advanced}, findMonthEnd(floor.stamp)) {
		advanced = advanced.Add(-time.Second)
	}
	return max(stamp, advanced)
}

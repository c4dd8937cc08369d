package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// advancingFloor carries the archive's time floor forward on the counter, for a node that has no envelope yet.
// A fixed floor would accept sources that have stepped back as soon as their wrong time passes it.
type advancingFloor struct {
	// The true time at the counter value stampAt is at least stamp, a result of Config.GetTimeFloor.
	stamp   evidence.Time
	stampAt time.Duration
	// rebootFloor is a time that had passed before the last reboot or suspend, or 0.
	rebootFloor evidence.Time
	// isViolated is true once the source or a round has been behind the floor. Until then the floor allows for the
	// largest supported drift, so that a fast counter alone cannot make it overtake the true time.
	isViolated bool
	// isSourceBehind is true if the source has been behind the floor since it last stepped.
	isSourceBehind bool
}

// compareWithFloor takes the interval of a sample at now, before the track does.
func (n *Node) compareWithFloor(sample evidence.Interval, now time.Duration) {
	if n.trusted.envelope.isSet() {
		return
	}
	isBehind, floor := sample.Latest < n.getTimeFloor(now), &n.trusted.floor
	floor.isSourceBehind = isBehind || floor.isSourceBehind && n.track.run.getEstimate().Project(now, n.config.Drift).Overlaps(sample)
	floor.isViolated = floor.isViolated || isBehind
}

// getTimeFloor returns a lower bound on the true time at now, or 0.
func (n *Node) getTimeFloor(now time.Duration) evidence.Time {
	stamp := n.config.GetTimeFloor()
	if n.trusted.envelope.isSet() {
		return stamp
	}
	if stamp = max(stamp, n.trusted.floor.rebootFloor); stamp == 0 {
		return 0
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

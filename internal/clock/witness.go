package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// anchorRun has a member's anchors since it last restarted, dropped its reference, or saw its source leave its counter's drift bound.
type anchorRun struct {
	counterID uint64
	// estimate is the intersection of the anchors on that member's counter. startedAt is on this node's counter.
	estimate  Estimate
	startedAt time.Duration
}

func (r *anchorRun) addReading(reading *evidence.Reading, now time.Duration, drift Drift) {
	if !reading.HasInterval() {
		return
	}
	anchor := &reading.Anchor
	estimate := NewEstimate(anchor.Interval, anchor.Counter, anchor.Counter)
	common, isContinuous := r.estimate.intersectEstimate(estimate, anchor.Counter, drift)
	if isContinuous && anchor.CounterID == r.counterID {
		r.estimate = common
	} else {
		*r = anchorRun{counterID: anchor.CounterID, estimate: estimate, startedAt: now}
	}
}

// isWitness reports whether reading is counted, and is of another member whose source has followed its counter since witnessSince.
// So that source shares no later jump with this node's.
func (n *Node) isWitness(reading *evidence.Reading) bool {
	return reading.Member != n.config.Self && n.config.Roster.IsCounted(reading) &&
		!reading.HasBadCounter && n.members[reading.Member].anchorRun.startedAt <= n.trusted.witnessSince
}

// checkCounterByWitnesses records a counter fault if f+1 witnesses in a failed round overlap the suspect source and are
// far from the reference. A witness that overlaps both is no evidence for either.
func (n *Node) checkCounterByWitnesses(readings []evidence.Reading, session *session, now time.Duration) {
	if !n.source.isSuspect || !n.trusted.hasReference || !n.hasRecentSample(now) {
		return
	}
	source := session.projectInstant(n.getSourceEstimate(now), n.config.Drift)
	reference := session.projectInstant(n.trusted.reference, n.config.Drift)
	refutesReference := func(reading *evidence.Reading) bool {
		interval := reading.Interval
		return n.isWitness(reading) && interval.Overlaps(source) && n.isJump(computeGap(interval, reference), interval.GetWidth(), now)
	}
	if !n.source.latch.isConfirmed && n.exceedsFaultBound(readings, refutesReference) {
		// One of f+1 witnesses is correct, and none of them saw the jump.
		n.recordCounterFault(now)
	}
}

package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// envelope is an intersection of estimates that never expire. It keeps the whole estimate that gave each bound: a gradual
// fault pushes the opposite bound past the true time before it violates this one. The zero value has no estimate.
type envelope struct {
	earliestOrigin, latestOrigin Estimate
}

func newEnvelope(estimate Estimate) envelope {
	return envelope{earliestOrigin: estimate, latestOrigin: estimate}
}

func (e envelope) isSet() bool { return e != envelope{} }

func (e envelope) getEstimate() Estimate {
	estimate := e.earliestOrigin
	estimate.Latest, estimate.LatestAt = e.latestOrigin.Latest, e.latestOrigin.LatestAt
	return estimate
}

// addEstimate returns the intersection with estimate, or estimate alone if they contradict each other at now.
func (e envelope) addEstimate(estimate Estimate, now time.Duration, drift Drift) envelope {
	current, offered := e.getEstimate().Project(now, drift), estimate.Project(now, drift)
	if !e.isSet() || !current.Overlaps(offered) {
		return newEnvelope(estimate)
	}
	if offered.Earliest > current.Earliest {
		e.earliestOrigin = estimate
	}
	if offered.Latest < current.Latest {
		e.latestOrigin = estimate
	}
	return e
}

// findViolatedOrigin returns the estimate that gave the bound which interval, a time at now, misses.
func (e envelope) findViolatedOrigin(interval evidence.Interval, now time.Duration, drift Drift) Estimate {
	if interval.Earliest > e.latestOrigin.Project(now, drift).Latest {
		return e.latestOrigin
	}
	return e.earliestOrigin
}

func (e envelope) shiftTime(shift time.Duration) envelope {
	return envelope{earliestOrigin: e.earliestOrigin.shiftTime(shift), latestOrigin: e.latestOrigin.shiftTime(shift)}
}

// computeEnvelopeGap returns the distance between interval and the envelope, or 0 if they overlap or there is none.
func (n *Node) computeEnvelopeGap(interval evidence.Interval, now time.Duration) time.Duration {
	if !n.trusted.envelope.isSet() {
		return 0
	}
	return computeGap(interval, n.resolveEnvelope(interval, now).getEstimate().Project(now, n.config.Drift))
}

// missesEnvelope reports whether the source has a recent sample that misses the envelope.
func (n *Node) missesEnvelope(now time.Duration) bool {
	return n.hasRecentSample(now) && n.computeEnvelopeGap(n.getSourceInterval(now), now) > 0
}

// disputesEstimate reports whether this node refuses the group's estimate on its own evidence. If estimate misses
// the envelope, either the counter or more than f sources are faulty, and only the node's source can blame the counter,
// unless the peers' counters exclude that.
func (n *Node) disputesEstimate(estimate Estimate, now time.Duration) bool {
	offered, source, holdover := estimate.Project(now, n.config.Drift), n.getSourceInterval(now), &n.holdover
	if n.computeEnvelopeGap(offered, now) > 0 {
		isSourceCredible := n.hasRecentSample(now) && !holdover.isDisproved() && (!holdover.isCommon || !n.source.isSuspect)
		if !isSourceCredible || computeGap(source, offered) > n.computeEnvelopeGap(source, now) || n.excludesCounterFault(offered, now) {
			return true
		}
	}
	// The drift allowance alone does not end a dispute, nor does a missing or wide sample.
	return n.trusted.isDisputed && n.trusted.envelope.isSet() && n.source.hasEstimate && !holdover.isActive &&
		!n.track.precise.Project(now, n.config.Drift).Overlaps(offered)
}

// addToEnvelope takes an estimate that the node does not dispute. One that misses the envelope replaces it, and all
// evidence that rests on earlier counter values. The holdover keeps the earlier time. The result is false in that case.
func (n *Node) addToEnvelope(estimate Estimate, now time.Duration) bool {
	offered := estimate.Project(now, n.config.Drift)
	resolved, isConsistent := n.resolveEnvelope(offered, now), n.computeEnvelopeGap(offered, now) == 0
	if !isConsistent {
		n.recordCounterFault(resolved.findViolatedOrigin(offered, now, n.config.Drift), offered, now)
		n.dropRounds()
		n.trusted.leapState = leapState{leapAt: findMonthEnd(offered.Earliest)}
		for index := range n.members {
			n.members[index].clock = peerClock{}
		}
	}
	n.trusted.envelope, n.trusted.leapRange = resolved.addEstimate(estimate, now, n.config.Drift), 0
	n.comparison.addEstimate(estimate, now, n.config.Drift)
	return isConsistent
}

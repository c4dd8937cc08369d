package clock

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// peerCounter tracks how far a peer's counter is ahead of this node's. The zero value has no measurement.
type peerCounter struct {
	counterID uint64
	// newest is the measurement that began at measuredAt. hull covers all since the last of the previous period.
	newest, hull offsetRange
	measuredAt   time.Duration
	// isContinuous is true if those are of one counter, and no two faults in turn fit between two of them.
	isContinuous bool
	// steppedUntil is MaxRoundAge after a measurement last missed the previous one by more than the drift bound.
	steppedUntil time.Duration
	// position is the offset in newest that is nearest to its previous value. provenChange sums its changes in this period, so
	// no delay of messages adds to it. After a step it is evidence.MaxCounter, since the delays may hide a part of that.
	position, provenChange time.Duration
}

// getMaxChange bounds the change of the offset in this period.
func (c *peerCounter) getMaxChange() time.Duration { return c.hull.high - c.hull.low }

func (c *peerCounter) getProvenChange() time.Duration { return min(c.provenChange, c.getMaxChange()) }

// counterComparison carries the time forward on n-f counters. So it outlasts a fault of this node's counter, unlike the envelope.
type counterComparison struct {
	// estimate is zero, or the intersection of the adopted estimates, widened by the proven change of each period since.
	// The sum of the maximal changes would admit a lie of one round trip in each period.
	estimate Estimate
	// changes are the maximal changes of the two periods before the one that ends at periodEndsAt.
	changes      [2]time.Duration
	periodEndsAt time.Duration
}

func widenEstimate(estimate Estimate, margin time.Duration) Estimate {
	return offsetRange{low: -margin, high: margin}.subtractFrom(estimate)
}

func (e envelope) addMargin(margin time.Duration) envelope {
	return envelope{earliestOrigin: widenEstimate(e.earliestOrigin, margin), latestOrigin: widenEstimate(e.latestOrigin, margin)}
}

// recordPeerCounter takes two values of a peer's counter: first from after this node's value sentAt, and last from before now.
func (n *Node) recordPeerCounter(peer int, counterID uint64, first, last, sentAt, now time.Duration) {
	counter := &n.members[peer].counter
	previous := *counter
	counter.isContinuous = counter.isContinuous && counterID == counter.counterID && now-counter.measuredAt < n.timing.pongLifetime
	counter.counterID, counter.measuredAt = counterID, sentAt
	// A fault between sentAt and now can invert the two bounds.
	counter.newest = offsetRange{low: min(first-sentAt, last-now), high: max(first-sentAt, last-now)}
	counter.hull = offsetRange{low: min(counter.hull.low, counter.newest.low), high: max(counter.hull.high, counter.newest.high)}
	counter.position = min(max(counter.position, counter.newest.low), counter.newest.high)
	counter.provenChange = min(counter.provenChange+(counter.position-previous.position).Abs(), evidence.MaxCounter)
	gap := max(counter.newest.low-previous.newest.high, previous.newest.low-counter.newest.high, (last-now)-(first-sentAt))
	if counter.isContinuous && gap > 2*n.config.Drift.computeError(now-min(sentAt, previous.measuredAt)) {
		counter.steppedUntil, counter.provenChange = now+n.config.MaxRoundAge, evidence.MaxCounter
	}
}

// widenAfterCounterStep widens the earlier time by a step of this node's counter against n-f others, as far as a sample can hide that.
// Such steps of all machines in turn would otherwise look like a common jump of the sources, when those become precise.
func (n *Node) widenAfterCounterStep(now time.Duration) {
	stepCount, maxStep := 0, time.Duration(0)
	for index := range n.members {
		if counter := &n.members[index].counter; now < counter.steppedUntil {
			stepCount, maxStep = stepCount+1, max(maxStep, counter.getMaxChange())
		}
	}
	// A member in holdover already keeps both explanations.
	if stepCount < n.config.Roster.GetAgreementSize() || n.holdover.isActive || !n.trusted.envelope.isSet() || !n.hasRecentSample(now) {
		return
	}
	margin := min(maxStep, n.track.last.GetClaimedWidth())
	n.trusted.envelope, n.track.run = n.trusted.envelope.addMargin(margin), n.track.run.addMargin(margin)
	// The rounds and pongs from before the step would narrow the envelope again.
	n.scheduleCounterTest(now)
	n.dropRounds()
	for index := range n.members {
		n.members[index].clock, n.members[index].counter.steppedUntil = peerClock{}, 0
	}
}

// recordAnchorCounters measures the counters in a large group, whose members have pongs of few peers.
func (n *Node) recordAnchorCounters(round *evidence.Round, session *session, now time.Duration) {
	for index := range round.Readings {
		if reading := &round.Readings[index]; !n.isSmallGroup() && reading.HasInterval() && reading.Member != n.config.Self {
			anchor := reading.Anchor
			n.recordPeerCounter(reading.Member, anchor.CounterID&^flagMask, anchor.Counter, anchor.Counter, session.nonceAt, now)
		}
	}
}

// computeCounterChange returns how far this node's counter has moved against the peers' in the current period, by getChange, or
// evidence.MaxCounter. It omits the f greatest changes: a fault shows at 2f+1 correct peers within two periods, and so at f+1 in one.
func (n *Node) computeCounterChange(getChange func(*peerCounter) time.Duration, now time.Duration) time.Duration {
	var changes []time.Duration
	for index := range n.members {
		if counter := &n.members[index].counter; counter.isContinuous && now-counter.measuredAt < n.timing.pongLifetime {
			changes = append(changes, getChange(counter))
		}
	}
	slices.Sort(changes)
	peerCount := n.config.Roster.GetAgreementSize() - 1
	if peerCount == 0 || len(changes) < peerCount || changes[peerCount-1] > n.config.Roster.Limits.MaxReadingWidth {
		return evidence.MaxCounter
	}
	return changes[peerCount-1]
}

// advanceCounterComparison starts a period once in each MaxRoundAge.
func (n *Node) advanceCounterComparison(now time.Duration) {
	comparison := &n.comparison
	if n.widenAfterCounterStep(now); now < comparison.periodEndsAt {
		return
	}
	change := n.computeCounterChange((*peerCounter).getMaxChange, now)
	if change == evidence.MaxCounter {
		comparison.estimate = Estimate{}
	} else if comparison.estimate != (Estimate{}) {
		comparison.estimate = widenEstimate(comparison.estimate, n.computeCounterChange((*peerCounter).getProvenChange, now))
	}
	comparison.changes, comparison.periodEndsAt = [2]time.Duration{comparison.changes[1], change}, now+n.config.MaxRoundAge
	for index := range n.members {
		counter := &n.members[index].counter
		counter.hull, counter.provenChange, counter.isContinuous = counter.newest, 0, counter.counterID != 0
	}
}

// addEstimate takes an adopted estimate, which can rest on pongs and rounds of the two previous periods.
func (c *counterComparison) addEstimate(estimate Estimate, now time.Duration, drift Drift) {
	c.estimate, _ = c.estimate.intersectEstimate(widenEstimate(estimate, c.changes[0]+c.changes[1]), now, drift)
}

// excludesCounterFault reports whether n-f counters have kept in step too closely for a fault of this
// node's to explain the time offered. After such a fault it can be true until the next measurements.
func (n *Node) excludesCounterFault(offered evidence.Interval, now time.Duration) bool {
	estimate := n.comparison.estimate
	return estimate != Estimate{} && n.trusted.leapRange == 0 &&
		computeGap(estimate.Project(now, n.config.Drift), offered) > n.computeCounterChange((*peerCounter).getMaxChange, now)
}

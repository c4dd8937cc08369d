package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxWidthRatio is how many times wider than the holdover time a sample may be that moves it.
const maxWidthRatio = 8

// offsetRange bounds how far one time is ahead of another.
type offsetRange struct{ low, high time.Duration }

func computeOffsetRange(source, base evidence.Interval) offsetRange {
	return offsetRange{low: time.Duration(source.Earliest - base.Latest), high: time.Duration(source.Latest - base.Earliest)}
}

func (r offsetRange) subtractFrom(estimate Estimate) Estimate {
	estimate.Earliest, estimate.Latest = estimate.Earliest.Add(-r.high), estimate.Latest.Add(-r.low)
	return estimate
}

// getMinMagnitude returns the distance of r from zero.
func (r offsetRange) getMinMagnitude() time.Duration { return max(r.low, -r.high, 0) }

func (r offsetRange) getMaxMagnitude() time.Duration { return max(-r.low, r.high) }

func (r offsetRange) getMidpoint() time.Duration { return r.low/2 + r.high/2 }

// holdover is the state of a member whose source and counter have contradicted each other. It does not guess which is
// wrong. The holdover time is the true time if the counter is right, and a reading covers both that and the source.
// The zero value is no holdover.
type holdover struct {
	isActive bool
	// Before probationEndsAt the fault may continue, and the holdover time is base. From then on the source
	// follows the counter, and the holdover time is the source minus offset, which does not widen.
	base                            Estimate
	offset                          offsetRange
	contradictedAt, probationEndsAt time.Duration
	// isSingleStep is true if the only contradiction of the probation is a step, so that each sample refines offset.
	isSingleStep bool
	// margin widens the readings by the earlier offsets that only the counter's rate has dismissed.
	margin time.Duration
	// leapRange bounds the whole seconds by which leap seconds may have made the holdover time wrong.
	leapRange time.Duration

	// steppedUntil is MaxRoundAge after the last step. isStepUnreported is true until a bundle has shown who shares that.
	steppedUntil     time.Duration
	isStepUnreported bool
	// Until faultyUntil, the last contradiction proves that the member counts among the faulty ones.
	faultyUntil time.Duration
	// isDrifting is true while the centers have drifted at one rate since driftingSince, so that this drift caused the last contradiction.
	isDrifting    bool
	driftingSince time.Duration
	// hasLeftRun is true once the source has contradicted its own samples, and not only the rounds.
	hasLeftRun bool
	// blamesCounter is true if the group's time has left the envelope together with the source.
	blamesCounter bool
	// isCommon is true once a bundle has shown that more than f members had the fault at the same time.
	isCommon bool
	support
	sourceReturn
}

// contradiction is a time, offered, that the counter and earlier evidence exclude.
type contradiction struct {
	// base is the holdover time from before the fault.
	base    Estimate
	offered evidence.Interval
	// age is how long the fault took to show. isStep is true if the violated evidence is so recent that it is unexpired.
	age    time.Duration
	isStep bool
}

func (c *contradiction) setAge(violatedOrigin Estimate, now time.Duration) {
	if !c.isStep {
		c.age = now - violatedOrigin.LatestAt
	}
}

// recordContradiction starts the holdover or its probation, or extends that. The same rate error would recur within it.
func (n *Node) recordContradiction(event contradiction, now time.Duration) {
	holdover, isOnProbation := &n.holdover, n.holdover.isOnProbation(now)
	// A step back to the holdover time ends a fault. After a gap in the samples, it may have ended long ago.
	isOldRepair := holdover.isActive && now-n.track.last.EarliestAt > n.config.MaxRoundAge+2*n.source.pollPeriod &&
		event.base.Project(now, n.config.Drift).Overlaps(event.offered)
	if !holdover.isActive {
		holdover.isActive, holdover.leapRange = true, n.computeLeapRangeSinceSample(now)
		holdover.setOrigin(event, now, n.config.Drift)
	}
	if !isOnProbation {
		holdover.base, holdover.isCommon = event.base, holdover.isCommon && n.source.isSuspect
		n.acceptReturnToLine(event, now)
	}
	holdover.blamesCounter = n.hasBadCounter(now)
	holdover.contradictedAt, holdover.isSingleStep = now, event.isStep && !isOnProbation
	holdover.probationEndsAt = max(holdover.probationEndsAt, now+n.config.MaxRoundAge+2*event.age)
	holdover.faultyUntil = max(holdover.faultyUntil, now+n.config.MaxRoundAge-max(0, event.age-n.source.pollPeriod))
	holdover.isDrifting, holdover.driftingSince = true, now-max(event.age, n.config.MaxRoundAge)/2
	n.restartSourceReturn(event, isOnProbation, now)
	if n.applyAdoptedLeap(now); event.isStep {
		n.resolveHoldoverLeap(event.offered, now)
	}
	if event.isStep && !isOldRepair {
		holdover.steppedUntil, holdover.isStepUnreported = now+n.config.MaxRoundAge, true
	}
}

// extendProbation keeps the holdover time on the counter while the samples are much wider than it. Their centers can move
// far without a contradiction, as those of chronyd do for seconds after a step, and would take the holdover time along.
func (n *Node) extendProbation(sample Sample, now time.Duration) {
	holdover := &n.holdover
	if !holdover.isActive {
		return
	}
	base := n.getHoldoverTime(now)
	maxWidth := maxWidthRatio*base.Project(now, n.config.Drift).GetWidth() + maxOffsetTolerance
	if max(sample.GetClaimedWidth(), n.track.last.GetClaimedWidth()) <= maxWidth {
		return
	}
	holdover.base, holdover.isSingleStep = base, false
	holdover.probationEndsAt = max(holdover.probationEndsAt, now+n.config.MaxRoundAge)
	if sample.GetClaimedWidth() <= maxWidth {
		n.restartSourceReturn(contradiction{}, true, now)
	}
}

// recordCounterFault follows a time of the group, offered, that violates origin and that the source does not dispute.
func (n *Node) recordCounterFault(origin Estimate, offered evidence.Interval, now time.Duration) {
	n.counters.CounterFaults++
	if isKnown := n.holdover.isOnProbation(now) && n.missesEnvelope(now); !isKnown {
		event := contradiction{base: origin, offered: offered}
		if n.holdover.isActive {
			event.base = origin.computeHull(n.getHoldoverTime(now), now, n.config.Drift)
		}
		event.setAge(origin, now)
		n.recordContradiction(event, now)
		// If the violated time is recent, so is the fault. More than f of those show that the sources have moved the group's time.
		n.holdover.isVouched, n.holdover.steppedUntil = true, max(n.holdover.steppedUntil, n.holdover.faultyUntil)
		n.scheduleCounterTest(now)
	}
	// A time that has come back to the holdover time shows that the envelope was wrong.
	n.holdover.blamesCounter = n.hasBadCounter(now) || !n.getHoldoverTime(now).Project(now, n.config.Drift).Overlaps(offered)
}

// updateHoldover follows each sample, round and tick.
func (n *Node) updateHoldover(now time.Duration) {
	holdover, drift := &n.holdover, n.config.Drift
	missesEnvelope := n.missesEnvelope(now)
	if !holdover.isActive && missesEnvelope {
		source, view := n.getSourceInterval(now), n.GetView()
		origin := n.resolveEnvelope(source, now).findViolatedOrigin(source, now, drift)
		event := contradiction{base: origin, offered: source}
		event.isStep = view.hasRound(now) && !view.served.computeInterval(now, drift).Overlaps(source)
		event.setAge(origin, now)
		n.recordContradiction(event, now)
		n.track.run = newEnvelope(n.track.last.Estimate)
	}
	if !holdover.isActive {
		return
	}
	holdover.isDrifting = holdover.isDrifting && holdover.isOnProbation(now) && n.hasRecentSample(now) &&
		n.track.isDrifting && n.track.steadyOrigin.EarliestAt <= holdover.driftingSince
	if !n.hasRecentSample(now) {
		return
	}
	n.applyAdoptedLeap(now)
	holdover.isOutvoted = holdover.isOutvoted && missesEnvelope
	if holdover.isOnProbation(now) {
		n.measureOffset(now)
	}
	n.updateSourceReturn(now)
	// A reboot hides a step of the source, unless the holdover time is then before a time that has passed.
	isRefuted := !holdover.isCommon && !n.trusted.envelope.isSet() &&
		n.getAlternativeTime(now).Project(now, drift).Latest.Add(holdover.leapRange) < n.getTimeFloor(now)
	if isRefuted || !missesEnvelope && !holdover.isOnProbation(now) && holdover.hasCanceledOffset && n.isOffsetNegligible() {
		n.endHoldover()
	}
}

func (n *Node) endHoldover() {
	if !n.holdover.hasCanceledOffset {
		n.trusted.checkpoints = nil
	}
	n.holdover = holdover{}
}

func (n *Node) measureOffset(now time.Duration) {
	// At a later counter value, both would include the drift allowance since the sample.
	holdover, sampledAt := &n.holdover, n.track.last.EarliestAt
	source, base := n.getSourcePosition(now).Project(sampledAt, n.config.Drift), holdover.base.Project(sampledAt, n.config.Drift)
	offset := computeOffsetRange(source, base)
	refined := offsetRange{low: max(offset.low, holdover.offset.low), high: min(offset.high, holdover.offset.high)}
	if holdover.isSingleStep && now > holdover.contradictedAt && refined.low <= refined.high {
		offset = refined
	}
	holdover.offset = offset
}

func (h *holdover) isOnProbation(now time.Duration) bool {
	return h.isActive && now < h.probationEndsAt
}

// hasBadCounter reports whether the node refuses time, and names its counter as the cause.
func (n *Node) hasBadCounter(now time.Duration) bool {
	return n.holdover.blamesCounter && (n.holdover.isDrifting && n.exceedsClaimedError(now) || now < n.holdover.faultyUntil)
}

// getHoldoverTime returns the true time if the counter has had no fault. It requires an active holdover.
func (n *Node) getHoldoverTime(now time.Duration) Estimate {
	if n.holdover.isOnProbation(now) {
		return n.holdover.base
	}
	return n.holdover.offset.subtractFrom(n.getSourcePosition(now))
}

// getSignedEstimate returns the time that this node's readings claim, and whether its holdover lets them count.
func (n *Node) getSignedEstimate(now time.Duration) (Estimate, bool) {
	source, holdover := n.getSourceEstimate(now), &n.holdover
	if !holdover.isActive {
		return source, true
	}
	if holdover.isOutvoted || !holdover.isConfirmed && (holdover.isCommon || !holdover.isVouched) && !n.hasSourceReturned(now) {
		return source, false
	}
	hull := source.computeHull(n.getAlternativeTime(now), now, n.config.Drift)
	width, maxWidth := hull.Project(now, n.config.Drift).GetWidth(), n.config.Roster.Limits.MaxReadingWidth
	switch {
	case width <= maxWidth/2: // The other half is for the delays of the round.
		return hull, true
	case holdover.isConfirmed || holdover.isWitnessed:
		return source, true
	case holdover.hasCanceledOffset && holdover.hasReturnedToLine:
		// The width is the drift allowance of a long outage or slew, and the counter's rate has explained it.
		return offsetRange{low: -maxWidth / 8, high: maxWidth / 8}.subtractFrom(source), true
	case width <= maxWidth:
		return hull, true
	default:
		return source, false
	}
}

// getAlternativeTime returns the holdover time with its margin: where the true time is if the source is wrong.
func (n *Node) getAlternativeTime(now time.Duration) Estimate {
	return offsetRange{low: -n.holdover.margin, high: n.holdover.margin}.subtractFrom(n.getHoldoverTime(now))
}

// dropCounterValues returns what remains of h when the counter's values stop being comparable.
func (h *holdover) dropCounterValues() holdover {
	return holdover{
		isActive: h.isActive, offset: h.offset, margin: h.margin, leapRange: h.leapRange, isStepUnreported: h.isStepUnreported,
		isCommon: h.isCommon, support: h.support,
		sourceReturn: sourceReturn{hasCanceledOffset: h.hasCanceledOffset, hasReturnedToLine: h.hasReturnedToLine},
	}
}

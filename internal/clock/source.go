package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxReturnGap is how close to trusted time a step must bring a suspect source to count as a return. The
// allowance is for trusted time itself, which more than f sources may have pulled away by their uncertainty.
const maxReturnGap = 2 * time.Millisecond

// minUnavailableFailures is the number of failed polls in a row after which a node reports its
// source as unavailable. A stall of the node itself can make the poll that it interrupts time out.
const minUnavailableFailures = 3

// minTooWideSamples is the number of samples in a row that their round trip must make too wide for a
// reading to show it. A stall of the node itself lengthens the round trip of the poll that it interrupts.
const minTooWideSamples = 16

// localSource is what this node knows about its own time source.
type localSource struct {
	// resetAt is the counter value before which samples are void.
	resetAt time.Duration
	// pollPeriod is Config.PollInterval, or more while the source limits the rate of requests.
	pollPeriod time.Duration
	// If hasEstimate, newest and previous are the last two samples.
	newest      Sample
	previous    Estimate
	hasEstimate bool
	// failureCount is the number of polls since the last one that gave a usable sample.
	failureCount int
	// wideCount is the number of samples in a row that exceed MaxReadingWidth.
	wideCount int
	// isSuspect is true if the source contradicts the reference, or latch blocks it.
	isSuspect bool
	sourceHistory
}

// sourceHistory is the part of localSource that outlasts a leap second.
type sourceHistory struct {
	// If hasSampled, sinceStep is the intersection of all samples since the source last stepped. It gives no reading.
	sinceStep  Estimate
	hasSampled bool
	roundTrips roundTripFilter
	// isStepSlow is true while sinceStep has only the samples of slow polls.
	isStepSlow bool
	// announcedStep is the step of UTC in the source's last announcement of a leap second, or 0.
	announcedStep time.Duration
	// deniesLeap is true if, at each month's end since the last adopted round, the source answered
	// and no leap second was announced. It is then compared with the reference without a leap second.
	deniesLeap bool
	latch      latch
}

// HandleSample records an answer of the local source.
func (n *Node) HandleSample(sample Sample, now time.Duration) {
	n.finishLeap(now)
	switch {
	case sample.LatestAt < n.source.resetAt || n.isInLeap(now):
	case sample.isConsistent(now, n.config.Drift):
		n.recordSample(sample, now)
	default:
		n.source.failureCount++
	}
	n.sendDueReadings(now)
	n.advanceState(now)
}

// HandleSourceFailure records a poll of the local source that gave no sample.
func (n *Node) HandleSourceFailure(now time.Duration) {
	n.finishLeap(now)
	n.source.failureCount++
	n.sendDueReadings(now)
	n.advanceState(now)
}

// HandleSourceDenial records that the local source denied access. No poll follows soon, so it is unavailable at once.
func (n *Node) HandleSourceDenial(now time.Duration) {
	n.source.failureCount += minUnavailableFailures
	n.HandleSourceFailure(now)
}

// SetPollPeriod records the current period of the polls, which is at least Config.PollInterval. A sample counts for two periods.
func (n *Node) SetPollPeriod(period time.Duration) { n.source.pollPeriod = period }

func (n *Node) recordSample(sample Sample, now time.Duration) {
	source := &n.source
	previousGap := n.computeSourceGap(now)
	isFirstSample := !source.hasSampled
	if isFirstSample {
		source.sinceStep, source.hasSampled = sample.Estimate, true
	}
	if !source.hasEstimate {
		source.newest, source.hasEstimate = sample, true
	}
	if sample.AnnouncesLeap {
		source.announcedStep = sample.getLeapStep()
	}
	source.previous, source.newest, source.failureCount = source.newest.Estimate, sample, 0
	interval := sample.Project(now, n.config.Drift)
	if source.wideCount++; interval.GetWidth() <= n.config.Roster.Limits.MaxReadingWidth {
		source.wideCount = 0
	}
	expected, expectedAt := source.sinceStep.Project(now, n.config.Drift), max(source.sinceStep.EarliestAt, source.sinceStep.LatestAt)
	sinceStep, isContinuous := source.sinceStep.intersectEstimate(sample.Estimate, now, n.config.Drift)
	source.sinceStep = sinceStep
	// More than f small lies can move trusted time, so their repair may end just outside it. The sample's width allows for that.
	minGap := min(max(previousGap, interval.GetWidth()), maxReturnGap)
	n.updateLeapDenial(expected, interval, minGap, now)
	n.counterCheck.concededDrift.addSample(interval, now, n.config.Drift)
	source.roundTrips.addSample(sample.Estimate)
	switch {
	case !source.latch.isSet:
		source.latch.steps = stepSum{}
	case isContinuous && source.isStepSlow:
		source.latch.steps.offset += time.Duration(getMidpoint(sinceStep.Project(now, n.config.Drift)) - getMidpoint(expected))
	}
	if !isContinuous {
		source.latch.steps.addStep(expected, interval, n.config.Drift.computeError(now-expectedAt))
	}
	wasStepSlow := source.isStepSlow
	source.isStepSlow = source.roundTrips.isSlow() && (wasStepSlow || !isContinuous)
	previousLatch := source.latch
	switch {
	case isContinuous && !source.latch.expectsLeapStep && n.setLatch(previousLatch.getGap()+maxReturnGap, now):
		// The source leaves the reference without a step. The drift allowance must not absorb that once it stops.
		source.latch.isInitial = isFirstSample && n.trusted.hasReference
		source.latch.continueLatch(&previousLatch, wasStepSlow)
	case isContinuous && source.latch.isSet && !source.latch.expectsLeapStep:
		source.latch.updateFit(sample.Estimate, n.trusted.checkpoints, n.config.Drift)
	case isContinuous && previousGap > 0:
	case n.setLatch(minGap, now):
		source.latch.isInitial = isFirstSample && n.trusted.hasReference
		// Without a recent round, the source's own earlier samples measure its jump better than the reference does.
		if n.trusted.hasReference && (previousLatch.isSet || !isContinuous && source.latch.allowance > maxStepSlack) {
			source.latch.steps = previousLatch.steps
		}
	case source.latch.isRepairedByStep(expected, interval, source.announcedStep):
		// The previous sample may overlap this one, and its intersection would keep a part of the offset.
		source.previous = sample.Estimate
		if source.isStepSlow && source.latch.isSet {
			source.latch.restartFit(sample.Estimate)
			source.latch.hasPendingRepair = true
		} else {
			source.latch = latch{}
		}
	default:
		source.latch.restartFit(sample.Estimate)
	}
	if !source.isStepSlow {
		source.latch.resolvePendingRepair(interval)
	}
	if source.latch.isSet {
		isStepBack := previousLatch.isSet && !isContinuous && (interval.Earliest < expected.Earliest) == (previousLatch.getOffset() > 0)
		source.latch.hasSteppedBack = previousLatch.hasSteppedBack || isStepBack
		source.latch.updateRun(sample.Estimate, n.trusted.checkpoints, n.config.Drift)
	}
	if !n.trusted.hasReference && n.computeSourceGap(now) > 0 {
		n.trusted.floor.isViolated = true
	}
	n.updateSuspectState(now)
}

// computeSourceGap returns the distance between the source and the reference, or 0 if they overlap or either is unknown.
func (n *Node) computeSourceGap(now time.Duration) time.Duration {
	if !n.source.hasEstimate || n.counterCheck.isActive {
		return 0
	}
	source := n.getSourceInterval(now)
	if reference, hasReference := n.getSourceReference(source, now); hasReference {
		return computeGap(source, reference)
	}
	return 0
}

// getSourceReference returns the reference with which source, the interval of the local source at now, is compared.
func (n *Node) getSourceReference(source evidence.Interval, now time.Duration) (evidence.Interval, bool) {
	if n.isLeapDenied() {
		// The middle of the widened reference selects the interval without a leap second.
		return n.getReference(n.trusted.reference.Project(now, n.config.Drift), now)
	}
	return n.getReference(source, now)
}

func (n *Node) updateSuspectState(now time.Duration) {
	if dispute := &n.trusted.rateDispute; now-dispute.contradictedAt > n.timing.readingLifetime {
		dispute.hasRecentRound = false
	}
	wasSuspect := n.source.isSuspect
	isBlocked := n.source.latch.isBlocking(n.getSourceInterval(now), n.source.newest.GetClaimedWidth(), now, n.config.Drift)
	awaitsUsualPoll := wasSuspect && n.source.latch.isSet && n.source.roundTrips.isSlow()
	n.source.isSuspect = isBlocked || awaitsUsualPoll || n.computeSourceGap(now) > 0
	if n.source.isSuspect && !wasSuspect {
		n.scheduleCounterTest(now)
	}
}

func (n *Node) getSourceInterval(now time.Duration) evidence.Interval {
	return n.getSourceEstimate(now).Project(now, n.config.Drift)
}

// getSourceEstimate returns the newest sample, intersected with the previous one if that is at most two poll intervals old.
func (n *Node) getSourceEstimate(now time.Duration) Estimate {
	if now-n.source.previous.LatestAt > 2*n.config.PollInterval {
		return n.source.newest.Estimate
	}
	estimate, _ := n.source.previous.intersectEstimate(n.source.newest.Estimate, now, n.config.Drift)
	return estimate
}

// hasRecentSample reports whether the newest sample is at most two poll periods old.
func (n *Node) hasRecentSample(now time.Duration) bool {
	return n.source.hasEstimate && now-n.source.newest.EarliestAt <= 2*n.source.pollPeriod
}

func (n *Node) getSourceState(now time.Duration) evidence.SourceState {
	source, hasSample := &n.source, n.hasRecentSample(now)
	switch {
	case !hasSample && source.failureCount >= minUnavailableFailures:
		return evidence.SourceUnavailable
	case !hasSample, n.isInLeap(now):
		return evidence.SourcePending
	case source.newest.isVoidedByLeap(source.newest.Project(now, n.config.Drift)):
		return evidence.SourcePending
	case source.isSuspect:
		return evidence.SourceSuspect
	case n.isWidenedByHost(now):
		return evidence.SourcePending
	default:
		return evidence.SourceValid
	}
}

// isWidenedByHost reports whether the source is too wide for a reading, but neither by its own claim nor persistently.
func (n *Node) isWidenedByHost(now time.Duration) bool {
	maxWidth := n.config.Roster.Limits.MaxReadingWidth
	return n.getSourceInterval(now).GetWidth() > maxWidth &&
		n.source.newest.GetClaimedWidth() <= maxWidth && n.source.wideCount < minTooWideSamples
}

// takeReading returns this node's unsigned reading for the instant that session brackets.
func (n *Node) takeReading(session *session, now time.Duration) evidence.Reading {
	reading := evidence.Reading{
		Member: n.config.Self, State: n.getSourceState(now),
		AnnouncesLeap: n.source.newest.AnnouncesLeap, HasBadCounter: n.reportsBadCounter(),
	}
	if !reading.HasInterval() {
		return reading
	}
	estimate := n.getSourceEstimate(now)
	interval, atNow := session.projectInstant(estimate, n.config.Drift), estimate.Project(now, n.config.Drift)
	if !interval.IsInReadingRange() || !atNow.IsInReadingRange() {
		reading.State = evidence.SourceUnavailable
		return reading
	}
	reading.Interval, reading.Anchor = interval, evidence.Anchor{CounterID: n.counterID, Counter: now, Interval: atNow}
	if interval.Latest < session.floor {
		reading.State = evidence.SourceSuspect
	}
	return reading
}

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
	// sinceStep is the intersection of all samples since the source last stepped. It only detects the next step.
	sinceStep Estimate
	// failureCount is the number of polls since the last one that gave a usable sample.
	failureCount int
	// isSuspect is true if the source contradicts trusted time, or isLatched.
	isSuspect bool
	// isLatched is true if the source stepped away from trusted time. It then stays suspect until it steps
	// back or agrees with a new round. Otherwise the drift allowance would absorb a common jump in time.
	isLatched bool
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
	if !source.hasEstimate {
		source.newest, source.sinceStep, source.hasEstimate = sample, sample.Estimate, true
	}
	previousGap := n.computeSourceGap(now)
	source.previous, source.newest, source.failureCount = source.newest.Estimate, sample, 0
	sinceStep, isContinuous := source.sinceStep.intersectEstimate(sample.Estimate, now, n.config.Drift)
	if !isContinuous {
		// More than f small lies can move trusted time, so their repair may end just outside it. The sample's width allows for that.
		allowance := max(previousGap, sample.Project(now, n.config.Drift).GetWidth())
		source.isLatched = n.computeSourceGap(now) >= min(allowance, maxReturnGap)
	}
	source.sinceStep = sinceStep
	n.updateSuspectState(now)
}

// computeSourceGap returns the distance between the source and trusted time, or 0 if they overlap or either is unknown.
func (n *Node) computeSourceGap(now time.Duration) time.Duration {
	if !n.source.hasEstimate || !n.trusted.hasReference || n.counterCheck.isActive {
		return 0
	}
	source, trusted := n.getSourceEstimate(now).Project(now, n.config.Drift), n.trusted.reference.Project(now, n.config.Drift)
	return time.Duration(max(0, source.Earliest-trusted.Latest, trusted.Earliest-source.Latest))
}

func (n *Node) updateSuspectState(now time.Duration) {
	wasSuspect := n.source.isSuspect
	n.source.isSuspect = n.source.isLatched || n.computeSourceGap(now) > 0
	if n.source.isSuspect && !wasSuspect {
		// A counter that stopped looks like a source that jumped. Only a round tells them apart.
		n.schedule.openAt = min(n.schedule.openAt, now+n.drawTakeoverDelay())
	}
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
	case source.newest.AnnouncesLeap && reachesLeap(source.newest.Project(now, n.config.Drift), findLeapMidnight(source.newest.Earliest)):
		return evidence.SourcePending
	case source.isSuspect:
		return evidence.SourceSuspect
	default:
		return evidence.SourceValid
	}
}

// takeReading returns this node's unsigned reading for the instant that session brackets.
func (n *Node) takeReading(session *session, now time.Duration) evidence.Reading {
	reading := evidence.Reading{
		Member: n.config.Self, State: n.getSourceState(now),
		AnnouncesLeap: n.source.newest.AnnouncesLeap, HasBadCounter: n.counterCheck.isActive,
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

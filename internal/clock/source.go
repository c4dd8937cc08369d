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
	// If hasEstimate, estimate is the intersection of all samples since the source last stepped.
	estimate    Estimate
	hasEstimate bool
	// newest is the newest sample.
	newest Sample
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

func (n *Node) recordSample(sample Sample, now time.Duration) {
	source := &n.source
	previousGap, isContinuous := n.computeSourceGap(now), true
	if source.hasEstimate {
		source.estimate, isContinuous = source.estimate.intersectEstimate(sample.Estimate, now, n.config.Drift)
	} else {
		source.estimate, source.hasEstimate = sample.Estimate, true
	}
	source.newest, source.failureCount = sample, 0
	if !isContinuous {
		gap := n.computeSourceGap(now)
		source.isLatched = gap > 0 && gap >= min(previousGap, maxReturnGap)
	}
	n.judgeSource(now)
}

// computeSourceGap returns the distance between the source and trusted time, or 0 if they overlap or either is unknown.
func (n *Node) computeSourceGap(now time.Duration) time.Duration {
	if !n.source.hasEstimate || !n.trusted.hasEstimate || n.probation.isActive {
		return 0
	}
	source, trusted := n.source.estimate.Project(now, n.config.Drift), n.trusted.estimate.Project(now, n.config.Drift)
	return time.Duration(max(0, source.Earliest-trusted.Latest, trusted.Earliest-source.Latest))
}

func (n *Node) judgeSource(now time.Duration) {
	wasSuspect := n.source.isSuspect
	n.source.isSuspect = n.source.isLatched || n.computeSourceGap(now) > 0
	if n.source.isSuspect && !wasSuspect {
		// A counter that stopped looks like a source that jumped. Only a round tells them apart.
		n.schedule.openAt = min(n.schedule.openAt, now+n.drawTakeoverDelay())
	}
}

// hasRecentSample reports whether the newest sample is at most two poll intervals old.
func (n *Node) hasRecentSample(now time.Duration) bool {
	return n.source.hasEstimate && now-n.source.newest.EarliestAt <= 2*n.config.PollInterval
}

func (n *Node) getSourceState(now time.Duration) evidence.SourceState {
	source, hasSample := &n.source, n.hasRecentSample(now)
	switch {
	case !hasSample && source.failureCount >= minUnavailableFailures:
		return evidence.SourceUnavailable
	case !hasSample, n.isInLeap(now):
		return evidence.SourcePending
	case source.newest.AnnouncesLeap && reachesLeap(source.estimate.Project(now, n.config.Drift), findLeapMidnight(source.newest.Earliest)):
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
		AnnouncesLeap: n.source.newest.AnnouncesLeap, HasBadCounter: n.probation.isActive,
	}
	if !reading.HasInterval() {
		return reading
	}
	interval, atNow := session.projectInstant(n.source.estimate, n.config.Drift), n.source.estimate.Project(now, n.config.Drift)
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

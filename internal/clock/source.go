package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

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
	// isSuspect is true if the holdover or the archive's time floor keeps the readings from counting.
	isSuspect bool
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
	source, interval := &n.source, sample.Project(now, n.config.Drift)
	n.compareWithFloor(interval, now)
	n.trackSample(sample, now)
	// A reading in holdover covers the earlier time anyway.
	isRetraction := source.hasEstimate && !n.holdover.isActive && sample.retractsSample(source.newest, n.config.Drift)
	if isRetraction {
		// The peers use this member's last anchor until a round replaces it.
		n.scheduleCounterTest(now)
	}
	// After a contradiction the previous sample may overlap this one, and their intersection would keep a part of the offset.
	if !source.hasEstimate || isRetraction || n.holdover.isActive && n.holdover.contradictedAt == now {
		source.newest, source.hasEstimate = sample, true
	}
	source.previous, source.newest, source.failureCount = source.newest.Estimate, sample, 0
	if source.wideCount++; interval.GetWidth() <= n.config.Roster.Limits.MaxReadingWidth {
		source.wideCount = 0
	}
	n.updateSuspectState(now)
}

// retractsSample reports whether s looks like the repair of a lie in previous, which it need not
// contradict: its claimed error has doubled, or its center has moved by more than that error.
func (s Sample) retractsSample(previous Sample, drift Drift) bool {
	centerGap := computeGap(removeClaimedError(s.Estimate).Project(s.EarliestAt, drift),
		removeClaimedError(previous.Estimate).Project(s.EarliestAt, drift))
	width, previousWidth := s.GetClaimedWidth(), previous.GetClaimedWidth()
	return width > 2*previousWidth+maxAnchorJitter || centerGap > max(width/2, previousWidth/2, maxAnchorJitter)
}

func (n *Node) updateSuspectState(now time.Duration) {
	n.updateHoldover(now)
	_, isCounted := n.getSignedEstimate(now)
	wasSuspect := n.source.isSuspect
	n.source.isSuspect = !isCounted || n.trusted.floor.isSourceBehind && !n.trusted.envelope.isSet()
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
	n.updateSuspectState(now)
	reading := evidence.Reading{
		Member: n.config.Self, State: n.getSourceState(now),
		AnnouncesLeap: n.source.newest.AnnouncesLeap, HasBadCounter: n.hasBadCounter(now),
	}
	if !reading.HasInterval() {
		return reading
	}
	estimate, _ := n.getSignedEstimate(now)
	interval, atNow := session.projectInstant(estimate, n.config.Drift), estimate.Project(now, n.config.Drift)
	if !interval.IsInReadingRange() || !atNow.IsInReadingRange() {
		reading.State = evidence.SourceUnavailable
		return reading
	}
	reading.Interval = interval
	reading.Anchor = evidence.Anchor{CounterID: n.counterID | n.getReadingFlags(now), Counter: now, Interval: atNow}
	if interval.Latest < session.floor {
		reading.State = evidence.SourceSuspect
	}
	return reading
}

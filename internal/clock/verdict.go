package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// assessment is the verdict on a member's reading in the round whose nonce this node created at nonceAt.
type assessment struct {
	SourceStatus
	nonceAt, expiresAt time.Duration
}

// getStatus returns the assessment, or VerdictUnknown if there is none or it has expired.
func (a *assessment) getStatus(now time.Duration) SourceStatus {
	if a.Verdict == "" || now > a.expiresAt {
		return SourceStatus{Verdict: VerdictUnknown}
	}
	return a.SourceStatus
}

// assessReadings compares signed readings with agreed, which contains the instant that session
// brackets. A valid reading that does not overlap it gets the verdict mismatch.
// A pending reading says nothing, nor does an absent one: the opener may have omitted it.
func (n *Node) assessReadings(
	readings []evidence.Reading, agreed evidence.Interval, mismatch Verdict, session *session, now time.Duration,
) {
	for index := range readings {
		reading := &readings[index]
		current := &n.members[reading.Member].assessment
		isOutdated := current.Verdict != "" && current.nonceAt > session.nonceAt
		if isOutdated || reading.State == evidence.SourcePending && !reading.HasBadCounter {
			continue
		}
		status := SourceStatus{Verdict: n.computeVerdict(reading, agreed, mismatch)}
		if reading.HasInterval() && agreed != (evidence.Interval{}) {
			status.HasOffset = true
			status.Offset, status.Uncertainty = reading.ComputeOffset(agreed)
		}
		*current = assessment{SourceStatus: status, nonceAt: session.nonceAt, expiresAt: now + n.timing.readingLifetime}
	}
}

// assessAgainstEnvelope takes verdicts from a bundle that gives this node no time. The only reference is then this
// node's own trusted time, which rests on its counter, so it accuses no member that does not accuse itself.
func (n *Node) assessAgainstEnvelope(bundle *evidence.Bundle, session *session, now time.Duration) {
	var agreed evidence.Interval
	if n.trusted.envelope.isSet() {
		agreed = session.projectInstant(n.getLeapEnvelope(), n.config.Drift)
	}
	n.assessReadings(bundle.Readings, agreed, VerdictUnknown, session, now)
}

// assessFailedRound takes what it can from a bundle that yields no time.
func (n *Node) assessFailedRound(bundle *evidence.Bundle, session *session, now time.Duration) {
	n.assessAgainstEnvelope(bundle, session, now)
	behindCount := 0
	for index := range bundle.Readings {
		if reading := &bundle.Readings[index]; reading.HasInterval() && reading.Interval.Latest < session.floor {
			behindCount++
		}
	}
	n.trusted.isBeforeArchive = behindCount >= n.config.Roster.GetAgreementSize()
}

func (n *Node) computeVerdict(reading *evidence.Reading, agreed evidence.Interval, mismatch Verdict) Verdict {
	switch {
	case reading.HasBadCounter:
		return VerdictBadCounter
	case reading.State == evidence.SourceUnavailable:
		return VerdictUnavailable
	case reading.State == evidence.SourceSuspect:
		return VerdictSuspect
	case !reading.Interval.Overlaps(agreed):
		return mismatch
	case reading.Anchor.Interval.GetWidth() > n.config.Roster.Limits.MaxReadingWidth:
		// The anchor, unlike the reading, does not include the opener's delay.
		return VerdictTooWide
	case hasFlag(reading, flagHoldover):
		return VerdictHoldover
	default:
		return VerdictAgrees
	}
}

// hasUnassessedPeer reports whether this node has time, but no verdict on some reachable member.
func (n *Node) hasUnassessedPeer(now time.Duration) bool {
	for index := range n.members {
		if member := &n.members[index]; member.isReachable && member.assessment.getStatus(now).Verdict == VerdictUnknown {
			return n.trusted.round != nil
		}
	}
	return false
}

// GetStatus returns a snapshot of the time state at now.
func (n *Node) GetStatus(now time.Duration) Status {
	view := n.GetView()
	status := Status{Sources: make([]SourceStatus, len(n.members)), HasBadCounter: n.hasBadCounter(now), Counters: n.counters}
	if status.Answer, status.Err = view.ComputeAnswer(now); status.Err == nil {
		status.RoundAge = now - view.NonceAt
	}
	for index := range n.members {
		status.Sources[index] = n.members[index].assessment.getStatus(now)
		if status.Sources[index].Verdict.IsCounted() {
			status.AgreeingCount++
		}
	}
	return status
}

package clock

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// provisionalCounterID marks the valid reading of a suspect source as provisional. A node cannot always tell a fault of its
// source from a past fault of its counter, and the group may need its reading. Three rules make that safe:
//
//   - A bundle with more than f provisional readings gets no votes, so a round is correct even if all of them are wrong.
//   - A round that needs them ends no suspicion that a failed round would not end, so wrong sources do not accumulate.
//   - Their anchors narrow no time.
const provisionalCounterID = 0

func isProvisional(reading *evidence.Reading) bool {
	return reading.State == evidence.SourceValid && reading.Anchor.CounterID == provisionalCounterID
}

func isSuspectReading(reading *evidence.Reading) bool {
	return reading.State == evidence.SourceSuspect || isProvisional(reading)
}

func countReadings(readings []evidence.Reading, isMatch func(*evidence.Reading) bool) (matchCount int) {
	for index := range readings {
		if isMatch(&readings[index]) {
			matchCount++
		}
	}
	return matchCount
}

func omitProvisionalReadings(readings []evidence.Reading) []evidence.Reading {
	return slices.DeleteFunc(slices.Clone(readings), func(reading evidence.Reading) bool { return isProvisional(&reading) })
}

// needsProvisionalReadings reports whether readings, which yield time, yield none without the provisional ones.
func (n *Node) needsProvisionalReadings(readings []evidence.Reading) bool {
	if countReadings(readings, isProvisional) == 0 {
		return false
	}
	_, hasTime := n.config.Roster.IntersectReadings(omitProvisionalReadings(readings))
	return !hasTime
}

// anchorRun has a member's anchors since it last restarted, dropped its reference, or saw its source leave its counter's drift bound.
type anchorRun struct {
	counterID uint64
	// estimate is the intersection of the anchors on that member's counter. startedAt is on this node's counter.
	estimate  Estimate
	startedAt time.Duration
}

func (r *anchorRun) addReading(reading *evidence.Reading, now time.Duration, drift Drift) {
	if !reading.HasInterval() || isProvisional(reading) {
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
	return reading.Member != n.config.Self && n.config.Roster.IsCounted(reading) && !isProvisional(reading) &&
		!reading.HasBadCounter && n.members[reading.Member].anchorRun.startedAt <= n.trusted.witnessSince
}

// assessOwnSource compares the source with the readings of a round that failed, or would have without provisional readings.
func (n *Node) assessOwnSource(readings []evidence.Reading, session *session, now time.Duration) {
	n.releaseLatchByReadings(readings, session, now)
	n.concedeRateDispute(readings, session, now)
	if n.source.provisionalUntil = 0; !n.source.isSuspect || !n.trusted.hasReference || !n.hasRecentSample(now) {
		return
	}
	source := session.projectInstant(n.getSourceEstimate(now), n.config.Drift)
	reference := session.projectInstant(n.trusted.reference, n.config.Drift)
	refutesReference := func(reading *evidence.Reading) bool {
		interval := reading.Interval
		return n.isWitness(reading) && interval.Overlaps(source) && n.isJump(computeGap(interval, reference), interval.GetWidth(), now)
	}
	switch {
	case !n.source.latch.isConfirmed && n.exceedsFaultBound(readings, refutesReference):
		// One of f+1 witnesses is correct, and none of them saw the jump.
		n.recordCounterFault(now)
	case n.source.drift.isDrifting && n.computeSourceGap(now) > 0:
		// The witnesses may share the drift, and be contradicted later.
	case n.source.latch.isSet && n.source.latch.getOffset().Abs() <= n.source.newest.GetClaimedWidth():
		// The anchors of equally wide witnesses need not show a drift of that size.
	case n.allowsProvisionalReading(readings, source):
		n.source.provisionalUntil = now + n.timing.readingLifetime
	}
}

// allowsProvisionalReading reports whether f+1 witnesses agree with source, and at most f members that are none, this node included.
func (n *Node) allowsProvisionalReading(readings []evidence.Reading, source evidence.Interval) bool {
	witnessCount := countReadings(readings, func(reading *evidence.Reading) bool {
		return n.isWitness(reading) && reading.Interval.Overlaps(source)
	})
	agreeingCount := 1 + countReadings(readings, func(reading *evidence.Reading) bool {
		isCountable := n.config.Roster.IsCounted(reading) || isSuspectReading(reading)
		return reading.Member != n.config.Self && isCountable && reading.Interval.Overlaps(source)
	})
	faultBound := n.config.Roster.GetFaultBound()
	return witnessCount > faultBound && agreeingCount-witnessCount <= faultBound
}

package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// latch keeps a source suspect after it has left the reference. Without it, the drift allowance would absorb a common
// jump of all sources. The zero value is no latch.
//
// A step back, a round or f+1 other readings end a latch. Without those, the source counts only while its own samples
// show a repair. That evidence assumes a steady counter rate, so it never ends the latch.
type latch struct {
	isSet bool
	// reference and source are the two intervals at the counter value setAt. They do not overlap.
	reference, source evidence.Interval
	setAt             time.Duration
	// isConfirmed is true once a round that began after the jump has missed the source. The counter did not cause that jump.
	isConfirmed bool
	// fitStart is the first sample of the line that updateFit extends back to setAt.
	fitStart Estimate
	// hasReturned is true if that line meets reference and misses source.
	hasReturned bool
}

// getOffset returns how far the middle of the source was ahead of the nearer end of the reference.
func (l *latch) getOffset() time.Duration {
	middle := l.source.Earliest.Add(l.source.GetWidth() / 2)
	return time.Duration(middle - min(max(middle, l.reference.Earliest), l.reference.Latest))
}

// isBlocking reports whether a source that now claims source is still suspect.
// An error bound that has grown by the offset covers the true time, with or without a repair.
func (l *latch) isBlocking(source evidence.Interval) bool {
	return l.isSet && !l.hasReturned && source.GetWidth()/2 < l.getOffset().Abs()
}

// updateFit detects a repair without a visible step: a slow slew, or a step during an outage. The samples of an
// unrepaired source lie on a line through l.source, and those of a repaired one on a line through l.reference.
func (l *latch) updateFit(sample Estimate, drift Drift) {
	first, last := l.fitStart.Project(l.fitStart.EarliestAt, drift), sample.Project(sample.EarliestAt, drift)
	span := sample.EarliestAt - l.fitStart.EarliestAt
	if span <= 0 {
		return
	}
	ratio := float64(l.fitStart.EarliestAt-l.setAt) / float64(span)
	isOnLine := func(interval evidence.Interval) bool {
		return float64(first.Earliest-interval.Latest) <= ratio*float64(last.Latest-first.Earliest) &&
			float64(first.Latest-interval.Earliest) >= ratio*float64(last.Earliest-first.Latest)
	}
	l.hasReturned = isOnLine(l.reference) && !isOnLine(l.source)
	if !isOnLine(l.reference) || !l.hasReturned && last.GetWidth() < first.GetWidth()/2 {
		l.fitStart = sample
	}
}

// setLatch latches the source if it contradicts the reference by minGap or more, and reports whether it did.
func (n *Node) setLatch(minGap, now time.Duration) bool {
	if n.computeSourceGap(now) < max(minGap, 1) {
		return false
	}
	reference, _ := n.getReference(now)
	n.source.latch = latch{
		isSet: true, reference: reference, source: n.getSourceInterval(now), setAt: now, fitStart: n.source.newest.Estimate,
	}
	return true
}

// updateLatchByRound follows the adoption of a round with estimate, whose nonce this node created at nonceAt.
func (n *Node) updateLatchByRound(estimate Estimate, nonceAt, now time.Duration) {
	previous := n.source.latch
	if !previous.isSet || !n.source.hasEstimate {
		return
	}
	if !n.setLatch(0, now) {
		n.source.latch = latch{}
		return
	}
	n.source.latch.isConfirmed = previous.isConfirmed ||
		nonceAt >= previous.setAt && !estimate.Project(now, n.config.Drift).Overlaps(n.source.latch.source)
}

// releaseLatchByReadings ends the latch if f+1 counted readings overlap the source, and would not if it still had its offset.
func (n *Node) releaseLatchByReadings(readings []evidence.Reading, session *session, now time.Duration) {
	if !n.source.latch.isSet || !n.hasRecentSample(now) || n.computeSourceGap(now) > 0 {
		return
	}
	source, offset := session.projectInstant(n.getSourceEstimate(now), n.config.Drift), n.source.latch.getOffset()
	withoutOffset := evidence.Interval{Earliest: source.Earliest.Add(-offset), Latest: source.Latest.Add(-offset)}
	agreeingCount := 0
	for index := range readings {
		reading := &readings[index]
		if n.config.Roster.IsCounted(reading) && reading.Interval.Overlaps(source) && !reading.Interval.Overlaps(withoutOffset) {
			agreeingCount++
		}
	}
	if agreeingCount > n.config.Roster.GetFaultBound() {
		n.source.latch = latch{}
		n.updateSuspectState(now)
	}
}

package clock

import (
	"cmp"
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
	// referenceAt <= setAt is the counter value of the newest bound in reference, whose ends include allowance for drift since then.
	referenceAt, allowance time.Duration
	// slewRate is the rate at which the source moved against the counter between its last two samples, or 0 if they agree.
	slewRate float64
	// isConfirmed is true once a round that began after the jump has missed the source. The counter did not cause that jump.
	isConfirmed bool
	// isInitial is true if the source's first sample contradicted the rounds. That is no jump, so no round confirms it.
	isInitial bool
	// leapRange bounds the whole seconds by which leap seconds may have moved reference and source.
	leapRange time.Duration
	// expectsLeapStep is true from an announced leap second until the next sample.
	expectsLeapStep bool
	// fitStart is the first sample of the line that updateFit extends back to setAt.
	fitStart Estimate
	// hasReturned is true if that line meets reference and misses source.
	hasReturned bool
}

// getOffset returns how far the middle of the source was ahead of the nearer end of the reference.
func (l *latch) getOffset() time.Duration {
	middle := getMidpoint(l.source)
	return time.Duration(middle - min(max(middle, l.reference.Earliest), l.reference.Latest))
}

// getNominalOffset is getOffset without the drift allowance, whose edge says nothing about the distance to the true time.
func (l *latch) getNominalOffset() time.Duration {
	offset := l.getOffset()
	return offset + time.Duration(cmp.Compare(offset, 0))*l.allowance
}

// isBlocking reports whether a source that now claims source is still suspect.
// An error bound that has grown by the offset covers the true time, with or without a repair.
func (l *latch) isBlocking(source evidence.Interval) bool {
	return l.isSet && !l.hasReturned && source.GetWidth()/2 < l.getNominalOffset().Abs()
}

// isRepairedByStep reports whether a source that claims actual, where its earlier samples give expected, has undone
// at least half of its offset. The whole seconds that a leap second explains count in neither the step nor the offset.
// Nor does slew count in the step: it is how far the source would have moved at its last rate, and it may go on moving.
func (l *latch) isRepairedByStep(expected, actual evidence.Interval, slew, announcedStep time.Duration) bool {
	step := time.Duration(getMidpoint(actual) - getMidpoint(expected))
	sourceShift, referenceShift := roundToLeapShift(step, l.leapRange), roundToLeapShift(l.getOffset()+step, l.leapRange)
	expected = shiftInterval(expected, sourceShift)
	remainder := *l
	remainder.reference, remainder.source = shiftInterval(l.reference, referenceShift), shiftInterval(l.source, sourceShift)
	offset := remainder.getNominalOffset()
	switch {
	case remainder.source.Overlaps(remainder.reference) && sourceShift == 0:
		// The source is right only if it applied the announced leap second early.
		return l.expectsLeapStep && referenceShift != -announcedStep
	case remainder.source.Overlaps(remainder.reference):
		// An unrepaired source also steps by a whole second, but only with an announced leap second.
		return !l.expectsLeapStep
	case offset > 0:
		return actual.Latest < expected.Earliest && actual.Earliest <= expected.Latest.Add(min(slew, 0)-offset/2)
	default:
		return actual.Earliest > expected.Latest && actual.Latest >= expected.Earliest.Add(max(slew, 0)-offset/2)
	}
}

// updateFit detects a repair without a visible step: a slow slew, or a step during an outage. The samples of an
// unrepaired source lie on a line through l.source, and those of a repaired one on a line through the reference at referenceAt.
// The line must also be precise enough to tell the two apart there, or a slew that slows down would pass as one that has ended.
func (l *latch) updateFit(sample Estimate, drift Drift) {
	first, last := l.fitStart.Project(l.fitStart.EarliestAt, drift), sample.Project(sample.EarliestAt, drift)
	span := sample.EarliestAt - l.fitStart.EarliestAt
	if span <= 0 {
		return
	}
	isOnLine := func(interval evidence.Interval, counter time.Duration) bool {
		interval = shiftInterval(interval, counter-l.setAt)
		ratio := float64(l.fitStart.EarliestAt-counter) / float64(span)
		for shift := -l.leapRange; shift <= l.leapRange; shift += time.Second {
			if float64(first.Earliest-interval.Latest.Add(shift)) <= ratio*float64(last.Latest-first.Earliest) &&
				float64(first.Latest-interval.Earliest.Add(shift)) >= ratio*float64(last.Earliest-first.Latest) {
				return true
			}
		}
		return false
	}
	reference := evidence.Interval{Earliest: l.reference.Earliest.Add(l.allowance), Latest: l.reference.Latest.Add(-l.allowance)}
	meetsReference := isOnLine(reference, l.referenceAt)
	l.hasReturned = meetsReference && !isOnLine(l.source, l.setAt) && !isOnLine(l.source, l.referenceAt)
	if !meetsReference || !l.hasReturned && last.GetWidth() < first.GetWidth()/2 {
		l.fitStart = sample
	}
}

// setLatch latches the source if it contradicts the reference by minGap or more, and reports whether it did.
func (n *Node) setLatch(minGap, now time.Duration) bool {
	if n.computeSourceGap(now) < max(minGap, 1) {
		return false
	}
	source := n.getSourceInterval(now)
	reference, _ := n.getSourceReference(source, now)
	referenceAt := now
	if n.trusted.hasReference {
		referenceAt = max(n.trusted.reference.EarliestAt, n.trusted.reference.LatestAt)
	}
	n.source.latch = latch{
		isSet: true, reference: reference, source: source, setAt: now, fitStart: n.source.newest.Estimate,
		referenceAt: referenceAt, allowance: n.config.Drift.computeError(now - referenceAt), slewRate: n.source.latch.slewRate,
		// reference may be at one end of the range, and the true time at the other.
		leapRange: 2 * n.trusted.leapRange,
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
	n.source.latch.isInitial = previous.isInitial
	n.source.latch.isConfirmed = previous.isConfirmed ||
		!previous.isInitial && nonceAt >= previous.setAt && !estimate.Project(now, n.config.Drift).Overlaps(n.source.latch.source)
}

// releaseLatchByReadings ends the latch if f+1 counted readings overlap the source, and would not if it still had its offset.
func (n *Node) releaseLatchByReadings(readings []evidence.Reading, session *session, now time.Duration) {
	if !n.source.latch.isSet || !n.hasRecentSample(now) || n.computeSourceGap(now) > 0 {
		return
	}
	source, offset := session.projectInstant(n.getSourceEstimate(now), n.config.Drift), n.source.latch.getOffset()
	withoutOffset := shiftInterval(source, -offset)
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

package clock

import (
	"cmp"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxRepairSteps is the number of steps that stepSum follows. More are a slew, and each adds an error to the sum.
const maxRepairSteps = 3

// maxStepSlack bounds what each of the reference's error and the drift during a step adds to stepSum.slack.
const maxStepSlack = 500 * time.Microsecond

// maxFitTolerance is about twice the offset that updateFit can overlook. The delay of a return is inversely proportional to it.
const maxFitTolerance = 5 * time.Millisecond

// finalStepResolution is the ratio of a step that ends a slew to the tolerance of updateFit after it.
const finalStepResolution = 8

// minJumpRatio is the least ratio of a jump to the counter's earlier deviation from the line that shows the jump's repair.
const minJumpRatio = 4

// stepSum is the offset of a source from the reference: its jump, plus its steps since then.
type stepSum struct {
	// offset is the distance between the midpoints. slack is how much of it a complete repair may leave.
	offset, slack time.Duration
	stepCount     int
}

// addStep adds a step from expected to actual, during which the counter may have drifted by allowance.
func (s *stepSum) addStep(expected, actual evidence.Interval, allowance time.Duration) {
	s.offset += time.Duration(getMidpoint(actual) - getMidpoint(expected))
	s.slack += min(allowance, maxStepSlack)
	s.stepCount++
}

// latch keeps a source suspect after it has left the reference. Without it, the drift allowance would absorb a common
// jump of all sources. The zero value is no latch.
//
// Steps that undo the whole jump, a round or f+1 other readings end a latch. Without those, the source counts only while
// its own samples show a repair. That evidence assumes a steady counter rate, so it never ends the latch.
type latch struct {
	isSet bool
	// reference and source are the two intervals at the counter value setAt. They do not overlap.
	reference, source evidence.Interval
	setAt             time.Duration
	// referenceAt <= setAt is the counter value of the newest bound in reference, whose ends include allowance for drift since then.
	referenceAt, allowance time.Duration
	steps                  stepSum
	// pastRates bounds the counter's mean rate from the first checkpoint to referenceAt.
	pastRates rateRange
	// isConfirmed is true once a round that began after the jump has missed the source. The counter did not cause that jump.
	isConfirmed bool
	// isInitial is true if the source's first sample contradicted the rounds. That is no jump, so no round confirms it.
	isInitial bool
	// leapRange bounds the whole seconds by which leap seconds may have moved reference and source.
	leapRange time.Duration
	// expectsLeapStep is true from an announced leap second until the next sample.
	expectsLeapStep bool
	// hasPendingRepair is true from a slow poll that shows a repair by a step until the first usual poll, which decides.
	hasPendingRepair bool
	// fitStart is the first sample of the line that updateFit extends back to setAt.
	fitStart Estimate
	// hasReturned is true if that line meets reference and misses source.
	hasReturned bool
	// hasSteppedBack is true once a step has led towards the reference, also under an earlier latch since the last round.
	hasSteppedBack bool
	// run has samples since setAt. hasResumed is true if it continues a checkpoint from before a drift.
	run        steadyRun
	hasResumed bool
}

// getOffset returns how far the middle of the source was ahead of the nearer end of the reference.
func (l *latch) getOffset() time.Duration {
	middle := getMidpoint(l.source)
	return time.Duration(middle - min(max(middle, l.reference.Earliest), l.reference.Latest))
}

// getGap returns the distance between the source and the reference, which is 0 without a latch.
func (l *latch) getGap() time.Duration { return computeGap(l.source, l.reference) }

// getNominalOffset is getOffset without the drift allowance, whose edge says nothing about the distance to the true time.
func (l *latch) getNominalOffset() time.Duration {
	offset := l.getOffset()
	return offset + time.Duration(cmp.Compare(offset, 0))*l.allowance
}

// getNominalReference returns the reference at setAt without the drift allowance.
func (l *latch) getNominalReference() evidence.Interval {
	return evidence.Interval{Earliest: l.reference.Earliest.Add(l.allowance), Latest: l.reference.Latest.Add(-l.allowance)}
}

// getReferenceCheckpoint returns the reference at referenceAt.
func (l *latch) getReferenceCheckpoint() checkpoint {
	return checkpoint{interval: shiftInterval(l.getNominalReference(), l.referenceAt-l.setAt), at: l.referenceAt}
}

// getStepOffset returns the offset that the steps leave, without the whole seconds that a leap second explains.
func (l *latch) getStepOffset() time.Duration {
	return l.steps.offset - roundToLeapShift(l.steps.offset, l.leapRange)
}

// isBlocking reports whether a source that claims source at now is still suspect. It is not if its error bound,
// claimedWidth/2, has grown by the offset, or covers the middle of the reference at every rate that drift allows.
func (l *latch) isBlocking(source evidence.Interval, claimedWidth, now time.Duration, drift Drift) bool {
	distance := time.Duration(getMidpoint(source)-getMidpoint(l.reference)) - (now - l.setAt)
	coversReference := l.leapRange == 0 && distance.Abs()+drift.computeError(now-l.referenceAt) <= source.GetWidth()/2
	coversOffset := min(source.GetWidth(), claimedWidth)/2 >= l.getNominalOffset().Abs()
	return l.isSet && !l.hasReturned && !l.hasResumed && !coversReference && !coversOffset
}

// isRepairedByStep reports whether a source that claims actual, where its earlier samples give expected, has undone
// its whole jump. The whole seconds that a leap second explains count in neither the step nor the offset.
func (l *latch) isRepairedByStep(expected, actual evidence.Interval, announcedStep time.Duration) bool {
	step := time.Duration(getMidpoint(actual) - getMidpoint(expected))
	sourceShift, referenceShift := roundToLeapShift(step, l.leapRange), roundToLeapShift(l.getOffset()+step, l.leapRange)
	remainder := *l
	remainder.reference, remainder.source = shiftInterval(l.reference, referenceShift), shiftInterval(l.source, sourceShift)
	switch {
	case remainder.source.Overlaps(remainder.reference) && sourceShift == 0:
		// The source is right only if it applied the announced leap second early.
		return l.expectsLeapStep && referenceShift != -announcedStep
	case remainder.source.Overlaps(remainder.reference):
		// An unrepaired source also steps by a whole second, but only with an announced leap second.
		return !l.expectsLeapStep
	default:
		return l.steps.stepCount <= maxRepairSteps && !shiftInterval(expected, sourceShift).Overlaps(actual) && l.hasUndoneJump(actual)
	}
}

// hasUndoneJump reports whether the jump and the steps add up to zero, for a source that claims actual.
func (l *latch) hasUndoneJump(actual evidence.Interval) bool {
	return l.getStepOffset().Abs() <= actual.GetWidth()/2+l.steps.slack
}

// resolvePendingRepair ends the latch if actual, the sample of a usual poll, confirms the repair that a slow poll showed.
func (l *latch) resolvePendingRepair(actual evidence.Interval) {
	if l.hasPendingRepair && l.hasUndoneJump(actual) {
		*l = latch{}
	}
	l.hasPendingRepair = false
}

// continueLatch carries over what previous knows, once the source has moved farther without a step.
// If isMovementCounted, previous.steps includes that movement.
func (l *latch) continueLatch(previous *latch, isMovementCounted bool) {
	if !previous.isSet {
		return
	}
	l.isInitial, l.isConfirmed, l.steps = previous.isInitial, previous.isConfirmed, previous.steps
	if !isMovementCounted {
		l.steps.offset += time.Duration(getMidpoint(l.source)-getMidpoint(previous.source)) - (l.setAt - previous.setAt)
	}
}

// restartFit discards what the samples before a step to sample have shown.
func (l *latch) restartFit(sample Estimate) {
	l.fitStart, l.hasReturned, l.expectsLeapStep, l.hasPendingRepair = sample, false, false, false
}

// computeFitTolerance returns how far the lines of updateFit may pass from the reference, once leapShift has moved them to it.
// It is 0 if a leap second would also move the unrepaired source there.
func (l *latch) computeFitTolerance(newest checkpoint, leapShift time.Duration) time.Duration {
	source := shiftInterval(l.source, leapShift-roundToLeapShift(l.getOffset()+leapShift, l.leapRange))
	tolerance := min(computeGap(source, l.getNominalReference())/2, maxFitTolerance)
	if l.steps.stepCount > maxRepairSteps {
		newest.interval = shiftInterval(newest.interval, leapShift)
		if l.pastRates.intersectRates(computeRates(l.getReferenceCheckpoint(), newest)).isEmpty() {
			return tolerance
		}
		// The sum cannot judge a step that ends a slew, and the counter's past rate does not refute it. This gap is at most that step.
		return max(tolerance, computeGap(source, l.reference)/finalStepResolution)
	}
	return min(tolerance, max(l.getStepOffset().Abs(), maxStepSlack))
}

// updateFit detects a repair without a visible step: a slew, or a step during an outage. It extends the lines through
// fitStart and sample back to referenceAt. The source has returned if one of them meets the reference, and none
// is farther from it than the source's width plus a tolerance. A correct source gets there as the span grows.
func (l *latch) updateFit(sample Estimate, checkpoints []checkpoint, drift Drift) {
	first, last := l.fitStart.Project(l.fitStart.EarliestAt, drift), sample.Project(sample.EarliestAt, drift)
	span, distance := sample.EarliestAt-l.fitStart.EarliestAt, l.fitStart.EarliestAt-l.referenceAt
	if span <= 0 {
		return
	}
	ratio := float64(max(distance, 0)) / float64(span)
	extendBack := func(from, through evidence.Time) evidence.Time {
		return from.Add(-distance - time.Duration(ratio*float64(time.Duration(through-from)-span)))
	}
	lines := evidence.Interval{Earliest: extendBack(first.Earliest, last.Latest), Latest: extendBack(first.Latest, last.Earliest)}
	reference := l.getReferenceCheckpoint().interval
	leapShift := roundToLeapShift(time.Duration(getMidpoint(reference)-getMidpoint(lines)), l.leapRange)
	lines = shiftInterval(lines, leapShift)
	newest := checkpoint{interval: last, at: sample.EarliestAt}
	tolerance := l.computeFitTolerance(newest, leapShift)
	l.hasReturned = passesWithin(lines, reference, min(first.GetWidth(), last.GetWidth()), tolerance)
	if l.hasReturned && l.leapRange == 0 {
		// A change of the counter's rate turns the line of an unrepaired source to the reference too.
		maxDeviation := min(computeGap(l.source, l.getNominalReference())/minJumpRatio, maxFitTolerance)
		l.hasReturned = keepsEarlierRate(checkpoints, l.getReferenceCheckpoint(), newest, maxDeviation)
	}

	// If the source has come back farther than drift explains, fitStart is from before the end of the repair.
	earliestGain, latestGain := time.Duration(last.Earliest-first.Earliest)-span, time.Duration(last.Latest-first.Latest)-span
	direction := time.Duration(cmp.Compare(0, l.getOffset()))
	isReturning := min(direction*earliestGain, direction*latestGain) > drift.computeError(span)
	if !lines.Overlaps(reference) || !l.hasReturned && (isReturning || last.GetWidth() < first.GetWidth()/2) {
		l.fitStart = sample
	}
}

// updateRun detects a repair of sources that drifted before the latch. They moved the reference, so the true time
// meets only the checkpoints from before the drift. A possible leap second makes those ambiguous.
func (l *latch) updateRun(sample Estimate, checkpoints []checkpoint, drift Drift) {
	l.run.addSample(checkpoint{interval: sample.Project(sample.EarliestAt, drift), at: sample.EarliestAt})
	l.hasResumed = l.leapRange == 0 && l.run.continuesCheckpoint(checkpoints, l.getReferenceCheckpoint(), l.hasSteppedBack)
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
		referenceAt: referenceAt, allowance: n.config.Drift.computeError(now - referenceAt),
		// reference may be at one end of the range, and the true time at the other.
		leapRange: 2 * n.trusted.leapRange, pastRates: anyRate,
	}
	if len(n.trusted.checkpoints) > 0 && n.trusted.leapRange == 0 {
		n.source.latch.pastRates = computeRates(n.trusted.checkpoints[0], n.source.latch.getReferenceCheckpoint())
	}
	// The archive's floor has no upper end, so any time after it is a return.
	slack := n.source.latch.getNominalReference().GetWidth() / 2
	if n.trusted.hasReference {
		slack = min(slack, maxStepSlack)
	}
	n.source.latch.steps = stepSum{offset: time.Duration(getMidpoint(source) - getMidpoint(reference)), slack: slack}
	return true
}

// releaseLatch ends the latch of a source that the group agrees with. If its samples miss the reference, the
// checkpoints include a drift. They are dropped, so that a later jump to the drifted time does not look like a repair.
func (n *Node) releaseLatch() {
	run, reference := n.source.latch.run, n.source.latch.getReferenceCheckpoint()
	if run.hasRates() && !run.extendBack(reference.at).Overlaps(reference.interval) {
		n.trusted.checkpoints = nil
	}
	n.source.latch = latch{}
}

// updateLatchByRound follows the adoption of a round with estimate, whose nonce this node created at nonceAt.
func (n *Node) updateLatchByRound(estimate Estimate, nonceAt, now time.Duration) {
	previous := n.source.latch
	if !previous.isSet || !n.source.hasEstimate {
		return
	}
	if !n.setLatch(0, now) {
		n.releaseLatch()
		return
	}
	n.source.latch.isInitial = previous.isInitial
	n.source.latch.isConfirmed = previous.isConfirmed ||
		!previous.isInitial && nonceAt >= previous.setAt && !estimate.Project(now, n.config.Drift).Overlaps(n.source.latch.source)
}

// releaseLatchByReadings ends the latch if f+1 counted readings overlap the source, and would not if it still had its offset.
// If the source's usual samples are too wide to show that, the readings must be narrower than the offset: every round
// needs one of their members, so they expose the offset once the samples are narrow again.
// A member that reports a bad counter has dropped its reference, so its reading shows no repair.
func (n *Node) releaseLatchByReadings(readings []evidence.Reading, session *session, now time.Duration) {
	if !n.source.latch.isSet || !n.hasRecentSample(now) || n.computeSourceGap(now) > 0 {
		return
	}
	source, offset := session.projectInstant(n.getSourceEstimate(now), n.config.Drift), n.source.latch.getOffset()
	withoutOffset := shiftInterval(source, -offset)
	isOffsetHidden := !n.source.roundTrips.isSlow() && source.GetWidth() >= offset.Abs()
	if n.exceedsFaultBound(readings, func(reading *evidence.Reading) bool {
		isConclusive := !reading.Interval.Overlaps(withoutOffset) || isOffsetHidden && reading.Interval.GetWidth() < offset.Abs()
		return !reading.HasBadCounter && reading.Interval.Overlaps(source) && isConclusive
	}) {
		n.releaseLatch()
		n.updateSuspectState(now)
	}
}

// exceedsFaultBound reports whether more than f of readings are counted and satisfy isMatch.
func (n *Node) exceedsFaultBound(readings []evidence.Reading, isMatch func(*evidence.Reading) bool) bool {
	matchCount := 0
	for index := range readings {
		if reading := &readings[index]; n.config.Roster.IsCounted(reading) && isMatch(reading) {
			matchCount++
		}
	}
	return matchCount > n.config.Roster.GetFaultBound()
}

package clock

import "time"

const (
	// maxOffsetTolerance bounds the offset that counts as canceled, beyond the source's claimed error.
	maxOffsetTolerance = 2 * time.Millisecond
	// maxFitTolerance bounds how far a line may pass from the earlier time. The delay of a return is inversely proportional to it.
	maxFitTolerance = 5 * time.Millisecond
)

// sourceReturn is a member's own evidence that its source is repaired. It lets the readings count without other members.
// They still cover the holdover time, so a false return gives wide intervals and no wrong ones.
type sourceReturn struct {
	// hasCanceledOffset is true if the source's movements add up to zero.
	hasCanceledOffset bool
	// settledAt is when the last movement is known to be over. If isGradual, that waits for the end of the centers' drift.
	settledAt time.Duration
	isGradual bool
	// previousOffset is the least magnitude of the offset before the last contradiction.
	previousOffset time.Duration
	// hasReturnedToLine is true once line has continued the trusted time from before the fault, at the counter's rate of then.
	// That shows a repair without a visible movement: a slow slew, or a step during an outage.
	hasReturnedToLine bool
	line              steadyRun
	// origin is the time before the fault, which the source missed by originGap without the drift allowance. Both may be zero.
	origin    checkpoint
	originGap time.Duration
}

func (r *sourceReturn) setOrigin(event contradiction, now time.Duration, drift Drift) {
	at := max(event.base.EarliestAt, event.base.LatestAt)
	r.origin = checkpoint{interval: event.base.Project(at, drift), at: at}
	r.originGap = computeGap(shiftInterval(r.origin.interval, now-at), event.offered)
}

// getSourceUncertainty returns the width of a sample. One slow poll does not raise it.
func (n *Node) getSourceUncertainty() time.Duration {
	return n.track.precise.Project(n.track.last.EarliestAt, n.config.Drift).GetWidth()
}

// getOffsetTolerance allows for a lie within the source's uncertainty, whose repair looks like a jump.
func (n *Node) getOffsetTolerance() time.Duration {
	return min(n.getSourceUncertainty(), maxOffsetTolerance)
}

func (n *Node) restartSourceReturn(event contradiction, isOnProbation bool, now time.Duration) {
	r := &n.holdover.sourceReturn
	*r = sourceReturn{origin: r.origin, originGap: r.originGap, settledAt: now, isGradual: event.age > 0}
	r.previousOffset = n.holdover.offset.getMinMagnitude()
	if r.isGradual {
		r.settledAt += n.config.MaxRoundAge
	} else if isOnProbation {
		// A slew contradicts one of the next samples.
		r.settledAt += 3 * n.source.pollPeriod
	}
}

// hasSettled is false while the source may only be passing through the holdover time.
func (h *holdover) hasSettled(now time.Duration) bool {
	return now >= h.settledAt || h.offset.getMaxMagnitude() <= maxOffsetTolerance
}

// isOffsetCanceled reports whether the source's movements have brought it back to the holdover time.
func (n *Node) isOffsetCanceled(newest checkpoint) bool {
	holdover, claimedWidth, tolerance := &n.holdover, n.track.last.GetClaimedWidth(), n.getOffsetTolerance()
	switch {
	case n.getSourceUncertainty() > claimedWidth+holdover.base.Project(newest.at, n.config.Drift).GetWidth()+maxOffsetTolerance:
		// The round trip of a slow poll can hide a remainder.
		return false
	case !holdover.isCommon:
		return holdover.offset.getMinMagnitude() <= claimedWidth/2+tolerance
	case holdover.settledAt == holdover.contradictedAt:
		// The offset can include the drift allowance of a long slew, within which only the counter's rate shows a remainder.
		isPrecise := holdover.offset.getMaxMagnitude() <= claimedWidth+2*maxOffsetTolerance
		return holdover.offset.getMinMagnitude() <= claimedWidth/2+tolerance &&
			(isPrecise || keepsEarlierRate(n.trusted.checkpoints, holdover.origin, newest, maxOffsetTolerance))
	case holdover.offset.getMinMagnitude() > tolerance:
		return false
	default:
		// The drift allowance of a long movement can hide one too. A slew that ends in its outer half must return to the line.
		offset := holdover.offset
		isLikely := holdover.previousOffset > offset.getMaxMagnitude() || offset.getMidpoint().Abs() <= (offset.high-offset.low)/4
		return n.isOffsetNegligible() || isLikely && keepsEarlierRate(n.trusted.checkpoints, holdover.origin, newest, maxOffsetTolerance)
	}
}

func (n *Node) updateSourceReturn(now time.Duration) {
	holdover, sample := &n.holdover, n.track.last
	newest := checkpoint{interval: sample.Project(sample.EarliestAt, n.config.Drift), at: sample.EarliestAt}
	if n.track.isDrifting && holdover.isGradual && now <= holdover.settledAt {
		holdover.settledAt = now + n.config.MaxRoundAge
	}
	// After a common fault only a finished movement cancels the offset, and not the drift allowance of the probation.
	if !holdover.isCommon || holdover.hasSettled(now) && now < holdover.settledAt+n.config.MaxRoundAge {
		holdover.hasCanceledOffset = holdover.hasCanceledOffset && !holdover.isOnProbation(now) || n.isOffsetCanceled(newest)
	}
	isNewSample := sample.EarliestAt > holdover.line.last.at && sample.EarliestAt >= holdover.settledAt
	if holdover.hasReturnedToLine || holdover.originGap == 0 || !isNewSample || !n.source.isSuspect {
		return
	}
	holdover.line.addSample(newest)
	gap := min(holdover.originGap, holdover.offset.getMaxMagnitude())
	hasSteppedBack := holdover.offset.getMinMagnitude() < holdover.originGap/2
	holdover.hasReturnedToLine = holdover.line.continuesOrigin(n.trusted.checkpoints, holdover.origin, gap, n.config.Drift) ||
		holdover.line.continuesCheckpoint(n.trusted.checkpoints, holdover.origin, hasSteppedBack, n.config.Drift)
}

// hasSourceReturned also accepts a source whose uncertainty has lastingly grown to cover its offset.
func (n *Node) hasSourceReturned(now time.Duration) bool {
	holdover := &n.holdover
	uncertainty := n.getSourceUncertainty() / 2
	if !holdover.hasLeftRun {
		// The source has not moved. Lies within the uncertainty may have moved the envelope away from it.
		uncertainty = max(uncertainty, maxOffsetTolerance)
	}
	coversOffset := !holdover.isOnProbation(now) && holdover.offset.getMaxMagnitude() <= uncertainty
	return holdover.hasCanceledOffset || holdover.hasReturnedToLine || coversOffset
}

// isOffsetNegligible reports whether the holdover guards only against a lie that a source could also tell without entering it.
func (n *Node) isOffsetNegligible() bool {
	holdover := &n.holdover
	return holdover.offset.getMaxMagnitude()+holdover.margin <= n.getSourceUncertainty()+3*n.getOffsetTolerance()
}

// acceptReturnToLine measures a new fault from the line, so that a jump back to the earlier offset does not look like a repair.
func (n *Node) acceptReturnToLine(event contradiction, now time.Duration) {
	holdover := &n.holdover
	if !holdover.hasReturnedToLine || holdover.hasCanceledOffset {
		return
	}
	shift := holdover.offset.getMidpoint()
	event.base = event.base.shiftTime(shift)
	holdover.base, holdover.margin, n.trusted.checkpoints = event.base, holdover.margin+shift.Abs(), nil
	holdover.setOrigin(event, now, n.config.Drift)
}

package clock

import "time"

const (
	// maxOffsetTolerance bounds the offset that counts as cancelled, beyond the source's claimed error.
	maxOffsetTolerance = 2 * time.Millisecond
	// maxFitTolerance bounds how far a line may pass from the earlier time. The delay of a return is inversely proportional to it.
	maxFitTolerance = 5 * time.Millisecond
)

// sourceReturn is a member's own evidence that its source is repaired. It lets the readings count without other members.
// They still cover the holdover time, so a false return gives wide intervals and no wrong ones.
type sourceReturn struct {
	// hasCancelledOffset is true if the source's movements add up to zero.
	hasCancelledOffset bool
	// settledAt is when the last movement is known to be over. If isGradual, that waits for the end of holdover.isDrifting.
	settledAt time.Duration
	isGradual bool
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

// getRunWidth returns the uncertainty of the source. One slow poll does not raise it.
func (n *Node) getRunWidth() time.Duration {
	return n.track.run.getEstimate().Project(n.track.last.EarliestAt, n.config.Drift).GetWidth()
}

// getOffsetTolerance allows for a lie within the source's uncertainty, whose repair looks like a jump.
func (n *Node) getOffsetTolerance() time.Duration { return min(n.getRunWidth(), maxOffsetTolerance) }

func (n *Node) restartSourceReturn(event contradiction, isOnProbation bool, now time.Duration) {
	r := &n.holdover.sourceReturn
	*r = sourceReturn{origin: r.origin, originGap: r.originGap, settledAt: now, isGradual: event.age > 0}
	if isOnProbation {
		// A slew contradicts one of the next samples.
		r.settledAt += 3 * n.source.pollPeriod
	}
}

// hasSettled is false while the source may only be passing through the holdover time.
func (h *holdover) hasSettled(now time.Duration) bool {
	return now >= h.settledAt || h.offset.getMaxMagnitude() <= maxOffsetTolerance
}

// isOffsetCancelled reports whether the offset may be zero. The round trip of a slow poll can hide
// a remainder. So can the drift allowance of a long slew, unless the counter's earlier rate shows it.
func (n *Node) isOffsetCancelled(newest checkpoint) bool {
	holdover, claimedWidth := &n.holdover, n.track.last.GetClaimedWidth()
	isPrecise := n.getRunWidth() <= claimedWidth+holdover.base.Project(newest.at, n.config.Drift).GetWidth()+maxOffsetTolerance
	keepsRate := n.isOffsetNegligible() || keepsEarlierRate(n.trusted.checkpoints, holdover.origin, newest, maxOffsetTolerance)
	return isPrecise && (keepsRate || holdover.isSingleStep || !holdover.isCommon) &&
		holdover.offset.getMinMagnitude() <= claimedWidth/2+n.getOffsetTolerance()
}

func (n *Node) updateSourceReturn(now time.Duration) {
	holdover, sample := &n.holdover, n.track.last
	newest := checkpoint{interval: sample.Project(sample.EarliestAt, n.config.Drift), at: sample.EarliestAt}
	if holdover.isGradual && holdover.isDrifting {
		holdover.settledAt = now + n.config.MaxRoundAge
	}
	// After a common fault only a finished movement cancels the offset, and not the drift allowance of the probation.
	if !holdover.isCommon || holdover.hasSettled(now) && now < holdover.settledAt+n.config.MaxRoundAge {
		holdover.hasCancelledOffset = holdover.hasCancelledOffset && !holdover.isOnProbation(now) || n.isOffsetCancelled(newest)
	}
	if holdover.hasReturnedToLine || holdover.originGap == 0 || sample.EarliestAt == holdover.line.last.at || !n.source.isSuspect {
		return
	}
	holdover.line.addSample(newest)
	gap := min(holdover.originGap, holdover.offset.getMaxMagnitude())
	hasSteppedBack := holdover.offset.getMinMagnitude() < holdover.originGap/2
	holdover.hasReturnedToLine = holdover.line.continuesOrigin(n.trusted.checkpoints, holdover.origin, gap) ||
		holdover.line.continuesCheckpoint(n.trusted.checkpoints, holdover.origin, hasSteppedBack)
}

// hasSourceReturned also accepts a source whose uncertainty has lastingly grown to cover its offset.
func (n *Node) hasSourceReturned(now time.Duration) bool {
	holdover := &n.holdover
	coversOffset := !holdover.isOnProbation(now) && holdover.offset.getMaxMagnitude() <= n.getRunWidth()/2
	return holdover.hasCancelledOffset || holdover.hasReturnedToLine || coversOffset
}

// isOffsetNegligible reports whether the holdover guards only against a lie that a source could also tell without entering it.
func (n *Node) isOffsetNegligible() bool {
	holdover := &n.holdover
	return holdover.offset.getMaxMagnitude()+holdover.margin <= n.getRunWidth()+3*n.getOffsetTolerance()
}

// acceptReturnToLine measures a new fault from the line, so that a jump back to the earlier offset does not look like a repair.
func (n *Node) acceptReturnToLine(event contradiction, now time.Duration) {
	holdover := &n.holdover
	if !holdover.hasReturnedToLine || holdover.hasCancelledOffset {
		return
	}
	shift := holdover.offset.low/2 + holdover.offset.high/2
	event.base = event.base.shiftTime(shift)
	holdover.base, holdover.margin, n.trusted.checkpoints = event.base, holdover.margin+shift.Abs(), nil
	holdover.setOrigin(event, now, n.config.Drift)
}

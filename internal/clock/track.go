package clock

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// minDriftSamples is the number of centers on one line that noise is unlikely to give.
const minDriftSamples = 6

// sourceTrack follows the local source against the counter. It gives no reading.
type sourceTrack struct {
	// run is the intersection of the samples since the last one that contradicted it. last is the newest of them.
	run  envelope
	last Sample
	// precise is the newest sample, unless that is consistent with an earlier one of less than half its width.
	precise Estimate
	// centers has the samples of the last MaxRoundAge without their claimed error. They show a movement before run
	// proves it, and when it ends. A correct source can move within its claimed error, so they prove no fault.
	centers window
	// Since steadyOrigin, the centers have stayed on lines with one of rates. isDrifting is true if all of those exceed the drift bound.
	steadyOrigin Estimate
	rates        rateRange
	isDrifting   bool
	// shiftedUntil is MaxRoundAge after steady centers last stepped by more than the claimed error.
	shiftedUntil time.Duration
	// shiftSize is the signed logarithm of that shift in microseconds, in steps of 12%.
	shiftSize int8
}

// removeClaimedError returns the bounds of sample that its round trip alone causes.
func removeClaimedError(sample Estimate) Estimate {
	center := getMidpoint(evidence.Interval{Earliest: sample.Earliest, Latest: sample.Latest})
	sample.Earliest, sample.Latest = center, center
	return sample
}

// hasNoisyCenters reports whether the recent centers move in both directions.
func (n *Node) hasNoisyCenters(now time.Duration) bool {
	movesAhead, movesBack := n.track.centers.findContradictions(now, n.config.Drift)
	return movesAhead && movesBack
}

// updateSteadyRates follows a new center.
func (n *Node) updateSteadyRates(now time.Duration) {
	rates, centers := anyRate, make([]checkpoint, 0, windowSlotCount+1)
	for _, entry := range n.track.centers.entries {
		if entry.expiresAt < now {
			continue
		}
		center := checkpoint{interval: entry.Project(entry.EarliestAt, n.config.Drift), at: entry.EarliestAt}
		for _, earlier := range centers {
			rates = rates.intersectRates(computeRates(earlier, center))
		}
		centers = append(centers, center)
	}
	track := &n.track
	if track.rates = track.rates.intersectRates(rates); track.rates.isEmpty() || len(centers) < minDriftSamples {
		track.steadyOrigin, track.rates = NewEstimate(centers[0].interval, centers[0].at, centers[0].at), rates
	}
	track.isDrifting = len(centers) >= minDriftSamples && !track.rates.isEmpty() &&
		track.rates.intersectRates(n.config.Drift.getRates()).isEmpty()
}

// exceedsClaimedError reports whether the steady drift has moved the centers farther than a correct source and counter can.
func (n *Node) exceedsClaimedError(now time.Duration) bool {
	first, last := n.track.steadyOrigin.Project(now, n.config.Drift), removeClaimedError(n.track.last.Estimate).Project(now, n.config.Drift)
	return computeGap(first, last) > n.track.last.GetClaimedWidth()
}

// getSourcePosition returns the tightest estimate of the source's own time, right or wrong.
func (n *Node) getSourcePosition(now time.Duration) Estimate {
	if n.hasNoisyCenters(now) {
		return n.track.run.getEstimate()
	}
	if center, hasCenter := n.track.centers.computeIntersection(now, now, n.config.Drift); hasCenter {
		return center
	}
	return removeClaimedError(n.track.last.Estimate)
}

// shiftTime follows a leap second.
func (t *sourceTrack) shiftTime(shift time.Duration) {
	t.run, t.last.Estimate, t.precise, t.centers = t.run.shiftTime(shift), t.last.shiftTime(shift), t.precise.shiftTime(shift), window{}
}

// trackSample compares sample with the earlier ones, and records a contradiction.
func (n *Node) trackSample(sample Sample, now time.Duration) {
	track, drift := &n.track, n.config.Drift
	// Before its first round, a node cannot tell a jump from the repair of a source that was wrong at the start.
	isChecked := track.run.isSet() && (n.trusted.envelope.isSet() || n.holdover.isActive)
	if isChecked && !n.holdover.isActive {
		n.followLeapSecond(sample, now)
	}
	if isChecked {
		n.checkSample(sample, now)
		n.extendProbation(sample, now)
	}
	kept, interval := track.precise.Project(now, drift), sample.Project(now, drift)
	if !kept.Overlaps(interval) || interval.GetWidth() <= 2*kept.GetWidth() {
		track.precise = sample.Estimate
	}
	track.run, track.last = track.run.addEstimate(sample.Estimate, now, drift), sample
	track.centers.addEstimate(removeClaimedError(sample.Estimate), now+n.config.MaxRoundAge, now, &n.config)
	n.updateSteadyRates(now)
}

func (n *Node) checkSample(sample Sample, now time.Duration) {
	track, holdover, drift := &n.track, &n.holdover, n.config.Drift
	interval, position := sample.Project(now, drift), n.getSourcePosition(now)
	movesAhead, movesBack := track.centers.findContradictions(now, drift)
	centerGap := computeGap(position.Project(now, drift), removeClaimedError(sample.Estimate).Project(now, drift))
	isShift := !movesAhead && !movesBack && centerGap > sample.GetClaimedWidth()/2
	if isShift {
		shift := float64(getMidpoint(interval)-getMidpoint(position.Project(now, drift))) / float64(time.Microsecond)
		track.shiftedUntil = now + n.config.MaxRoundAge
		track.shiftSize = int8(math.Copysign(min(6*math.Log2(1+math.Abs(shift)), math.MaxInt8), shift))
	}
	if track.run.getEstimate().Project(now, drift).Overlaps(interval) {
		if isShift && holdover.isActive && n.source.isSuspect {
			// The repair of a jump that is smaller than two samples contradicts none of them.
			n.recordContradiction(contradiction{base: n.getHoldoverTime(now), offered: interval}, now)
		}
		return
	}
	// origin precedes the movement. If that is one step, so does every earlier sample.
	origin := track.run.findViolatedOrigin(interval, now, drift)
	event := contradiction{base: origin, offered: interval, isStep: !track.last.Project(now, drift).Overlaps(interval)}
	switch {
	case !holdover.isActive && isShift:
		event.base = track.run.getEstimate()
	case !holdover.isActive:
	case isShift:
		event.base = holdover.offset.subtractFrom(position)
	case n.hasNoisyCenters(now):
		event.base = holdover.offset.subtractFrom(origin)
	default:
		event.base = holdover.offset.subtractFrom(removeClaimedError(origin))
	}
	event.setAge(origin, now)
	n.recordContradiction(event, now)
	holdover.hasLeftRun, holdover.support = true, support{}
}

package clock

import (
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// checkpointDensity is the least ratio of a checkpoint's age to the gap that its removal leaves. A year keeps about 300.
const checkpointDensity = 8

// minSteadyRatio is how many times longer than a drift the counter must have kept its rate before it.
const minSteadyRatio = 4

// maxShortHistory is a span in which a change of the counter's rate by 5 ppm amounts to well under maxFitTolerance.
const maxShortHistory = 5 * time.Minute

// checkpoint says that the time at the counter value at is in interval.
type checkpoint struct {
	interval evidence.Interval
	at       time.Duration
}

// appendCheckpoint returns checkpoints, which are in the order of at, with newest and without some. The first one always stays.
func appendCheckpoint(checkpoints []checkpoint, newest checkpoint) []checkpoint {
	result := make([]checkpoint, 0, len(checkpoints)+1)
	for index, current := range checkpoints {
		isEnd := index == 0 || index == len(checkpoints)-1
		if isEnd || checkpoints[index+1].at-result[len(result)-1].at > (newest.at-current.at)/checkpointDensity {
			result = append(result, current)
		}
	}
	return append(result, newest)
}

// rateRange bounds a constant rate error of the counter, as the time gained on it per unit. It is empty if low > high.
type rateRange struct{ low, high float64 }

var anyRate = rateRange{low: math.Inf(-1), high: math.Inf(1)}

func (d Drift) getRates() rateRange {
	maxRate := d.computeError(time.Second).Seconds()
	return rateRange{low: -maxRate, high: maxRate}
}

// computeRates returns the rates of the lines through first and last.
func computeRates(first, last checkpoint) rateRange {
	span := last.at - first.at
	if span <= 0 {
		return anyRate
	}
	return rateRange{
		low:  float64(time.Duration(last.interval.Earliest-first.interval.Latest)-span) / float64(span),
		high: float64(time.Duration(last.interval.Latest-first.interval.Earliest)-span) / float64(span),
	}
}

func (r rateRange) intersectRates(other rateRange) rateRange {
	return rateRange{low: max(r.low, other.low), high: min(r.high, other.high)}
}

func (r rateRange) isEmpty() bool { return r.low > r.high }

// keepsEarlierRate reports whether a line through reference and sample passes within tolerance of the checkpoints
// before them, for minSteadyRatio times their distance. Otherwise the counter's rate varies, or has changed since reference.
func keepsEarlierRate(checkpoints []checkpoint, reference, sample checkpoint, tolerance time.Duration) bool {
	rates := computeRates(reference, sample)
	for _, earlier := range slices.Backward(checkpoints) {
		earlier.interval.Earliest = earlier.interval.Earliest.Add(-tolerance)
		earlier.interval.Latest = earlier.interval.Latest.Add(tolerance)
		rates = rates.intersectRates(computeRates(earlier, reference))
		if reference.at-earlier.at >= minSteadyRatio*(sample.at-reference.at) {
			break
		}
	}
	return !rates.isEmpty()
}

// steadyRun is the newest samples of a source, as far as lines from first at one of rates pass through all of them.
type steadyRun struct {
	first, last checkpoint
	rates       rateRange
}

func (r *steadyRun) addSample(sample checkpoint) {
	r.last, r.rates = sample, r.rates.intersectRates(computeRates(r.first, sample))
	if r.first == (checkpoint{}) || r.rates.isEmpty() || sample.interval.GetWidth() < r.first.interval.GetWidth()/2 {
		r.first, r.rates = sample, anyRate
	}
}

func (r *steadyRun) hasRates() bool { return r.last.at > r.first.at }

// extendBack returns where the lines of r pass at the counter value at, which is before r.first.at. It requires hasRates.
func (r *steadyRun) extendBack(at time.Duration) evidence.Interval {
	distance := r.first.at - at
	return evidence.Interval{
		Earliest: r.first.interval.Earliest.Add(-distance - time.Duration(r.rates.high*float64(distance))),
		Latest:   r.first.interval.Latest.Add(-distance - time.Duration(r.rates.low*float64(distance))),
	}
}

// continuesOrigin reports whether r passes through origin, which the source had left by gap, at the counter's earlier rate.
func (r *steadyRun) continuesOrigin(checkpoints []checkpoint, origin checkpoint, gap time.Duration, drift Drift) bool {
	sampleWidth := min(r.first.interval.GetWidth(), r.last.interval.GetWidth())
	return r.hasRates() && passesWithin(r.extendBack(origin.at), origin.interval, sampleWidth, min(gap/2, maxFitTolerance)) &&
		!computeRates(origin, r.last).intersectRates(drift.getRates()).isEmpty() &&
		keepsEarlierRate(checkpoints, origin, r.last, min(gap/4, maxFitTolerance))
}

// continuesCheckpoint reports whether r passes through one of checkpoints, although trusted time went on to
// reference, away from every line of r. On a steady counter, that takes sources that drifted, or that drift now.
//
// Sources that drift now, or a counter whose rate varies, cross some checkpoint by chance. So r must also pass through those
// before it, for minSteadyRatio times the drift's duration, and no line through them may reach reference. In a short
// history, all earlier checkpoints suffice, and hasSteppedBack replaces the second condition.
func (r *steadyRun) continuesCheckpoint(checkpoints []checkpoint, reference checkpoint, hasSteppedBack bool, drift Drift) bool {
	if !r.hasRates() {
		return false
	}
	for index, candidate := range checkpoints {
		if candidate.at >= reference.at {
			continue
		}
		driftRates, lines := computeRates(candidate, reference), r.extendBack(candidate.at)
		departure := time.Duration(max(driftRates.low-r.rates.high, r.rates.low-driftRates.high) * float64(reference.at-candidate.at))
		sampleWidth := min(r.first.interval.GetWidth(), r.last.interval.GetWidth())
		rates := r.rates.intersectRates(computeRates(candidate, r.last)).intersectRates(drift.getRates())
		if rates.isEmpty() || !passesWithin(lines, candidate.interval, sampleWidth, min(departure/2, maxFitTolerance)) {
			continue
		}
		start, provesDrift := index, false
		for ; start > 0; start-- {
			earlier := checkpoints[start-1]
			earlierRates := computeRates(earlier, candidate)
			if rates = rates.intersectRates(earlierRates).intersectRates(computeRates(earlier, r.last)); rates.isEmpty() {
				break
			}
			provesDrift = provesDrift || earlierRates.intersectRates(driftRates).isEmpty()
		}
		isSteady := candidate.at-checkpoints[start].at >= minSteadyRatio*(reference.at-candidate.at)
		coversShortHistory := start == 0 && reference.at-checkpoints[0].at <= maxShortHistory
		if isSteady && provesDrift || coversShortHistory && (provesDrift || hasSteppedBack) {
			return true
		}
	}
	return false
}

// passesWithin reports whether one of lines meets target, and all are nearer to it than sampleWidth plus tolerance.
func passesWithin(lines, target evidence.Interval, sampleWidth, tolerance time.Duration) bool {
	excess := time.Duration(max(target.Earliest-lines.Earliest, lines.Latest-target.Latest)) - sampleWidth
	return lines.Overlaps(target) && max(excess, 0) < tolerance
}

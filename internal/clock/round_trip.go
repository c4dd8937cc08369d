package clock

import "time"

// roundTripFilter tells the slow polls of a source from its usual ones. The delay of a slow poll is mostly in one
// direction, so it moves the middle of the sample, and its width can hide an offset.
type roundTripFilter struct {
	// If hasUsual, usual is the shortest round trip since the last minTooWideSamples slow polls in a row.
	usual    time.Duration
	hasUsual bool
	// slowCount < minTooWideSamples is the number of slow polls in a row.
	slowCount int
}

func (f *roundTripFilter) addSample(sample Estimate) {
	roundTrip := sample.EarliestAt - sample.LatestAt
	switch {
	case !f.hasUsual || f.slowCount+1 == minTooWideSamples:
		*f = roundTripFilter{usual: roundTrip, hasUsual: true}
	case roundTrip > 2*(f.usual+maxStepSlack):
		f.slowCount++
	default:
		f.usual, f.slowCount = min(f.usual, roundTrip), 0
	}
}

// isSlow reports whether the newest poll was slow.
func (f *roundTripFilter) isSlow() bool { return f.slowCount > 0 }

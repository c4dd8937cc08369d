package clock

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// MaxDriftPPM is the largest supported bound on a counter's rate error.
const MaxDriftPPM = 100_000

// Drift is the bound ρ on a counter's rate error, in parts per billion: in one
// second of true time the counter advances by 1-ρ to 1+ρ seconds.
type Drift uint32

// NewDrift rounds partsPerMillion, which is in [0, MaxDriftPPM], up to a Drift.
func NewDrift(partsPerMillion float64) Drift { return Drift(math.Ceil(partsPerMillion * 1e3)) }

// computeError bounds the difference between elapsed counter time and elapsed true time: |elapsed| ρ/(1-ρ), rounded up.
func (d Drift) computeError(elapsed time.Duration) time.Duration {
	return time.Duration(float64(elapsed.Abs())*(float64(d)/float64(1e9-d))) + 1
}

// Estimate ties true time to a counter, by one bound from each side. An NTP exchange, a round
// and a ping all have this form: some instant lies between two counter values and in an interval.
type Estimate struct {
	// The true time at counter value EarliestAt is at least Earliest.
	Earliest   evidence.Time
	EarliestAt time.Duration
	// The true time at counter value LatestAt is at most Latest.
	Latest   evidence.Time
	LatestAt time.Duration
}

// NewEstimate returns the estimate from an instant that lies in interval, and between the counter values before and after.
func NewEstimate(interval evidence.Interval, before, after time.Duration) Estimate {
	return Estimate{Earliest: interval.Earliest, EarliestAt: after, Latest: interval.Latest, LatestAt: before}
}

// Project returns the bounds on the true time at the counter value counter, which may be in the past.
// The result is inverted if the two bounds contradict each other.
func (e Estimate) Project(counter time.Duration, drift Drift) evidence.Interval {
	sinceEarliest, sinceLatest := counter-e.EarliestAt, counter-e.LatestAt
	return evidence.Interval{
		Earliest: e.Earliest.Add(sinceEarliest - drift.computeError(sinceEarliest)),
		Latest:   e.Latest.Add(sinceLatest + drift.computeError(sinceLatest)),
	}
}

// isConsistent reports whether the two bounds of e leave any true time at now.
func (e Estimate) isConsistent(now time.Duration, drift Drift) bool {
	interval := e.Project(now, drift)
	return interval.Earliest <= interval.Latest
}

// intersectEstimate returns the bounds of e and other that are tighter at now, and so at every later
// counter value. If they contradict each other at now, it returns other and false.
func (e Estimate) intersectEstimate(other Estimate, now time.Duration, drift Drift) (Estimate, bool) {
	current, offered := e.Project(now, drift), other.Project(now, drift)
	if !current.Overlaps(offered) {
		return other, false
	}
	if offered.Earliest > current.Earliest {
		e.Earliest, e.EarliestAt = other.Earliest, other.EarliestAt
	}
	if offered.Latest < current.Latest {
		e.Latest, e.LatestAt = other.Latest, other.LatestAt
	}
	return e, true
}

// computeHull returns the bounds of e and other that are wider at now.
func (e Estimate) computeHull(other Estimate, now time.Duration, drift Drift) Estimate {
	current, offered := e.Project(now, drift), other.Project(now, drift)
	if offered.Earliest < current.Earliest {
		e.Earliest, e.EarliestAt = other.Earliest, other.EarliestAt
	}
	if offered.Latest > current.Latest {
		e.Latest, e.LatestAt = other.Latest, other.LatestAt
	}
	return e
}

func (e Estimate) shiftTime(shift time.Duration) Estimate {
	e.Earliest, e.Latest = e.Earliest.Add(shift), e.Latest.Add(shift)
	return e
}

// computeGap returns the distance between two intervals, or 0 if they overlap.
func computeGap(first, second evidence.Interval) time.Duration {
	return time.Duration(max(0, first.Earliest-second.Latest, second.Earliest-first.Latest))
}

func getMidpoint(interval evidence.Interval) evidence.Time {
	return interval.Earliest.Add(interval.GetWidth() / 2)
}

func shiftInterval(interval evidence.Interval, shift time.Duration) evidence.Interval {
	return evidence.Interval{Earliest: interval.Earliest.Add(shift), Latest: interval.Latest.Add(shift)}
}

// Sample is one answer of the local time source.
type Sample struct {
	Estimate
	// AnnouncesLeap is true if the source announces a leap second, which is inserted unless IsLeapDeleted.
	AnnouncesLeap, IsLeapDeleted bool
}

// GetClaimedWidth returns the part of the sample's width that the source states, without the round trip.
func (s Sample) GetClaimedWidth() time.Duration { return time.Duration(s.Latest - s.Earliest) }

package timeline

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// TrueTime maps instants to UTC. Only the harness knows it.
type TrueTime struct {
	// Origin is the true time at instant 0.
	Origin evidence.Time
	// HasLeapSecond is true if UTC inserts a second at the end of Origin's month.
	HasLeapSecond bool
}

// GetLeapInstant returns the start of the inserted second, or Forever.
func (t TrueTime) GetLeapInstant() time.Duration {
	if !t.HasLeapSecond {
		return Forever
	}
	origin := t.Origin.ToTime()
	return time.Date(origin.Year(), origin.Month()+1, 1, 0, 0, 0, 0, time.UTC).Sub(origin)
}

// ComputeInterval returns an interval that contains the true time of every instant
// of span. An inserted second may be read as the second before or after midnight.
func (t TrueTime) ComputeInterval(span Span) evidence.Interval {
	interval := evidence.Interval{Earliest: t.Origin.Add(span.Start), Latest: t.Origin.Add(span.End)}
	leapInstant := t.GetLeapInstant()
	if span.End >= leapInstant {
		interval.Earliest = interval.Earliest.Add(-time.Second)
	}
	if span.Start-time.Second >= leapInstant {
		interval.Latest = interval.Latest.Add(-time.Second)
	}
	return interval
}

package load

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// Latency is a duration, or Infinite. Its JSON form is milliseconds, or "infinite".
type Latency time.Duration

// Infinite is the latency of a refused or lost bulletin.
const Infinite = Latency(timeline.Forever)

func (l Latency) String() string {
	if l == Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.2f ms", float64(l)/float64(time.Millisecond))
}

// MarshalJSON returns the JSON form.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Infinite {
		return []byte(`"infinite"`), nil
	}
	return strconv.AppendFloat(nil, float64(l)/float64(time.Millisecond), 'f', 3, 64), nil
}

// Distribution holds exact nearest-rank percentiles.
type Distribution struct {
	Count int     `json:"count"`
	P50   Latency `json:"p50_ms"`
	P99   Latency `json:"p99_ms"`
	P999  Latency `json:"p99_9_ms"`
	Max   Latency `json:"max_ms"`
}

// ComputeDistribution sorts values in place and returns their percentiles.
func ComputeDistribution(values []time.Duration) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	getPercentile := func(fraction float64) Latency {
		return Latency(values[int(math.Ceil(fraction*float64(len(values))))-1])
	}
	return Distribution{
		Count: len(values), P50: getPercentile(0.5), P99: getPercentile(0.99), P999: getPercentile(0.999), Max: getPercentile(1),
	}
}

func (d Distribution) String() string {
	if d.Count == 0 {
		return "no samples"
	}
	return fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s (%d samples)", d.P50, d.P99, d.P999, d.Max, d.Count)
}

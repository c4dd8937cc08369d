package load

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// Sample is the outcome of one bulletin.
type Sample struct {
	Sender, ShapeIndex int
	// Scheduled is relative to the start of the load.
	Scheduled time.Duration
	// Latency runs to delivery at the slowest honest node. It is timeline.Forever for a refusal or a loss.
	Latency time.Duration
}

// Summary is the latency report of a run.
type Summary struct {
	Latency Distribution `json:"latency"`
	// FailedCount is the number of bulletins with infinite latency.
	FailedCount int `json:"failed_count"`
	// WorstSender is the member with the highest p99.
	WorstSender        int            `json:"worst_sender"`
	WorstSenderLatency Distribution   `json:"worst_sender_latency"`
	ShapeLatencies     []Distribution `json:"shape_latencies"`
	// BystanderLatency is that of the other senders' bulletins that are scheduled while a burst is pending.
	BystanderLatency Distribution `json:"bystander_latency,omitzero"`
	// LongestStall is the longest time in which a bulletin was pending and none completed.
	LongestStall Latency `json:"longest_stall_ms"`
	// BacklogGrowth is the least-squares slope of Second.Backlog, in bulletins a second.
	BacklogGrowth float64  `json:"backlog_growth"`
	Timeline      []Second `json:"timeline,omitempty"`
}

// Second describes the bulletins scheduled in one second of the load.
type Second struct {
	Latency     Distribution `json:"latency"`
	FailedCount int          `json:"failed_count"`
	// Backlog counts the bulletins that are scheduled by the end of the second and complete later.
	Backlog int `json:"backlog"`
}

// Summarize computes the report of samples.
func Summarize(samples []Sample) Summary {
	summary := Summary{
		Latency:      groupSamples(samples, func(Sample) int { return 0 })[0],
		LongestStall: Latency(computeLongestStall(samples)),
		Timeline:     computeTimeline(samples),
	}
	bySender := groupSamples(samples, func(sample Sample) int { return sample.Sender })
	for _, sender := range slices.Sorted(maps.Keys(bySender)) {
		if bySender[sender].P99 > summary.WorstSenderLatency.P99 {
			summary.WorstSender, summary.WorstSenderLatency = sender, bySender[sender]
		}
	}
	summary.ShapeLatencies = listGroups(groupSamples(samples, func(sample Sample) int { return sample.ShapeIndex }))
	summary.BystanderLatency = computeBystanderLatency(samples)
	for _, second := range summary.Timeline {
		summary.FailedCount += second.FailedCount
	}
	summary.BacklogGrowth = computeBacklogGrowth(summary.Timeline)
	return summary
}

// computeBystanderLatency takes as a burst each additional shape whose bulletins share their sender and their instant.
func computeBystanderLatency(samples []Sample) Distribution {
	// slowest holds each shape's slowest sample.
	slowest, isSpread := map[int]Sample{}, map[int]bool{0: true}
	for _, sample := range samples {
		other, exists := slowest[sample.ShapeIndex]
		if exists && (other.Sender != sample.Sender || other.Scheduled != sample.Scheduled) {
			isSpread[sample.ShapeIndex] = true
		}
		if !exists || sample.Latency > other.Latency {
			slowest[sample.ShapeIndex] = sample
		}
	}
	maps.DeleteFunc(slowest, func(shapeIndex int, _ Sample) bool { return isSpread[shapeIndex] })
	bursts := slices.Collect(maps.Values(slowest))
	var latencies []time.Duration
	for _, sample := range samples {
		if slices.ContainsFunc(bursts, func(burst Sample) bool {
			offset := sample.Scheduled - burst.Scheduled
			return sample.Sender != burst.Sender && offset >= 0 && offset <= burst.Latency
		}) {
			latencies = append(latencies, sample.Latency)
		}
	}
	return ComputeDistribution(latencies)
}

func groupSamples(samples []Sample, getKey func(Sample) int) map[int]Distribution {
	latencies := map[int][]time.Duration{}
	for _, sample := range samples {
		key := getKey(sample)
		latencies[key] = append(latencies[key], sample.Latency)
	}
	distributions := map[int]Distribution{}
	for key, values := range latencies {
		distributions[key] = ComputeDistribution(values)
	}
	return distributions
}

// listGroups returns the distributions indexed by key.
func listGroups(groups map[int]Distribution) []Distribution {
	var list []Distribution
	for key, distribution := range groups {
		list = append(list, make([]Distribution, max(0, key+1-len(list)))...)
		list[key] = distribution
	}
	return list
}

func computeTimeline(samples []Sample) []Second {
	getSecond := func(sample Sample) int { return int(sample.Scheduled / time.Second) }
	var seconds []Second
	for _, distribution := range listGroups(groupSamples(samples, getSecond)) {
		seconds = append(seconds, Second{Latency: distribution})
	}
	for _, sample := range samples {
		if sample.Latency == timeline.Forever {
			seconds[getSecond(sample)].FailedCount++
			continue
		}
		for index := getSecond(sample); index < min(len(seconds), int((sample.Scheduled+sample.Latency)/time.Second)); index++ {
			seconds[index].Backlog++
		}
	}
	return seconds
}

func computeLongestStall(samples []Sample) time.Duration {
	var spans []timeline.Span
	for _, sample := range samples {
		if sample.Latency != timeline.Forever {
			spans = append(spans, timeline.Span{Start: sample.Scheduled, End: sample.Scheduled + sample.Latency})
		}
	}
	slices.SortFunc(spans, func(a, b timeline.Span) int { return cmp.Compare(a.End, b.End) })
	longest, oldestPending := time.Duration(0), timeline.Forever
	for index, span := range slices.Backward(spans) {
		oldestPending = min(oldestPending, span.Start)
		stallStart := oldestPending
		if index > 0 {
			stallStart = max(stallStart, spans[index-1].End)
		}
		longest = max(longest, span.End-stallStart)
	}
	return longest
}

func computeBacklogGrowth(seconds []Second) float64 {
	if len(seconds) < 2 {
		return 0
	}
	var covariance, variance float64
	for index, second := range seconds {
		deviation := float64(index) - float64(len(seconds)-1)/2
		covariance += deviation * float64(second.Backlog)
		variance += deviation * deviation
	}
	return covariance / variance
}

package report

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
)

const mebibyte = 1 << 20

// Resources is what the nodes that are honest at the end and the harness used during the load.
type Resources struct {
	NodeCores           Spread `json:"node_cores"`
	PeakRSSMiB          Spread `json:"peak_rss_mib"`
	MessagesPerBulletin Spread `json:"messages_per_bulletin"`
	BytesPerBulletin    Spread `json:"bytes_per_bulletin"`
	RelayChanges        Spread `json:"relay_changes"`
	// DiskMiB includes preallocated space.
	DiskMiB           Spread  `json:"disk_mib"`
	HarnessCores      float64 `json:"harness_cores"`
	HarnessPeakRSSMiB float64 `json:"harness_peak_rss_mib"`
	// ClockUncertainty is 0 on one machine. A latency is overstated by at most twice this value, and never understated.
	ClockUncertainty load.Latency `json:"clock_uncertainty_ms"`
}

// Spread summarizes one value for each honest node.
type Spread struct {
	Total  float64 `json:"total"`
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

func (b *builder) measureResources() {
	totals := map[int]history.Usage{}
	for _, usage := range b.run.Usages {
		total := totals[usage.Member]
		totals[usage.Member] = history.Usage{
			CPUTime:      total.CPUTime + usage.CPUTime,
			Counters:     total.Combine(usage.Counters, func(a, b float64) float64 { return a + b }),
			PeakRSSBytes: max(total.PeakRSSBytes, usage.PeakRSSBytes), DiskBytes: max(total.DiskBytes, usage.DiskBytes),
			ClockUncertainty: max(total.ClockUncertainty, usage.ClockUncertainty),
		}
	}
	computeSpread := func(divisor float64, getValue func(history.Usage) float64) (spread Spread) {
		var values []float64
		for member := range b.conditions {
			if value := getValue(totals[member]) / divisor; b.conditions.IsHonestAt(member, b.run.Cutoff) {
				values, spread.Total = append(values, value), spread.Total+value
			}
		}
		if slices.Sort(values); len(values) > 0 {
			spread.Median, spread.Max = values[len(values)/2], values[len(values)-1]
		}
		return spread
	}
	bulletinCount, harness := float64(max(1, b.acknowledgedCount)), totals[history.HarnessMember]
	b.Resources = Resources{
		NodeCores:           computeSpread(b.DurationSeconds, func(usage history.Usage) float64 { return usage.CPUTime.Seconds() }),
		PeakRSSMiB:          computeSpread(mebibyte, func(usage history.Usage) float64 { return float64(usage.PeakRSSBytes) }),
		MessagesPerBulletin: computeSpread(bulletinCount, func(usage history.Usage) float64 { return usage.SentMessageCount }),
		BytesPerBulletin:    computeSpread(bulletinCount, func(usage history.Usage) float64 { return usage.SentBytes }),
		RelayChanges:        computeSpread(1, func(usage history.Usage) float64 { return usage.RelayChangeCount }),
		DiskMiB:             computeSpread(mebibyte, func(usage history.Usage) float64 { return float64(usage.DiskBytes) }),
		HarnessCores:        harness.CPUTime.Seconds() / b.DurationSeconds,
		HarnessPeakRSSMiB:   float64(harness.PeakRSSBytes) / mebibyte,
		ClockUncertainty:    load.Latency(harness.ClockUncertainty),
	}
}

// Package latency attributes slowness to this host's processors, its disk or a peer. Its results are only reported, and change no timeout.
package latency

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// windowSize is the number of samples of a median, so that a single pause or slow write is not reported.
const windowSize = 32

// window holds the newest windowSize samples, oldest first.
type window []time.Duration

func (w *window) addSample(sample time.Duration) {
	if len(*w) == windowSize {
		*w = slices.Delete(*w, 0, 1)
	}
	*w = append(*w, sample)
}

// computeSummary returns zeros for an empty window.
func (w *window) computeSummary() (minimum, median time.Duration) {
	if len(*w) == 0 {
		return 0, 0
	}
	sorted := slices.Sorted(slices.Values(*w))
	return sorted[0], sorted[(len(sorted)-1)/2]
}

// hasEnoughSamples is false while the delays of a start would dominate the median.
func (w *window) hasEnoughSamples() bool { return len(*w) > windowSize/2 }

// Report has the medians of the recent samples.
type Report struct {
	ProcessorDelay, SyncTime time.Duration
	IsStarved, HasSlowDisk   bool
	// Peers is indexed by member.
	Peers []Peer
}

// Peer is zero until the member has answered a ping.
type Peer struct {
	RoundTrip time.Duration
	// HostDelay is the peer's own result of GetHostDelay.
	HostDelay time.Duration
	IsSlow    bool
}

// Monitor is safe for concurrent use.
type Monitor struct {
	// SyncTimes and VoteDelays take seconds, and no lock.
	SyncTimes, VoteDelays prometheus.Histogram
	roundTripTimes        prometheus.Histogram
	// threshold is the delay above which a median is reported.
	threshold time.Duration

	mutex                      sync.Mutex
	processorDelays, syncTimes window
	hostDelay                  time.Duration
	// roundTrips and peerHostDelays are indexed by member.
	roundTrips     []window
	peerHostDelays []time.Duration
}

// NewMonitor returns a monitor that reports the delays above threshold.
func NewMonitor(memberCount int, threshold time.Duration) *Monitor {
	newHistogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "quorate_" + name + "_seconds", Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		})
	}
	return &Monitor{
		SyncTimes:      newHistogram("storage_sync_duration", "Duration of a synced write."),
		VoteDelays:     newHistogram("vote_delay", "Time from this node's lock on a block to the release of its vote."),
		roundTripTimes: newHistogram("peer_round_trip", "Round trips of the pings to the peers."),
		threshold:      threshold, roundTrips: make([]window, memberCount), peerHostDelays: make([]time.Duration, memberCount),
	}
}

// RecordHostDelays takes one periodic sample of this host.
func (m *Monitor) RecordHostDelays(processorDelay, syncTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.processorDelays.addSample(processorDelay)
	m.syncTimes.addSample(syncTime)
	if m.syncTimes.hasEnoughSamples() {
		_, processorDelay = m.processorDelays.computeSummary()
		_, syncTime = m.syncTimes.computeSummary()
		m.hostDelay = max(processorDelay, syncTime)
	}
}

// GetHostDelay returns the greater of the medians of processorDelay and syncTime, or 0 at the start.
func (m *Monitor) GetHostDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hostDelay
}

// RecordPong takes a round trip to peer, and the hostDelay that it claims. A false claim affects only that peer's entry.
func (m *Monitor) RecordPong(peer int, roundTrip, hostDelay time.Duration) {
	m.roundTripTimes.Observe(roundTrip.Seconds())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundTrips[peer].addSample(roundTrip)
	m.peerHostDelays[peer] = hostDelay
}

// BuildReport attributes each delay to one cause: a starved host also lengthens its own writes and round trips.
// The shortest round trip is the peer's distance, and only the excess counts.
func (m *Monitor) BuildReport() Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := Report{Peers: make([]Peer, len(m.roundTrips))}
	_, report.ProcessorDelay = m.processorDelays.computeSummary()
	_, report.SyncTime = m.syncTimes.computeSummary()
	if m.syncTimes.hasEnoughSamples() {
		report.IsStarved = report.ProcessorDelay > m.threshold
		report.HasSlowDisk = report.SyncTime > m.threshold+2*report.ProcessorDelay
	}
	for index := range m.roundTrips {
		distance, roundTrip := m.roundTrips[index].computeSummary()
		hasSlowLink := m.roundTrips[index].hasEnoughSamples() && !report.IsStarved && roundTrip-distance > m.threshold
		hostDelay := m.peerHostDelays[index]
		report.Peers[index] = Peer{RoundTrip: roundTrip, HostDelay: hostDelay, IsSlow: hasSlowLink || hostDelay > m.threshold}
	}
	return report
}

// Collect emits the histograms.
func (m *Monitor) Collect(metrics chan<- prometheus.Metric) {
	metrics <- m.SyncTimes
	metrics <- m.VoteDelays
	metrics <- m.roundTripTimes
}

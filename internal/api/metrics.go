package api

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

// metrics has a registry for each Server, so that one process can run several nodes.
type metrics struct {
	requestCount, problemCount *prometheus.CounterVec
	publishDuration            prometheus.Histogram
	// handler serves a series for each member, and totalsHandler does not.
	handler, totalsHandler http.Handler
}

func newMetrics(s *Server) (*metrics, error) {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quorate_open_streams", Help: "Connected subscribers."},
		func() float64 { return float64(s.lines.streamCount.Load()) })
	m := &metrics{
		requestCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_http_requests_total", Help: "API requests received.",
		}, []string{"method", "path"}),
		problemCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_http_errors_total", Help: "API error responses, by problem code.",
		}, []string{"code"}),
		publishDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quorate_publish_duration_seconds", Help: "Time from a decoded publish request to its durable delivery at this node.",
			Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10},
		}),
		handler:       newScrapeHandler(registry, statusCollector{server: s}),
		totalsHandler: newScrapeHandler(registry, statusCollector{server: s, hasOnlyTotals: true}),
	}
	for code := range statusByCode {
		m.problemCount.WithLabelValues(string(code)) // A series that starts at 0 has a rate from its first error on.
	}
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m, registry.Register(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		if s.follower == nil {
			s.getBackend().GetCollector().Collect(metrics)
		}
	}))
}

func newScrapeHandler(shared prometheus.Gatherer, status statusCollector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(status)
	options := promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}
	return promhttp.HandlerFor(prometheus.Gatherers{shared, registry}, options)
}

func (m *metrics) handleScrape(response http.ResponseWriter, request *http.Request, query *parameters) error {
	// Like the other public endpoints, this one ignores unknown parameters.
	query.values = request.URL.Query()
	handler := m.handler
	if query.readBool("totals") {
		handler = m.totalsHandler
	}
	if query.err != nil {
		return query.err
	}
	handler.ServeHTTP(response, request)
	return nil
}

// statusCollector exposes the status as metrics.
type statusCollector struct {
	server *Server
	// hasOnlyTotals replaces the series for each member by the sums of the traffic counters, except those that show a fault.
	hasOnlyTotals bool
}

// Describe sends nothing, which makes the collector unchecked.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect takes one confirmed snapshot for all metrics.
func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := c.server.limitConfirmation(context.Background())
	defer cancel()
	status, state := c.server.readStatus(ctx)
	sink := metricSink(output)
	sink.addGauge("ready", "1 if /readyz answers 200.", toFloat(status.Health.Ready))
	sink.addGauge("has_quorum", "1 if the node reaches a quorum.", toFloat(status.Health.HasQuorum))
	sink.addGauge("has_storage", "1 if the node can write to its data directory.", toFloat(status.Health.HasStorage))
	for _, problem := range status.Problems {
		sink.addGauge("problem", "1 for each problem in /v1/status.", 1, "code", problem.Code, "severity", problem.Severity)
	}
	if now := status.Time.Now; now != nil {
		sink.addGauge("time_interval_width_seconds", "Width of the trusted time.", now.GetWidth().Seconds())
		sink.addGauge("time_round_age_seconds", "Upper bound on the age of the newest round.", state.time.RoundAge.Seconds())
	}
	sink.addGauge("storage_used_bytes", "Size of the archive, index and log.", float64(status.Storage.UsedBytes))
	sink.addGauge(
		"storage_unfetched_bulletins",
		"Bulletins before this node's checkpoint that it lacks.",
		float64(status.Storage.UnfetchedCount),
	)
	sink.addGauge("disk_free_bytes", "Free space on the file system of data_dir.", float64(status.Storage.FreeBytes))
	if seconds := status.Storage.SecondsUntilFull; seconds != nil {
		sink.addGauge("disk_seconds_until_full", "Free space divided by the recent growth rate.", *seconds)
	}
	sink.addCounter("storage_commits_total", "Synced writes.", state.storage.CommitCount)
	sink.addCounter("storage_damage_total", "Damaged items found on disk.", state.storage.DamageCount)
	if expiry := state.certificateExpiry; !expiry.IsZero() {
		sink.addGauge("tls_certificate_expiry_timestamp_seconds", "Unix time at which the API's certificate chain expires.",
			float64(expiry.Unix()))
	}
	sink.addGauge("build_info", "1, with the release as a label.", 1, "version", version.GetRelease())
	if !c.hasOnlyTotals {
		for _, sender := range status.Senders {
			sink.addGauge("delivered_sequence", "Highest sequence delivered.", float64(sender.DeliveredSequence), "member", sender.Member)
		}
	}
	if c.server.follower == nil {
		c.collectMemberMetrics(sink, state, status)
	}
}

// collectMemberMetrics emits the series that a follower lacks.
func (c statusCollector) collectMemberMetrics(sink metricSink, state *snapshot, status *client.Status) {
	sink.addGauge("has_time", "1 if the node has trusted time.", toFloat(status.Health.HasTime))
	sink.addGauge("fault_margin", "Further failures that the group survives.", float64(status.FaultMargin))
	sink.addGauge("duplicate_key", "1 if a second process uses this member's key.", toFloat(status.DuplicateKey))
	sink.addGauge("processor_delay_seconds", "Median of the recent peak waits for a processor.", status.ProcessorDelaySeconds)
	sink.addCounter("time_rounds_total", "Time rounds delivered.", state.time.DeliveredRounds)
	sink.addCounter("time_drift_faults_total", "Rounds that contradicted this host's counter.", state.time.CounterFaults)
	c.collectMemberFaults(sink, state, status)
	if c.hasOnlyTotals {
		sink.addTraffic(state.peers)
		return
	}
	for index, source := range status.TimeSources {
		label := []string{"member", source.Member}
		if source.Offset != nil {
			sink.addGauge("time_source_offset_seconds", "How far the member's source is ahead of the agreed time.",
				source.Offset.Seconds, label...)
		}
		if source.Member != status.Member {
			sink.addTraffic(state.peers[index:index+1], label...)
		}
	}
}

// collectMemberFaults emits the series that alerts use. hasOnlyTotals omits only those with a healthy value.
func (c statusCollector) collectMemberFaults(sink metricSink, state *snapshot, status *client.Status) {
	slowPeers := map[string]bool{}
	for _, peer := range status.Peers {
		slowPeers[peer.Member] = peer.Slow
	}
	for index, source := range status.TimeSources {
		addCondition := func(name, help string, value, healthyValue bool) {
			if !c.hasOnlyTotals || value != healthyValue {
				sink.addGauge(name, help, toFloat(value), "member", source.Member)
			}
		}
		addCondition("member_equivocated", "1 if the member is proven to have equivocated.",
			state.broadcast.Senders[index].Equivocation != nil, false)
		peer := &state.peers[index]
		hasSourceFailed := peer.Reachable && peer.ServiceState == transport.StateSourceFailed
		addCondition("time_source_faulty", "1 if a verdict or the member reports a fault of its source.",
			source.Faulty || hasSourceFailed, false)
		addCondition("time_source_holdover", "1 if the member's readings cover both its source and its counter, which disagree.",
			state.time.Sources[index].Verdict == clock.VerdictHoldover, false)
		if source.Member != status.Member {
			addCondition("peer_reachable", "1 if the connection carries traffic in both directions.", peer.Reachable, true)
			addCondition("peer_slow", "1 if the member's host or its link is slow.", slowPeers[source.Member], false)
			addCondition("peer_duplicate_key", "1 if two processes use the member's key.", peer.DuplicateKey, false)
			addCondition("peer_not_voting", "1 if the member is reachable, and reports that it does not vote.",
				peer.Reachable && !peer.ServiceState.IsVoting(), false)
		}
	}
}

// metricSink emits samples. The labels of its methods alternate between name and value.
type metricSink chan<- prometheus.Metric

// addTraffic emits the sums of the counters of peers.
func (m metricSink) addTraffic(peers []transport.PeerStatus, labels ...string) {
	var sum transport.PeerStatus
	for _, peer := range peers {
		sum.SentMessages += peer.SentMessages
		sum.SentBytes += peer.SentBytes
		sum.ReceivedBytes += peer.ReceivedBytes
		sum.DroppedMessages += peer.DroppedMessages
		sum.InvalidMessages += peer.InvalidMessages
	}
	m.addCounter("peer_sent_messages_total", "Messages sent to the member.", sum.SentMessages, labels...)
	m.addCounter("peer_sent_bytes_total", "Bytes sent to the member.", sum.SentBytes, labels...)
	m.addCounter("peer_received_bytes_total", "Bytes received from the member.", sum.ReceivedBytes, labels...)
	m.addCounter("peer_dropped_messages_total", "Messages dropped for lack of a connection or queue space.",
		sum.DroppedMessages, labels...)
	m.addCounter("peer_invalid_messages_total", "Invalid messages received from the member.",
		sum.InvalidMessages, labels...)
}

func (m metricSink) addGauge(name, help string, value float64, labels ...string) {
	m.addSample(prometheus.GaugeValue, name, help, value, labels)
}

func (m metricSink) addCounter(name, help string, value uint64, labels ...string) {
	m.addSample(prometheus.CounterValue, name, help, float64(value), labels)
}

func (m metricSink) addSample(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("quorate_"+name, help, nil, constantLabels), valueType, value)
}

func toFloat(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

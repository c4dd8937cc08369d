package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

type counterMetric struct {
	description *prometheus.Desc
	getValue    func(broadcast.Counters) uint64
}

func newCounterMetric(name, help string, getValue func(broadcast.Counters) uint64) counterMetric {
	return counterMetric{prometheus.NewDesc("quorate_broadcast_"+name+"_total", help, nil, nil), getValue}
}

var counterMetrics = []counterMetric{
	newCounterMetric("relayed_blocks", "Blocks that this node sent as a relay.",
		func(c broadcast.Counters) uint64 { return c.RelayedBlocks }),
	newCounterMetric("missed_stamps", "Relayed blocks that too few members held by the end of their stamp.",
		func(c broadcast.Counters) uint64 { return c.MissedStamps }),
	newCounterMetric("votes", "Blocks that this node voted on.",
		func(c broadcast.Counters) uint64 { return c.Votes }),
	newCounterMetric("rejected_entries", "Entries that this node's votes rejected.",
		func(c broadcast.Counters) uint64 { return c.RejectedEntries }),
	newCounterMetric("delivered_batches", "Batches that this node delivered.",
		func(c broadcast.Counters) uint64 { return c.DeliveredBatches }),
	newCounterMetric("retries", "Times that this node submitted its entries again because none made progress.",
		func(c broadcast.Counters) uint64 { return c.Retries }),
	newCounterMetric("openings", "Opening entries that this node signed.",
		func(c broadcast.Counters) uint64 { return c.Openings }),
	newCounterMetric("term_changes", "Changes of the group's relay term.",
		func(c broadcast.Counters) uint64 { return c.TermChanges }),
	newCounterMetric("fetches", "Requests for deliveries that the relay did not bring.",
		func(c broadcast.Counters) uint64 { return c.Fetches }),
}

var resentBlocksDescription = prometheus.NewDesc("quorate_broadcast_resent_blocks_total",
	"Copies of blocks, certificates and time messages that this node sent again after a forwarder lost or delayed them.", nil, nil)

var queuedBytesDescription = prometheus.NewDesc("quorate_publish_queue_bytes",
	"Accepted bulletins that wait for a batch.", nil, nil)

var droppedCountDescription = prometheus.NewDesc("quorate_publish_dropped_total",
	"Bulletins that this node dropped because they got no stamp by their not_after.", nil, nil)

// GetCollector returns the metrics of the broadcast protocol.
func (n *Node) GetCollector() prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		var counters broadcast.Counters
		n.driver.inspectEngine(func(engine *broadcast.Engine) { counters = engine.GetCounters() })
		sendCounter := func(description *prometheus.Desc, value uint64) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value))
		}
		for _, metric := range counterMetrics {
			sendCounter(metric.description, metric.getValue(counters))
		}
		n.latency.Collect(metrics)
		sendCounter(resentBlocksDescription, n.tree.getRepairCount())
		sendCounter(droppedCountDescription, n.publisher.GetStats().DroppedCount)
		queuedBytes := float64(n.publisher.GetStats().QueuedBytes)
		metrics <- prometheus.MustNewConstMetric(queuedBytesDescription, prometheus.GaugeValue, queuedBytes)
	})
}

package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// getRequestSpan returns the span from the scheduled start of a request of the load to its outcome.
func (b *builder) getRequestSpan(publish *history.Publish) timeline.Span {
	return timeline.Span{Start: b.run.Setup.LoadStart + publish.Scheduled, End: publish.Span.End}
}

func formatOutcome(exchange history.Exchange) string {
	if exchange.StatusCode == 0 {
		return "no response"
	}
	return strings.TrimSpace(fmt.Sprintf("%d %s", exchange.StatusCode, exchange.ProblemCode))
}

func (b *builder) measureLoad() {
	var (
		samples             []load.Sample
		lags, responseTimes []time.Duration
		// sampleIndexes maps each sender's acknowledged sequences to indexes of samples.
		sampleIndexes = make([]map[uint64]int, b.run.Setup.MemberCount)
	)
	for sender := range sampleIndexes {
		sampleIndexes[sender] = map[uint64]int{}
	}
	b.Outcomes = map[string]int{}
	for index := range b.run.Publishes {
		publish := &b.run.Publishes[index]
		if !publish.IsLoad {
			continue
		}
		span := b.getRequestSpan(publish)
		lags = append(lags, publish.Span.Start-span.Start)
		b.Outcomes[formatOutcome(publish.Exchange)]++
		b.MeanBodyBytes += (float64(publish.BodySize) - b.MeanBodyBytes) / float64(len(lags))
		if publish.IsSuccess() {
			b.acknowledgedCount++
		}
		if !b.isServiceDue(publish.Member, span) {
			b.UnmeasuredCount++
			continue
		}
		sample := load.Sample{
			Sender: publish.Member, ShapeIndex: publish.ShapeIndex, Scheduled: publish.Scheduled,
			Latency: timeline.Forever,
		}
		if publish.IsSuccess() {
			sample.Latency, sampleIndexes[publish.Member][publish.Sequence] = 0, len(samples)
			responseTimes = append(responseTimes, span.GetLength())
		}
		samples = append(samples, sample)
	}
	var widths []time.Duration
	for _, record := range b.run.Records {
		if _, isMeasured := sampleIndexes[record.Sender][record.Sequence]; isMeasured {
			widths = append(widths, record.Interval.GetWidth())
		}
	}
	b.BulletinWidth = load.ComputeDistribution(widths)
	b.addDeliveryLatencies(samples, sampleIndexes)
	b.Load = load.Summarize(samples)
	b.SchedulingLag, b.PublishTime = load.ComputeDistribution(lags), load.ComputeDistribution(responseTimes)
}

// addDeliveryLatencies raises the latency of each acknowledged sample to that of the slowest member.
func (b *builder) addDeliveryLatencies(samples []load.Sample, sampleIndexes []map[uint64]int) {
	for member := range b.run.Setup.MemberCount {
		for sender, copies := range b.run.ListFirstCopies(member) {
			for sequence, sampleIndex := range sampleIndexes[sender] {
				sample := &samples[sampleIndex]
				span := timeline.Span{Start: b.run.Setup.LoadStart + sample.Scheduled, End: timeline.Forever}
				if delivery := copies.FindSuccessor(sequence - 1); delivery != nil && delivery.Sequence == sequence {
					span.End = delivery.At
				}
				sample.Latency = max(sample.Latency, b.computeLatency(member, span))
			}
		}
	}
}

// computeLatency returns the length of span, from a scheduled send to the delivery at
// member. It stops counting when that member becomes impaired or an outage starts.
func (b *builder) computeLatency(member int, span timeline.Span) time.Duration {
	for _, excuses := range []history.Spans{b.conditions[member][history.Impaired], b.outages} {
		for _, excuse := range excuses {
			if excuse.Overlaps(span) {
				span.End = max(span.Start, excuse.Start)
			}
		}
	}
	if span.End == timeline.Forever {
		return timeline.Forever
	}
	return span.GetLength()
}

package load_test

import (
	"bytes"
	"compress/flate"
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

func checkNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 0.05*expected {
		t.Errorf("%s is %g, expected %g within 5%%", name, actual, expected)
	}
}

func TestScheduleIsSeededPoisson(t *testing.T) {
	shapes := []load.Shape{{To: time.Minute, Rate: 3000}}
	schedule := load.BuildSchedule(1, shapes)
	if !slices.Equal(schedule, load.BuildSchedule(1, shapes)) || slices.Equal(schedule, load.BuildSchedule(2, shapes)) {
		t.Error("the schedule is not a function of the seed")
	}
	longGapCount := 0
	for index := 1; index < len(schedule); index++ {
		if schedule[index].Scheduled-schedule[index-1].Scheduled > time.Second/3000 {
			longGapCount++
		}
	}
	checkNear(t, "request count", float64(len(schedule)), 180_000)
	checkNear(t, "share of gaps above the mean", float64(longGapCount)/float64(len(schedule)), 1/math.E)
}

func TestBurstIsSplitIntoBatches(t *testing.T) {
	schedule := load.BuildSchedule(1, []load.Shape{{From: time.Second, Burst: 25, BatchSize: 10}})
	if len(schedule) != 3 || schedule[2].FirstID != 21 || schedule[2].Count != 5 || schedule[2].Scheduled != time.Second {
		t.Errorf("schedule is %+v, expected batches of 10, 10 and 5 at 1s", schedule)
	}
}

func TestBodiesMatchTheReferenceLoad(t *testing.T) {
	const bodyCount = 50_000
	var bodies []byte
	for id := range uint64(bodyCount) {
		start := len(bodies)
		if bodies = load.AppendBody(bodies, 1, id, 0); len(bodies)-start < 25 || len(bodies)-start > 64<<10 {
			t.Fatalf("body %d has %d bytes, expected 25 to 65536", id, len(bodies)-start)
		}
	}
	checkNear(t, "mean body size", float64(len(bodies))/bodyCount, 600)
	var compressed bytes.Buffer
	compressor, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
	if _, err := compressor.Write(bodies[:1<<20]); err != nil || compressor.Close() != nil || compressed.Len() < 1<<20 {
		t.Errorf("1 MiB of bodies compresses to %d bytes (error %v), expected no gain", compressed.Len(), err)
	}
}

func TestSendersAreZipfAmongTheAvailable(t *testing.T) {
	senders := load.NewSenders(1, 4, load.ReferenceSkew)
	senders.SetAvailable(30*time.Second, func(member int) bool { return member == 2 })
	counts := make([]float64, 4)
	for _, request := range load.BuildSchedule(1, []load.Shape{{To: time.Minute, Rate: 3000}}) {
		if sender, found := senders.SelectSender(request); request.Scheduled < 30*time.Second {
			counts[sender]++
		} else if !found || sender != 2 {
			t.Fatalf("sender at %s is %d, expected the only available member 2", request.Scheduled, sender)
		}
	}
	slices.Sort(counts)
	checkNear(t, "ratio of the busiest to the fourth sender", counts[3]/counts[0], 4)
}

func TestSendersAreEvenWithoutSkew(t *testing.T) {
	senders, counts := load.NewSenders(1, 4, 0), make([]float64, 4)
	for _, request := range load.BuildSchedule(1, []load.Shape{{To: time.Minute, Rate: 3000}}) {
		sender, _ := senders.SelectSender(request)
		counts[sender]++
	}
	checkNear(t, "ratio of the busiest to the fourth sender", slices.Max(counts)/slices.Min(counts), 1)
}

// blockingTarget answers no request until all have arrived.
type blockingTarget struct {
	t       *testing.T
	clock   timeline.Clock
	pending sync.WaitGroup
}

func (b *blockingTarget) Publish(_ context.Context, _ int, request load.Request) {
	if now := b.clock.GetNow().End; now < request.Scheduled {
		b.t.Errorf("a request was sent at %s, before it was due at %s", now, request.Scheduled)
	}
	b.pending.Done()
	b.pending.Wait()
}

func TestGeneratorIsOpenLoop(t *testing.T) {
	schedule := load.BuildSchedule(1, []load.Shape{{To: 100 * time.Millisecond, Rate: 1000}})
	target := &blockingTarget{t: t, clock: timeline.NewLocalClock(0)}
	target.pending.Add(len(schedule))
	senders := load.NewSenders(1, 4, load.ReferenceSkew)
	generator := load.Generator{Clock: target.clock, Schedule: schedule, Senders: senders, Target: target}
	if err := generator.Run(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
}

func TestSummarize(t *testing.T) {
	var samples []load.Sample
	for index := range 1000 { // one bulletin every 10 ms; nothing completes from 5 s to 6.5 s
		sample := load.Sample{Sender: index % 2, Scheduled: time.Duration(index) * 10 * time.Millisecond, Latency: time.Millisecond}
		if index >= 500 && index < 650 {
			sample.Latency = 6500*time.Millisecond - sample.Scheduled
		}
		samples = append(samples, sample)
	}
	samples[1].Latency = timeline.Forever
	summary := load.Summarize(samples)
	expected := load.Distribution{
		Count: 1000, P50: load.Latency(time.Millisecond), P99: load.Latency(1410 * time.Millisecond),
		P999: load.Latency(1500 * time.Millisecond), Max: load.Infinite,
	}
	if summary.Latency != expected || summary.FailedCount != 1 || summary.WorstSender != 1 ||
		summary.LongestStall != load.Latency(1500*time.Millisecond) || summary.Timeline[5].Backlog != 100 {
		t.Errorf("summary is %+v, expected %+v, 1 failure, worst sender 1, "+
			"a stall of 1.5 s and a backlog of 100 in second 5", summary, expected)
	}
}

func TestBacklogGrowth(t *testing.T) {
	var samples []load.Sample
	for index := range 10_000 { // 1,000 arrive and 500 complete each second
		scheduled := time.Duration(index) * time.Millisecond
		samples = append(samples, load.Sample{Scheduled: scheduled, Latency: scheduled})
	}
	checkNear(t, "backlog growth", load.Summarize(samples).BacklogGrowth, 500)
}

package store

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
)

var historyBulletinCount = flag.Int("bulletins", 200_000, "size of the history that BenchmarkHistory reads")

// commitReference commits writes, of which each holds all undelivered locks and so can be a snapshot.
func commitReference(tb testing.TB, store *Store, writes ...Write) {
	tb.Helper()
	writes[len(writes)-1].IsSnapshot = store.NeedsSnapshot()
	requireNoError(tb, store.Commit(writes))
}

// fillReference commits bulletinCount bulletins, many blocks at a time.
func fillReference(tb testing.TB, store *Store, load *referenceLoad, bulletinCount int) {
	tb.Helper()
	writes := make([]Write, 50)
	for range bulletinCount / referenceBlockSize / len(writes) {
		for index := range writes {
			writes[index] = load.generateWrite()
		}
		commitReference(tb, store, writes...)
	}
}

func computeEvidenceSize(store *Store, load *referenceLoad) float64 {
	stats := store.GetStats()
	return float64(stats.ArchiveBytes-load.contentSize) / float64(stats.BulletinCount)
}

func TestEvidenceSizeUnderReferenceLoad(t *testing.T) {
	t.Parallel()
	load := newReferenceLoad()
	store, err := Open(Options{Directory: testDirectory, Roster: load.roster, FS: disktest.Adapt(vfs.NewMem())})
	requireNoError(t, err)
	defer store.Close()
	fillReference(t, store, load, 6000)
	if size := computeEvidenceSize(store, load); size > 512 {
		t.Fatalf("evidence has %.0f bytes a bulletin, expected at most 512", size)
	}
}

func measureProcessorTime(tb testing.TB) time.Duration {
	tb.Helper()
	var usage syscall.Rusage
	requireNoError(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCommits calls commit once per block interval, with all blocks that are due, as a node does.
// A block's latency runs from when it is due.
func measureCommits(b *testing.B, load *referenceLoad, commit func([]Write)) {
	b.Helper()
	writes, latencies := make([]Write, b.N), make([]time.Duration, 0, b.N)
	for index := range writes {
		writes[index] = load.generateWrite()
	}
	runtime.GC()
	// Processes that start together commit at the same instants, like the nodes of one
	// machine. The margins keep one's preparation and cleanup out of another's measurement.
	margin := min(8*time.Second, time.Duration(b.N)*referenceBlockInterval)
	start := time.Now().Add(margin / 2).Truncate(margin).Add(margin)
	defer time.Sleep(margin)
	getDueTime := func(index int) time.Time { return start.Add(time.Duration(index) * referenceBlockInterval) }
	time.Sleep(time.Until(start))
	startProcessorTime := measureProcessorTime(b)
	for len(latencies) < b.N {
		time.Sleep(time.Until(getDueTime(len(latencies))))
		end := min(b.N, max(len(latencies), int(time.Since(start)/referenceBlockInterval))+1)
		commit(writes[len(latencies):end])
		for len(latencies) < end {
			latencies = append(latencies, time.Since(getDueTime(len(latencies))))
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((measureProcessorTime(b)-startProcessorTime).Microseconds())/float64(b.N), "cpu-µs/block")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

// BenchmarkCommit runs in real time. Give it a count, such as -benchtime=5000x.
func BenchmarkCommit(b *testing.B) {
	load := newReferenceLoad()
	store, err := Open(Options{Directory: b.TempDir(), Roster: load.roster})
	requireNoError(b, err)
	defer store.Close()
	measureCommits(b, load, func(writes []Write) { commitReference(b, store, writes...) })
}

func BenchmarkHistory(b *testing.B) {
	load := newReferenceLoad()
	options := Options{Directory: b.TempDir(), Roster: load.roster}
	store, err := Open(options)
	requireNoError(b, err)
	defer func() { store.Close() }()
	fillReference(b, store, load, *historyBulletinCount)
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			for !store.NeedsSnapshot() { // A full log is the slowest case.
				requireNoError(b, store.Commit([]Write{load.generateWrite()}))
			}
			b.StartTimer()
			requireNoError(b, store.Close())
			store, err = Open(options)
			requireNoError(b, err)
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		stats := store.GetStats()
		b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
		b.ReportMetric(computeEvidenceSize(store, load), "evidence-B/bulletin")
		b.ReportMetric(float64(stats.IndexBytes)/float64(stats.BulletinCount), "index-B/bulletin")
	})
	for _, read := range listBenchmarkReads(b.Context(), store, load) {
		b.Run(read.name, func(b *testing.B) {
			for b.Loop() {
				requireNoError(b, read.run())
			}
		})
	}
	b.Run("rebuild index", func(b *testing.B) {
		for b.Loop() {
			for store.requestRebuild(); store.damage.isIndexDamaged.Load(); {
				time.Sleep(time.Millisecond)
			}
		}
	})
}

type benchmarkRead struct {
	name string
	run  func() error
}

func getError[T any](_ T, err error) error { return err }

func listBenchmarkReads(ctx context.Context, store *Store, load *referenceLoad) []benchmarkRead {
	heads := store.GetHeads()
	drawSequence := func(sender int) uint64 { return 1 + rand.Uint64N(heads[sender].LastSequence) }
	drawRange := func(width time.Duration) *evidence.Interval {
		earliest := startTime + rand.N(load.now-startTime)
		return &evidence.Interval{Earliest: earliest, Latest: earliest.Add(width)}
	}
	queryPage := func(filter Filter) error { return getError(store.Query(ctx, Query{Filter: filter, Limit: 100})) }
	return []benchmarkRead{
		{"get", func() error { return getError(store.GetRecord(1, drawSequence(1))) }},
		{"proof", func() error { return getError(store.GetProofChain(1, drawSequence(1))) }},
		{"own absent id", func() error {
			return store.FindOwnIDs(ctx, []string{formatReferenceID(0, rand.Uint64())}, func(*evidence.Record) {})
		}},
		{"query id", func() error { return queryPage(Filter{ID: formatReferenceID(1, drawSequence(1))}) }},
		{"query quietest sender", func() error { return queryPage(Filter{Sender: new(referenceMemberCount - 1)}) }},
		{"query rare topic", func() error { return queryPage(Filter{Topics: []string{"rare"}}) }},
		{"query sender and topic", func() error {
			return queryPage(Filter{Sender: new(referenceMemberCount - 1), Topics: []string{"topic-1"}})
		}},
		{"query 10 ms", func() error { return queryPage(Filter{Range: drawRange(10 * time.Millisecond)}) }},
		{"query open range", func() error { return queryPage(Filter{Range: drawRange(1000 * time.Hour)}) }},
		{"catch up 1 MiB", func() error {
			heights, fraction := make([]uint64, len(heads)), rand.Float64()
			for sender, head := range heads {
				heights[sender] = uint64(fraction * float64(head.Height))
			}
			return getError(store.ReadDeliveries(heights, 1<<20))
		}},
		{"stream all", func() error {
			stream, err := store.NewStream(StreamOptions{})
			for remaining := store.GetStats().BulletinCount; remaining > 0 && err == nil; {
				var records []StoredRecord
				records, err = readRecords(ctx, stream)
				remaining -= uint64(len(records))
			}
			return err
		}},
		{"export all", func() error {
			var ranges []SequenceRange
			for sender := range heads {
				ranges = append(ranges, SequenceRange{Sender: sender, First: 1, Last: math.MaxUint64})
			}
			return store.ScanDeliveries(ctx, ranges, func(evidence.Delivery) error { return nil })
		}},
	}
}

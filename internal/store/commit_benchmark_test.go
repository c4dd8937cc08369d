package store

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkCommitStages times the stages of one block's commit from its start: the notification of the sync, the
// return, and the last record at a waiting stream. With TMPDIR on a tmpfs it measures all but the device.
func BenchmarkCommitStages(b *testing.B) {
	load := newReferenceLoad()
	store, err := Open(Options{Directory: b.TempDir(), Roster: load.roster})
	requireNoError(b, err)
	defer store.Close()
	fillReference(b, store, load, 6000)
	stream, err := store.NewStream(StreamOptions{FromNow: true})
	requireNoError(b, err)
	streamedAt := make(chan time.Time)
	go func() {
		defer close(streamedAt)
		for count := 0; stream.WaitForRecords(b.Context()) == nil; {
			if _, err := stream.VisitRecords(func(StoredRecord) { count++ }); err != nil {
				return
			} else if count == referenceBlockSize {
				count = 0
				streamedAt <- time.Now()
			}
		}
	}()
	stages := map[string][]time.Duration{}
	for b.Loop() {
		writes := []Write{load.generateWrite()}
		writes[0].IsSnapshot = store.NeedsSnapshot()
		var syncTime time.Duration
		start := time.Now()
		requireNoError(b, store.CommitAndNotify(writes, func() { syncTime = time.Since(start) }))
		returnTime := time.Since(start)
		stages["streamed"] = append(stages["streamed"], (<-streamedAt).Sub(start))
		stages["synced"], stages["returned"] = append(stages["synced"], syncTime), append(stages["returned"], returnTime)
	}
	b.ReportMetric(0, "ns/op")
	for name, times := range stages {
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2])/1e3, name+"-p50-µs")
		b.ReportMetric(float64(times[len(times)*99/100])/1e3, name+"-p99-µs")
	}
}

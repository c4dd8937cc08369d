package store

import (
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// generateIndexEntries inserts the entries of the reference load: 9 links with 12 bulletins in each block.
func generateIndexEntries(insert func(term, uint64, uint64), endBlock func(linkCount uint64)) {
	random := rand.New(rand.NewPCG(1, 2))
	senders, heights, ordinal := rand.NewZipf(random, 1.01, 1, 60), make([]uint64, 61), uint64(0)
	for block := range uint64(*historyBulletinCount / 12) {
		for link := range 9 {
			sender, topic := senders.Uint64(), term(random.IntN(12))
			heights[sender]++
			insert(kindHeight|term(sender), heights[sender], ordinal)
			insert(kindSequence|term(sender), heights[sender]*4/3, ordinal)
			insert(kindSender|term(sender), ordinal, sender)
			insert(kindTopic|topic, ordinal, sender)
			insert(newSenderTopicTerm(int(sender), topic), ordinal, sender)
			for range 1 + max(0, 1-link%3) {
				hash := term(random.Uint64() >> (64 - labelHashBits))
				if insert(kindID|hash, ordinal, sender); sender == 0 {
					insert(kindOwnID|hash, ordinal, sender)
				}
			}
			ordinal++
		}
		insert(kindTime, block/250, ordinal/zoneLinkCount)
		endBlock(ordinal)
	}
}

func reportIndex(b *testing.B, start time.Duration, path string, seek func(searched term, key uint64)) {
	b.Helper()
	count := float64(*historyBulletinCount)
	b.ReportMetric(float64(measureProcessorTime(b)-start)/count, "cpu-ns/bulletin")
	b.ReportMetric(float64(directory{fs: vfs.Default, path: path}.measureFiles(""))/count, "B/bulletin")
	for name, draw := range map[string]func() (term, uint64){
		"ns/new-id": func() (term, uint64) { return kindOwnID | term(rand.Uint64()>>(64-labelHashBits)), 0 },
		"ns/get":    func() (term, uint64) { return kindSequence, rand.Uint64N(uint64(count / 8)) },
	} {
		start := measureProcessorTime(b)
		for range 20000 {
			seek(draw())
		}
		b.ReportMetric(float64(measureProcessorTime(b)-start)/20000, name)
	}
	runtime.GC()
}

func BenchmarkOwnIndex(b *testing.B) {
	e := &environment{directory: directory{fs: vfs.Default, path: b.TempDir()}, tuning: defaultTuning, logger: slog.Default()}
	a, table, start := &archive{environment: e}, newMemtable(), measureProcessorTime(b)
	generateIndexEntries(func(term term, key, value uint64) { table.insertEntry(term, key, value) }, func(linkCount uint64) {
		if table.entryCount < e.tuning.maxMemtableCount {
			return
		}
		created, err := a.writeRun(linkCount, table.entryCount, table.writeEntries)
		requireNoError(b, err)
		table, a.runs = newMemtable(), append(a.runs, created)
		if first := findMergeStart(a.runs); first < len(a.runs)-1 {
			merged, err := a.mergeRuns(b.Context(), a.runs[first:])
			requireNoError(b, err)
			requireNoError(b, a.deleteRuns(a.runs[first:]...))
			a.runs = append(a.runs[:first], merged)
		}
	})
	reportIndex(b, start, e.directory.path, func(searched term, key uint64) {
		requireNoError(b, a.scanIndex(indexScan{term: searched, firstKey: key, lastKey: math.MaxUint64}, func(_, _ uint64) bool { return false }))
	})
}

func BenchmarkPebbleIndex(b *testing.B) {
	comparer, path := *pebble.DefaultComparer, b.TempDir()
	comparer.Split = func(key []byte) int { return min(len(key), 8) }
	options := &pebble.Options{DisableWAL: true, Comparer: &comparer, MemTableSize: 16 << 20, CacheSize: 32 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(path, options)
	requireNoError(b, err)
	defer database.Close()
	var buffer []byte
	encodeKey := func(term term, key uint64) []byte {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], uint64(term)), key)
		return buffer
	}
	batch, start := database.NewBatch(), measureProcessorTime(b)
	generateIndexEntries(func(term term, key, value uint64) {
		data := binary.AppendUvarint(encodeKey(term, key), value)
		_ = batch.Set(data[:16], data[16:], nil)
	}, func(uint64) {
		_ = batch.Commit(pebble.NoSync)
		batch.Reset()
	})
	requireNoError(b, database.Flush())
	for database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	reportIndex(b, start, path, func(searched term, key uint64) {
		iterator, err := database.NewIter(&pebble.IterOptions{UseL6Filters: true})
		requireNoError(b, err)
		iterator.SeekPrefixGE(encodeKey(searched, key))
		iterator.Close()
	})
}

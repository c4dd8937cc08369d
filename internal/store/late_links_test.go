package store

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// generateLateLinks returns links that are a second apart, in an order that respects only each sender's chain.
func generateLateLinks(seed uint64) (links []evidence.Delivery) {
	random, memberCount := rand.New(rand.NewPCG(seed, 0)), testGroup.GetMemberCount()
	heads, chains := make([]evidence.Head, memberCount), make([][]evidence.Delivery, memberCount)
	const linkCount = 60
	for index := range linkCount {
		now, sender := startTime.Add(time.Duration(index)*time.Second), random.IntN(memberCount)
		var subject evidence.Entry = testGroup.SignOpening(sender, 1, heads[sender])
		if heads[sender].Height > 0 {
			contents := make([]evidence.Content, 1+random.IntN(3))
			contents[random.IntN(len(contents))].Topic = []string{"halt", "price"}[random.IntN(2)]
			subject = testGroup.SignBatch(sender, heads[sender], now, contents...)
		}
		chains[sender] = append(chains[sender], testGroup.Deliver(heads, now, subject)...)
	}
	for len(links) < linkCount {
		sender := random.IntN(memberCount)
		count := min(len(chains[sender]), 1+random.IntN(12))
		links, chains[sender] = append(links, chains[sender][:count]...), chains[sender][count:]
	}
	return links
}

func listRecords(stored []StoredRecord) (records []evidence.Record) {
	for _, record := range stored {
		records = append(records, record.Record)
	}
	return records
}

func sortByInterval(stored []StoredRecord) []evidence.Record {
	records := listRecords(stored)
	slices.SortStableFunc(records, func(a, b evidence.Record) int { return cmp.Compare(a.Interval.Latest, b.Interval.Latest) })
	return records
}

// requireSortedReads checks each search and stream, from the start and from each cursor. stored has the results of filter.
func requireSortedReads(t *testing.T, store *Store, filter Filter, stored []StoredRecord) {
	t.Helper()
	expected := sortByInterval(stored)
	for _, limit := range []int{1, 2, 1000} {
		found, err := queryAllPages(store, filter, limit)
		requireNoError(t, cmp.Or(err, compareRecords(found, expected)))
	}
	stream, err := store.NewStream(StreamOptions{Filter: filter, CursorSuffix: "~2"})
	requireNoError(t, err)
	streamed, err := drainStream(stream)
	requireNoError(t, cmp.Or(err, compareRecords(streamed, expected)))
	for index, record := range streamed {
		text := record.Cursor.String()
		rest, err := readStream(store, StreamOptions{Filter: filter, Cursor: text[:len(text)-len("~2")]})
		requireNoError(t, cmp.Or(err, compareRecords(rest, expected[index+1:])))
		stream.Seek(record.Cursor)
		rest, err = drainStream(stream)
		requireNoError(t, cmp.Or(err, compareRecords(rest, expected[index+1:])))
	}
}

func TestHistoryOfAnEarlierReleaseIsReadInOrder(t *testing.T) {
	t.Parallel()
	timeRange := evidence.Interval{Earliest: startTime.Add(20 * time.Second), Latest: startTime.Add(40 * time.Second)}
	for seed, filter := range []Filter{
		{}, {}, {Topics: []string{"halt"}}, {Range: &timeRange}, {Topics: []string{"price"}, Range: &timeRange},
	} {
		memory := vfs.NewMem()
		store := openTestStore(t, memory)
		requireNoError(t, store.Commit([]Write{{Deliveries: generateLateLinks(uint64(seed))}}))
		stored, err := readStream(store, StreamOptions{Filter: filter})
		if requireNoError(t, cmp.Or(err, store.Close())); compareRecords(stored, sortByInterval(stored)) == nil {
			t.Fatalf("the stored order of seed %d has no late link", seed)
		}
		writeEarlierManifest(t, memory, store, saltedFormatVersion)
		requireNoError(t, openTestStore(t, memory).Close())
		store = openTestStore(t, memory)
		requireNoError(t, store.EndCatchUp())
		requireSortedReads(t, store, filter, stored)
		for index, record := range stored { // A cursor of the stored order gives each remaining record once.
			rest, err := readStream(store, StreamOptions{Filter: filter, Cursor: record.Cursor.String()})
			requireNoError(t, cmp.Or(err, compareRecords(rest, sortByInterval(stored[index+1:]))))
		}
		requireNoError(t, store.Close())
	}
}

// The earlier release stops with half of the links, of which some follow links of the other half.
func TestStreamWaitsForTheCatchUpAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	memory, links := vfs.NewMem(), generateLateLinks(0)
	store := openTestStore(t, memory)
	requireNoError(t, cmp.Or(store.Commit([]Write{{Deliveries: links[:len(links)/2]}}), store.Close()))
	writeEarlierManifest(t, memory, store, saltedFormatVersion)
	requireNoError(t, openTestStore(t, memory).Close())
	store = openTestStore(t, memory)
	partial, err := queryAllPages(store, Filter{}, 1000)
	requireNoError(t, err)
	stream, err := store.NewStream(StreamOptions{})
	requireNoError(t, err)
	if records, err := drainStream(stream); len(records) > 0 || !errors.Is(err, errOmission) {
		t.Fatalf("the stream has %d records and the error %v, expected none and errOmission", len(records), err)
	}
	for _, options := range []StreamOptions{{Filter: Filter{Sender: new(0)}}, {FromNow: true}} {
		_, err = readStream(store, options)
		requireNoError(t, err)
	}
	requireNoError(t, cmp.Or(store.Commit([]Write{{Deliveries: links[len(links)/2:]}}), store.EndCatchUp()))
	complete, err := drainStream(stream)
	requireNoError(t, cmp.Or(err, compareRecords(complete, sortByInterval(complete)), store.Close()))
	if len(complete) <= len(partial) || compareRecords(partial, listRecords(complete[:len(partial)])) == nil {
		t.Fatalf("the %d records before the catch-up are a prefix of all %d, expected a missing late link", len(partial), len(complete))
	}
	store = openTestStore(t, memory)
	restarted, err := readStream(store, StreamOptions{})
	requireNoError(t, cmp.Or(err, compareRecords(restarted, listRecords(complete)), store.Close()))
}

func TestFetchedLateLinksAreReadInOrderAfterPowerLoss(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	store := openTestStore(t, memory)
	for links := range slices.Chunk(generateLateLinks(0), 1) {
		requireNoError(t, store.CommitFetchedLinks(links, false))
	}
	var stored []StoredRecord
	for sender := range testGroup.GetMemberCount() {
		records, err := readStream(store, StreamOptions{Filter: Filter{Sender: &sender}})
		requireNoError(t, err)
		stored = append(stored, records...)
	}
	restarted := openTestStore(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	requireSortedReads(t, restarted, Filter{}, stored)
	requireNoError(t, cmp.Or(store.Close(), restarted.Close()))
}

func TestLinksWhoseOrderARebuildHasGuessedAreReadInOrder(t *testing.T) {
	t.Parallel()
	memory, links := vfs.NewMem(), generateLateLinks(0)
	slices.SortFunc(links, func(a, b evidence.Delivery) int { return cmp.Compare(a.Stamp.Latest, b.Stamp.Latest) })
	store := openTestStore(t, memory)
	requireNoError(t, cmp.Or(store.Commit([]Write{{Deliveries: links}}), store.Close()))
	store = openTestStore(t, memory)
	original, haltFilter := readAllRecords(t, store), Filter{Topics: []string{"halt"}}
	halts, err := readStream(store, StreamOptions{Filter: haltFilter})
	requireNoError(t, cmp.Or(err, store.Close()))
	truncateFiles(t, memory, listTestFiles(t, memory, rowsPrefix, archivePrefix, runPrefix)...)
	store = openTestStore(t, memory)
	waitUntil(t, "all links are repaired", func() bool {
		_ = store.Repair(links) // It fails during the rebuild.
		_, err := readStream(store, StreamOptions{})
		return err == nil && !store.GetStats().IsIndexDamaged
	})
	requireSortedReads(t, store, haltFilter, halts)
	requireNoError(t, store.Close())
	requireSortedReads(t, openTestStore(t, memory), Filter{}, original)
}

package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/searchmodel"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

var testRef = evidence.Ref{Sender: "node-1", Sequence: 3}

// addKeyAndRef derives them from the random body, and shortens it by their size. So a seed gives the same sizes with or without them.
func addKeyAndRef(content *evidence.Content) {
	const minBodySize = 48
	if len(content.Body) < minBodySize {
		return
	}
	measureSize := func() int { return len(evidence.AppendBulletin(nil, &evidence.Bulletin{Content: *content})) }
	size := measureSize()
	content.Headers = map[string]string{"desk": "a", evidence.KeyHeader: fmt.Sprint("key-", content.Body[0]%(1+content.Body[1]%32))}
	if content.Body[2] < 32 {
		content.Refs = []evidence.Ref{{Sender: testRef.Sender, Sequence: 2 + uint64(content.Body[2]%2)}}
	}
	content.Body = content.Body[measureSize()-size:]
}

// searchAllPages returns the result of query's order and mode under filter. Each page is a computation of its own.
func searchAllPages(store *Store, filter Filter, query *client.Query) (records []StoredRecord, overlappingKeys []string, err error) {
	search := Search{
		Sources:      []Source{{Store: store, Filter: filter, IsVisible: func(int, uint64) bool { return true }}},
		IsDescending: query.Order == client.OrderTimeDescending, MaxLatest: math.MaxInt64,
	}
	if query.AsOf != nil {
		search.MaxLatest = *query.AsOf
	}
	find := search.FindMatches
	if query.LatestPerKey {
		find = search.FindLatestPerKey
	}
	for {
		matches, err := find(context.Background(), query.PageSize)
		if err != nil || len(matches) == 0 {
			return records, overlappingKeys, err
		}
		page, err := ReadMatches(context.Background(), matches)
		if err != nil {
			return nil, nil, err
		}
		for position, record := range page {
			if records = append(records, StoredRecord{Record: record}); matches[position].OverlapsPrevious {
				overlappingKeys = append(overlappingKeys, record.GetKey())
			}
		}
		search.After = &matches[len(page)-1].TimeKey
	}
}

func listTestSearches() []client.Query {
	return []client.Query{
		{Order: client.OrderTime, PageSize: 90},
		{Order: client.OrderTimeDescending, PageSize: 70},
		{LatestPerKey: true, PageSize: 100},
		{LatestPerKey: true, Order: client.OrderTimeDescending, AsOf: new(startTime + 12e9), PageSize: 20},
	}
}

// compareSearch compares one search with brute force over matching, the records of filter.
func compareSearch(store *Store, filter Filter, query *client.Query, matching []evidence.Record) (readErr, difference error) {
	expected, expectedKeys := searchmodel.ComputeAnswer(query, matching)
	records, keys, err := searchAllPages(store, filter, query)
	if !slices.Equal(keys, expectedKeys) {
		difference = fmt.Errorf("overlapping keys are %v, expected %v", keys, expectedKeys)
	}
	return err, errors.Join(difference, compareRecords(records, expected))
}

// requireSearches compares each search under each filter, in small pages too.
func requireSearches(t *testing.T, store *Store, m model) {
	t.Helper()
	for filterIndex, filter := range listTestFilters() {
		matching := m.listRecords(filter)
		for _, query := range listTestSearches() {
			for _, query.PageSize = range []int{query.PageSize, 2 + len(matching)/40} {
				if err := errors.Join(compareSearch(store, filter, &query, matching)); err != nil {
					t.Fatalf("filter %d, search %+v: %v", filterIndex, query, err)
				}
			}
		}
	}
}

func TestSearchesMatchBruteForce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		store, load := openTestStore(t, vfs.NewMem()), newWorkload(seed)
		load.commitRandom(t, store, 150+100*int(seed))
		requireSearches(t, store, load.model)
	}
}

// removeSearchIndex closes store, and leaves its directory as an earlier release would: without the kinds from index.KindKey on.
func removeSearchIndex(t *testing.T, store *Store) {
	t.Helper()
	requireNoError(t, store.Close())
	loaded, err := store.readManifest()
	requireNoError(t, err)
	a, table := store.openArchive(&loaded), index.NewMemtable()
	for _, run := range a.runs {
		requireNoError(t, run.ScanTerms(0, 0, index.KindKey-1, func(term index.Term, key, value uint64) bool {
			table.InsertEntry(term, key, value)
			return true
		}))
	}
	run, err := a.runFiles.WriteRun(loaded.linkCount, table)
	requireNoError(t, err)
	loaded.runs, loaded.outdated = []index.RunInfo{run.RunInfo}, periodfile.Span{End: loaded.linkCount}
	requireNoError(t, errors.Join(run.Close(), a.close(), store.writeManifest(&loaded)))
}

func TestSearchIndexIsAddedToLocalAndMovedLinks(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewMem(), newWorkload(4)
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 10)
	load.archiveEverything(t, store)
	load.commitRandom(t, store, 40)
	removeSearchIndex(t, store)

	// Without its archive directory the store cannot index the moved links, so it must refuse whatever needs them.
	requireNoError(t, fs.Rename(testRetention.Directory, "/unmounted"))
	store = openRetainingStore(t, fs, testRetention)
	load.commitRandom(t, store, 20)
	if _, _, err := searchAllPages(store, Filter{}, &client.Query{LatestPerKey: true, PageSize: 100}); !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected ErrDamaged", err)
	}
	if _, err := queryAllPages(store, Filter{Key: "key-0"}, 5); !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected ErrDamaged", err)
	}
	requireNoError(t, errors.Join(store.Close(), fs.Rename("/unmounted", testRetention.Directory)))

	store = openRetainingStore(t, fs, testRetention)
	load.commitRandom(t, store, 20)
	requireNoError(t, checkReads(t, store, load.model))
	waitUntil(t, "no link is outdated", func() bool { return store.archive.getOutdated().First == store.archive.getOutdated().End })
	requireNoError(t, checkReads(t, store, load.model))
	requireSearches(t, store, load.model)
}

func TestSearchesReadOutdatedLinks(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewMem(), newWorkload(5)
	store := openTestStore(t, fs)
	load.commitRandom(t, store, 120)
	removeSearchIndex(t, store)
	store = openTestStore(t, fs)
	writer := store.writer.Load()
	writer.cancel()
	writer.background.Wait()
	for range 3 {
		requireSearches(t, store, load.model)
		requireNoError(t, checkReads(t, store, load.model))
		requireNoError(t, writer.updateSearchIndex(t.Context()))
	}
	if outdated := store.archive.getOutdated(); outdated.First == 0 {
		t.Errorf("the outdated links are %+v, expected progress", outdated)
	}
}

func TestLatestPerKeyResumesWithinASeries(t *testing.T) {
	t.Parallel()
	const lastVisibleSequence = 10
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(6)
	load.commitRandom(t, store, 300)
	isVisible := func(_ int, sequence uint64) bool {
		time.Sleep(timeslice.Duration / 10) // A step ends within a few links.
		return sequence <= lastVisibleSequence
	}
	search := Search{Sources: []Source{{Store: store, IsVisible: isVisible}}, MaxLatest: math.MaxInt64}
	matches, err := search.FindLatestPerKey(t.Context(), 100)
	requireNoError(t, err)
	actual, err := ReadMatches(t.Context(), matches)
	requireNoError(t, err)
	visible := slices.DeleteFunc(load.model.listRecords(Filter{}), func(record evidence.Record) bool {
		return record.Sequence > lastVisibleSequence
	})
	expected, _ := searchmodel.ComputeAnswer(&client.Query{LatestPerKey: true}, visible)
	if len(actual) == 0 || !slices.EqualFunc(actual, expected, func(a, b evidence.Record) bool { return a.Digest == b.Digest }) {
		t.Errorf("%d records differ from the expected %d", len(actual), len(expected))
	}
}

func TestKeyTableBoundsItsEncodings(t *testing.T) {
	t.Parallel()
	const keyCount, bodySize = 40, evidence.MaxBodySize
	table := keyTable{keys: map[keyDigest]*Match{}, maxCount: keyCount, last: index.MaxSuffix}
	for key := range keyCount {
		content := evidence.Content{Headers: map[string]string{evidence.KeyHeader: fmt.Sprint(key)}, Body: make([]byte, bodySize)}
		table.searched = computeKeyDigest(content.GetKey())
		table.addMatch(&Match{}, &evidence.Bulletin{Content: content})
	}
	size := 0
	for _, match := range table.keys {
		size += len(match.encoding)
	}
	if len(table.keys) != keyCount || size < maxPageSize || size > maxPageSize+2*bodySize {
		t.Errorf("table has %d keys and %d bytes of encodings, expected %d and about %d", len(table.keys), size, keyCount, maxPageSize)
	}
}

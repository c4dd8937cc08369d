package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// skippedHistory is a workload whose store skips the links of older, and starts with anchors.
type skippedHistory struct {
	*workload
	older, anchors []evidence.Delivery
	latest         evidence.Time
}

// newSkippedHistory ends the older links of sender 0 without a certificate, and skips nothing of sender 3.
func newSkippedHistory(seed uint64) *skippedHistory {
	h, heads := &skippedHistory{workload: newWorkload(seed)}, make([]evidence.Head, testGroup.GetMemberCount())
	for range 30 {
		h.older = append(h.older, h.generateDeliveries(heads[:3])...)
	}
	h.older = append(h.older, evidence.Delivery{Link: testGroup.Deliver(heads, h.now, h.generateSubject(0, heads[0], h.now))[0].Link})
	h.latest, h.now = h.now.Add(time.Second), h.now.Add(2*time.Minute)
	for sender, head := range heads[:3] {
		h.anchors = append(h.anchors, testGroup.Deliver(heads, h.now, h.generateSubject(sender, head, h.now))...)
	}
	h.model.deliveries = slices.Concat(h.older, h.anchors)
	return h
}

func (h *skippedHistory) startStore(t *testing.T, store *Store) {
	t.Helper()
	state, err := store.StartAt(h.anchors, h.latest)
	requireNoError(t, err)
	if !isSameState(state, h.model.computeState()) {
		t.Fatalf("state is %+v, expected %+v", state, h.model.computeState())
	}
}

func (h *skippedHistory) fetchEverything(t *testing.T, store *Store) {
	t.Helper()
	for isComplete := false; !isComplete; {
		var err error
		isComplete, err = store.FetchOlderLinks(t.Context(), h.fetchLinks)
		requireNoError(t, err)
	}
}

// requireAllReads compares store with the model, in the order in which it has fetched the older links.
func (h *skippedHistory) requireAllReads(t *testing.T, store *Store) {
	t.Helper()
	rows, err := store.archive.readRows(0, uint64(len(h.older)))
	requireNoError(t, err)
	reordered := model{deliveries: slices.Clone(h.model.deliveries), unsearchedCount: len(h.older)}
	reordered.unsortedEnd = store.archive.getUnsortedEnd()
	for ordinal, row := range rows {
		reordered.deliveries[ordinal] = h.older[slices.IndexFunc(h.older, row.matchesDelivery)]
	}
	requireNoError(t, checkReads(t, store, reordered))
	if count := store.GetStats().UnfetchedCount; count != 0 {
		t.Errorf("UnfetchedCount is %d, expected 0", count)
	}
}

// requireRefusals requires expected for every read that needs a link which is not fetched, and exact answers above the base.
func (h *skippedHistory) requireRefusals(t *testing.T, store *Store, expected error) {
	t.Helper()
	older, newer := model{deliveries: h.older}, model{deliveries: h.model.deliveries[len(h.older):]}
	lastSequence, after := older.computeHeads()[0].LastSequence, map[int]uint64{}
	_, getError := store.GetRecord(0, lastSequence)
	_, proofError := store.GetProofChain(0, lastSequence)
	_, queryError := queryAllPages(store, Filter{Topics: []string{"topic-0"}}, 5)
	_, streamError := readStream(store, StreamOptions{After: map[int]uint64{1: 1}})
	_, rangeError := store.FindSequenceRanges(t.Context(), evidence.Interval{Earliest: h.latest, Latest: math.MaxInt64}, nil)
	scanError := store.ScanDeliveries(t.Context(), []SequenceRange{{First: 1, Last: math.MaxUint64}}, func(evidence.Delivery) error {
		return errors.New("the scan has started")
	})
	for index, err := range []error{getError, proofError, queryError, streamError, rangeError, scanError} {
		if !errors.Is(err, expected) {
			t.Errorf("error of read %d is %v, expected %v", index, err, expected)
		}
	}
	for _, filter := range []Filter{{Sender: new(3)}, {Range: &evidence.Interval{Earliest: h.latest + 1, Latest: math.MaxInt64}}} {
		records, err := queryAllPages(store, filter, 3)
		requireNoError(t, errors.Join(err, compareRecords(records, newer.listRecords(filter))))
	}
	for sender, head := range older.computeHeads() {
		after[sender] = head.LastSequence
	}
	records, err := readStream(store, StreamOptions{After: after})
	requireNoError(t, errors.Join(err, compareRecords(records, newer.listRecords(Filter{}))))
	records, err = queryAllPages(store, Filter{SkipsUnfetched: true}, 7)
	requireNoError(t, err)
	if count := len(records) + int(store.GetStats().UnfetchedCount); count != len(h.model.listRecords(Filter{})) {
		t.Errorf("listed and unfetched bulletins are %d, expected %d", count, len(h.model.listRecords(Filter{})))
	}
}

func TestStoreStartsAtItsAnchorsAndFetchesTheRest(t *testing.T) {
	t.Parallel()
	h, fs := newSkippedHistory(1), vfs.NewMem()
	store := openTestStore(t, fs)
	fromStart, err := store.NewStream(StreamOptions{})
	requireNoError(t, err)
	h.startStore(t, store)
	h.commitRandom(t, store, 20)
	h.requireRefusals(t, store, ErrNotFetched)
	fromNow, err := store.NewStream(StreamOptions{FromNow: true})
	requireNoError(t, err)
	for range 5 {
		_, err := store.FetchOlderLinks(t.Context(), h.fetchLinks)
		requireNoError(t, err)
	}
	h.requireRefusals(t, store, ErrNotFetched)
	if !fromStart.NeedsUnfetched() || fromNow.NeedsUnfetched() {
		t.Error("NeedsUnfetched is wrong, expected true only for the stream from the start")
	}
	before, err := drainStream(fromStart)
	if len(before) == 0 || !errors.Is(err, ErrNotFetched) {
		t.Fatalf("the stream has %d records and the error %v, expected some and ErrNotFetched", len(before), err)
	}
	requireNoError(t, store.Close())

	store = openTestStore(t, fs)
	h.fetchEverything(t, store)
	h.requireAllReads(t, store)
	all, err := readStream(store, StreamOptions{})
	requireNoError(t, err)
	cursors := map[string]int{fromStart.GetCursor().String(): len(before), fromNow.GetCursor().String(): len(all)}
	for index, record := range all {
		cursors[record.Cursor.String()] = index + 1
	}
	for cursor, count := range cursors {
		if rest, err := readStream(store, StreamOptions{Cursor: cursor}); err != nil || len(rest) != len(all)-count {
			t.Fatalf("the cursor after %d of %d records gives %d and the error %v", count, len(all), len(rest), err)
		}
	}
	if _, err := store.StartAt(h.anchors, h.latest); err == nil {
		t.Error("StartAt succeeds for a store with links, expected an error")
	}
}

func TestStoreThatOmitsOlderLinksSaysSo(t *testing.T) {
	t.Parallel()
	h, options := newSkippedHistory(2), newTestOptions(vfs.NewMem())
	options.OmitsOlderLinks = true
	store, err := openStore(options, smallTuning)
	requireNoError(t, err)
	defer store.Close()
	h.startStore(t, store)
	h.commitRandom(t, store, 10)
	h.fetchEverything(t, store)
	h.requireRefusals(t, store, ErrNotStored)
	if _, err := store.NewStream(StreamOptions{}); !errors.Is(err, ErrNotStored) {
		t.Errorf("error of NewStream is %v, expected ErrNotStored", err)
	}
}

func TestBothStoresAreRepairedAndArchived(t *testing.T) {
	t.Parallel()
	h, fs := newSkippedHistory(3), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	h.startStore(t, store)
	h.commitRandom(t, store, 15)
	h.fetchEverything(t, store)
	requireNoError(t, store.Close())
	for _, name := range []string{formatFileName(archivePrefix, 1), formatFileName(rowsPrefix, 0)} {
		paths := listPaths(fs, testDirectory, name)
		if len(paths) != 2 {
			t.Fatalf("paths are %q, expected one in each store", paths)
		}
		for _, path := range paths {
			editFile(t, fs, path, func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
		}
	}
	store = openRetainingStore(t, fs, testRetention)
	waitUntil(t, "all links are readable", func() bool {
		for _, damaged := range store.GetDamage() {
			heights := slices.Repeat([]uint64{SkipSender}, testGroup.GetMemberCount())
			heights[damaged.Sender] = damaged.Height - 1
			links, _ := h.fetchLinks(t.Context(), heights)
			_ = store.Repair(links) // It fails during a rebuild.
		}
		links, _ := store.ReadDeliveries(make([]uint64, testGroup.GetMemberCount()), math.MaxInt)
		_, err := queryAllPages(store, Filter{Topics: []string{"absent"}}, 1)
		return len(links) == len(h.model.deliveries) && err == nil && !store.GetStats().IsIndexDamaged
	})
	h.archiveEverything(t, store)
	if size := store.GetStats().ArchiveBytes; size != 0 {
		t.Errorf("ArchiveBytes is %d, expected 0", size)
	}
	h.requireAllReads(t, store)
}

func TestPowerLossDuringTheStartAndTheFetchLosesNothing(t *testing.T) {
	for seed := range uint64(*crashSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, fs := newSkippedHistory(seed), vfs.NewCrashableMem()
			for isComplete := false; !isComplete; {
				crash := &crashPoint{fs: fs, random: rand.New(rand.NewPCG(h.random.Uint64(), 0)), remainingCount: -1}
				store := openTestStore(t, crash.wrapFS())
				if !store.IsEmpty() {
					recoverModel(t, store, h.model)
				}
				fs = crash.crashDuring(40, func() {
					var err error
					if store.IsEmpty() {
						_, err = store.StartAt(h.anchors, h.latest)
					}
					for err == nil && !isComplete {
						isComplete, err = store.FetchOlderLinks(t.Context(), h.fetchLinks)
					}
				})
				store.Close()
			}
			h.requireAllReads(t, openTestStore(t, fs))
		})
	}
}

// compareFoundIDs returns the result of FindIDs for all ids of scope's sender, and compares its matches with the model if it covers scope.
func (h *skippedHistory) compareFoundIDs(t *testing.T, store *Store, scope IDScope) (searchedHeight uint64, err error) {
	t.Helper()
	var ids []string
	var expected, actual []uint64
	for _, record := range h.model.listRecords(Filter{Sender: &scope.Sender}) {
		ids = append(ids, record.ID)
	}
	selected := model{deliveries: slices.DeleteFunc(slices.Clone(h.model.deliveries), func(link evidence.Delivery) bool {
		return !scope.hasHeight(link.Ready.Height)
	})}
	isFound := map[string]bool{"": true}
	for _, record := range selected.listRecords(Filter{Sender: &scope.Sender}) {
		if !isFound[record.ID] {
			isFound[record.ID], expected = true, append(expected, record.Sequence)
		}
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return id == "" })
	searchedHeight, err = store.FindIDs(t.Context(), scope, ids, func(record *evidence.Record, _ uint64) {
		actual = append(actual, record.Sequence)
	})
	if err == nil && searchedHeight == scope.MaxHeight && !slices.Equal(actual, expected) {
		t.Errorf("sequences in %+v are %v, expected %v", scope, actual, expected)
	}
	return searchedHeight, err
}

func TestFindIDsIsExactOrRefusesWhereverTheBaseIs(t *testing.T) {
	t.Parallel()
	h, store := newSkippedHistory(2), openTestStore(t, vfs.NewMem())
	h.startStore(t, store)
	h.commitRandom(t, store, 20)
	bases := model{deliveries: h.older}.computeHeads()
	for _, isFetched := range []bool{false, true} {
		for sender, head := range store.GetHeads()[:3] {
			for height := uint64(1); height <= head.Height; height += 3 {
				for _, minHeight := range []uint64{0, height / 2, min(height, bases[sender].Height)} {
					scope, expected := IDScope{Sender: sender, MinHeight: minHeight, MaxHeight: height}, height
					if !isFetched && minHeight < bases[sender].Height {
						expected = minHeight
					}
					if searchedHeight, err := h.compareFoundIDs(t, store, scope); err != nil || searchedHeight != expected {
						t.Fatalf("%+v is searched up to %d with the error %v, expected %d", scope, searchedHeight, err, expected)
					}
				}
			}
			if _, err := h.compareFoundIDs(t, store, IDScope{Sender: sender, MaxHeight: head.Height + 1}); !errors.Is(err, ErrNotFetched) {
				t.Errorf("error above the head is %v, expected %v", err, ErrNotFetched)
			}
		}
		h.fetchEverything(t, store)
	}
}

// The skipped links of sender 0 end without a certificate, and those of sender 1 with one.
func TestStoreThatOmitsOlderLinksFetchesItsOwnIDs(t *testing.T) {
	t.Parallel()
	for self := range 2 {
		h, options := newSkippedHistory(2), newTestOptions(vfs.NewMem())
		options.Self, options.OmitsOlderLinks = self, true
		last := &h.older[len(h.older)-1]
		if !slices.ContainsFunc(model{deliveries: []evidence.Delivery{*last}}.listRecords(Filter{}), hasID) {
			t.Fatal("the last skipped link has no id, expected one for this seed")
		}
		store, err := openStore(options, smallTuning)
		requireNoError(t, err)
		h.startStore(t, store)
		h.fetchEverything(t, store)
		scope, _, err := store.GetSkippedScope()
		requireNoError(t, err)
		if searchedHeight, err := h.compareFoundIDs(t, store, scope); err != nil || searchedHeight != scope.MaxHeight {
			t.Errorf("%+v is searched up to %d with the error %v, expected all of it", scope, searchedHeight, err)
		}
		requireNoError(t, store.Close())

		options.OmitsOlderLinks = false
		store, err = openStore(options, smallTuning)
		requireNoError(t, err)
		h.fetchEverything(t, store)
		for sender := range testGroup.Members {
			records, err := queryAllPages(store, Filter{Sender: &sender}, 7)
			requireNoError(t, errors.Join(err, compareRecords(records, h.model.listRecords(Filter{Sender: &sender}))))
		}
		requireNoError(t, store.Close())
	}
}

func hasID(record evidence.Record) bool { return record.ID != "" }

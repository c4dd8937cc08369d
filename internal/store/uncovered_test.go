package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// An earlier release has indexed an opening entry only by its height. Three scan rounds of links with postdated stamps precede it.
func TestUncoveredOpeningIsFoundInAnIndexOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	heads, postdatedAt := make([]evidence.Head, 4), startTime.Add(time.Hour)
	links := testGroup.Deliver(heads, postdatedAt, testGroup.SignOpening(0, 1, heads[0]))
	for len(links) < 3*defaultTuning.roundLinkCount {
		links = append(links, testGroup.Deliver(heads, postdatedAt, testGroup.SignBatch(0, heads[0], postdatedAt, evidence.Content{}))...)
	}
	links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 2, heads[0]))...)
	fs := vfs.NewMem()
	store, err := Open(newTestOptions(fs))
	requireNoError(t, err)
	defer store.Close()
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	hasOpening := func() bool {
		isFound, err := store.HasUncoveredLink(t.Context(), make([]evidence.ChainLength, 4), startTime.Add(time.Minute),
			func(link evidence.Delivery) bool { return link.Ready.Incarnation == 2 })
		requireNoError(t, err)
		return isFound
	}
	if !hasOpening() {
		t.Fatal("HasUncoveredLink is false with the current index, expected true")
	}

	_, err = readArchive(store, func(a *archive) (struct{}, error) {
		table := index.NewMemtable()
		for ordinal, link := range links {
			if record := newLinkRecord(uint64(ordinal), link); record.count > 0 {
				a.indexLink(table, record, 0)
			} else {
				table.InsertEntry(index.KindHeight, record.height, record.ordinal)
			}
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.memtables = []*index.Memtable{table}
		return struct{}{}, nil
	})
	requireNoError(t, err)
	if hasOpening() {
		t.Fatal("HasUncoveredLink is true, expected an index that lacks the opening entry")
	}
	requireNoError(t, store.Close())
	writeEarlierManifest(t, fs, store, 4)

	options, writeError := newTestOptions(fs), errors.New("disk is full")
	options.PrepareWrites = func() error { return writeError }
	store, err = Open(options)
	requireNoError(t, err)
	defer store.Close()
	if !hasOpening() {
		t.Error("HasUncoveredLink is false before the migration, expected true")
	}
	writeError = nil
	_, err = store.Recover()
	requireNoError(t, err)
	waitForMigration(t, store)
	if !hasOpening() {
		t.Error("HasUncoveredLink is false after the migration, expected true")
	}
}

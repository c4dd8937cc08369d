package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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
	store, err := Open(newTestOptions(vfs.NewMem()))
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
	var violation error
	if !hasOpening() {
		violation = errors.New("HasUncoveredLink is false for an opening entry that the time index lacks, expected true")
	}
	knownbug.ExpectFailure(t, "F94", violation)
}

package history

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// reopenOnDisk replaces the history with that of directory, in the epochs of adopted.
func (f *forkFixture) reopenOnDisk(t *testing.T, directory string, adopted *evidence.RosterFile) {
	t.Helper()
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	f.History = requireValue(Open(store.Options{Directory: directory}, "node-0", adopted))
}

// invertArchive makes every link in directory unreadable. A second call restores them.
func invertArchive(t *testing.T, directory string) {
	t.Helper()
	for _, path := range requireValue(filepath.Glob(filepath.Join(directory, "archive-*"))) {
		data := requireValue(os.ReadFile(path))
		for index := range data {
			data[index] ^= 0xff
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// newLongerChain returns a fixture in directory with all of halt, and rosters whose closing retains only its first link.
func newLongerChain(t *testing.T, directory string) (*forkFixture, *evidence.RosterFile) {
	t.Helper()
	f := newForkFixture(t)
	f.reopenOnDisk(t, directory, f.epoch.File)
	if err := f.GetLastPart().Store.Commit([]store.Write{{Deliveries: slices.Concat(f.opening, f.halt)}}); err != nil {
		t.Fatal(err)
	}
	heads := f.epoch.GetStartHeads()
	heads[0] = f.halt[0].GetHead()
	f.reopenOnDisk(t, directory, f.epoch.File)
	return f, f.epoch.Adopt(f.epoch.NewSuccessor(nil, nil), heads, now).File
}

// checkReadsFail requires that every read of sender 0 fails, and that none moves a stream.
func (f *forkFixture) checkReadsFail(t *testing.T) {
	t.Helper()
	stream := requireValue(f.NewStream(store.StreamOptions{}))
	start, errs := stream.GetCursor(), map[string]error{}
	_, errs["stream"] = stream.VisitRecords(func(record store.StoredRecord) { t.Errorf("the stream has %s, expected none", record.ID) })
	_, errs["query"] = f.Query(t.Context(), store.Query{Limit: 1})
	_, errs["search"] = f.Search(t.Context(), Search{Limit: 1, MaxLatest: 2 * now, Snapshot: f.ListLastSequences()})
	_, errs["record"] = f.GetRecord(0, 1)
	errs["lookup of ids"] = f.FindOwnIDs(t.Context(), []string{"halt-1"}, func(*evidence.Record) { t.Error("found an id, expected none") })
	for name, err := range errs {
		if !errors.Is(err, store.ErrDamaged) {
			t.Errorf("the error of the %s is %v, expected ErrDamaged", name, err)
		}
	}
	if stream.GetCursor() != start {
		t.Errorf("the cursor is %s, expected %s", stream.GetCursor(), start)
	}
}

func (f *forkFixture) checkVerdict(t *testing.T, isComplete bool) {
	t.Helper()
	if _, forked := f.ListParts()[0].CompareHeads(); len(forked) > 0 || f.HasClosedEpochs() != isComplete {
		t.Errorf("the forked members are %v and HasClosedEpochs is %t, expected none and %t", forked, f.HasClosedEpochs(), isComplete)
	}
}

func TestUnreadableRetainedHeadIsNeitherAForkNorSkipped(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f, adopted := newLongerChain(t, directory)
	invertArchive(t, directory)
	if err := f.AddEpochs(adopted); err != nil {
		t.Fatal(err)
	}
	f.checkVerdict(t, false)
	f.checkReadsFail(t)

	invertArchive(t, directory)
	requireValue(f.ListParts()[0].DeliverLinks(nil))
	f.checkVerdict(t, true)
	f.checkIDs(t, "halt-1")
}

func TestVerifiedRetainedHeadIsNotReadAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f, adopted := newLongerChain(t, directory)
	f.reopenOnDisk(t, directory, adopted)
	invertArchive(t, directory)
	f.reopenOnDisk(t, directory, adopted)
	f.checkVerdict(t, true)
}

func TestSkippedRetainedHeadIsNoFork(t *testing.T) {
	t.Parallel()
	f := newForkFixture(t)
	requireValue(f.GetLastPart().Store.StartAt(f.halt[2:], now))
	part := f.closeEpoch(t, store.Write{}, f.halt[0])
	f.checkVerdict(t, true)
	// No peer has the skipped links above the retained head.
	fetch := func(context.Context, []uint64) ([]evidence.Delivery, error) {
		return slices.Concat(f.opening, f.halt[:1]), nil
	}
	requireValue(part.Store.FetchOlderLinks(t.Context(), fetch))
	if f.HasUnfetchedBulletins() {
		t.Error("HasUnfetchedBulletins is true, expected false once the retained links are fetched")
	}
	checkEqual(t, "the record", []string{requireValue(f.GetRecord(0, 1)).ID}, []string{"halt-1"})
}

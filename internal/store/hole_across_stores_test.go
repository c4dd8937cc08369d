package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func listDamagedLinks(store *Store, maxCount int) []evidence.Loss {
	missing, _ := store.ListDamagedLinks(maxCount)
	return missing
}

// The file disappears after a read has listed its hole, as while an operator replaces it.
func TestListOfMissingLinksIsProvisionalWhileItOmitsAHole(t *testing.T) {
	t.Parallel()
	var path string
	f, store := giveUpMovedFile(t, func(reported string) string {
		path = getGivenUpPath(reported)
		return path
	})
	listAllDamage(t, store, f.model.deliveries)
	for _, isAbsent := range []bool{false, true, false} {
		if f.giveUpFile(path); isAbsent {
			requireNoError(t, f.fs.Remove(path))
		}
		if missing, isProvisional := store.ListDamagedLinks(1); isProvisional != isAbsent || isAbsent != (len(missing) == 0) {
			t.Errorf("isAbsent is %t: the missing links are %v, and isProvisional is %t", isAbsent, missing, isProvisional)
		}
	}
}

// The store has started from a checkpoint and has fetched the skipped links. Every link of it and of its older store is damaged.
func TestHoleAcrossTheBaseIsListedAsMissing(t *testing.T) {
	t.Parallel()
	f := &adoptionFixture{workload: newWorkload(1), t: t, fs: vfs.NewMem()}
	f.commitRandom(t, openTestStore(t, vfs.NewMem()), 40)
	store := f.openSkippingStore(f.fs, Retention{})
	f.commitRandom(t, store, 40)
	requireNoError(t, f.completeHistory(store))
	olderPath := store.older.Load().directory.path
	for _, each := range []*Store{store.older.Load(), store} {
		requireNoError(t, each.writer.Load().writeCheckpoint(nil))
	}
	requireNoError(t, store.Close())
	for _, directory := range []string{testDirectory, olderPath} {
		names, err := f.fs.List(directory)
		requireNoError(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, archivePrefix) {
				editFile(t, f.fs, f.fs.PathJoin(directory, name), func(data []byte) []byte { return make([]byte, len(data)) })
			}
		}
	}
	store = f.openSkippingStore(f.fs, Retention{})
	holes := listAllDamage(t, store, f.model.deliveries)
	if missing := listDamagedLinks(store, len(holes)); len(holes) == 0 || len(missing) != len(holes) {
		t.Errorf("the missing links are %v, expected those of the holes %v", missing, holes)
	}
}

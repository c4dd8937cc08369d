package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replaceDamagedFile returns an error if a restored store lacks links after the replacement of a damaged file by an intact copy.
// laterFileCount files follow that one. If isRenamed, the copy has another name, and the damaged file stays.
func replaceDamagedFile(t *testing.T, laterFileCount int, isRenamed bool) (violation error) {
	t.Helper()
	f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
	f.model.deliveries = extendBranch(nil, 1, 20, startTime)
	f.paths = archiveBranch(t, f.fs, f.model.deliveries)
	path := f.paths[len(f.paths)-1-laterFileCount]
	var intact []byte
	editFile(t, f.fs, path, func(content []byte) []byte {
		intact = slices.Clone(content)
		content[len(content)/2] ^= 1
		return content
	})
	store := openRetainingStore(t, f.fs, testRetention)
	hasAllLinks := func() bool {
		requireNoError(t, f.importArchive(store))
		listAllDamage(t, store, f.model.deliveries)
		_, err := store.RepairFromFiles(t.Context())
		requireNoError(t, err)
		return len(store.ListDamage()) == 0 && store.archive.getLinkCount() == uint64(len(f.model.deliveries))
	}
	if hasAllLinks() {
		t.Fatal("the store has all links, expected that it lacks those of the damaged file")
	}
	if store.IsImportOutdated() {
		t.Fatal("IsImportOutdated is true before the replacement, expected false")
	}
	if isRenamed {
		copyPath := f.fs.PathJoin(f.fs.PathDir(path), "copy"+path[strings.LastIndex(path, "_"):])
		requireNoError(t, vfs.Copy(f.fs, path, copyPath))
		path = copyPath
	}
	editFile(t, f.fs, path, func([]byte) []byte { return intact })
	if !store.IsImportOutdated() {
		t.Error("IsImportOutdated is false after the replacement, expected true")
	}
	if !hasAllLinks() {
		return fmt.Errorf("the store has %d links and the holes %v after the replacement of %s, expected all %d",
			store.archive.getLinkCount(), store.ListDamage(), path, len(f.model.deliveries))
	}
	return nil
}

func TestRestoreUsesTheReplacementOfADamagedFile(t *testing.T) {
	t.Parallel()
	requireNoError(t, replaceDamagedFile(t, 2, false))
	requireNoError(t, replaceDamagedFile(t, 2, true))
}

func TestRestoreUsesTheReplacementOfADamagedNewestFile(t *testing.T) {
	t.Parallel()
	requireNoError(t, replaceDamagedFile(t, 0, false))
	requireNoError(t, replaceDamagedFile(t, 0, true))
}

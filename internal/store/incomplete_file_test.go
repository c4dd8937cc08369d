package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// listCopyStates returns the contents that a sequential copy of a file passes through, with and without a preallocation.
func listCopyStates(content []byte) (states [][]byte) {
	for _, size := range []int{0, 1, len(content) / 2, len(content) - 69} {
		states = append(states, content[:size], append(slices.Clone(content[:size]), make([]byte, len(content)-size)...))
	}
	return append(slices.Delete(states, len(states)-1, len(states)), content[:len(content)-68], content[:len(content)-1])
}

// stallCopy calls checkWait in each state of a copy to path, and then completes it. The files of a vfs.MemFS have no change time,
// so each state stands for a stall of any length.
func stallCopy(t *testing.T, fs vfs.FS, path string, checkWait func() error) {
	t.Helper()
	var content []byte
	editFile(t, fs, path, func(data []byte) []byte {
		content = slices.Clone(data)
		return data
	})
	for _, state := range listCopyStates(content) {
		editFile(t, fs, path, func([]byte) []byte { return slices.Clone(state) })
		err := checkWait()
		if requireMissingFile(t, err, path); !strings.Contains(err.Error(), path) {
			t.Fatalf("with %d of %d bytes the error is %v, expected that it names %s", len(state), len(content), err, path)
		}
	}
	editFile(t, fs, path, func([]byte) []byte { return content })
}

func TestImportWaitsForAStalledCopy(t *testing.T) {
	t.Parallel()
	for _, isNewest := range []bool{false, true} {
		f := newAdoptionFixture(t, 1)
		path, store := f.paths[1], openRetainingStore(t, f.fs, testRetention)
		if isNewest {
			path = f.paths[len(f.paths)-1]
		}
		stallCopy(t, f.fs, path, func() error { return f.importArchive(store) })
		f.requireImport(f.fs, store, nil)
	}
}

func TestSearchWaitsForAStalledCopy(t *testing.T) {
	t.Parallel()
	for name, prefixes := range damagedPrefixes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load, fs, retention := createDamagedHistory(t, prefixes)
			path, store := listPeriodFiles(fs)[1], openRetainingStore(t, fs, retention)
			stallCopy(t, fs, path, func() error {
				listAllDamage(t, store, load.model.deliveries)
				_, err := store.RepairFromFiles(t.Context())
				return err
			})
			requireRepairFromFiles(t, store, load)
		})
	}
}

func TestEmptyFileWithTheReportedNameGivesUpATruncatedOne(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	editFile(t, f.fs, f.paths[2], func(data []byte) []byte { return data[:len(data)/2] })
	store := openRetainingStore(t, f.fs, testRetention)
	f.giveUpFile(requireMissingFile(t, f.importArchive(store), f.paths[2]))
	requireNoError(t, f.importArchive(store))
	if count := store.archive.getLinkCount(); count != uint64(len(f.model.deliveries)) {
		t.Errorf("the store has %d rows, expected %d", count, len(f.model.deliveries))
	}
}

func TestImportOfAnIntactGroupPassesATruncatedFile(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	editFile(t, f.fs, f.paths[2], func(data []byte) []byte { return data[:len(data)/2] })
	store, adoption := openRetainingStore(t, f.fs, testRetention), f.newAdoption()
	adoption.WaitsForAccess, adoption.IsGroupIntact = true, func() bool { return true }
	for hasAdvanced := true; hasAdvanced; {
		var err error
		hasAdvanced, err = store.AdoptFiles(t.Context(), adoption)
		requireNoError(t, err)
	}
	if count := store.archive.getLinkCount(); count != uint64(len(f.model.deliveries)) {
		t.Errorf("the store has %d rows, expected %d", count, len(f.model.deliveries))
	}
}

// removeFileAndIndex keeps the file at /moved.
func removeFileAndIndex(t *testing.T, fs vfs.FS, path string) {
	t.Helper()
	requireNoError(t, errors.Join(fs.Rename(path, "/moved"), fs.Remove(fs.PathJoin(fs.PathDir(path), ".index", fs.PathBase(path)+".idx"))))
}

// Only the manifest shows that the file has existed.
func TestSearchWaitsForAMissingNewestFileWithoutAnIndex(t *testing.T) {
	t.Parallel()
	load, fs, retention := createDamagedHistory(t, damagedPrefixes["records"])
	paths := listPeriodFiles(fs)
	path := paths[len(paths)-1]
	removeFileAndIndex(t, fs, path)
	requireSearchWait(t, load, fs, retention, path)
}

// The data directory precedes the file, so all that remains equals the state before the store wrote the file.
func TestImportWaitsForAMissingNewestFileWithoutAnIndex(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	removeFileAndIndex(t, f.fs, f.paths[len(f.paths)-1])
	store := openRetainingStore(t, f.fs, testRetention)
	var violation error
	if f.importArchive(store) == nil {
		violation = fmt.Errorf("the import has ended with %d of %d links", store.archive.getLinkCount(), len(f.model.deliveries))
	}
	knownbug.ExpectFailure(t, "F522", violation)
}

// The file system reports no hole, so the file has the bytes and the times of one with a zeroed sector.
func TestImportWaitsForAnUnorderedCopyWithoutAHole(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	editFile(t, f.fs, f.paths[2], func(data []byte) []byte {
		clear(data[:len(data)/2])
		return data
	})
	var violation error
	if err := f.importArchive(openRetainingStore(t, f.fs, testRetention)); err == nil {
		violation = fmt.Errorf("the import has ended without %s", f.paths[2])
	} else {
		requireMissingFile(t, err, f.paths[2])
	}
	knownbug.ExpectFailure(t, "F582", violation)
}

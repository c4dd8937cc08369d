package store

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// injectReadErrors fails each read of a file with suffix for which shouldFail returns true.
func injectReadErrors(fileSystem vfs.FS, suffix string, errno syscall.Errno, shouldFail func() bool) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if isRead && strings.HasSuffix(operation.Path, suffix) && shouldFail() {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: errno}
		}
		return nil
	}))
}

func TestIOErrorListsNoLinkAsMissing(t *testing.T) {
	t.Parallel()
	for suffix, retention := range map[string]Retention{".export": testRetention, formatFileName(archivePrefix, 0): {}} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			load, memory := newWorkload(3), vfs.NewMem()
			store := openRetainingStore(t, memory, retention)
			load.commitAndArchive(t, store, 5)
			load.archiveEverything(t, store)
			requireNoError(t, store.Close())
			var isOffline atomic.Bool
			store = openRetainingStore(t, injectReadErrors(memory, suffix, syscall.EIO, isOffline.Load), retention)
			isOffline.Store(true)
			sender := load.model.deliveries[0].Ready.Sender
			if link, err := store.FindSuppliedLink(sender, 0, time.Now().Add(time.Hour)); store.ClassifyRead(err) != ReadUnknown {
				t.Errorf("the lowest link is %v with the error %v, expected an unknown outcome", link, err)
			}
			if missing := listDamagedLinks(store, 10); len(missing) > 0 {
				t.Errorf("the missing links are %+v, expected none", missing)
			}
			isOffline.Store(false)
			requireNoError(t, checkReads(t, store, load.model))
		})
	}
}

func TestEmptyFileIsAWrongRead(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	store := openRetainingStore(t, f.fs, testRetention)
	requireNoError(t, f.importArchive(store))
	editFile(t, f.fs, f.paths[0], func([]byte) []byte { return nil })
	_, err := store.NewLinkReader().ReadLink(t.Context(), f.model.deliveries[0].Ready.Sender, 1)
	if outcome := store.ClassifyRead(err); outcome != ReadWrong {
		t.Errorf("the outcome of the error %v is %d, expected ReadWrong", err, outcome)
	}
}

package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// failWrites returns fs, on which writes to the paths that contain name fail with cause while isFailing is true.
func failWrites(fs vfs.FS, name string, cause error, isFailing *atomic.Bool, kinds ...errorfs.OpKind) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && strings.Contains(operation.Path, name) && slices.Contains(kinds, operation.Kind) {
			return cause
		}
		return nil
	}))
}

func TestStoreOfALaterEpochOpensOnAnUnwritableDisk(t *testing.T) {
	t.Parallel()
	first := testroster.NewFirstEpoch(4)
	second := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), startTime)
	for _, cause := range []error{syscall.EROFS, syscall.ENOSPC} {
		for _, kind := range []errorfs.OpKind{errorfs.OpMkdirAll, errorfs.OpLock} {
			var isFailing atomic.Bool
			isFailing.Store(true)
			options := newTestOptions(failWrites(vfs.NewMem(), testDirectory, cause, &isFailing, kind))
			options.Roster, options.Rosters = second.File.Roster, second.File
			store, err := Open(options)
			requireNoError(t, err)
			_, readError := store.GetRecord(0, 1)
			if _, err := store.Recover(); !errors.Is(err, cause) || !errors.Is(readError, ErrNotFound) {
				t.Errorf("Recover fails with %v and a read with %v, expected %v and ErrNotFound", err, readError, cause)
			}
			isFailing.Store(false)
			_, err = store.Recover()
			requireNoError(t, errors.Join(err, store.Commit([]Write{{}}), store.Close()))
		}
	}
}

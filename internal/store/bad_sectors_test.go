package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// failReads fails each read that starts in the block at offset of a file whose name has prefix.
func failReads(fs vfs.FS, prefix string, offset int64) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(fs.PathBase(operation.Path), prefix) &&
			(offset < 0 || operation.Offset/framing.BlockSize == offset/framing.BlockSize) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestUnreadableSectorDoesNotPreventAStart(t *testing.T) {
	t.Parallel()
	for prefix, offset := range map[string]int64{
		manifestPrefix: framing.BlockSize, logPrefix: 0, snapshotPrefix: 0, syncMarkPrefix: 0,
	} {
		t.Run(prefix, func(t *testing.T) {
			load := newWorkload(10)
			fs := createHistory(t, load, 10)
			store, head := openTestStore(t, fs), load.model.computeHeads()[0]
			opening := testGroup.SignOpening(0, head.Incarnation+1, head)
			locks := Locks{Certified: []evidence.Delivery{newLock(head, opening, load.now)}}
			load.commitWrites(t, store, []Write{{IsSnapshot: true, Locks: locks}})
			requireNoError(t, store.Close())
			if prefix == snapshotPrefix {
				requireNoError(t, openTestStore(t, fs).Close()) // moves all locks to a snapshot
			}
			store = openTestStore(t, failReads(fs, prefix, offset))
			_, err := store.Recover()
			requireNoError(t, errors.Join(err, checkReads(t, store, load.model)))
			if store.GetStats().DamageCount == 0 {
				t.Error("DamageCount is 0, expected a report of the sector")
			}
		})
	}
}

func TestUnreadableDiskIsNotTakenForAnEmptyOne(t *testing.T) {
	t.Parallel()
	load := newWorkload(10)
	fs := createHistory(t, load, 20)
	if _, err := openStore(newTestOptions(failReads(fs, "", -1)), smallTuning); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	store := openTestStore(t, fs)
	requireIntact(t, store, recoverModel(t, store, load.model))
}

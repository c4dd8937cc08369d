package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

func TestRetentionFreesAFullDiskWithADamagedYoungLink(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		var isFull atomic.Bool
		load, fs, tuned := newWorkload(27), fillDisk(vfs.NewMem(), &isFull), smallTuning
		tuned.minCutSize = 0
		store, err := openStore(newTestOptions(fs), tuned)
		requireNoError(t, err)
		load.commitRandom(t, store, 100)
		load.now = load.now.Add(2 * time.Hour)
		load.commitRandom(t, store, 4)
		young, err := store.archive.readRow(store.archive.getLinkCount() - 1)
		requireNoError(t, err)
		requireNoError(t, store.Close())
		if offset := young.offset + framing.HeaderSize; isDamaged {
			flipBit(t, fs, formatFileName(archivePrefix, uint64(offset/tuned.segmentSize)), offset%tuned.segmentSize)
		}
		requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
		isFull.Store(true)
		retention := testRetention
		retention.LocalDuration = time.Hour
		store = openRetainingStore(t, fs, retention)
		for range 5 {
			_ = store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), failFetch) // It reports the damage.
			_, err = store.Recover()
		}
		if isDamaged {
			knownbug.ExpectFailure(t, "F212", err)
		} else {
			requireNoError(t, err)
		}
	}
}

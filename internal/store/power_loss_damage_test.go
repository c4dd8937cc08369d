package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/store/wal"
)

// damageLastFrames commits frameCount frames, and damages each beyond its parity in a power loss, which undoes the sync mark.
// Unless isLastSynced, the power fails during the write of the last one. It returns the restarted store, and whether its lineage is new.
func damageLastFrames(t *testing.T, frameCount int, isLastSynced bool) (restarted *Store, hasNewLineage bool) {
	t.Helper()
	var failsSync atomic.Bool
	fs, load := vfs.NewCrashableMem(), newWorkload(3)
	store := openTestStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if failsSync.Load() && isSync(operation) && strings.Contains(operation.Path, logPrefix) {
			return syscall.EIO
		}
		return nil
	})))
	waitUntil(t, "the background writes end", store.writer.Load().log.IsSpareReady)
	number, _, _ := store.writer.Load().log.GetPosition()
	var offsets []int64
	for index := range frameCount {
		_, offset, _ := store.writer.Load().log.GetPosition()
		if offsets = append(offsets, offset); isLastSynced || index < frameCount-1 {
			load.commitWrites(t, store, load.generateCommit(false))
			continue
		}
		failsSync.Store(true)
		if err := store.Commit(load.generateCommit(false)); !errors.Is(err, syscall.EIO) {
			t.Fatalf("error is %v, expected EIO", err)
		}
	}
	image, name := fs.CrashClone(vfs.CrashCloneCfg{}), formatFileName(logPrefix, number)
	writeSystemFile(t, image, image.PathJoin(testDirectory, name), string(readTestFile(t, fs, name)))
	for _, offset := range offsets {
		flipBit(t, image, name, offset+100)
		flipBit(t, image, name, offset+100+wal.SectorSize)
	}
	restarted = openTestStore(t, image)
	if !restarted.IsEmpty() {
		t.Fatalf("heads are %v after the damage, expected the loss of all links", restarted.GetHeads())
	}
	return restarted, restarted.GetVersion().Lineage != store.GetVersion().Lineage
}

func TestDamagedLogFrameIsReportedIfTheHeaderOfALaterOneSurvives(t *testing.T) {
	t.Parallel()
	for _, isLastSynced := range []bool{false, true} {
		restarted, hasNewLineage := damageLastFrames(t, 2, isLastSynced)
		if count := restarted.GetStats().DamageCount; count != 1 || !hasNewLineage {
			t.Errorf("DamageCount is %d, hasNewLineage %t with isLastSynced %t, expected 1 and true", count, hasNewLineage, isLastSynced)
		}
	}
}

// This is the bound. A torn write is an ordinary crash, which must lose no state.
func TestLastLogFrameThatAPowerLossDamagesEqualsATornWrite(t *testing.T) {
	t.Parallel()
	for _, isLastSynced := range []bool{false, true} {
		restarted, hasNewLineage := damageLastFrames(t, 1, isLastSynced)
		if count := restarted.GetStats().DamageCount; count != 0 || hasNewLineage {
			t.Errorf("DamageCount is %d, hasNewLineage %t with isLastSynced %t, expected 0 and false", count, hasNewLineage, isLastSynced)
		}
	}
}

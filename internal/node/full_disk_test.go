package node

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

// No write of the store fails, and the check of an archive file takes longer than the interval between two recoveries.
func TestRetentionFreesADiskThatIsFullOnlyForTheOriginFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	restarted := c.hosts[3]
	c.publishBulletins(restarted, "first")
	restarted.stop()
	c.requireNoError(restarted.disk.Remove(filepath.Join(restarted.settings.DataDirectory, superblock.FileName)))
	c.requireNoError(restarted.disk.MkdirAll("/archive", 0o700))
	settings := restarted.settings
	settings.ArchiveDirectory, settings.ArchivePeriod, settings.LocalRetention = "/archive", time.Second, time.Second
	c.requireNoError(periodfile.MarkRoot(disktest.Adapt(restarted.disk), "/archive"))
	var isFreed atomic.Bool
	restarted.disk = errorfs.Wrap(restarted.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch name := filepath.Base(operation.Path); {
		case isFreed.Load():
		case operation.Kind == errorfs.OpCreate && strings.HasPrefix(name, superblock.FileName):
			return syscall.ENOSPC
		case operation.Kind == errorfs.OpOpen && strings.HasSuffix(name, ".export"):
			time.Sleep(2 * storageRetryInterval)
		case operation.Kind == errorfs.OpRemove && strings.HasPrefix(name, "archive-"):
			isFreed.Store(true)
		}
		return nil
	}))
	c.startNode(restarted)
	c.waitUntil("the removal of a segment", isFreed.Load)
	c.publishBulletins(restarted, "second")
	c.requireStream(restarted, "first", "second")
}

// Retention on a full disk removes a new cut only after another recovery of its store.
func TestUnfinishedClosedEpochIsRecoveredBeforeTheFirstEngine(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 1<<20)
	full := c.hosts[3]
	c.publishBulletins(full, "first")
	full.stop()
	var isFirstEpochWritable, isFreed atomic.Bool
	full.disk = errorfs.Wrap(full.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWritable := isFreed.Load() || isFirstEpochWritable.Load() && !strings.Contains(operation.Path, "epoch-2")
		if !isWritable && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.publishBulletins(c.hosts[0], "missed")
	c.startNode(full)
	c.changeEpoch()
	closed, part := full.service.closed, full.history.ListParts()[0]
	c.waitUntil("the failed recovery at the start of epoch 2", func() bool {
		closed.mutex.Lock()
		defer closed.mutex.Unlock()
		isRecovered, isAttempted := closed.isRecovered[part]
		return isAttempted && !isRecovered
	})
	isFirstEpochWritable.Store(true)
	c.waitUntil("the recovery of epoch 1", func() bool { return closed.hasDeliveredStoredLinks(part) })
	isFreed.Store(true)
	c.waitUntil("the missed bulletin", part.Store.IsFinished)
}

package faultnode

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// FS is the real file system with a disk that can fill up, stall or fail a sync, or lose power.
// It tracks file data only: creating, renaming and removing a file are durable at once.
type FS struct {
	disk.FS
	isFull, isSyncStalled, shouldFailSync atomic.Bool
	maxSyncDelay                          atomic.Int64
	directoryFault                        atomic.Pointer[DirectoryFault]
	// markerDirectory gets a marker for each injected error, unless it is empty.
	markerDirectory string
	// power is held for reading by every read, write and sync, and for writing once power is cut.
	power sync.RWMutex

	mutex sync.Mutex
	// logs has the files that are open or have unsynced writes.
	logs map[fileID]*undoLog
}

type fileID struct{ device, inode uint64 }

// NewFS returns a file system without faults.
func NewFS() *FS { return &FS{FS: disk.OS, logs: map[fileID]*undoLog{}} }

// SetFull makes every operation that needs space fail with ENOSPC.
func (f *FS) SetFull(isFull bool) { f.isFull.Store(isFull) }

// SetSyncStalled makes every sync wait until the stall ends.
func (f *FS) SetSyncStalled(isStalled bool) { f.isSyncStalled.Store(isStalled) }

// SetMaxSyncDelay makes every sync wait for a random time of up to maxDelay.
func (f *FS) SetMaxSyncDelay(maxDelay time.Duration) { f.maxSyncDelay.Store(int64(maxDelay)) }

// FailNextSync makes the next sync of written data revert it and fail with EIO.
func (f *FS) FailNextSync() { f.shouldFailSync.Store(true) }

// CutPower reverts all unsynced writes. Later reads, writes and syncs block forever.
func (f *FS) CutPower() (err error) {
	f.power.Lock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, log := range f.logs {
		err = errors.Join(err, log.revertWrites())
	}
	return err
}

// acquireLog returns the log of the file that descriptor refers to.
func (f *FS) acquireLog(descriptor uintptr) (*undoLog, error) {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(descriptor), &status); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := fileID{status.Dev, status.Ino}
	if f.logs[id] == nil {
		maps.DeleteFunc(f.logs, func(_ fileID, log *undoLog) bool { return log.closeIfUnlinked() })
		handle, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", descriptor), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		f.logs[id] = &undoLog{id: id, handle: handle}
	}
	f.logs[id].openCount++
	return f.logs[id], nil
}

// closeIfUnlinked closes handle if the file has neither a name nor another handle. The caller holds FS.mutex.
func (l *undoLog) closeIfUnlinked() (isClosed bool) {
	var status syscall.Stat_t
	if l.openCount > 0 || syscall.Fstat(int(l.handle.Fd()), &status) != nil || status.Nlink > 0 {
		return false
	}
	_ = l.handle.Close() // No read can reach the file's data.
	return true
}

func (f *FS) releaseLog(log *undoLog) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	log.openCount--
	if _, unsyncedCount := log.countWrites(); log.openCount != 0 || unsyncedCount > 0 {
		return nil
	}
	delete(f.logs, log.id)
	return log.handle.Close()
}

// Create implements disk.FS.
func (f *FS) Create(name string) (disk.File, error) {
	if err := cmp.Or(f.checkDirectory(name), f.checkSpace(name)); err != nil {
		return nil, err
	}
	return f.wrapFile(f.FS.Create(name))
}

// OpenReadWrite implements disk.FS.
func (f *FS) OpenReadWrite(name string) (disk.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name))
}

func (f *FS) wrapFile(opened disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	log, err := f.acquireLog(opened.Fd())
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &file{File: opened, fs: f, log: log}, nil
}

func (f *FS) checkSpace(name string) error {
	if f.isFull.Load() {
		return f.injectError("write", name, syscall.ENOSPC)
	}
	return nil
}

func (f *FS) injectError(operation, name string, errno syscall.Errno) error {
	if f.markerDirectory != "" {
		writeMarker(f.markerDirectory, errno)
	}
	return &fs.PathError{Op: operation, Path: name, Err: errno}
}

package faultnode

import (
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// file is one handle, which records its writes in the log of its file.
type file struct {
	disk.File
	fs  *FS
	log *undoLog
}

// ReadAt blocks once power is cut, so that the process never sees its unsynced writes reverted.
func (f *file) ReadAt(destination []byte, offset int64) (int, error) {
	f.fs.power.RLock()
	defer f.fs.power.RUnlock()
	return f.File.ReadAt(destination, offset)
}

func (f *file) Write(data []byte) (int, error) {
	offset, err := unix.Seek(int(f.Fd()), 0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	return f.logWrite(offset, len(data), func() (int, error) { return f.File.Write(data) })
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.logWrite(offset, len(data), func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *file) logWrite(offset int64, size int, write func() (int, error)) (int, error) {
	f.fs.power.RLock()
	defer f.fs.power.RUnlock()
	if err := f.fs.checkSpace(f.log.handle.Name()); err != nil {
		return 0, err
	}
	return f.log.logWrite(offset, size, write)
}

func (f *file) Sync() error { return f.syncWrites(f.File.Sync) }

func (f *file) SyncData() error { return f.syncWrites(f.File.SyncData) }

// syncWrites confirms the writes that precede sync, and only if power lasts until it has returned.
func (f *file) syncWrites(sync func() error) error {
	time.Sleep(time.Duration(rand.Int64N(f.fs.maxSyncDelay.Load() + 1)))
	for f.fs.isSyncStalled.Load() {
		time.Sleep(time.Millisecond)
	}
	writeCount, unsyncedCount := f.log.countWrites()
	err := sync()
	f.fs.power.RLock()
	defer f.fs.power.RUnlock()
	if unsyncedCount > 0 && f.fs.shouldFailSync.Swap(false) {
		return errors.Join(f.fs.injectError("sync", f.log.handle.Name(), syscall.EIO), f.log.revertWrites())
	}
	if err == nil {
		f.log.confirmWrites(writeCount)
	}
	return err
}

func (f *file) Close() error { return errors.Join(f.File.Close(), f.fs.releaseLog(f.log)) }

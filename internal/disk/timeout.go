package disk

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"sync"
	"time"
)

// TimeoutFS gives up on the calls that an FS does not answer, as a stalled network mount does not. Lock and GetUsage
// have no timeout, nor have a File's Stat, WriteAt, SyncData and StartWriteback.
//
// An abandoned call cannot be canceled, and holds a thread. No write starts until an abandoned one has returned, so
// writes keep their order. After an abandoned read, reads fail at once for a time that doubles with each.
type TimeoutFS struct {
	FS
	timeout, syncTimeout time.Duration

	// nameMutex is held while a file of CreateUnnamedFile has its name.
	nameMutex sync.Mutex

	mutex sync.Mutex
	// syncContext also ends the wait for a Sync.
	syncContext context.Context //nolint:containedctx // File.Sync has no parameter for it.
	// abandonedCounts has the calls that have not returned, by kind.
	abandonedCounts [callKindCount]int
	// readRetryAt is when the next read is tried, if one is abandoned.
	readRetryAt time.Time
}

type callKind int

const (
	readCall callKind = iota
	writeCall
	callKindCount
)

// NewTimeoutFS returns fileSystem with syncTimeout for a Sync, and timeout for any other call.
func NewTimeoutFS(fileSystem FS, timeout, syncTimeout time.Duration) *TimeoutFS {
	return &TimeoutFS{FS: fileSystem, timeout: timeout, syncTimeout: syncTimeout, syncContext: context.Background()}
}

// SetSyncContext makes each later Sync give up when ctx ends.
func (f *TimeoutFS) SetSyncContext(ctx context.Context) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.syncContext = ctx
}

func (f *TimeoutFS) isStalled(kind callKind) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.abandonedCounts[readCall] > 0 && time.Now().Before(f.readRetryAt) || kind == writeCall && f.abandonedCounts[writeCall] > 0
}

// WaitForWrites returns once a write can start.
func (f *TimeoutFS) WaitForWrites() {
	const pollInterval = 10 * time.Millisecond
	for f.isStalled(writeCall) {
		time.Sleep(pollInterval)
	}
}

func (f *TimeoutFS) countAbandoned(kind callKind, change int) {
	const maxDoublingCount = 12
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.abandonedCounts[kind] += change; kind == readCall && change > 0 {
		f.readRetryAt = time.Now().Add(f.timeout << min(f.abandonedCounts[kind], maxDoublingCount))
	}
}

// callWithin returns the result of call, unless ctx ends first. It then closes the File that call may still return.
func callWithin[T any](ctx context.Context, f *TimeoutFS, kind callKind, path string, call func() (T, error)) (result T, err error) {
	type outcome struct {
		result T
		err    error
	}
	if !f.isStalled(kind) {
		done := make(chan outcome, 1)
		go func() {
			result, err := call()
			done <- outcome{result, err}
		}()
		select {
		case finished := <-done:
			return finished.result, finished.err
		case <-ctx.Done():
		}
		f.countAbandoned(kind, 1)
		go func() {
			if file, isFile := any((<-done).result).(File); isFile {
				file.Close()
			}
			f.countAbandoned(kind, -1)
		}()
	}
	return result, &fs.PathError{Op: "access", Path: path, Err: fmt.Errorf("the file system has not answered a call within %s", f.timeout)}
}

func callWithTimeout[T any](f *TimeoutFS, kind callKind, path string, call func() (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), f.timeout)
	defer cancel()
	return callWithin(ctx, f, kind, path, call)
}

func (f *TimeoutFS) changeEntry(path string, call func() error) error {
	_, err := callWithTimeout(f, writeCall, path, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (f *TimeoutFS) openFile(kind callKind, path string, open func(string) (File, error)) (File, error) {
	file, err := callWithTimeout(f, kind, path, func() (File, error) { return open(path) })
	if err != nil {
		return nil, err
	}
	return &timeoutFile{File: file, fs: f, path: path}, nil
}

// Create implements FS.
func (f *TimeoutFS) Create(path string) (File, error) {
	return f.openFile(writeCall, path, f.FS.Create)
}

// OpenReadWrite implements FS.
func (f *TimeoutFS) OpenReadWrite(path string) (File, error) {
	return f.openFile(writeCall, path, f.FS.OpenReadWrite)
}

// Open implements FS.
func (f *TimeoutFS) Open(path string) (File, error) { return f.openFile(readCall, path, f.FS.Open) }

// OpenDir implements FS.
func (f *TimeoutFS) OpenDir(path string) (File, error) {
	return f.openFile(readCall, path, f.FS.OpenDir)
}

// Remove implements FS.
func (f *TimeoutFS) Remove(path string) error {
	return f.changeEntry(path, func() error { return f.FS.Remove(path) })
}

// Rename implements FS.
func (f *TimeoutFS) Rename(oldPath, newPath string) error {
	return f.changeEntry(oldPath, func() error { return f.FS.Rename(oldPath, newPath) })
}

// MkdirAll implements FS.
func (f *TimeoutFS) MkdirAll(path string, permissions fs.FileMode) error {
	return f.changeEntry(path, func() error { return f.FS.MkdirAll(path, permissions) })
}

// List implements FS.
func (f *TimeoutFS) List(path string) ([]string, error) {
	return callWithTimeout(f, readCall, path, func() ([]string, error) { return f.FS.List(path) })
}

// Stat implements FS.
func (f *TimeoutFS) Stat(path string) (fs.FileInfo, error) {
	return callWithTimeout(f, readCall, path, func() (fs.FileInfo, error) { return f.FS.Stat(path) })
}

// timeoutFile gives each call a buffer of its own, which an abandoned one goes on using.
type timeoutFile struct {
	File
	fs   *TimeoutFS
	path string

	// mutex is held for reading during a call, which Close follows.
	mutex    sync.RWMutex
	isClosed bool
}

func (f *timeoutFile) callIfOpen(call func() (int, error)) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	return call()
}

func (f *timeoutFile) transferBytes(kind callKind, buffer []byte, transfer func([]byte) (int, error)) (int, error) {
	return callWithTimeout(f.fs, kind, f.path, func() (int, error) {
		return f.callIfOpen(func() (int, error) { return transfer(buffer) })
	})
}

func (f *timeoutFile) readBytes(destination []byte, read func([]byte) (int, error)) (int, error) {
	buffer := make([]byte, len(destination))
	count, err := f.transferBytes(readCall, buffer, read)
	return copy(destination, buffer[:count]), err
}

func (f *timeoutFile) Read(destination []byte) (int, error) {
	return f.readBytes(destination, f.File.Read)
}

func (f *timeoutFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.readBytes(destination, func(buffer []byte) (int, error) { return f.File.ReadAt(buffer, offset) })
}

func (f *timeoutFile) Write(data []byte) (int, error) {
	return f.transferBytes(writeCall, bytes.Clone(data), f.File.Write)
}

func (f *timeoutFile) Sync() error {
	f.fs.mutex.Lock()
	ctx, cancel := context.WithTimeout(f.fs.syncContext, f.fs.syncTimeout)
	f.fs.mutex.Unlock()
	defer cancel()
	_, err := callWithin(ctx, f.fs, writeCall, f.path, func() (int, error) {
		return f.callIfOpen(func() (int, error) { return 0, f.File.Sync() })
	})
	return err
}

// Close does not wait, since it may follow an abandoned call. Only a Sync reports a failed write.
func (f *timeoutFile) Close() error {
	go func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isClosed = true
		f.File.Close()
	}()
	return nil
}

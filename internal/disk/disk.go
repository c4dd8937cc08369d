// Package disk is the file system as the store uses it, behind an interface that tests and the harness replace.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FS is a file system. Paths are those of package filepath. A new name is durable only after a Sync of its directory.
type FS interface {
	// Create opens an empty file for reading and writing, in place of any existing one.
	Create(path string) (File, error)
	// OpenReadWrite opens a file, and creates it if it is missing.
	OpenReadWrite(path string) (File, error)
	Open(path string) (File, error)
	// OpenDir opens a directory for its Sync.
	OpenDir(path string) (File, error)
	Remove(path string) error
	Rename(oldPath, newPath string) error
	MkdirAll(path string, permissions fs.FileMode) error
	// List returns the names in a directory, in any order.
	List(path string) ([]string, error)
	Stat(path string) (fs.FileInfo, error)
	// Lock creates the file at path and takes its exclusive lock, without waiting. Only a failure to open it is a *fs.PathError.
	Lock(path string) (io.Closer, error)
	// GetUsage returns the bytes available to this user, and the size, of the file system that has path.
	GetUsage(path string) (availableBytes, totalBytes uint64, err error)
}

// InvalidFd is the descriptor of a file that the operating system does not have.
const InvalidFd = ^uintptr(0)

// File is an open file or directory.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Stat() (fs.FileInfo, error)
	Sync() error
	// SyncData is Sync without the metadata that a read does not need.
	SyncData() error
	// StartWriteback waits for the earlier writeback of the first size bytes, and starts that of their other dirty pages.
	// It makes nothing durable.
	StartWriteback(size int64) error
	// Fd returns the descriptor, or InvalidFd.
	Fd() uintptr
}

// CreateDirectory durably creates the directory at path and its missing ancestors.
func CreateDirectory(fileSystem FS, path string) error {
	parent := filepath.Dir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return nil // An inaccessible directory fails with a better message when it is used.
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

type osFile struct {
	*os.File
	descriptor uintptr
}

func (f *osFile) Fd() uintptr { return f.descriptor }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return &osFile{File: file, descriptor: file.Fd()}, nil
}

// Create unlinks an existing file, so that its open handles and its hard links in a backup keep their content.
func (osFS) Create(path string) (File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (osFS) OpenReadWrite(path string) (File, error) { return openFile(path, os.O_RDWR|os.O_CREATE) }

func (osFS) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func (osFS) OpenDir(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// MkdirAll does not create a directory again in which this process holds a Lock.
func (osFS) MkdirAll(path string, permissions fs.FileMode) error {
	if err := checkLockedDirectories(path); err != nil {
		return err
	}
	return os.MkdirAll(path, permissions)
}

func (osFS) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }

func (osFS) List(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(-1)
}

func (osFS) GetUsage(path string) (availableBytes, totalBytes uint64, err error) {
	var status unix.Statfs_t
	err = unix.Statfs(path, &status)
	return getBlockSize(&status) * status.Bavail, getBlockSize(&status) * status.Blocks, err
}

func (osFS) Lock(path string) (io.Closer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), lockCommand, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	lockedDirectories.Store(file, formatDirectoryPrefix(filepath.Dir(path)))
	return fileLock{file}, nil
}

type fileLock struct{ file *os.File }

// Close unlocks explicitly, since a child process shares the descriptor until its exec.
func (l fileLock) Close() error {
	lockedDirectories.Delete(l.file)
	return errors.Join(unix.FcntlFlock(l.file.Fd(), lockCommand, &unix.Flock_t{Type: unix.F_UNLCK}), l.file.Close())
}

// IsLocked reports whether a process holds the lock of OS.Lock at path, without taking it.
func IsLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

// The name of a data file is one of these prefixes and a number.
const (
	manifestPrefix = "manifest-"
	logPrefix      = superblock.LogPrefix
	syncMarkPrefix = "synced-"
	snapshotPrefix = "locks-"
	offloadPrefix  = "offload-"
	archivePrefix  = "archive-"
	rowsPrefix     = "rows-"
	runPrefix      = "index-"
	provenPrefix   = "proven-"
	headPrefix     = "head-"
	suspectsPrefix = "suspects-"
)

const lockFileName = "LOCK"

func formatFileName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%06d", prefix, number)
}

// directory is a data directory on an injectable file system.
type directory struct {
	fs   disk.FS
	path string
}

// acquireLock takes the directory's exclusive lock. It fails with syscall.EROFS on a read-only file system.
func (d directory) acquireLock() (io.Closer, error) {
	lock, err := d.fs.Lock(d.getPath(lockFileName))
	_, isOpenError := errors.AsType[*fs.PathError](err)
	if err != nil && !isOpenError && !errors.Is(err, syscall.ENOLCK) {
		err = fmt.Errorf("%w: stop any other process that uses it, or set data_dir to another directory", err)
	}
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", d.path, err)
	}
	return lock, nil
}

// isUnwritable reports whether err is due to a full or read-only file system.
func isUnwritable(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (d directory) createDirectory() error { return disk.CreateDirectory(d.fs, d.path) }

func (d directory) getPath(name string) string { return filepath.Join(d.path, name) }

// openFile opens a file for reading and writing, and creates it if it is missing.
func (d directory) openFile(prefix string, number uint64) (disk.File, error) {
	return d.fs.OpenReadWrite(d.getPath(formatFileName(prefix, number)))
}

// readFile calls read with a file and its size. It does nothing if the file is missing.
func (d directory) readFile(prefix string, number uint64, read func(file io.ReaderAt, size int64) error) error {
	file, err := d.fs.Open(d.getPath(formatFileName(prefix, number)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return read(file, info.Size())
}

// overwriteFile calls write with a file, which keeps any earlier content, and syncs it.
func (d directory) overwriteFile(prefix string, number uint64, write func(file io.WriterAt) error) error {
	file, err := d.openFile(prefix, number)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// syncEntries makes the directory's entries durable.
func (d directory) syncEntries() error { return disk.SyncDirectory(d.fs, d.path) }

// listFiles returns the names that start with one of prefixes. A directory that is not created yet has none.
func (d directory) listFiles(prefixes ...string) ([]string, error) {
	names, err := d.fs.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}), err
}

// listFileNumbers returns the numbers of the data files with prefix.
func (d directory) listFileNumbers(prefix string) (numbers []uint64, err error) {
	names, err := d.listFiles(prefix)
	for _, name := range names {
		number, _ := strconv.ParseUint(name[len(prefix):], 10, 64) // The comparison rejects other names.
		if name == formatFileName(prefix, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// measureFiles returns the total size of the accessible files that start with one of prefixes.
func (d directory) measureFiles(prefixes ...string) (size int64) {
	names, _ := d.listFiles(prefixes...) // A failed listing is empty.
	for _, name := range names {
		if info, err := d.fs.Stat(d.getPath(name)); err == nil {
			size += disk.GetAllocatedSize(info)
		}
	}
	return size
}

const quarantinePrefix = "damaged-"

// quarantineFiles moves the named files to a new subdirectory and returns its path.
func (d directory) quarantineFiles(names []string) (string, error) {
	existing, err := d.listFiles(quarantinePrefix)
	if err != nil {
		return "", err
	}
	number := uint64(0)
	for slices.Contains(existing, formatFileName(quarantinePrefix, number)) {
		number++
	}
	target := directory{fs: d.fs, path: d.getPath(formatFileName(quarantinePrefix, number))}
	if err := target.createDirectory(); err != nil {
		return "", err
	}
	for _, name := range names {
		if err := d.fs.Rename(d.getPath(name), target.getPath(name)); err != nil {
			return "", err
		}
	}
	return target.path, errors.Join(target.syncEntries(), d.syncEntries())
}

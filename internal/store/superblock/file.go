package superblock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// FileName is the name of the superblock in the data directory.
const FileName = "ORIGIN"

// linkName is a symbolic link to FileName. A copy over the directory keeps the inode of a regular file, but creates a link again.
const linkName = FileName + ".link"

const maxFileSize = 256

const identityFormat = "inode %d born %d\n"

// file is the FileName of one directory.
type file struct {
	fs        disk.FS
	directory string
}

func (f file) getPath() string { return filepath.Join(f.directory, FileName) }

// readListing returns originCopy with any error.
func (f file) readListing() (listing, error) {
	opened, err := f.fs.Open(f.getPath())
	if err != nil {
		return listing{origin: originCopy}, err
	}
	defer opened.Close()
	text, readError := io.ReadAll(io.LimitReader(opened, maxFileSize))
	identity, err := formatIdentity(opened)
	if err := errors.Join(readError, err); err != nil {
		return listing{origin: originCopy}, err
	}
	return parseListing(string(text), identity), nil
}

// ReadVotedEpoch returns the last epoch in which the superblock of directory states a vote, also if it is a copy, or 0.
func ReadVotedEpoch(fileSystem disk.FS, directory string) (epoch uint64) {
	opened, err := fileSystem.Open(filepath.Join(directory, FileName))
	if err != nil {
		return 0
	}
	defer opened.Close()
	_, _ = fmt.Fscanf(opened, identityFormat+epochFormat, new(uint64), new(int64), &epoch) // Other text states none.
	return epoch
}

// writeListing replaces the file atomically and durably.
func (f file) writeListing(next listing) error {
	temporaryPath := f.getPath() + ".new"
	created, err := f.fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	if created.Fd() != disk.InvalidFd { // The next write follows the link's birth.
		f.createLink()
	}
	identity, err := formatIdentity(created)
	if err == nil {
		_, err = io.WriteString(created, next.formatText(identity))
	}
	if err := errors.Join(err, created.Sync(), created.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(temporaryPath, f.getPath()); err != nil {
		return err
	}
	return disk.SyncDirectory(f.fs, f.directory)
}

// createLink also replaces the regular file that a copy has made of the link. It ignores a file system without links.
func (f file) createLink() {
	path := filepath.Join(f.directory, linkName)
	if _, err := os.Readlink(path); err != nil {
		_ = os.Remove(path)
		_ = os.Symlink(FileName, path)
	}
}

// formatIdentity omits the device number, which can change at a reboot.
func formatIdentity(opened disk.File) (line string, err error) {
	var inode uint64
	var birthTime int64
	if opened.Fd() != disk.InvalidFd {
		inode, birthTime, err = readIdentity(int(opened.Fd()))
	}
	return fmt.Sprintf(identityFormat, inode, birthTime), err
}

func readInode(descriptor int) (uint64, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return status.Ino, err
}

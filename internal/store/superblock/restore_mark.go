package superblock

import (
	"errors"
	"io/fs"
	"os"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// MarkIfRestored reports whether the file times of directory show a restore, and then marks it as an operator would.
// Call it before any other write. A directory without a store and without a superblock is new.
func MarkIfRestored(directory string, hasStore bool) bool {
	stored := file{fs: disk.OS, directory: directory}
	thirdReleaseMark := stored.getPath() + ".restored"
	if _, err := os.Stat(thirdReleaseMark); err != nil && !HasRestoreTimestamps(directory) {
		return false
	}
	found, err := stored.readListing()
	isNew := found.origin == originEmpty || !hasStore && errors.Is(err, fs.ErrNotExist)
	// A node starts on a full or read-only disk too, and then stores the mark before its first commit.
	if isNew || stored.writeListing(listing{origin: originCopy}) == nil {
		_ = os.Remove(thirdReleaseMark) // If it remains, the next start counts as restored too.
	}
	return !isNew
}

// IsMarked reports whether the superblock of directory states that it is a copy or damaged. It needs no lock.
func IsMarked(directory string) bool {
	found, err := file{fs: disk.OS, directory: directory}.readListing()
	return !errors.Is(err, fs.ErrNotExist) && (found.origin == originCopy || found.origin == originDamaged)
}

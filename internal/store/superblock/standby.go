package superblock

import (
	"errors"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// MarkLostVotes durably records that the member of the locked directory votes elsewhere. It needs no space if the superblock exists,
// since retention can free a full disk only after the start.
func MarkLostVotes(fileSystem disk.FS, directory string, lastEpoch uint64) error {
	s := Open(Options{
		FS: fileSystem, Directory: directory, LastEpoch: lastEpoch,
		FindStore: func(uint64) (StoreVersion, bool) { return StoreVersion{}, false },
	})
	writeError := s.updateListing((*listing).markDamaged)
	if writeError == nil {
		return nil
	}
	if err := s.file.markInPlace(); err != nil {
		return errors.Join(writeError, err)
	}
	return nil
}

// markInPlace appends damagedLine, within the file's first block, unless the file states a loss. A torn line reads as originCopy.
func (f file) markInPlace() error {
	stored, err := f.readListing()
	if err != nil {
		return err
	}
	opened, err := f.fs.OpenReadWrite(f.getPath())
	if err != nil {
		return err
	}
	status, err := opened.Stat()
	if err == nil && stored.origin == originOwn {
		_, err = opened.WriteAt([]byte(damagedLine), status.Size())
	}
	return errors.Join(err, opened.Sync(), opened.Close(), disk.SyncDirectory(f.fs, f.directory))
}

package store

import (
	"errors"
	"fmt"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

const scratchFileName = "scratch"

// scratchReserve is the free space that the files of CreateScratchFile leave for the log and the archive.
const scratchReserve = 1 << 30

// scratchNameMutex is held while a file has scratchFileName.
var scratchNameMutex sync.Mutex

// CreateScratchFile returns an empty file that its Close deletes. totalBytes is the final size of all such files of the caller.
func (s *Store) CreateScratchFile(totalBytes int64) (disk.File, error) {
	availableBytes, _, err := s.directory.fs.GetUsage(s.directory.path)
	if err != nil {
		return nil, err
	} else if neededBytes := uint64(totalBytes) + scratchReserve; availableBytes < neededBytes {
		return nil, fmt.Errorf("%s has %d free bytes, expected %d for a scratch file", s.directory.path, availableBytes, neededBytes)
	}
	return s.directory.createScratchFile()
}

// createScratchFile returns an empty file without a name, so that no backup copies it, and the end of the process frees it.
func (d directory) createScratchFile() (disk.File, error) {
	scratchNameMutex.Lock()
	defer scratchNameMutex.Unlock()
	path := d.getPath(scratchFileName)
	file, err := d.fs.Create(path)
	if err != nil {
		return nil, err
	} else if err := d.fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

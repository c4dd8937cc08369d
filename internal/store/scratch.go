package store

import (
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

const scratchFileName = "scratch"

// scratchReserve is the free space that the files of CreateScratchFile leave for the log and the archive.
const scratchReserve = 1 << 30

// CreateScratchFile returns an empty file that its Close deletes. totalBytes is the final size of all such files of the caller.
func (s *Store) CreateScratchFile(totalBytes int64) (disk.File, error) {
	availableBytes, _, err := s.directory.fs.GetUsage(s.directory.path)
	if err != nil {
		return nil, err
	} else if neededBytes := uint64(totalBytes) + scratchReserve; availableBytes < neededBytes {
		return nil, fmt.Errorf("%s has %d free bytes, expected %d for a scratch file", s.directory.path, availableBytes, neededBytes)
	}
	return s.createUnnamedFile()
}

// createUnnamedFile returns an empty file without a name, so that no backup copies it, and the end of the process frees it.
func (s *Store) createUnnamedFile() (disk.File, error) {
	s.scratchNameMutex.Lock()
	defer s.scratchNameMutex.Unlock()
	path := s.directory.getPath(scratchFileName)
	file, err := s.directory.fs.Create(path)
	if err != nil {
		return nil, err
	} else if err := s.directory.fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

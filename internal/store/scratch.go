package store

import (
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

const scratchFileName = "scratch"

// scratchTimeout ends the wait for a write. The engine and the connections write scratch files, and must outlast a stalled disk.
const scratchTimeout = time.Second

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

// WaitForScratchWrites is for a caller that may block, and would otherwise keep all its input in memory during a stall of the disk.
func (s *Store) WaitForScratchWrites() { s.scratchFS.WaitForWrites() }

func (s *Store) createUnnamedFile() (disk.File, error) {
	return s.scratchFS.CreateUnnamedFile(s.directory.getPath(scratchFileName))
}

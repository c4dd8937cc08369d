package wal

import (
	"errors"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// HasUnusedBlocks reports whether FreeUnusedBlocks is allowed, and would free enough to be worth a commit.
func (l *Log) HasUnusedBlocks() bool {
	const minUnusedSize = 512 << 10
	var allocatedSize int64
	for _, file := range l.files {
		if info, err := file.Stat(); err == nil && file.Fd() != disk.InvalidFd {
			allocatedSize += disk.GetAllocatedSize(info)
		}
	}
	return l.IsSpareReady() && allocatedSize-l.offset >= minUnusedSize
}

// FreeUnusedBlocks keeps only the frames of the current generation, of which there must be one:
// a log without any frame counts as lost. Later frames allocate their blocks again.
func (l *Log) FreeUnusedBlocks() (err error) {
	for number, file := range l.files {
		var start int64
		if uint64(number) == l.generation%FileCount {
			start = l.offset
		}
		info, fileError := file.Stat()
		if fileError == nil && info.Size() > start {
			fileError = disk.FreeBlocks(file.File, start, info.Size()-start)
		}
		err = errors.Join(err, fileError)
	}
	return err
}

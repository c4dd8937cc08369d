package wal

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// logFile bypasses the page cache where the file system allows it.
type logFile struct{ disk.File }

// WriteAt writes whole blocks from a buffer of alignBuffer.
func (f logFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if errors.Is(err, syscall.EINVAL) { // The device needs a coarser alignment.
		disk.SetDirectIO(f.File, false)
		return f.File.WriteAt(data, offset)
	}
	return count, err
}

// extendFile fills the file with zeros up to size. The sync of a write to blocks that
// exist already needs no commit of the file system's journal.
func (f logFile) extendFile(size int64) error {
	const maxWriteSize = 256 << 10
	info, err := f.Stat()
	if err != nil || info.Size() >= size {
		return err
	}
	zeros := alignBuffer(make([]byte, min(maxWriteSize, framing.RoundUp(size, framing.BlockSize))))
	for offset := framing.RoundUp(info.Size(), framing.BlockSize); offset < size; offset += int64(len(zeros)) {
		if _, err := f.WriteAt(zeros, offset); err != nil {
			return err
		}
	}
	return f.SyncData()
}

// alignBuffer returns data, or a copy of it, at an address that direct I/O accepts.
func alignBuffer(data []byte) []byte {
	computePadding := func(buffer []byte) int {
		return int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % framing.BlockSize)
	}
	if computePadding(data) == 0 {
		return data
	}
	storage := make([]byte, cap(data)+framing.BlockSize)
	padding := computePadding(storage)
	return append(storage[padding:padding], data...)
}

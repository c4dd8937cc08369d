package store

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// appendFile is a byte sequence that is stored in segment files. Appends go to a
// buffer and never fail; reads see them at once. It is safe for concurrent use.
type appendFile struct {
	directory   directory
	prefix      string
	segmentSize int64

	// writeMutex serializes flush, overwrite and sync, and guards unsynced.
	writeMutex sync.Mutex
	unsynced   map[disk.File]bool
	// hasLostPages is true after a failed sync or writeback. A full disk has its own handling.
	hasLostPages atomic.Bool

	segmentMutex sync.Mutex
	segments     map[int64]disk.File

	bufferMutex sync.Mutex
	// flushedSize is the offset of buffer. File content beyond it is left from before a crash, and is ignored.
	flushedSize int64
	buffer      []byte
}

func newAppendFile(directory directory, prefix string, segmentSize, size int64) *appendFile {
	return &appendFile{
		directory: directory, prefix: prefix, segmentSize: segmentSize, flushedSize: size,
		unsynced: map[disk.File]bool{}, segments: map[int64]disk.File{},
	}
}

// appendFrame appends a frame whose body appendBody supplies, and returns its offset.
func (f *appendFile) appendFrame(seed framing.Seed, appendBody func(buffer []byte, offset int64) []byte) int64 {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	if cap(f.buffer)-len(f.buffer) < len(f.buffer)/8 { // append grows by a quarter, and would copy the buffer five times as often.
		f.buffer = slices.Grow(f.buffer, 2*len(f.buffer))
	}
	start := len(f.buffer)
	offset := f.flushedSize + int64(start)
	f.buffer = appendBody(framing.BeginFrame(f.buffer), offset)
	seed.SealFrame(f.buffer[start:], offset)
	return offset
}

// getSizes returns the total size, and how much of it is only in memory.
func (f *appendFile) getSizes() (size int64, bufferSize int) {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	return f.flushedSize + int64(len(f.buffer)), len(f.buffer)
}

// ReadAt fills destination, with zeros where there is no data.
func (f *appendFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.bufferMutex.Lock()
	flushedCount := max(0, min(int64(len(destination)), f.flushedSize-offset))
	bufferStart := min(max(0, offset-f.flushedSize), int64(len(f.buffer)))
	copiedCount := copy(destination[flushedCount:], f.buffer[bufferStart:])
	f.bufferMutex.Unlock()
	clear(destination[flushedCount+int64(copiedCount):])
	err := f.visitSegments(destination[:flushedCount], offset, func(segment disk.File, part []byte, offset int64) error {
		return framing.ReadPadded(segment, part, offset)
	})
	if err != nil {
		return 0, err
	}
	return len(destination), nil
}

// visitSegments splits data, which belongs at offset, at the segment boundaries.
func (f *appendFile) visitSegments(data []byte, offset int64, visit func(segment disk.File, part []byte, offset int64) error) error {
	for len(data) > 0 {
		segment, err := f.openSegment(offset / f.segmentSize)
		if err != nil {
			return err
		}
		size := min(int64(len(data)), f.segmentSize-offset%f.segmentSize)
		if err := visit(segment, data[:size], offset%f.segmentSize); err != nil {
			return err
		}
		data, offset = data[size:], offset+size
	}
	return nil
}

func (f *appendFile) openSegment(number int64) (disk.File, error) {
	f.segmentMutex.Lock()
	defer f.segmentMutex.Unlock()
	if segment := f.segments[number]; segment != nil {
		return segment, nil
	}
	segment, err := f.directory.openFile(f.prefix, uint64(number))
	if errors.Is(err, syscall.EROFS) {
		segment, err = f.directory.fs.Open(f.directory.getPath(formatFileName(f.prefix, uint64(number))))
	}
	if err == nil {
		f.segments[number] = segment
	}
	return segment, err
}

// overwriteBytes replaces flushed bytes.
func (f *appendFile) overwriteBytes(data []byte, offset int64) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.visitSegments(data, offset, f.writeSegment)
}

func (f *appendFile) writeSegment(segment disk.File, part []byte, offset int64) error {
	f.unsynced[segment] = true
	_, err := segment.WriteAt(part, offset)
	return err
}

// flushBuffer writes the buffer without syncing. Appends and reads continue meanwhile.
func (f *appendFile) flushBuffer() error {
	const maxRetainedCapacity = 8 << 20
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.bufferMutex.Lock()
	data, offset := f.buffer, f.flushedSize
	f.bufferMutex.Unlock()
	// A write beyond the end of a truncated or deleted file would give it its size again, and hide the loss.
	if len(data) > 0 {
		written := extent{start: offset - offset%f.segmentSize, end: offset}
		if err := describeShortSegments(f.directory.findShortSegments(f.prefix, f.segmentSize, written)); err != nil {
			return err
		}
	}
	if err := f.visitSegments(data, offset, f.writeSegment); err != nil {
		return err
	}
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	reused := f.buffer[:0]
	if cap(reused) > max(maxRetainedCapacity, 4*len(data)) {
		reused = nil
	}
	f.buffer = append(reused, f.buffer[len(data):]...)
	f.flushedSize += int64(len(data))
	return nil
}

// releaseBuffer frees the buffer if it is empty.
func (f *appendFile) releaseBuffer() {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	if len(f.buffer) == 0 {
		f.buffer = nil
	}
}

// startWriteback flushes, and has the kernel start writing, so that the next sync is no burst that delays commits.
func (f *appendFile) startWriteback() error {
	if err := f.flushBuffer(); err != nil {
		return err
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for segment := range f.unsynced {
		if err := segment.StartWriteback(f.segmentSize); err != nil {
			return f.recordSyncError(err)
		}
	}
	return nil
}

// syncSegments makes everything appended so far durable, given a sync of the directory.
func (f *appendFile) syncSegments() error {
	if err := f.flushBuffer(); err != nil {
		return err
	}
	f.writeMutex.Lock()
	unsynced := maps.Clone(f.unsynced)
	clear(f.unsynced)
	f.writeMutex.Unlock()
	for segment := range unsynced {
		if err := segment.SyncData(); err != nil {
			return f.recordSyncError(err)
		}
	}
	return nil
}

func (f *appendFile) recordSyncError(err error) error {
	if !isDiskFull(err) {
		f.hasLostPages.Store(true)
	}
	return err
}

// skipToNextSegment makes the next frame the first of a segment, and returns its offset. The buffer must be empty.
func (f *appendFile) skipToNextSegment() int64 {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	f.flushedSize = framing.RoundUp(f.flushedSize, f.segmentSize)
	return f.flushedSize
}

// closeSegments closes the segments whose number satisfies isUnused. They are synced, and nobody reads them.
func (f *appendFile) closeSegments(isUnused func(number int64) bool) (err error) {
	var closed []disk.File
	f.segmentMutex.Lock()
	for number, segment := range f.segments {
		if isUnused(number) {
			closed = append(closed, segment)
			delete(f.segments, number)
		}
	}
	f.segmentMutex.Unlock()
	for _, segment := range closed { // The last close of a deleted file frees its blocks, which takes long.
		err = errors.Join(err, segment.Close())
	}
	return err
}

func (f *appendFile) close() error { return f.closeSegments(func(int64) bool { return true }) }

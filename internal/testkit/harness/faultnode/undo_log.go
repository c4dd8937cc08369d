package faultnode

import (
	"errors"
	"os"
	"slices"
	"sync"
)

// undoLog holds what the unsynced writes to one file replaced. Like fsync, it covers all handles, closed ones included.
type undoLog struct {
	id fileID
	// handle is buffered, and stays open while the file has another handle or unsynced writes.
	handle *os.File
	// openCount counts the other handles. FS.mutex guards it.
	openCount int

	mutex sync.Mutex
	// entries are the last ones of writeCount writes, oldest first.
	entries    []undoEntry
	writeCount int
}

// undoEntry holds what one write replaced.
type undoEntry struct {
	offset, previousSize int64
	previousData         []byte
}

// logWrite saves the size bytes at offset, and calls write.
func (l *undoLog) logWrite(offset int64, size int, write func() (int, error)) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	info, err := l.handle.Stat()
	if err != nil {
		return 0, err
	}
	previousData := make([]byte, min(int64(size), max(0, info.Size()-offset)))
	if _, err := l.handle.ReadAt(previousData, offset); err != nil {
		return 0, err
	}
	l.entries = append(l.entries, undoEntry{offset: offset, previousSize: info.Size(), previousData: previousData})
	l.writeCount++
	return write()
}

func (l *undoLog) countWrites() (totalCount, unsyncedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.writeCount, len(l.entries)
}

// confirmWrites makes the first syncedCount of all writes durable.
func (l *undoLog) confirmWrites(syncedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = slices.Delete(l.entries, 0, max(0, len(l.entries)-(l.writeCount-syncedCount)))
}

func (l *undoLog) revertWrites() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range slices.Backward(l.entries) {
		_, writeErr := l.handle.WriteAt(entry.previousData, entry.offset)
		err = errors.Join(err, writeErr, l.handle.Truncate(entry.previousSize))
	}
	l.entries = nil
	return err
}

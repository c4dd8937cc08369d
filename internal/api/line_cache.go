package api

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/store"
)

const (
	// lineCacheSize holds about a second of the peak load.
	lineCacheSize = 2 << 20
	// lineEntryOverhead approximates the memory of an entry without its lines.
	lineEntryOverhead = 256
)

// lineFormat is what, with a position, determines the lines of a stream.
type lineFormat struct {
	filter        string
	isEventStream bool
}

type lineKey struct {
	lineFormat
	start store.Cursor
	// revision is the stream's before the read. A recovery thus makes the lines of the bulletins that it gives up unreachable.
	revision uint64
}

// lineEntry holds the lines of the records between its key's start and end. It is immutable.
type lineEntry struct {
	lines []byte
	end   store.Cursor
}

// lineCache holds the newest lines of live streams, so that subscribers at one position read, hash and encode a record once.
type lineCache struct {
	// streamCount is the number of open streams.
	streamCount atomic.Int64
	// livenessChecks confirm the progress lines of all streams.
	livenessChecks livenessChecks

	mutex   sync.Mutex
	entries map[lineKey]lineEntry
	// keys are those of entries, oldest first.
	keys []lineKey
	size int
}

// appendLines appends consecutive entries from key on until buffer has maxSize bytes, and returns the position after them.
func (c *lineCache) appendLines(buffer []byte, key lineKey, maxSize int) ([]byte, store.Cursor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for entry, exists := c.entries[key]; exists && len(buffer) < maxSize; entry, exists = c.entries[key] {
		buffer, key.start = append(buffer, entry.lines...), entry.end
	}
	return buffer, key.start
}

// insertLines stores a copy of lines, unless their stream is the only one. end must be after key.start.
func (c *lineCache) insertLines(key lineKey, lines []byte, end store.Cursor) {
	if c.streamCount.Load() == 1 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, exists := c.entries[key]; exists {
		return
	} else if c.entries == nil {
		c.entries = map[lineKey]lineEntry{}
	}
	c.entries[key], c.keys = lineEntry{lines: slices.Clone(lines), end: end}, append(c.keys, key)
	for c.size += len(lines) + lineEntryOverhead; c.size > lineCacheSize; c.keys = c.keys[1:] {
		c.size -= len(c.entries[c.keys[0]].lines) + lineEntryOverhead
		delete(c.entries, c.keys[0])
	}
}

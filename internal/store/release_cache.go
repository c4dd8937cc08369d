package store

import (
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const maxCachedReleaseCount = 4096

// releaseCache has the release times and digests of the local links that peers have recently asked about. Every peer asks about
// each late link, and peers that restart together ask about the same heads. The zero value is empty.
type releaseCache struct {
	mutex   sync.Mutex
	entries map[releaseKey]cachedRelease
	// generation counts the calls of discardEntries.
	generation uint64
}

type releaseKey struct {
	sender int
	height uint64
}

type cachedRelease struct {
	ordinal uint64
	release evidence.Time
	// digest is that of the ready entry.
	digest evidence.Digest
}

// findEntry also returns the generation to pass to addEntry after a read.
func (c *releaseCache) findEntry(key releaseKey) (entry cachedRelease, generation uint64, exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, exists = c.entries[key]
	return entry, c.generation, exists
}

func (c *releaseCache) addEntry(key releaseKey, entry cachedRelease, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation != c.generation {
		return
	}
	if c.entries == nil || len(c.entries) == maxCachedReleaseCount {
		c.entries = map[releaseKey]cachedRelease{}
	}
	c.entries[key] = entry
}

// discardEntries follows the change of a row, whose record may have another certificate.
func (c *releaseCache) discardEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = nil
	c.generation++
}

package wire

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// cacheWayCount is the number of digests in one set of a digestCache.
	cacheWayCount = 4
	// The sets hold the entries of many blocks, and the locks of all senders that the answers to a rejoin repeat.
	minCacheSetCount, cacheSetsPerMember = 1024, 16
)

// digestCache is a set-associative cache of recent digests. An operation touches two cache
// lines of the processor and allocates nothing. It is safe for concurrent use.
type digestCache struct {
	mutex sync.Mutex
	// Each set is ordered newest first. The zero digest marks an unused way.
	sets [][cacheWayCount]evidence.Digest
}

func newDigestCache(memberCount int) *digestCache {
	return &digestCache{sets: make([][cacheWayCount]evidence.Digest, max(minCacheSetCount, cacheSetsPerMember*memberCount))}
}

func (c *digestCache) selectSet(digest evidence.Digest) []evidence.Digest {
	return c.sets[binary.LittleEndian.Uint32(digest[:])%uint32(len(c.sets))][:]
}

func (c *digestCache) hasDigest(digest evidence.Digest) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return digest != evidence.Digest{} && slices.Contains(c.selectSet(digest), digest)
}

// addDigests evicts the oldest digest of each set that it adds to.
func (c *digestCache) addDigests(digests []evidence.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, digest := range digests {
		set := c.selectSet(digest)
		copy(set[1:], set)
		set[0] = digest
	}
}

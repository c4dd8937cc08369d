package dissemination

// A cache holds at most maxCacheBytes besides its newest message, or minEntryCount messages, since
// the blocks of a large group overlap at that size. Each message counts as at least minEntryBytes.
const maxCacheBytes, minEntryCount, minEntryBytes = 2 << 20, 3, 4 << 10

// messageCache holds the messages that this member has received last, so that a root can name one in a reference.
type messageCache struct {
	entries   []cacheEntry
	byteCount int
}

type cacheEntry struct {
	root, byteCount, routeCount int
	sequence                    uint64
	message                     []byte
}

// addMessage keeps message, which is part of an allocation of byteCount bytes.
func (c *messageCache) addMessage(root int, sequence uint64, message []byte, byteCount int) {
	for c.byteCount > maxCacheBytes && len(c.entries) >= minEntryCount {
		c.byteCount -= c.entries[0].byteCount
		c.entries[0], c.entries = cacheEntry{}, c.entries[1:]
	}
	added := cacheEntry{root: root, byteCount: max(byteCount, minEntryBytes), sequence: sequence, message: message}
	c.entries, c.byteCount = append(c.entries, added), c.byteCount+added.byteCount
}

// takeMessage returns the message for a reference with routeCount routes, or nil. All references to one
// message together have at most maxRouteCount, so that a root's short messages cause a bounded load.
func (c *messageCache) takeMessage(root int, sequence uint64, routeCount, maxRouteCount int) []byte {
	for index := range c.entries {
		if entry := &c.entries[index]; entry.root == root && entry.sequence == sequence && entry.routeCount+routeCount <= maxRouteCount {
			entry.routeCount += routeCount
			return entry.message
		}
	}
	return nil
}

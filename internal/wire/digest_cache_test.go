package wire

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestDigestCacheEvictsTheOldestOfASet(t *testing.T) {
	cache := newDigestCache(4)
	if cache.hasDigest(evidence.Digest{}) {
		t.Error("an empty cache has the zero digest")
	}
	// These digests differ only in their last byte, so they share one set.
	var digests []evidence.Digest
	for index := range cacheWayCount + 2 {
		digests = append(digests, evidence.Digest{31: byte(index + 1)})
	}
	cache.addDigests(digests[:cacheWayCount+1])
	for index, digest := range digests {
		if actual, expected := cache.hasDigest(digest), index >= 1 && index <= cacheWayCount; actual != expected {
			t.Errorf("hasDigest is %t at index %d, expected %t", actual, index, expected)
		}
	}
}

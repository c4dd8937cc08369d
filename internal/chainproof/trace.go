package chainproof

import (
	"maps"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// At a distance of strideFactor^k from its target, a full trace keeps one digest in strideFactor^k.
	// So an ascending fetch of a chain of length L reads it log(L)/log(strideFactor) times.
	strideFactor = 256
	// maxDigestCount exceeds what that rule keeps on both sides of a target, in a chain of up to 2^32 links.
	maxDigestCount = 8 * strideFactor
)

// trace maps heights of one sender's chain to their proven digests.
type trace map[uint64]evidence.Digest

// findLowestHeight returns the lowest proven height that is at least target, or 0.
func (t trace) findLowestHeight(target uint64) (lowest uint64) {
	for height := range t {
		if height >= target && (lowest == 0 || height < lowest) {
			lowest = height
		}
	}
	return lowest
}

// addDigest adds position, and bounds the size of t by deleting digests that are distant from target.
func (t trace) addDigest(position evidence.Position, target uint64) {
	if t[position.Height] = position.Digest; len(t) <= maxDigestCount {
		return
	}
	lowest := t.findLowestHeight(target)
	maps.DeleteFunc(t, func(height uint64, _ evidence.Digest) bool {
		stride := uint64(1)
		for distance := max(height, target) - min(height, target); distance >= strideFactor; distance /= strideFactor {
			stride *= strideFactor
		}
		return height%stride != 0 && height != lowest
	})
}

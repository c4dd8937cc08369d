package evidence

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// validateEncoding checks that k canonically encodes a point of prime order.
func (k PublicKey) validateEncoding() error {
	if validKeys.containsKey(k) {
		return nil
	}
	if point := k.decodePoint(); point == nil || !isTorsionFree(point) {
		return fmt.Errorf("key %x is not the canonical encoding of a point of prime order", k[:])
	}
	validKeys.addKey(k)
	return nil
}

// decodePoint returns nil unless k canonically encodes a point that is not of small order.
func (k PublicKey) decodePoint() *curve.EdwardsPoint {
	compressed := curve.CompressedEdwardsY(k)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() {
		return nil
	}
	return point
}

// cacheValidKeys adds the keys of members to validKeys if there are many new ones, and all are valid.
// It takes a third of the time of validateEncoding.
func cacheValidKeys(members []Member) {
	const minBatchSize = 256
	var keys []PublicKey
	for _, member := range members {
		keys = append(keys, member.IdentityKey, member.NodeKey)
	}
	if keys = slices.DeleteFunc(keys, validKeys.containsKey); len(keys) < minBatchSize {
		return
	}
	points := make([]*curve.EdwardsPoint, len(keys))
	for index, key := range keys {
		if points[index] = key.decodePoint(); points[index] == nil {
			return
		}
	}
	if areTorsionFree(points) {
		for _, key := range keys {
			validKeys.addKey(key)
		}
	}
}

// areTorsionFree tests the sums of 80 random subsets of points.
// If a point has torsion, each sum has some with a probability of at least 1/2.
func areTorsionFree(points []*curve.EdwardsPoint) bool {
	const passCount, subsetsPerPass = 10, 8
	for range passCount {
		// Subset i has the buckets whose index has bit i set.
		buckets := make([]curve.EdwardsPoint, 1<<subsetsPerPass)
		for index := range buckets {
			buckets[index].Identity()
		}
		for _, point := range points {
			bucket := &buckets[rand.IntN(len(buckets))]
			bucket.Add(bucket, point)
		}
		for half := len(buckets) / 2; half > 0; half /= 2 {
			sum := curve.NewEdwardsPoint().Identity()
			for index := range half {
				sum.Add(sum, &buckets[half+index])
				buckets[index].Add(&buckets[index], &buckets[half+index])
			}
			if !isTorsionFree(sum) {
				return false
			}
		}
	}
	return true
}

// validKeys caches the successes of validateEncoding, which take 50 µs each. Successive rosters have mostly the same keys.
var validKeys = keySet{keys: map[PublicKey]struct{}{}}

// keySet is safe for concurrent use. It is cleared when it has maxCachedKeyCount keys.
type keySet struct {
	mutex sync.Mutex
	keys  map[PublicKey]struct{}
}

const maxCachedKeyCount = 8192

func (s *keySet) containsKey(key PublicKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isPresent := s.keys[key]
	return isPresent
}

func (s *keySet) addKey(key PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.keys) == maxCachedKeyCount {
		clear(s.keys)
	}
	s.keys[key] = struct{}{}
}

// isTorsionFree is point.IsTorsionFree in variable time, which is faster.
func isTorsionFree(point *curve.EdwardsPoint) bool {
	product := curve.NewEdwardsPoint().DoubleScalarMulBasepointVartime(scalar.BASEPOINT_ORDER, point, scalar.New())
	return product.IsIdentity()
}

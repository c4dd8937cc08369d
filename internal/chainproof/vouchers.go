package chainproof

import (
	"maps"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// isCovered reports whether the links that were confirmed since confirmedSince follow unforkedSince. Either is 0 if it is unknown.
func isCovered(confirmedSince, unforkedSince evidence.Time) bool {
	return 0 < unforkedSince && unforkedSince <= confirmedSince
}

// vouchers has the times since which the peers know that the group was not rolled back. A rollback of a quorum
// disconnects every node, so each holds while this member keeps its quorum. A catch-up then needs one search, and not one for each reply.
type vouchers struct {
	mutex sync.Mutex
	// times is keyed by peer. It is nil while this member has no quorum.
	times map[int]evidence.Time
	// nonce is that of the last search since the reset, or 0. Its replies count after its end too.
	nonce uint64
}

func (v *vouchers) reset(hasQuorum bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.times, v.nonce = nil, 0; hasQuorum {
		v.times = map[int]evidence.Time{}
	}
}

func (v *vouchers) expectReplies(nonce uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.nonce = nonce
}

func (v *vouchers) recordReply(received reply) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.times != nil && v.nonce != 0 && received.nonce == v.nonce {
		v.times[received.peer] = received.unforkedSince
	}
}

// findUnforkedSince returns the least time for which more than faultBound peers vouch, or 0, and the number of peers that have replied.
func (v *vouchers) findUnforkedSince(faultBound int) (since evidence.Time, replyCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	times := slices.DeleteFunc(slices.Sorted(maps.Values(v.times)), func(stated evidence.Time) bool { return stated <= 0 })
	if len(times) > faultBound {
		since = times[faultBound]
	}
	return since, len(v.times)
}

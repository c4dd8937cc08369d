package node

import (
	"sync/atomic"
	"time"
)

// Estimates of the processor time that a peer's message costs this node.
const (
	messageCost   = 5 * time.Microsecond
	signatureCost = 15 * time.Microsecond
	// voteCost is that of signing and syncing a vote on a block.
	voteCost = 150 * time.Microsecond
	// receivedByteCost covers decryption, decoding and hashing.
	receivedByteCost = 2 * time.Nanosecond
	// repliedByteCost is high, because a short request can cause a long reply.
	repliedByteCost = 20 * time.Nanosecond
)

// computeReceiveCost returns the cost of reading and decoding a message of size bytes.
func computeReceiveCost(size int) time.Duration {
	return messageCost + time.Duration(size)*receivedByteCost
}

// budget is one peer's share of a resource, as a token bucket that may go into debt.
type budget struct {
	// repaidAt is the counter value at which the bucket is full again.
	repaidAt atomic.Int64
}

// addDebt adds a debt that takes repayTime to repay.
func (b *budget) addDebt(now, repayTime time.Duration) {
	for {
		repaidAt := b.repaidAt.Load()
		if b.repaidAt.CompareAndSwap(repaidAt, max(repaidAt, int64(now))+int64(repayTime)) {
			return
		}
	}
}

// getDelay returns how long the peer must wait until its debt is within burst.
func (b *budget) getDelay(now, burst time.Duration) time.Duration {
	return time.Duration(b.repaidAt.Load()) - now - burst
}

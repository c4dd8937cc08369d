package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Estimates of the processor time that a peer's message costs this node.
const (
	messageCost   = 5 * time.Microsecond
	signatureCost = 15 * time.Microsecond
	// stepCost is that of passing a message without signatures to a state machine.
	stepCost = 10 * time.Microsecond
	// chainCost is that of a relay's check of one entry against a chain of the maximum length.
	chainCost = 50 * time.Microsecond
	// voteCost is that of signing and syncing a vote on a block.
	voteCost = 150 * time.Microsecond
	// receivedByteCost covers decryption, decoding and hashing.
	receivedByteCost = 2 * time.Nanosecond
	// repliedByteCost is high, because a short request can cause a long reply.
	repliedByteCost = 20 * time.Nanosecond
	// lockedByteCost is high, because the links of a block or a push can become locks, which take disk and memory.
	lockedByteCost = 50 * time.Nanosecond
)

// estimateChainCost returns the time in which a relay checks entries against their chains. A batch has none.
// The relay does that when it fills a block, during any peer's input, so Work.EngineTime cannot attribute it.
func estimateChainCost(entries ...evidence.Entry) (cost time.Duration) {
	for _, entry := range entries {
		if _, isBatch := entry.(*evidence.Batch); !isBatch {
			cost += chainCost
		}
	}
	return cost
}

// EstimateCost returns the processor time to read, decode and verify a message of size bytes.
func EstimateCost(size, signatureCount int) time.Duration {
	return messageCost + time.Duration(size)*receivedByteCost + time.Duration(signatureCount)*signatureCost
}

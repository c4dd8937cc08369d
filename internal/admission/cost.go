package admission

import "time"

// Estimates of the processor time that a peer's message costs this node.
const (
	messageCost   = 5 * time.Microsecond
	signatureCost = 15 * time.Microsecond
	// stepCost is that of passing a message without signatures to a state machine.
	stepCost = 10 * time.Microsecond
	// chainCost is that of a relay's link for one entry, on a chain of the maximum length.
	// The relay builds it when it fills a block, during any peer's input, so Work.EngineTime cannot attribute it.
	chainCost = 5 * time.Microsecond
	// voteCost is that of signing and syncing a vote on a block.
	voteCost = 150 * time.Microsecond
	// receivedByteCost covers decryption, decoding and hashing.
	receivedByteCost = 2 * time.Nanosecond
	// repliedByteCost is high, because a short request can cause a long reply.
	repliedByteCost = 20 * time.Nanosecond
	// lockedByteCost is high, because the links of a block or an unrequested supply can become locks, which take disk and memory.
	lockedByteCost = 50 * time.Nanosecond
	// sideBlockByteCost is higher, because every member also fetches or pushes, finishes and delivers what a member relays for itself.
	sideBlockByteCost = 200 * time.Nanosecond
)

// EstimateCost returns the processor time to read, decode and verify a message of size bytes.
func EstimateCost(size, signatureCount int) time.Duration {
	return messageCost + time.Duration(size)*receivedByteCost + time.Duration(signatureCount)*signatureCost
}

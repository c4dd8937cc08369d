package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxSmallBatchesPerGap bounds the small batches that a sender submits between two messages of its relay.
const maxSmallBatchesPerGap = 2

// Window says what Propose accepts now.
type Window struct {
	// Incarnation is 0 if the node cannot publish. While it stays the same, the disk
	// and the outstanding results of Propose hold all of this member's bulletins.
	Incarnation uint64
	// MaxSize bounds the payload. It is 0 if the window is full.
	MaxSize int
	// TargetSize is the payload size that the group's bandwidth allows. Only a batch of
	// one bulletin should exceed it. It is positive unless MaxSize is 0.
	TargetSize int
	// MinSize is the least amount of queued data that is worth a batch now. Less would
	// reach no earlier block than it does by waiting for more.
	MinSize int
}

// GetWindow returns the current limits of Propose.
func (e *Engine) GetWindow() Window {
	sender := &e.sender
	if !sender.isOpen {
		return Window{}
	}
	window := Window{Incarnation: sender.opening.Incarnation}
	if sender.isEchoAwaited || sender.gapBatchCount >= maxSmallBatchesPerGap || e.hasBatchBacklog() {
		window.MinSize = bulkBatchSize
	}
	if e.bandwidth.isMeasuring() {
		return window
	}
	certified := e.streams[e.self].certified
	if targetSize := sender.getTargetSize(); targetSize > 0 && len(sender.proposals)+len(certified) < maxPendingBatchCount {
		freeBytes := e.roster.Limits.WindowBytes - getChainSize(unwrapLinks(certified))
		for _, proposal := range sender.proposals {
			freeBytes -= getPayloadSize(proposal.subject)
		}
		available := sender.byteRate.getAvailable(e.now.Counter, e.getSenderBurst())
		rateBytes := int64(available.Seconds() * float64(e.roster.Limits.SenderBytesPerSecond))
		window.MaxSize = int(max(0, min(freeBytes, rateBytes, evidence.MaxPayloadSize)))
		window.TargetSize = min(window.MaxSize, int(targetSize))
	}
	return window
}

// hasBatchBacklog reports whether a sender should let its next batch grow, since its last ones still wait for
// a certificate. More small batches would only lengthen the queue, unless distance makes the blocks overlap.
func (e *Engine) hasBatchBacklog() bool {
	// maxWait is below the time after which a node refuses the bulletins that wait for a batch.
	const maxWait = time.Second
	recent := e.sender.proposals[max(0, len(e.sender.proposals)-maxSmallBatchesPerGap):]
	mayOverlap := e.isDistant() && !e.roster.IsLargeGroup()
	return !mayOverlap && len(recent) == maxSmallBatchesPerGap && recent[0].echo == nil &&
		e.now.Counter-recent[len(recent)-1].proposedAt < maxWait
}

// observeRelayProgress tracks the block cycle of this node's relay, for Window.MinSize.
func (e *Engine) observeRelayProgress(relay int, isEchoAwaited bool) {
	if relay == e.getOwnRelay() {
		sender := &e.sender
		sender.gapBatchCount = 0
		if sender.isEchoAwaited && !isEchoAwaited && !e.isDistant() {
			// The next block is about to leave, so only the batch that was held back can reach it.
			sender.gapBatchCount = maxSmallBatchesPerGap - 1
		}
		sender.isEchoAwaited = isEchoAwaited
		sender.relayProgressAt = e.now.Counter
	}
}

package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

// flight describes the undelivered entries of one sender, up to the one that is timed.
type flight struct {
	size int64
	// initialRelayedBytes is Load.RelayedBytes at the start of the wait.
	initialRelayedBytes int64
}

// RecordFlight precedes the first step of a batch. size includes the undelivered batches before it.
func (e *Election) RecordFlight(size int64) {
	e.monitor.flight = flight{size: size, initialRelayedBytes: e.member.Load.RelayedBytes}
}

// computeQueueTime returns the time by which an honest relay may delay timed beyond an empty batch. It leaves bulk data
// queued only while its blocks are full, so only the bytes that it has relayed meanwhile justify a wait for a turn.
func (m *monitor) computeQueueTime(timed flight) time.Duration {
	// A relay with queued bulk data raises its limit to twice fullBlockBytes, unless a block takes the links AnswerWindow/16.
	// A flight counts transferFactor times, for its upload and for the blocks that it makes longer than usual.
	const fullBlockBytes, transferFactor = 256 << 10, 4
	member, byteCount := m.member, transferFactor*timed.size
	if timed.size >= chain.BulkBatchSize {
		if member.SpreadTime > 0 || member.CycleTime >= member.Timing.AnswerWindow/32 {
			// A block of any size may be full. The sender's repetitions still detect a lack of progress.
			return local.Never / 4
		}
		byteCount += member.Load.RelayedBytes - timed.initialRelayedBytes
	}
	cycleCount := float64(byteCount) / fullBlockBytes
	return time.Duration(min(cycleCount*float64(m.getUsualCycle()), float64(local.Never/4)))
}

// getFlightAllowance returns the time that a step of this member's timed batch may take.
func (m *monitor) getFlightAllowance() time.Duration {
	return m.getStepAllowance() + m.computeQueueTime(m.flight)
}

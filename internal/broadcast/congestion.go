package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// proposalOverhead is charged for a proposal's two entries and its share of two certificates.
	proposalOverhead = 1 << 10
	// A sender's congestion window starts at initialWindowBytes, and is at least minWindowBytes.
	initialWindowBytes, minWindowBytes = 128 << 10, 2 * proposalOverhead
	// maxTargetSize lets a signed batch, which no relay can split, fit a block after the bandwidth
	// has dropped. maxPendingBatchCount such batches fill the default window.
	maxTargetSize = 64 << 10
	// freeRetryBytes is the size up to which a retry cannot congest a link.
	freeRetryBytes = 16 << 10
)

// congestion limits a sender's undelivered bytes to what the group delivers within the target
// delay. The excess then waits unsigned at the sender, where it can still be refused, and not
// in the network, where it delays time rounds and every retry would copy it.
type congestion struct {
	// minWindowBytes <= windowBytes <= Limits.WindowBytes.
	windowBytes int64
	// decreasedAt allows one decrease in each target delay.
	decreasedAt time.Duration
	// isStalled is true while a certificate is late. Whatever is proposed then is likely to be sent twice.
	isStalled bool
	// groupBytes counts the payload bytes of all senders that were delivered since sampledAt.
	groupBytes int64
	sampledAt  time.Duration
	// floorBytes is this sender's share of the previous sample. floorBytes <= maxTargetSize.
	floorBytes int64
}

// getTargetDelay returns the time from a proposal to its delivery above which the group is congested.
// A smaller window would shorten neither the round trips nor the checks of certificates.
func (e *Engine) getTargetDelay() time.Duration {
	return e.timing.answerWindow/4 + 6*e.relay.distance + 8*e.now.VerifyTime
}

// getAllowedDelay returns the target delay of proposal. Busy processors lengthen every block cycle, and a smaller
// window would then only lower the throughput. So on a fast link a proposal is late only after several blocks.
func (e *Engine) getAllowedDelay(proposal *proposal) time.Duration {
	// A proposal that no queue delays sees three or four blocks.
	const allowedBlockCount, maxFactor = 10, 3
	targetDelay := e.getTargetDelay()
	if !e.bandwidth.isProvenFast() {
		return targetDelay
	}
	blockCount := max(1, e.sender.relayBlockCount-proposal.proposedBlockCount)
	cycleTime := (e.now.Counter - proposal.proposedAt) / time.Duration(blockCount)
	return min(max(allowedBlockCount*cycleTime, targetDelay), maxFactor*targetDelay)
}

// getFlightBytes returns the part of the congestion window that the undelivered proposals use.
func (s *sender) getFlightBytes() (flightBytes int64) {
	for _, proposal := range s.proposals {
		flightBytes += getPayloadSize(proposal.subject) + proposalOverhead
	}
	return flightBytes
}

// getTargetSize returns Window.TargetSize. A batch takes at most half of the window, so two phases can
// overlap, and waits while the free part is too small to be worth its overhead.
func (s *sender) getTargetSize() int64 {
	flightBytes := s.getFlightBytes()
	freeBytes := s.congestion.windowBytes - flightBytes
	halfWindow := s.congestion.windowBytes / 2
	if freeBytes < min(halfWindow, bulkBatchSize) || (s.congestion.isStalled && flightBytes >= maxTargetSize) {
		return 0
	}
	return min(freeBytes, halfWindow, maxTargetSize)
}

// maintainWindowFloor keeps the window at or above an equal share of what the group delivers in half the
// target delay. Windows grow and shrink by factors, so without it the small ones stay small during an overload.
func (e *Engine) maintainWindowFloor() {
	state, targetDelay := &e.sender.congestion, e.getTargetDelay()
	if elapsed := e.now.Counter - state.sampledAt; elapsed >= targetDelay {
		sharedBytes := float64(state.groupBytes) * float64(targetDelay/2) / float64(elapsed)
		state.floorBytes = min(int64(sharedBytes)/int64(len(e.streams)), maxTargetSize)
		state.groupBytes, state.sampledAt = 0, e.now.Counter
		state.windowBytes = max(state.windowBytes, state.floorBytes)
	}
}

// maintainCongestion halves the window while the oldest proposal is late.
func (e *Engine) maintainCongestion() {
	e.maintainWindowFloor()
	sender, state := &e.sender, &e.sender.congestion
	if !sender.isOpen || len(sender.proposals) == 0 {
		return
	}
	oldest := sender.proposals[0]
	if e.now.Counter-max(oldest.proposedAt, state.decreasedAt) > e.getAllowedDelay(oldest) {
		state.windowBytes = max(min(state.windowBytes, sender.getFlightBytes())/2, state.floorBytes, minWindowBytes)
		state.decreasedAt = e.now.Counter
		e.relay.congestedUntil = e.now.Counter + e.timing.answerWindow
	}
}

// growWindow follows the delivery of the oldest proposal. The further its delay is below the target, the
// faster the window grows, but only to a multiple of what is in use, since light load proves no capacity.
func (e *Engine) growWindow() {
	const maxGain, maxUseFactor = 8, 4
	sender, state := &e.sender, &e.sender.congestion
	delivered := sender.proposals[0]
	delay, targetDelay := e.now.Counter-delivered.proposedAt, e.getAllowedDelay(delivered)
	gain := min(float64(targetDelay-delay)/float64(2*delay+1), maxGain)
	increment := int64(gain * float64(getPayloadSize(delivered.subject)+proposalOverhead))
	limit := min(max(maxUseFactor*sender.getFlightBytes(), initialWindowBytes), e.roster.Limits.WindowBytes)
	state.windowBytes = max(state.windowBytes, min(state.windowBytes+increment, limit))
	state.isStalled = false
}

// estimateTransferTime returns how long a retry waits for copies of size bytes to reach all members. A late
// certificate does not tell a failed relay from a drop in bandwidth, but only the latter delays pings and time
// rounds too. Without that sign, each failed attempt assumes a slower link.
func (e *Engine) estimateTransferTime(size int64) time.Duration {
	const fastLinkByteTime, slowLinkByteTime = 16 * time.Nanosecond, time.Microsecond
	byteTime := computeBackoff(fastLinkByteTime, 2*e.sender.retry.attemptCount, slowLinkByteTime)
	if e.now.IsRoundOverdue || e.now.RoundTrip > 2*e.relay.distance+e.timing.minTimeout/4 {
		byteTime = slowLinkByteTime
	}
	totalBytes := max(0, size-freeRetryBytes) * int64(len(e.streams))
	return min(time.Duration(totalBytes)*byteTime, e.timing.answerWindow/2)
}

func getChainSize(chain []*evidence.Link) (size int64) {
	for _, link := range chain {
		size += getPayloadSize(link.Subject)
	}
	return size
}

// selectChainPrefix returns the longest prefix of chain with at most maxTargetSize
// payload bytes, or else its first link.
func selectChainPrefix(chain []*evidence.Link) []*evidence.Link {
	for len(chain) > 1 && getChainSize(chain) > maxTargetSize {
		chain = chain[:len(chain)-1]
	}
	return chain
}

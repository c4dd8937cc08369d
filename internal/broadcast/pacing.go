package broadcast

import (
	"slices"
	"time"
)

const (
	// maxBlocksInFlight bounds a relay's recent blocks that lack a quorum of votes.
	maxBlocksInFlight = 5
	// sideRelayFactor slows a relay that is not the group's, to stay within its budget at the voters.
	sideRelayFactor = 3
	// The limit on a block's payload bytes varies between these values.
	minBlockBytes, maxBlockBytes = 4 << 10, 512 << 10
	// initialBlockBytes is the limit of a new relay, which has not proved its bandwidth, and of a side relay.
	initialBlockBytes = 64 << 10
)

// pacing decides when a relay sends its next block, and how large it may be.
type pacing struct {
	lastBlockAt, lastCertificateAt time.Duration
	// lastReadyAt is when an expected ready entry last arrived.
	lastReadyAt time.Duration
	// quorumTime is the time from a block to its q-th vote.
	quorumTime smoothedDuration
	// distance is the round trip to a quorum without queueing: a slowly rising minimum.
	distance  time.Duration
	byteLimit int64
	// wasBulkTurn is true if the last block on a slow link started with a bulk batch.
	wasBulkTurn bool
	// congestedUntil follows the last block that was slow to gather votes, or the last decrease of the sender's window.
	congestedUntil time.Duration
}

func (e *Engine) maintainPacing() {
	if e.terms.relay != e.self && e.terms.getStandby() != e.self {
		e.relay.byteLimit = min(e.relay.byteLimit, initialBlockBytes)
	}
	const riseDivisor = 4096
	if pacing, roundTrip := &e.relay.pacing, e.now.RoundTrip; pacing.distance == 0 || roundTrip < pacing.distance {
		pacing.distance = roundTrip
	} else {
		pacing.distance += (roundTrip - pacing.distance) / riseDivisor
	}
}

// fitBlocksToUplink sizes the blocks of a slow uplink. One large bulletin says nothing about it, so votes have no part.
func (e *Engine) fitBlocksToUplink() {
	e.relay.byteLimit = min(max(e.estimateSpreadBytes(e.timing.answerWindow/8), minBlockBytes), maxBlockBytes)
}

// computeBlockTime paces blocks by load. Normally one block is in flight, and the next one
// waits for the ready entries that its certificate causes, so that a bulletin takes two
// consecutive blocks. Busy voters thus get fewer and larger blocks, which cost less.
// Blocks overlap only if distance, not work, delays the votes, or if a full block is queued.
func (e *Engine) computeBlockTime() time.Duration {
	relay, lossTimeout := &e.relay, e.timing.answerWindow/4
	if drainEnd := e.computeDrainEnd(); e.now.Counter < drainEnd {
		return drainEnd
	}
	if e.bandwidth.isMeasuring() && e.now.Counter-relay.lastBlockAt > e.getProbeDelay() {
		// Only a relay whose blocks follow each other quickly knows that its link is fast.
		return never
	}
	inFlightCount, oldestAt, isCertificateAwaited := 0, never, false
	for _, tally := range relay.tallies {
		if tally.unverifiedCount > 0 {
			// This node can accept the ready entries only after the verdict on their echo certificate.
			return never
		}
		isCertificateAwaited = tally.certificateCount == 0 && tally.sentAt == relay.lastBlockAt
		if len(tally.votes) < e.roster.GetQuorumSize() && e.now.Counter < tally.sentAt+lossTimeout {
			inFlightCount++
			oldestAt = min(oldestAt, tally.sentAt)
		}
	}
	earliest := relay.lastBlockAt + e.timing.minBlockInterval
	// While a large group changes its relay, the standby serves all senders.
	isFull := relay.queuedBytes >= max(relay.byteLimit, maxBlockBytes/2)
	isMainRelay := e.terms.relay == e.self || isFull && e.self == e.terms.getStandby() && e.roster.IsLargeGroup()
	if !isMainRelay {
		earliest = relay.lastBlockAt + e.getSideBlockInterval()
	}
	switch {
	case inFlightCount >= maxBlocksInFlight:
		return oldestAt + lossTimeout
	case isFull && inFlightCount < e.getFullBlockLimit() && isMainRelay:
		return earliest
	case e.isDistant():
		// Only the three hops through the tree may overlap. The rest of the time to a quorum is work.
		return max(earliest, relay.lastBlockAt+max(relay.distance/3, relay.quorumTime.mean-relay.distance*3/2))
	case isCertificateAwaited && inFlightCount > 0:
		return max(earliest, relay.lastBlockAt+max(4*relay.quorumTime.mean, e.getTimeout()))
	case isCertificateAwaited:
		return max(earliest, relay.lastBlockAt+4*max(relay.quorumTime.mean, e.timing.gatherTimeout))
	case relay.expectedCount > 0 && (!e.isUplinkSlow() || relay.queuedBytes < relay.byteLimit):
		return max(earliest, e.computeGatherEnd())
	}
	return earliest
}

// getSideBlockInterval paces a relay that is not the group's. Its small blocks gather votes sooner than
// the group's, and must not crowd those out at busy voters. The standby may serve f senders.
func (e *Engine) getSideBlockInterval() time.Duration {
	if e.roster.IsLargeGroup() && e.relay.queuedCount < e.roster.GetQuorumSize()/16 {
		// Each certificate costs every node q signature checks, and a few faulty senders can always ask for one.
		return e.timing.minTimeout
	}
	voterLoad := min(e.relay.quorumTime.mean-e.relay.distance, e.timing.minTimeout/2)
	if e.self == e.terms.getStandby() {
		voterLoad /= 2
	}
	return sideRelayFactor * max(e.timing.minBlockInterval, voterLoad)
}

// computeDrainEnd returns until when a congested relay lets its connections drain, or 0. It does so while a
// full block is late, while any block is in flight on a slow uplink, and while a time round is late.
// No send priority could pass what the network has buffered.
func (e *Engine) computeDrainEnd() time.Duration {
	relay, unansweredBytes := &e.relay, int64(0)
	isCongested := e.now.Counter < relay.congestedUntil
	if e.now.IsRoundOverdue && isCongested {
		return relay.congestedUntil
	}
	for _, tally := range slices.Backward(relay.tallies) {
		if len(tally.votes) >= e.roster.GetQuorumSize() {
			break
		}
		unansweredBytes += tally.payloadBytes
		isLate := e.now.Counter-tally.sentAt > e.getCongestionDelay()/4+relay.distance
		if unansweredBytes >= relay.byteLimit && (isCongested || isLate) || e.isUplinkSlow() {
			return tally.sentAt + e.timing.answerWindow
		}
	}
	return 0
}

// getCongestionDelay returns the time to a quorum of votes above which a relay counts as congested.
func (e *Engine) getCongestionDelay() time.Duration {
	return 2*e.relay.distance + e.timing.answerWindow/16 + 6*e.timing.transferTime
}

// isDistant reports whether the network alone takes as long as several blocks would.
func (e *Engine) isDistant() bool {
	return e.relay.distance > 2*e.timing.minBlockInterval+e.timing.gatherTimeout
}

// computeGatherEnd returns when the relay stops waiting for the ready entries of its last certificate.
// It waits up to three times longer while they keep arriving: a block without them would cost
// every voter as much as a full one, and delay them by its round trip.
func (e *Engine) computeGatherEnd() time.Duration {
	const maxFactor = 3
	relay := &e.relay
	wait := max(e.timing.gatherTimeout, relay.quorumTime.mean/2)
	end := max(relay.lastCertificateAt+wait, relay.lastReadyAt+wait/maxFactor)
	return min(end, relay.lastCertificateAt+maxFactor*wait)
}

// recordQuorumTime notes that tally has just got its q-th vote, or has expired without it. It
// sizes blocks so that they gather votes well within their lifetime, whatever the bandwidth.
func (e *Engine) recordQuorumTime(tally *tally) {
	pacing, elapsed := &e.relay.pacing, e.now.Counter-tally.sentAt
	pacing.quorumTime.addSample(min(elapsed, 4*max(pacing.quorumTime.mean, e.timing.gatherTimeout)))
	if elapsed > e.getCongestionDelay() {
		pacing.congestedUntil = e.now.Counter + e.timing.answerWindow
	}
	switch {
	case e.isUplinkSlow():
		e.fitBlocksToUplink()
	case elapsed > e.timing.answerWindow/4:
		// A slow block far below the limit may be due to one stall, so it has a bounded effect.
		pacing.byteLimit = max(min(pacing.byteLimit, tally.payloadBytes)/2, pacing.byteLimit/8, minBlockBytes)
	case tally.payloadBytes >= pacing.byteLimit && elapsed < e.timing.answerWindow/8:
		pacing.byteLimit = min(pacing.byteLimit*2, maxBlockBytes)
	}
}

// getFullBlockLimit returns how many full blocks may be in flight: one for each level of the tree.
func (e *Engine) getFullBlockLimit() int {
	if e.roster.IsLargeGroup() {
		return 3
	}
	return 2
}

package relay

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// maxDistantBlockCount and maxFullBlockCount bound the blocks in flight where they may overlap.
	maxDistantBlockCount, maxFullBlockCount = 5, 2
	// The limit on a block's size varies between these values. A new relay starts at initialBlockBytes or more.
	minBlockBytes, initialBlockBytes, maxBlockBytes = 8 << 10, 64 << 10, 512 << 10
	// sideRelayTime is how long a member that is not the group's relay counts as relaying after a block.
	sideRelayTime = 2 * time.Second
)

// pacer decides when a relay sends its next block, and how large it may be. Normally one block is in flight, so busy
// voters get fewer and larger blocks, which cost less. Blocks overlap only if distance, not work, delays the votes, or if
// a full block is queued.
type pacer struct {
	member *local.Member
	// pausedUntil lets the senders' entries arrive before the first block of a term, or before a block of bulk data alone.
	pausedUntil, lastBlockAt time.Duration
	// blockRate allows one block in each MinCycleTime, and the two of a lone bulletin at once, with one to spare.
	blockRate ratelimit.Bucket
	// quorumTime is the recent time from a block to its q-th vote.
	quorumTime time.Duration
	byteLimit  int64
	// observedBytes is the size of the last block of another group relay.
	observedBytes int64
	// congestedUntil follows the last block that was slow to gather votes.
	congestedUntil time.Duration
	// sideRelayUntil is indexed by member.
	sideRelayUntil []time.Duration
}

// startTerm sizes the first block by the predecessor's.
func (p *pacer) startTerm() {
	p.byteLimit = min(max(initialBlockBytes, p.observedBytes, p.computeMinLimit()), maxBlockBytes)
	p.quorumTime = p.member.CycleTime
	p.waitForSubmissions()
}

// computeMinLimit leaves a large group room for one entry of each sender, unless its links are slow. Its
// votes and certificate take most of a smaller block's time, so shrinking further would only need more blocks.
func (p *pacer) computeMinLimit() int64 {
	if roster := p.member.Roster; roster.IsLargeGroup() && p.member.SpreadTime == 0 {
		return min(int64(roster.GetMemberCount())*entrySize, maxBlockBytes)
	}
	return minBlockBytes
}

func (p *pacer) waitForSubmissions() {
	p.pausedUntil = p.member.Now.Counter + p.member.Distance + p.member.CycleTime/4
}

func (p *pacer) recordBlock() {
	p.lastBlockAt = p.member.Now.Counter
	p.blockRate.Charge(p.lastBlockAt, p.member.Timing.MinCycleTime)
}

// getCongestionDelay returns the time to a quorum of votes above which a relay counts as congested.
func (p *pacer) getCongestionDelay() time.Duration {
	return 2*p.member.Distance + p.member.Timing.AnswerWindow/16 + 2*p.member.Timing.SizeDelay
}

// getTargetTime returns the time to a quorum of votes for which blocks are sized.
func (p *pacer) getTargetTime() time.Duration { return p.member.Timing.AnswerWindow / 8 }

// recordQuorumTime notes that a block of size has got its q-th vote after elapsed, or has expired without it.
// It sizes blocks so that they gather votes well within their lifetime, whatever the bandwidth.
func (p *pacer) recordQuorumTime(elapsed time.Duration, size int64) {
	p.quorumTime = local.Smooth(p.quorumTime, min(elapsed, 4*max(p.quorumTime, p.member.Timing.TickInterval)))
	if elapsed > p.getCongestionDelay() {
		p.congestedUntil = p.member.Now.Counter + p.member.Timing.AnswerWindow
	}
	targetTime := p.getTargetTime()
	if p.member.SpreadTime > 0 {
		// The shards of small blocks in quick succession would fill every uplink, and leave nothing to the time rounds.
		p.pausedUntil = p.member.Now.Counter + min(elapsed, targetTime-elapsed)
	}
	switch {
	case elapsed > targetTime:
		// A slow block far below the limit may be due to one stall, so it has a bounded effect.
		p.byteLimit = max(min(p.byteLimit, size)*int64(targetTime)/int64(elapsed)*3/4, p.byteLimit/8, p.computeMinLimit())
	case size >= p.byteLimit && elapsed < targetTime/2:
		p.byteLimit = min(p.byteLimit*2, maxBlockBytes)
	}
}

// computeBlockTime returns when the next block may leave, given the blocks without a certificate, oldest first.
func (p *pacer) computeBlockTime(inFlight []*tally, queuedBytes int64, isGroupRelay bool) time.Duration {
	member, now := p.member, p.member.Now.Counter
	earliest, isCongested := max(p.pausedUntil, now+p.blockRate.GetDelay(now, 2*member.Timing.MinCycleTime)), now < p.congestedUntil
	if !isGroupRelay {
		earliest = p.lastBlockAt + p.getSideBlockInterval()
	}
	if isCongested && member.Now.IsRoundOverdue {
		// No send priority could pass what the network has buffered.
		return p.congestedUntil
	}
	if member.IsYieldingToRound() && now < p.lastBlockAt+member.Timing.AnswerWindow {
		return now + member.Timing.TickInterval
	}
	if len(inFlight) == 0 {
		return earliest
	}
	if member.SpreadTime > 0 || member.GetLinks().IsBlocked && estimateBlockSize(inFlight[0].block) > minBlockBytes {
		// The last block gets its votes or expires first, and sizes the next.
		return local.Never
	}
	if isGroupRelay && !isCongested && now-inFlight[0].sentAt < p.getCongestionDelay() {
		if len(inFlight) < maxFullBlockCount && queuedBytes >= max(p.byteLimit, maxBlockBytes/2) {
			return earliest
		}
		if len(inFlight) < maxDistantBlockCount && member.IsDistant() {
			// Only the round trip may overlap. The rest of the time to a quorum is work.
			return max(earliest, p.lastBlockAt+max(member.Distance/3, p.quorumTime-member.Distance))
		}
	}
	// A block without votes may be on a slow uplink. If it is lost, the group does not wait for this relay.
	return max(earliest, p.lastBlockAt+member.Timing.AnswerWindow/2)
}

// getSideBlockInterval keeps the blocks of all members that relay for themselves to half of those of the group's relay.
func (p *pacer) getSideBlockInterval() time.Duration {
	relayCount := time.Duration(1)
	for _, until := range p.sideRelayUntil {
		if p.member.Now.Counter < until {
			relayCount++
		}
	}
	return 2 * relayCount * max(p.member.CycleTime, p.member.Timing.MinCycleTime)
}

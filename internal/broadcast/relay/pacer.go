package relay

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxDistantBlockCount and maxFullBlockCount bound the blocks in flight where they may overlap.
	maxDistantBlockCount, maxFullBlockCount = 5, 2
	// The limit on a block's size varies between these values. A new relay starts at initialBlockBytes or more.
	minBlockBytes, initialBlockBytes, maxBlockBytes = 8 << 10, 64 << 10, 512 << 10
	// A cycle grows with the group, so the last two apply once for each membersPerStep members, up to maxStepCount times.
	membersPerStep, maxStepCount = 64, 4
	// After a short term with large blocks, small batches get reducedBytes of a block for reductionTime.
	// Slow hosts need large blocks, so they get at least one byte for each reducedByteTime of their delay.
	reducedBytes, reductionTime, reducedByteTime = 160 << 10, 30 * time.Second, 125 * time.Nanosecond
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
	// diskTime is the longest recent part of it that followed the block's arrival, and that busy processors do not explain.
	diskTime  time.Duration
	byteLimit int64
	// termStartedAt is that of the group's relay. reducedUntil follows the last short term with large blocks.
	termStartedAt, reducedUntil time.Duration
	// congestedUntil follows the last block that was slow to reach the voters.
	congestedUntil time.Duration
	// sideRelayUntil is indexed by member.
	sideRelayUntil []time.Duration
}

// recordChange follows each change of the group's relay. The cycles of full blocks can exceed what the busiest honest members
// allow, and their complaints suffice with those of the faulty ones. Every successor would fail likewise, and add to the backlog.
func (p *pacer) recordChange() {
	member := p.member
	isShort := member.Now.Counter-p.termStartedAt < member.Timing.AnswerWindow
	if p.termStartedAt = member.Now.Counter; isShort && member.Load.BlockBytes >= reducedBytes && !member.Roster.IsLargeGroup() {
		p.reducedUntil = member.Now.Counter + reductionTime
	}
}

// getSmallLimit returns the part of byteLimit that small batches may take. Bulk ones would lose most of their throughput with it.
func (p *pacer) getSmallLimit() int64 {
	if p.member.Now.Counter >= p.reducedUntil {
		return p.byteLimit
	}
	return min(p.byteLimit, max(reducedBytes, int64(max(p.member.Load.GetHostDelay(), p.diskTime)/reducedByteTime)))
}

// startTerm sizes the first block by the predecessor's. In a large group, the first blocks are small instead:
// their repairs take several times as long as their transfer, until the tree avoids the faulty forwarders.
func (p *pacer) startTerm() {
	p.byteLimit = min(max(p.getMaxLimit()/(maxBlockBytes/initialBlockBytes), p.member.Load.BlockBytes), p.getMaxLimit())
	if p.member.Roster.IsLargeGroup() {
		p.byteLimit = initialBlockBytes
	}
	p.quorumTime = p.member.CycleTime
	p.waitForSubmissions()
}

func (p *pacer) getMaxLimit() int64 {
	return min(maxBlockBytes*int64(max(p.member.Roster.GetMemberCount(), membersPerStep))/membersPerStep, maxStepCount*maxBlockBytes)
}

func (p *pacer) waitForSubmissions() {
	p.pausedUntil = p.member.Now.Counter + p.member.Distance + p.member.CycleTime/4
}

func (p *pacer) recordBlock() {
	p.lastBlockAt = p.member.Now.Counter
	p.blockRate.Charge(p.lastBlockAt, p.member.Timing.MinCycleTime)
}

// getCongestionDelay returns the transfer time of a block above which a relay counts as congested.
func (p *pacer) getCongestionDelay() time.Duration {
	return 2*p.member.Distance + p.member.Timing.AnswerWindow/16 + 2*p.member.Timing.SizeDelay
}

// recordQuorumTime notes that a block of size has got its q-th vote after elapsed, or has expired without it. At most transferTime of that
// was spent on the way to the voters. Only that part shrinks with the block, less the waits for processors, so only it limits the size.
func (p *pacer) recordQuorumTime(elapsed, transferTime time.Duration, size int64) {
	member := p.member
	p.quorumTime = local.Smooth(p.quorumTime, min(elapsed, 4*max(p.quorumTime, member.Timing.TickInterval)))
	transferTime = min(elapsed, transferTime)
	p.diskTime = max(elapsed-transferTime-4*member.Load.ProcessorDelay, p.diskTime-p.diskTime/8)
	if transferTime > p.getCongestionDelay() {
		p.congestedUntil = member.Now.Counter + member.Timing.AnswerWindow
	}
	targetTime := member.Timing.AnswerWindow / 8
	if member.SpreadTime > 0 {
		// The shards of small blocks in quick succession would fill every uplink, and leave nothing to the time rounds.
		p.pausedUntil = member.Now.Counter + min(elapsed, targetTime-elapsed)
	}
	linkTime := transferTime - 4*member.Load.ProcessorDelay - 2*member.Now.Time.GetWidth()
	if member.IsBusy() {
		// The forwarders may wait far longer than this member, so only the measurement of the links counts.
		linkTime = min(linkTime, time.Duration(size)*local.SpreadCopyCount*member.GetByteTime())
	}
	switch {
	case linkTime > targetTime:
		// A slow block far below the limit may be due to one stall, so it has a bounded effect.
		p.byteLimit = max(min(p.byteLimit, size)*int64(targetTime)/int64(linkTime)*3/4, p.byteLimit/8, minBlockBytes)
	case size >= p.byteLimit/2 && linkTime < targetTime/2:
		p.byteLimit = max(p.byteLimit, min(2*size, 2*p.byteLimit, p.getMaxLimit()))
	}
}

// computeBlockTime returns when the next block may leave, given the blocks without a certificate, oldest first.
func (p *pacer) computeBlockTime(inFlight []*tally, queued *queue, isGroupRelay bool) time.Duration {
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
	if isGroupRelay && !isCongested && now-inFlight[0].sentAt < p.getCongestionDelay()+p.diskTime {
		// One sync serves all blocks that have arrived, so a slow disk admits more of them.
		maxCount := min(maxFullBlockCount+int(p.diskTime/p.getCongestionDelay()), maxDistantBlockCount)
		if len(inFlight) < maxCount && p.hasFullBlock(queued) {
			return earliest
		}
		if len(inFlight) < maxDistantBlockCount && member.IsDistant() && !member.IsBusy() {
			// Only the round trip may overlap. The rest of the time to a quorum is work.
			return max(earliest, p.lastBlockAt+max(member.Distance/3, p.quorumTime-member.Distance))
		}
	}
	// A block without votes may be on a slow uplink. If it is lost, the group does not wait for this relay.
	return max(earliest, p.lastBlockAt+member.Timing.AnswerWindow/2)
}

// hasFullBlock reports whether queued justifies an overlap. In a large group, most queued bytes are of senders that wait for the
// block in flight. A further block would miss its stamp behind that one, and the voters that get it first would reject it.
func (p *pacer) hasFullBlock(queued *queue) bool {
	hasManyItems := queued.itemCount >= wire.MaxBlockItemCount
	if p.member.Roster.IsLargeGroup() {
		return hasManyItems && p.byteLimit == p.getMaxLimit()
	}
	return hasManyItems || queued.bytes >= max(p.byteLimit, maxBlockBytes/2)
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

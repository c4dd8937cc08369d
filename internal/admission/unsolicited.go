package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// unsolicitedByteTime limits the unsolicited messages of all peers together to 2 MB/s.
	unsolicitedByteTime = 500 * time.Nanosecond
	// A useless message counts as at least minUselessBytes, since a short one costs a system call and often a wake-up.
	minUselessBytes = 4 << 10
	// sentBurstBytes holds a batch of the greatest size. floodBurst, which each peer has during a flood, leaves room for small messages.
	sentBurstBytes       = evidence.MaxPayloadSize + 16<<10
	floodBurst           = (sentBurstBytes + 48<<10) * unsolicitedByteTime
	maxRefundedVoteBytes = 256
	// A request covers the replies of requestLifetimeCount block lifetimes.
	requestLifetimeCount = 5
	// checkBurst is the work by which the unsolicited messages with several certificates may together exceed one core.
	checkBurst = 250 * time.Millisecond
)

// unsolicitedBudgets bound what all peers together can make this node read and verify without its request. They also keep this
// node within its own share at each peer, since faulty senders choose the chains that it passes on.
type unsolicitedBudgets struct {
	// unsolicited pays for the bytes of invalid messages, of submissions to a node that is no relay, of exposed
	// members' blocks, and of dropped messages that answer no request. It pauses a peer.
	unsolicited *ratelimit.FairShare
	// signatureChecks pays, before their verification, for the unsolicited messages with more signatures than one certificate.
	signatureChecks ratelimit.Bucket
	// Until submissionsAwaitedUntil, windows may be on their way to this node as a relay.
	// Until rivalsAwaitedUntil, pushes may answer its block.
	submissionsAwaitedUntil, rivalsAwaitedUntil time.Duration
	// sentBytes pays for this node's pushes to all peers, and for its side blocks. A quorum of votes refunds lastBlockCost.
	sentBytes     ratelimit.Bucket
	lastBlockCost time.Duration
	// voteCount counts the peers that have voted since this node's block number blockCount.
	blockCount, voteCount int
}

// exceedsUnsolicitedBudget allows each peer two windows, which an honest sender may have on the way to a replaced relay.
// Once all peers together have used that much, only a replaced relay still allows it.
func (c *Controller) exceedsUnsolicitedBudget(now time.Duration, peer int) bool {
	debt, burst := c.unsolicited.GetDebt(now, peer), 2*time.Duration(c.roster.Limits.WindowBytes)*unsolicitedByteTime
	if c.unsolicited.GetTotalDebt() > burst && (c.self == c.relays.Current || now >= c.submissionsAwaitedUntil) {
		burst = floodBurst
	}
	return debt > burst
}

func (c *Controller) getRequestLifetime() time.Duration {
	return requestLifetimeCount * c.roster.Limits.BlockLifetime
}

func (c *Controller) chargeUnsolicited(now time.Duration, peer, size int) {
	c.unsolicited.Charge(now, peer, time.Duration(size)*unsolicitedByteTime)
}

// isRequested reports whether a bulk message of peer may be the reply to a request of this node.
func (c *Controller) isRequested(now time.Duration, peer int, data []byte) bool {
	return !wire.Kind(data[0]).IsBroadcast() && !wire.IsPush(data) && now < c.peers[peer].replyAwaitedUntil
}

// isUnsolicitedWhenDropped omits the kinds of which faulty members can make an honest peer send more than its share.
func (c *Controller) isUnsolicitedWhenDropped(now time.Duration, peer int, data []byte) bool {
	switch kind := wire.Kind(data[0]); {
	case kind.IsBroadcast():
		return kind == wire.KindBlock && c.sendsSideBlocks(now, peer)
	case wire.IsPush(data):
		return now >= c.rivalsAwaitedUntil
	}
	return !c.isRequested(now, peer, data)
}

// AdmitSignatures reports whether the driver verifies the signatureCount signatures of data. Otherwise it drops data,
// and charges peer as if it had verified them. Each faulty peer could otherwise send one message of any price.
func (c *Controller) AdmitSignatures(now time.Duration, peer int, data []byte, signatureCount int) bool {
	isRequested := IsBulk(wire.Kind(data[0])) && c.isRequested(now, peer, data)
	if isRequested || c.isRelay(peer) || signatureCount <= len(c.peers)+wire.MaxSubmitEntryCount {
		return true
	}
	if c.signatureChecks.GetDelay(now, checkBurst) > 0 {
		return false
	}
	c.signatureChecks.Charge(now, EstimateCost(0, signatureCount))
	return true
}

// computeSentCost returns the time in which a peer repays size unsolicited bytes of this node, while f others flood it.
func (c *Controller) computeSentCost(size int64) time.Duration {
	const safetyFactor = 2
	return time.Duration(size) * unsolicitedByteTime * time.Duration(safetyFactor*(c.roster.GetFaultBound()+1))
}

// admitsPushToAll leaves a chain above the rate to the peers' fetches.
func (c *Controller) admitsPushToAll(now time.Duration, push *wire.Supply) bool {
	var size int64
	var previous *evidence.Certificate
	for _, lock := range push.Locks {
		if size += chain.GetPayloadSize(lock.Subject); lock.Certificate != nil && lock.Certificate != previous {
			size, previous = size+int64(lock.Certificate.EstimateSize()), lock.Certificate
		}
	}
	return c.sentBytes.TryCharge(now, c.computeSentCost(size), c.computeSentCost(sentBurstBytes))
}

// admitsSideBlock holds back this member's large batches while its last ones may have been dropped.
func (c *Controller) admitsSideBlock(now time.Duration, block *wire.Block) bool {
	size := chain.SumPayloadSizes(block.Proposed) + chain.SumPayloadSizes(chain.UnwrapLinks(block.Locks))
	if debt := c.sentBytes.GetDebt(now); size >= chain.BulkBatchSize && debt > 0 && debt > c.computeSentCost(sentBurstBytes-size) {
		return false
	}
	c.lastBlockCost = c.computeSentCost(size)
	c.sentBytes.Charge(now, c.lastBlockCost)
	return true
}

// recordRequest notes which messages of peer, which may be broadcast.AllPeers for a block, this node's message of kind asks for.
func (c *Controller) recordRequest(now time.Duration, peer int, kind wire.Kind) {
	switch kind {
	case wire.KindBlock:
		c.rivalsAwaitedUntil, c.blockCount, c.voteCount = now+c.getRequestLifetime(), c.blockCount+1, 0
	case wire.KindFetch, wire.KindQuery, wire.KindLockRequest:
		c.peers[peer].replyAwaitedUntil = now + c.getRequestLifetime()
	}
}

// recordVote refunds one vote of size bytes and one receipt for each block of this node.
func (c *Controller) recordVote(now time.Duration, peer, size int) {
	if voter := &c.peers[peer]; voter.votedBlockCount != c.blockCount {
		c.chargeControl(now, peer, -EstimateCost(min(size, maxRefundedVoteBytes), 0)-stepCost-messageCost)
		if voter.votedBlockCount, c.voteCount = c.blockCount, c.voteCount+1; c.voteCount == c.roster.GetQuorumSize()-1 {
			c.sentBytes.Charge(now, -c.lastBlockCost)
			c.lastBlockCost = 0
		}
	}
}

package admission

import (
	"bytes"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// bulkBurst is the time in which an undiluted share repays the greatest debt that defers no message.
	bulkBurst = 250 * time.Millisecond
	// maxBacklogBytes bounds one peer's deferred messages, except for the last.
	maxBacklogBytes = 256 << 10
	// backlogOverhead is the memory that a deferred message takes beyond its bytes.
	backlogOverhead = 64
	// The side blocks above pacedBlockBytes of all peers together pass at one byte in pacedByteTime, after one of them.
	// That is twice their sustained rate, so it only spreads those that are due together.
	pacedBlockBytes, pacedByteTime                   = 64 << 10, sideBlockByteCost * ordinaryDivisor / 2
	reservedDivisor, ordinaryDivisor, exposedDivisor = 3, 5, 100
)

// IsBulk reports whether a message of kind can hold any number of signatures. Such a message
// is deferred or dropped while its peer is over budget, so that the peer's votes pass it.
func IsBulk(kind wire.Kind) bool {
	return kind.IsBroadcast() || kind == wire.KindSupply || kind == wire.KindAnswer || kind == wire.KindLockReply
}

func isRelayed(kind wire.Kind) bool { return kind == wire.KindBlock || kind == wire.KindCertificate }

// bulkShare is 1/divisor of a core, divided among the peers of one class.
type bulkShare struct {
	*ratelimit.FairShare
	divisor time.Duration
}

func newBulkShare(memberCount, divisor int) bulkShare {
	return bulkShare{ratelimit.NewFairShare(memberCount, divisor, divisor), time.Duration(divisor)}
}

// bulkBudgets pay for the bulk messages of all peers but the current relay.
type bulkBudgets struct {
	// reserved is for the successor and the previous relay.
	reserved, ordinary, exposed bulkShare
	// selfRelaying is charged for the blocks and certificates of all ordinary peers. While it is
	// in debt they have no burst, since hundreds of bursts at once would take seconds.
	selfRelaying ratelimit.Bucket
	// largeBlocks paces the side blocks: those of members that are no relay.
	largeBlocks ratelimit.Bucket
	// sideBlockTime is the time in which a share repays the least price of a block.
	sideBlockTime time.Duration
}

func newBulkBudgets(memberCount int) bulkBudgets {
	return bulkBudgets{
		reserved: newBulkShare(memberCount, reservedDivisor),
		ordinary: newBulkShare(memberCount, ordinaryDivisor),
		exposed:  newBulkShare(memberCount, exposedDivisor),
	}
}

func (c *Controller) getBulkShare(peer int) bulkShare {
	switch {
	case c.peers[peer].isExposed:
		return c.exposed
	case c.isRelay(peer):
		return c.reserved
	}
	return c.ordinary
}

func (c *Controller) exceedsBulkBudget(now time.Duration, peer int, kind wire.Kind) bool {
	share := c.getBulkShare(peer)
	burst := bulkBurst / share.divisor
	if share == c.ordinary && isRelayed(kind) && c.selfRelaying.GetDelay(now, bulkBurst) > 0 {
		if burst = 0; kind == wire.KindCertificate {
			burst = c.sideBlockTime / share.divisor // A finisher's certificate follows its block at once.
		}
	}
	return peer != c.relays.Current && share.GetDebt(now, peer) > burst
}

// tryStartBulk reports whether the driver may process data, a bulk message of peer, now.
func (c *Controller) tryStartBulk(now time.Duration, peer int, data []byte) bool {
	kind := wire.Kind(data[0])
	if c.exceedsBulkBudget(now, peer, kind) {
		return false
	}
	if kind != wire.KindBlock || len(data) <= pacedBlockBytes || !c.sendsSideBlocks(now, peer) {
		return true
	}
	if c.largeBlocks.GetDelay(now, PollInterval) > 0 {
		return false
	}
	c.largeBlocks.Charge(now, time.Duration(len(data))*pacedByteTime)
	return true
}

func (c *Controller) chargeBulk(now time.Duration, peer int, kind wire.Kind, cost time.Duration) {
	if peer == c.relays.Current {
		return
	}
	share := c.getBulkShare(peer)
	share.Charge(now, peer, cost)
	if share == c.ordinary && isRelayed(kind) && c.selfRelaying.GetDelay(now, bulkBurst) == 0 {
		c.selfRelaying.Charge(now, cost*share.divisor)
	}
}

func (c *Controller) computeBulkCost(now time.Duration, peer int, kind wire.Kind, size int, work Work) time.Duration {
	cost := EstimateCost(size, work.SignatureCount)
	if kind == wire.KindBlock {
		byteCost := lockedByteCost
		if c.sendsSideBlocks(now, peer) {
			byteCost = sideBlockByteCost
		}
		// Honest members that relay for themselves together send at most half as many blocks as the relay.
		// A price that followed longer cycles would delay the finishers by seconds.
		const maxCycleFactor = 4
		minCycleTime := local.ComputeTiming(c.roster).MinCycleTime
		c.sideBlockTime = 2 * min(max(work.CycleTime, minCycleTime), maxCycleFactor*minCycleTime)
		cost = max(cost+voteCost, c.sideBlockTime/c.getBulkShare(peer).divisor, time.Duration(size)*byteCost)
	}
	// The engine's work depends on its state, so no estimate from the message bounds it.
	cost = max(cost, work.EngineTime)
	supply, isSupply := work.Message.(*wire.Supply)
	if isSupply && (supply.Purpose == wire.PurposePush || now >= c.peers[peer].replyAwaitedUntil) {
		cost = max(cost, time.Duration(size)*lockedByteCost)
	}
	if isSupply {
		// The links that deliver a batch are free, since the node would have had to verify them anyway.
		linkCount := max(len(supply.Deliveries)+len(supply.Locks), work.DeliveredCount, 1)
		cost = cost * time.Duration(linkCount-work.DeliveredCount) / time.Duration(linkCount)
	}
	// The message may hold bytes that no link uses.
	return max(cost, EstimateCost(size, 0))
}

// backlog holds one peer's deferred messages, in order.
type backlog struct {
	messages [][]byte
	// chainBytes is the part of bytes that blocks and supplies take.
	bytes, chainBytes int
	// isDraining is true until the driver has processed the last of messages.
	isDraining bool
}

func (b *backlog) isFull() bool { return b.bytes > maxBacklogBytes }

// pausesPeer omits blocks and supplies. Faulty senders can cause those of an honest member, which must not delay its votes.
func (b *backlog) pausesPeer() bool { return b.bytes-b.chainBytes > maxBacklogBytes }

// countMessage takes a sign of 1 for data that joins the backlog, and -1 for data that leaves it.
func (b *backlog) countMessage(data []byte, sign int) {
	size := sign * (len(data) + backlogOverhead)
	if b.bytes += size; wire.Kind(data[0]) == wire.KindBlock || wire.Kind(data[0]) == wire.KindSupply {
		b.chainBytes += size
	}
}

// Verdict tells the driver what to do with a message.
type Verdict int

const (
	// Process means that the driver processes the message now.
	Process Verdict = iota
	// Skip means that the message is dropped, or has joined a backlog that the driver is draining.
	Skip
	// Drain means that the message has started a backlog. The driver calls TakeDeferred until that is empty.
	Drain
)

// AdmitMessage decides on data, a message of the broadcast protocol. It keeps no reference to data.
func (c *Controller) AdmitMessage(now time.Duration, peer int, data []byte) Verdict {
	kind, backlog, size := wire.Kind(data[0]), &c.peers[peer].backlog, len(data)+backlogOverhead
	if !IsBulk(kind) || !backlog.isDraining && c.tryStartBulk(now, peer, data) {
		return Process
	}
	// One message may overfill the backlog, unless nothing waits for it or it is too large.
	isPaced := !backlog.isDraining && !c.exceedsBulkBudget(now, peer, kind)
	isDroppable := kind == wire.KindBlock && !isPaced || wire.IsPush(data) || transport.UsesSharedBuffer(c.roster, len(data))
	if backlog.isFull() || backlog.bytes+size > maxBacklogBytes && isDroppable && peer != c.relays.Current {
		c.chargeDropped(now, peer, data)
		return Skip
	}
	backlog.messages = append(backlog.messages, bytes.Clone(data))
	backlog.countMessage(data, 1)
	c.chargeDeferred(now, peer, data, 1)
	if backlog.isDraining {
		return Skip
	}
	backlog.isDraining = true
	return Drain
}

// chargeDeferred takes the sign of countMessage. A block counts as unsolicited while it waits, so a flood fills no backlog for free.
func (c *Controller) chargeDeferred(now time.Duration, peer int, data []byte, sign int) {
	if wire.Kind(data[0]) == wire.KindBlock && c.sendsSideBlocks(now, peer) {
		c.chargeUnsolicited(now, peer, sign*len(data))
	}
}

func (c *Controller) chargeDropped(now time.Duration, peer int, data []byte) {
	c.chargeControl(now, peer, EstimateCost(len(data), 0))
	if c.isUnsolicitedWhenDropped(now, peer, data) || wire.Kind(data[0]) == wire.KindBlock && c.peers[peer].isExposed {
		c.chargeUnsolicited(now, peer, len(data))
	}
}

// TakeDeferred returns the next message of peer's backlog, for the driver to process. If data is nil and
// isEmpty is false, the driver calls again after PollInterval.
func (c *Controller) TakeDeferred(now time.Duration, peer int) (data []byte, isEmpty bool) {
	pending := &c.peers[peer].backlog
	if len(pending.messages) == 0 {
		*pending = backlog{}
		return nil, true
	}
	if data = pending.messages[0]; !c.tryStartBulk(now, peer, data) {
		return nil, false
	}
	pending.messages[0] = nil
	pending.messages = pending.messages[1:]
	pending.countMessage(data, -1)
	c.chargeDeferred(now, peer, data, -1)
	return data, false
}

package node

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// The peers other than the relay together may use 1/bulkShareDivisor of a core for blocks,
	// certificates and links that deliver nothing, in equal parts.
	bulkShareDivisor = 5
	bulkBurst        = 250 * time.Millisecond
	// retiredRelayTime is how long a replaced relay stays exempt from its share.
	retiredRelayTime = 200 * time.Millisecond
	// The standby, where the senders meet that the relay fails, has a share that no other peer dilutes.
	sideRelayShareDivisor = 3
	// The exposed members get 1/exposedShareDivisor of a core instead, and dilute no other share.
	exposedShareDivisor = 100
)

func isBulk(kind wire.Kind) bool {
	return kind == wire.KindBlock || kind == wire.KindCertificate || kind == wire.KindSupply ||
		kind == wire.KindAnswer || kind == wire.KindLockReply
}

// isRelay reports whether peer is the group's relay, or was so a moment ago. A voter that dropped
// a replaced relay's last blocks and certificates would reject the ready entries that follow them.
func (i *inboxes) isRelay(peer int) bool {
	return peer == i.node.driver.state.Load().relay || i.node.counter.Read() < time.Duration(i.peers[peer].relayUntil.Load())
}

func (i *inboxes) retireRelay(peer int, now time.Duration) {
	i.peers[peer].relayUntil.Store(int64(now + retiredRelayTime))
}

func (i *inboxes) getBulkDelay(peer int) time.Duration {
	if i.isRelay(peer) {
		return 0
	}
	return i.peers[peer].bulk.getDelay(i.node.counter.Read(), bulkBurst)
}

func (i *inboxes) chargeBulk(peer int, kind wire.Kind, cost time.Duration) {
	inbox, divisor := &i.peers[peer], int64(bulkShareDivisor)
	faultBound := int64(max(1, i.node.roster.GetFaultBound()))
	switch {
	case inbox.isExposed.Load():
		divisor = exposedShareDivisor * faultBound
	case peer == i.node.driver.state.Load().standby:
		divisor = sideRelayShareDivisor
	case i.chargeSideRelays(peer, kind, cost):
		divisor *= max(faultBound, 1+i.waitingCount.Load())
	case inbox.bulk.getDelay(i.node.counter.Read(), bulkBurst*7/8) > 0:
		// Other peers dilute only the last of a burst. Otherwise the first links that an
		// honest sender supplies would put it seconds into debt, when they matter most.
		divisor *= 1 + i.waitingCount.Load()
	}
	if !i.isRelay(peer) {
		inbox.bulk.addDebt(i.node.counter.Read(), cost*time.Duration(divisor))
	}
}

// chargeSideRelays charges a block or a certificate of peer to the budget that the side relays of a large group have in
// common, and reports whether that is exceeded. They may be so many that none waits, and so none dilutes another.
func (i *inboxes) chargeSideRelays(peer int, kind wire.Kind, cost time.Duration) (isExceeded bool) {
	isRelaying := kind == wire.KindBlock || kind == wire.KindCertificate
	if !isRelaying || !i.node.roster.IsLargeGroup() || i.isRelay(peer) {
		return false
	}
	now := i.node.counter.Read()
	if isExceeded = i.sideRelays.getDelay(now, bulkBurst) > 0; !isExceeded {
		i.sideRelays.addDebt(now, cost*bulkShareDivisor)
	}
	return isExceeded
}

// discountSupply returns the share of cost that falls on the links of supply that delivered no batch.
// The others are free, since the node would have had to verify them anyway.
func discountSupply(cost time.Duration, supply *wire.Supply, deliveredCount int) time.Duration {
	linkCount := max(len(supply.Deliveries), deliveredCount, 1)
	return cost * time.Duration(linkCount-deliveredCount) / time.Duration(linkCount)
}

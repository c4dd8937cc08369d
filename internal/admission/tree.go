package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// forwardedByteTime limits what a node passes on for roots other than the current relay to 1 MB/s, and for one of
	// them to half of that. The time rounds that one opener can sustain take 200 kB/s at any member count.
	forwardedByteTime = time.Microsecond
	// The burst of one root holds the first blocks of a successor, and about four rounds of 250 bytes a member.
	forwardedBurstBytes, forwardedBurstBytesPerMember = 256 << 10, 1000
	// A recipient charges the forwarder, whose share falls to 1/(2n) of a core in a flood. So a forwarder charges the root
	// n times that cost and a factor: the relay can take half of that share, and all other roots a quarter.
	// A block and a certificate in each cycle fit the former.
	relayCostFactor, otherCostFactor = 4, 8
	relayForwardingBurst             = 2 * time.Second
	// replyByteCost pays for the tags of a bundle, which only its root checks.
	replyByteCost = 16 * time.Nanosecond
)

// AdmitArrival takes the results of package dissemination for data of peer, and reports whether the driver calls Tree.Forward.
// It clears arrival.UsesCollector unless the root pays for that reply as for a copy.
//
// The root pays for a new, authentic envelope, and peer for anything else. A forwarder cannot check the tags of others,
// so a faulty root can make it send useless envelopes. At the rates above they cost less than its control share.
// A member that gets too many useless bytes of the relay tells the forwarder to stop. See also copyBudgets.
func (c *Controller) AdmitArrival(now time.Duration, peer int, data []byte, arrival *dissemination.Arrival, err error) bool {
	if arrival != nil && arrival.IsNew {
		c.chargeControl(now, arrival.Root, EstimateCost(len(data)-len(arrival.Message), 0))
	} else {
		c.ChargeMessage(now, peer, wire.Kind(data[0]), len(data), Work{IsInvalid: err != nil})
	}
	if arrival != nil && !arrival.IsNew && c.sendsSideBlocks(now, peer) {
		c.chargeUnsolicited(now, peer, max(len(data), minUselessBytes))
	}
	if dissemination.IsBundleFor(data, c.self) {
		c.chargeControl(now, peer, time.Duration(len(data))*replyByteCost)
	}
	if arrival == nil {
		return false
	}
	kind := wire.Kind(arrival.Message[0])
	if len(arrival.Children) == 0 {
		arrival.UsesCollector = arrival.UsesCollector && c.admitForwarding(now, arrival.Root, kind, 0, messageCost)
		// A leaf only keeps the message. Most repairs of a large tree are references to leaves.
		return arrival.IsNew && arrival.Root == c.relays.Current
	}
	// The data of a reference lacks the message.
	size := max(len(data), len(arrival.Message))
	isAdmitted := c.admitCopies(now, arrival.Root, kind, size*len(arrival.Children)) &&
		c.admitForwarding(now, arrival.Root, kind, size, messageCost)
	arrival.UsesCollector = arrival.UsesCollector && isAdmitted
	return isAdmitted
}

// RefundBundle follows AdmitArrival for a bundle of size bytes that this node has asked collector for. The faulty members below an honest
// collector choose the number of its bundles, and it cannot check their tags. Each member pays for its own vote.
func (c *Controller) RefundBundle(now time.Duration, collector, size int) {
	c.chargeControl(now, collector, -EstimateCost(size, 0)-time.Duration(size)*replyByteCost)
}

// AdmitShard takes the result of dispersal.Code.ParseShard for data of peer, which is nil after an error.
// It reports whether the driver collects shard, and forwards it if peer is its root.
func (c *Controller) AdmitShard(now time.Duration, peer int, data []byte, shard *dispersal.Shard) bool {
	c.ChargeMessage(now, peer, dispersal.KindShard, len(data), Work{IsInvalid: shard == nil})
	size := len(data) * len(c.peers)
	return shard != nil && (shard.GetRoot() != peer ||
		c.admitCopies(now, peer, wire.KindBlock, size) && c.admitForwarding(now, peer, wire.KindBlock, size, EstimateCost(len(data), 0)))
}

// admitForwarding reports whether this node passes on size bytes of a message of root.
// Each recipient may charge this node recipientCost for it.
func (c *Controller) admitForwarding(now time.Duration, root int, kind wire.Kind, size int, recipientCost time.Duration) bool {
	groupCost := recipientCost * time.Duration(len(c.peers))
	if root == c.relays.Current {
		return c.relayForwarding.TryCharge(now, relayCostFactor*groupCost, relayForwardingBurst)
	}
	cost := max(time.Duration(size)*forwardedByteTime, otherCostFactor*groupCost)
	burst := time.Duration(forwardedBurstBytes+len(c.peers)*forwardedBurstBytesPerMember) * forwardedByteTime
	if isRelayed(kind) && !c.isRelay(root) || c.forwarding.GetDebt(now, root)+cost > burst {
		return false
	}
	c.forwarding.Charge(now, root, cost)
	return true
}

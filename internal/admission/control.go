package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// One peer may use 1/controlPeerDivisor of a core, or more below 44 members, and all together 1/controlCommonDivisor.
	controlPeerDivisor, controlCommonDivisor = 12, 2
	// unsolicitedByteTime limits the unsolicited messages of all peers together to 2 MB/s.
	unsolicitedByteTime = 500 * time.Nanosecond
	// commonBurst is the work by which all peers together may exceed one core before their bursts are paced.
	commonBurst = 250 * time.Millisecond
)

// controlBudgets pause a peer that exceeds them.
type controlBudgets struct {
	// control pays for the messages that are not bulk, and for the replies to them.
	//
	// Under a flood by f peers each share is about 1.5/n of a core. A relay sends at most one block in n × 50 µs, so that
	// is 75 µs for each block at any n: enough for votes and receipts, and too little for a busy sender. A relay
	// therefore refunds the entries that it puts in a block.
	control *ratelimit.FairShare
	// controlBurst is the debt that an undiluted share repays in a second.
	controlBurst time.Duration
	// bursts is charged like control, and is repaid by a whole core. While it exceeds commonBurst, it pauses the peers that are more than
	// a second ahead of an equal share. So simultaneous bursts are spread over time, and each peer still gets all of its own.
	bursts *ratelimit.FairShare
	// unsolicited pays for the bytes of invalid messages, of submissions to a node that is no relay,
	// and of exposed members' blocks.
	unsolicited *ratelimit.FairShare
}

func newControlBudgets(memberCount int) controlBudgets {
	peerDivisor := min(controlPeerDivisor, 1+memberCount/4)
	return controlBudgets{
		control:      ratelimit.NewFairShare(memberCount, peerDivisor, controlCommonDivisor),
		controlBurst: time.Second / time.Duration(peerDivisor),
		bursts:       ratelimit.NewFairShare(memberCount, 1, 1),
		unsolicited:  ratelimit.NewFairShare(memberCount, 1, 1),
	}
}

// exceedsControlBudgets allows two unsolicited windows, because an honest sender may have one on the way to a replaced
// relay. At a relay that limit holds only for exposed members: a sender that submitted early must not wait.
func (c *Controller) exceedsControlBudgets(now time.Duration, peer int) bool {
	unsolicitedBurst := 2 * time.Duration(c.roster.Limits.WindowBytes) * unsolicitedByteTime
	return c.control.GetDebt(now, peer) > c.controlBurst ||
		c.bursts.GetDebt(now, peer) > time.Second/time.Duration(len(c.peers)) && c.bursts.GetTotalDebt() > commonBurst ||
		(!c.isRelay(c.self) || c.peers[peer].isExposed) && c.unsolicited.GetDebt(now, peer) > unsolicitedBurst
}

// chargeControl takes a negative cost as a refund.
func (c *Controller) chargeControl(now time.Duration, peer int, cost time.Duration) {
	c.control.Charge(now, peer, cost)
	c.chargeBurst(now, peer, cost)
}

// chargeBurst omits the current relay, which is never paused and could therefore keep the others paced.
func (c *Controller) chargeBurst(now time.Duration, peer int, cost time.Duration) {
	if peer != c.relays.Current {
		c.bursts.Charge(now, peer, cost)
	}
}

func (c *Controller) chargeUnsolicited(now time.Duration, peer int, kind wire.Kind, size int, isInvalid bool) {
	if isInvalid || kind == wire.KindSubmit && !c.isRelay(c.self) || kind == wire.KindBlock && c.peers[peer].isExposed {
		c.unsolicited.Charge(now, peer, time.Duration(size)*unsolicitedByteTime)
	}
}

package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// One peer may use 1/controlPeerDivisor of a core, or more below 44 members, and all together 1/controlCommonDivisor.
	controlPeerDivisor, controlCommonDivisor = 12, 2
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
}

func newControlBudgets(memberCount int) controlBudgets {
	peerDivisor := min(controlPeerDivisor, 1+memberCount/4)
	return controlBudgets{
		control:      ratelimit.NewFairShare(memberCount, peerDivisor, controlCommonDivisor),
		controlBurst: time.Second / time.Duration(peerDivisor),
		bursts:       ratelimit.NewFairShare(memberCount, 1, 1),
	}
}

func (c *Controller) exceedsControlBudgets(now time.Duration, peer int) bool {
	return c.control.GetDebt(now, peer) > c.controlBurst ||
		c.bursts.GetDebt(now, peer) > time.Second/time.Duration(len(c.peers)) && c.bursts.GetTotalDebt() > commonBurst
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

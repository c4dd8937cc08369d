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
	// unsolicited pays for the bytes of invalid messages, of submissions to a node that is no relay,
	// and of exposed members' blocks.
	unsolicited *ratelimit.FairShare
}

func newControlBudgets(memberCount int) controlBudgets {
	peerDivisor := min(controlPeerDivisor, 1+memberCount/4)
	return controlBudgets{
		control:      ratelimit.NewFairShare(memberCount, peerDivisor, controlCommonDivisor),
		controlBurst: time.Second / time.Duration(peerDivisor),
		unsolicited:  ratelimit.NewFairShare(memberCount, 1, 1),
	}
}

// exceedsControlBudgets allows two unsolicited windows, because an honest sender may have one on the way to a replaced
// relay. At a relay that limit holds only for exposed members: a sender that submitted early must not wait.
func (c *Controller) exceedsControlBudgets(now time.Duration, peer int) bool {
	unsolicitedBurst := 2 * time.Duration(c.roster.Limits.WindowBytes) * unsolicitedByteTime
	return c.control.GetDebt(now, peer) > c.controlBurst ||
		(!c.isRelay(c.self) || c.peers[peer].isExposed) && c.unsolicited.GetDebt(now, peer) > unsolicitedBurst
}

func (c *Controller) chargeUnsolicited(now time.Duration, peer int, kind wire.Kind, size int, isInvalid bool) {
	if isInvalid || kind == wire.KindSubmit && !c.isRelay(c.self) || kind == wire.KindBlock && c.peers[peer].isExposed {
		c.unsolicited.Charge(now, peer, time.Duration(size)*unsolicitedByteTime)
	}
}

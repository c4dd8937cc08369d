package byzantine

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// claimFalseHeads announces huge heads to the honest members, and then lowers them.
func claimFalseHeads(m *member) {
	m.runPeriodically(250*time.Millisecond, func(count int) {
		height := []uint64{evidence.MaxSequence, 0}[count%2]
		m.sendMessage(&wire.Heads{Heights: slices.Repeat([]uint64{height}, m.roster.GetMemberCount())}, m.honest...)
	})
}

// supplyFalseLinks answers a fetch with nothing, with an empty or an old reply that promises
// more, with a single link, or with an altered reply.
func supplyFalseLinks(m *member) {
	var first atomic.Pointer[wire.Supply]
	filterSent(m, func(peer int, supply *wire.Supply) bool {
		if len(supply.Deliveries)+len(supply.Locks) > 0 {
			first.CompareAndSwap(nil, supply)
		}
		reply := &wire.Supply{Purpose: supply.Purpose, HasMore: true}
		switch old := first.Load(); rand.IntN(5) {
		case 0:
			return false
		case 1:
			if old != nil {
				reply.Deliveries, reply.Locks = old.Deliveries, old.Locks
			}
		case 2:
			reply.Deliveries, reply.Locks = supply.Deliveries[:min(1, len(supply.Deliveries))], supply.Locks[:min(1, len(supply.Locks))]
		case 3:
			m.transmit(peer, flipBit(wire.Append(nil, supply)))
			return false
		}
		m.sendMessage(reply, peer)
		return false
	})
}

// answerFalsely tells a rejoining node that this member has no head and no lock. At every
// second position it claims huge heads or locks that it never supplies instead.
func answerFalsely(m *member) {
	hugeTip := wire.Tip{Height: evidence.MaxSequence, Round: math.MaxInt64}
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindLockReply))
	filterSent(m, func(peer int, answer *wire.Answer) bool {
		summary := []wire.Summary{{}, {Height: evidence.MaxSequence}, {}, {Tips: []wire.Tip{hugeTip}}}[m.position%4]
		falsified := *answer
		falsified.Report = wire.BuildReport(m.roster.GetMemberCount(), func(int) wire.Summary { return summary })
		m.sendMessage(&falsified, peer)
		return false
	})
}

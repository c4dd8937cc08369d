package byzantine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// obstructFailover never asks for another relay, never votes for an honest one, and tries to win every draw.
func obstructFailover(m *member) {
	contestDraws(m)
	m.outgoing = append(m.outgoing, dropKinds(m.honest, wire.KindVote))
}

// withholdBlocks makes the group turn to an honest relay.
func withholdBlocks(m *member) { m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindBlock)) }

// requestTerms always complains of the relay, and claims the highest term.
func requestTerms(m *member) {
	var (
		term     atomic.Uint64
		standing complainer
	)
	muteElection(m, term.Store)
	m.runPeriodically(20*time.Millisecond, func(int) { standing.renewComplaint(m, term.Load()+1) })
	m.runPeriodically(time.Second, func(int) { m.sendMessage(&wire.Term{Number: evidence.MaxSequence}, m.peers...) })
}

// censorSenders ignores the entries of f senders, which are too few to replace the relay, whoever forwards them.
func censorSenders(m *member) {
	filterReceived(m, func(peer int, submit *wire.Submit) bool { return !slices.Contains(m.victims, submit.GetSender(peer)) })
}

// omitVictims serves just a quorum, and does not help the others to catch up.
func omitVictims(m *member) {
	m.outgoing = append(m.outgoing, dropKinds(m.victims, wire.KindBlock, wire.KindCertificate, wire.KindSupply))
}

// withholdCertificates gathers votes, and shows the result only to the faulty members.
func withholdCertificates(m *member) {
	m.outgoing = append(m.outgoing, dropKinds(m.honest, wire.KindCertificate, wire.KindSupply))
	filterSent(m, func(peer int, block *wire.Block) bool {
		if block.Previous == nil && block.Locks == nil || !slices.Contains(m.honest, peer) {
			return true
		}
		stripped := *block
		stripped.Previous, stripped.Locks = nil, nil
		m.sendMessage(&stripped, peer)
		return false
	})
}

// dropEverything leaves only the transport's keepalives, so the member stays reachable.
func dropEverything(m *member) {
	drop := func(int, []byte) bool { return false }
	m.outgoing, m.incoming = append(m.outgoing, drop), append(m.incoming, drop)
}

// delayConstantly delays every block and certificate.
func delayConstantly(m *member) {
	delayRelaying(m, constantDelays, func(now, delay time.Duration) time.Duration { return now + delay })
}

// delayPeriodically relays at full speed, except for one stall in each period. Most
// certificates are then fast, and the late ones come just before the senders' timeout.
func delayPeriodically(m *member) {
	delayRelaying(m, stallDelays, func(now, delay time.Duration) time.Duration { return now.Truncate(stallPeriod) + delay })
}

// imitatePauses stalls for half of each period, while the node sends heartbeats, as if a needed voter
// paused. Three such terms in a row teach the members a tolerance, with which a fourth relay keeps its term.
func imitatePauses(m *member) {
	delayRelaying(m, pauseDelays, func(now, _ time.Duration) time.Duration { return now.Truncate(stallPeriod) + pauseDelays.initial })
}

// delayRelaying holds each block and certificate until computeDueTime, with the longest delay that the group tolerates.
func delayRelaying(m *member, delays delayRange, computeDueTime func(now, delay time.Duration) time.Duration) {
	search, queue, start := newDelaySearch(m, delays), newDelayQueue(m, m.transmit), time.Now()
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if kind := wire.Kind(data[0]); kind != wire.KindBlock && kind != wire.KindCertificate {
			return true
		}
		now := time.Since(start)
		queue.enqueue(peer, data, computeDueTime(now, search.getDelay())-now)
		return false
	})
}

package byzantine

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const noMember = -1

// draws takes part in the choice of the relay instead of the node. It asks for no term that the honest
// members would not start anyway, forwards no honest ticket, and draws even while it is the relay.
type draws struct {
	*member
	lottery election.Lottery

	// audience gets the member's ticket if it is the lowest, after a delay of up to maxTicketDelay.
	audience       []int
	maxTicketDelay time.Duration
	// If isFraming, the member complains of each honest relay, and has witnesses time it, from framingAge into its term.
	isFraming  bool
	framingAge time.Duration

	mutex sync.Mutex
	// requests is indexed by member.
	requests []wire.Term
	// term is the highest that f+1 honest members have requested, or 0. The member learned of it at startedAt.
	term      uint64
	startedAt time.Time
	// lowest is the lowest ticket that was shown for term, or nil. own is nil once it has been shown.
	lowest, own *wire.Ticket
	hasFramed   bool
	// divertedAt is when divertBatch last acted in this term, or zero.
	divertedAt time.Time
	// previousRelay cannot win term, so its ticket must not keep the other faulty members from showing theirs. It may be noMember.
	previousRelay int
}

// getDraws returns the member's draws, which the first call installs.
func (m *member) getDraws() *draws {
	if m.draws == nil {
		d := &draws{
			member: m, lottery: election.NewLottery(m.roster, m.self, m.key), audience: m.peers,
			requests: make([]wire.Term, m.roster.GetMemberCount()), startedAt: time.Now(), previousRelay: noMember,
		}
		m.draws, m.outgoing = d, append(m.outgoing, dropKinds(m.peers, wire.KindTerm))
		observeReceived(m, d.handleRequest)
		m.runPeriodically(20*time.Millisecond, func(int) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.showTicket()
			d.frameRelay()
		})
	}
	return m.draws
}

// contestDraws tries to become the relay of every term.
func contestDraws(m *member) { m.getDraws() }

// frameRelays tries to end the term of each honest relay, so that the faulty members get further draws.
func frameRelays(m *member) {
	const ticketSpreadTime = 100 * time.Millisecond
	d := m.getDraws()
	d.isFraming, d.framingAge = true, max(d.framingAge, ticketSpreadTime)
	filterSent(m, d.divertBatch)
}

// divertBatch keeps one submission in each second from a framed relay, and sends it to all witnesses instead. With the
// first, it also proposes the batch itself to one of them, which then rejects the relay's link.
func (d *draws) divertBatch(peer int, submit *wire.Submit) bool {
	d.mutex.Lock()
	isFirst := d.divertedAt.IsZero()
	isDue := d.hasFramed && peer == d.findRelayLocked() && time.Since(d.divertedAt) >= time.Second &&
		len(submit.Entries) > 0 && submit.GetSender(d.self) == d.self
	if isDue {
		d.divertedAt = time.Now()
	}
	d.mutex.Unlock()
	if !isDue {
		return true
	}
	witnesses := d.listHonestPeersWithout(peer)
	if links := d.buildChain(d.getHead(d.self), d.pickRound(), submit.Entries[0]); isFirst && len(links) > 0 {
		d.sendMessage(d.buildBlock(links[0].Ready.Time, wire.Items{Proposed: links}), witnesses[d.position%len(witnesses)])
	}
	d.sendMessage(&wire.Submit{Entries: submit.Entries}, witnesses...)
	return false
}

// withholdTickets shows a winning ticket once an honest relay has taken over. The lowest
// ticket comes last, so that each faulty member with a low one causes another change.
func withholdTickets(m *member) {
	d := m.getDraws()
	d.maxTicketDelay, d.framingAge = time.Second, 1100*time.Millisecond
}

// splitTickets shows a winning ticket only to the victims and the faulty members.
func splitTickets(m *member) {
	m.getDraws().audience = slices.Concat(m.listFaultyPeers(), m.victims)
}

// stallLate serves well for the first second of a term, and then takes no more votes.
func stallLate(m *member) {
	const servingTime = time.Second
	d := m.getDraws()
	m.usesForwarders = true
	m.incoming = append(m.incoming, func(_ int, data []byte) bool {
		if wire.Kind(data[0]) != wire.KindVote {
			return true
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return time.Since(d.startedAt) < servingTime
	})
}

func isLowerTicket(ticket, other *wire.Ticket) bool {
	return ticket != nil && (other == nil || bytes.Compare(ticket.Output[:], other.Output[:]) < 0)
}

// isRelay reports whether the member holds the current term, as far as it knows.
func (d *draws) isRelay() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.findRelayLocked() == d.self
}

func (d *draws) getTerm() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.term
}

func (d *draws) findRelayLocked() int {
	switch {
	case d.lowest != nil:
		return d.lowest.Member
	case d.term == 0:
		return d.firstRelay
	}
	return noMember
}

func (d *draws) handleRequest(peer int, request *wire.Term) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.requests[peer] = *request
	supportCount := 0
	for _, member := range d.honest {
		if d.requests[member].GetCommittedTerm() == request.Requested {
			supportCount++
		}
	}
	if request.Requested > d.term && supportCount > d.roster.GetFaultBound() {
		d.previousRelay = d.findRelayLocked()
		d.own, d.startedAt = d.lottery.DrawTicket(request.Requested), time.Now()
		d.term, d.lowest, d.hasFramed = request.Requested, nil, false
	}
	for _, other := range d.requests {
		if other.Requested == d.term && isLowerTicket(other.Ticket, d.lowest) && other.Ticket.Member != d.previousRelay {
			d.lowest = other.Ticket
		}
	}
	d.showTicket()
}

func (d *draws) showTicket() {
	if !isLowerTicket(d.own, d.lowest) {
		return
	}
	// The lowest of n tickets is about 1/n of the range.
	share := min(1, float64(binary.BigEndian.Uint64(d.own.Output[:]))/math.MaxUint64*float64(len(d.requests)))
	if time.Since(d.startedAt) < time.Duration(float64(d.maxTicketDelay)*(1-0.75*share)) {
		return
	}
	request := wire.Append(nil, &wire.Term{Requested: d.term, Ticket: d.own})
	d.sendBytes(request, d.audience...)
	// The node may have drawn no ticket itself.
	go func() { _ = d.handle(d.peers[0], request) }() // It is valid.
	if d.self != d.previousRelay {
		d.lowest, d.hasFramed = d.own, false
	}
	d.own = nil
}

func (d *draws) frameRelay() {
	if d.isFraming && !d.hasFramed && d.lowest != nil && slices.Contains(d.honest, d.lowest.Member) &&
		time.Since(d.startedAt) >= d.framingAge {
		d.sendMessage(&wire.Term{Requested: d.term + 1, IsComplaint: true}, d.peers...)
		d.hasFramed, d.divertedAt = true, time.Time{}
	}
}

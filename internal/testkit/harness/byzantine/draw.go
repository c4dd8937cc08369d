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

// draws takes part in the choice of the relay instead of the node. It sends none of the node's complaints,
// collects none, forwards no honest ticket, and draws even while it is the relay.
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
	// statements is indexed by member.
	statements []wire.Term
	// term is that of the node, or 0. The member learned of it at startedAt.
	// contestedTerm is the last one for which it has seen a candidate.
	term, contestedTerm uint64
	startedAt           time.Time
	complainer          complainer
	// lowest is the lowest ticket that was shown for term, or nil. own is nil once it has been shown.
	lowest, own *wire.Ticket
	// hasFramed is for this term, and hasEverFramed for all.
	hasFramed, hasEverFramed bool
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
			statements: make([]wire.Term, m.roster.GetMemberCount()), startedAt: time.Now(), previousRelay: noMember,
		}
		m.draws = d
		muteElection(m, d.startTerm)
		observeReceived(m, d.handleStatement)
		filterReceived(m, func(_ int, complaint *wire.Complaint) bool {
			if m.search != nil {
				m.search.handleComplaint(complaint)
			}
			return false
		})
		m.runPeriodically(20*time.Millisecond, func(int) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.showTicket()
			d.frameRelay()
		})
	}
	return m.draws
}

// muteElection withholds the node's complaints, tickets and statuses, and passes the term of each status to
// observeTerm. A relay's own status leaves without its ticket, since it is the heartbeat that earns the members' tolerance.
func muteElection(m *member, observeTerm func(term uint64)) {
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindComplaint))
	filterSent(m, func(peer int, statement *wire.Term) bool {
		if statement.Purpose == wire.TermStatus {
			if observeTerm(statement.Number); statement.Ticket != nil && statement.Ticket.Member == m.self {
				m.sendMessage(&wire.Term{Number: statement.Number}, peer)
			}
		}
		return statement.Purpose == wire.TermQuery
	})
}

// complainer keeps a complaint standing, if it is called more than once in a slot.
type complainer struct {
	sentTerm uint64
	sentSlot int64
}

// renewComplaint sends the collectors a complaint for the present slot and the next one, unless they have it.
func (c *complainer) renewComplaint(m *member, term uint64) {
	present := election.ComputeSlot(m.roster, m.getInterval().Latest)
	for slot := present; slot <= present+1; slot++ {
		if term != c.sentTerm || slot > c.sentSlot {
			collectors := election.ListCollectors(m.roster, term, slot, noMember)
			collectors = slices.DeleteFunc(collectors, func(peer int) bool { return peer == m.self })
			m.sendMessage(wire.SignComplaint(m.roster, m.self, term, slot, m.key), collectors...)
		}
	}
	c.sentTerm, c.sentSlot = term, present+1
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

// withholdBlocksUntilFraming makes the group turn to an honest relay once. A faulty relay that is tolerated could keep its term for
// the whole run. A mixed attack has other relays that fail.
func withholdBlocksUntilFraming(m *member) {
	d := m.getDraws()
	m.outgoing = append(m.outgoing, func(_ int, data []byte) bool {
		if m.isMixed || wire.Kind(data[0]) != wire.KindBlock {
			return true
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.hasEverFramed
	})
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
func (d *draws) isRelay() bool { return d.findRelay() == d.self }

func (d *draws) findRelay() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.findRelayLocked()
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

func (d *draws) startTerm(term uint64) {
	d.mutex.Lock()
	isNew := term > d.term
	if isNew {
		d.previousRelay = d.findRelayLocked()
		d.own, d.startedAt = d.lottery.DrawTicket(term), time.Now()
		d.term, d.lowest, d.hasFramed = term, nil, false
		d.compareTickets()
	}
	d.mutex.Unlock()
	if isNew && d.search != nil {
		d.search.startTerm()
	}
}

// handleStatement answers the first honest candidate of a later term with a lower ticket, unless the member withholds that.
func (d *draws) handleStatement(peer int, statement *wire.Term) {
	if statement.Purpose == wire.TermQuery {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.statements[peer] = *statement
	term := statement.Number
	if statement.Purpose == wire.TermCandidacy && term > max(d.term, d.contestedTerm) && slices.Contains(d.honest, peer) {
		d.contestedTerm = term
		if own := d.lottery.DrawTicket(term); d.maxTicketDelay == 0 && isLowerTicket(own, statement.Ticket) {
			d.sendMessage(&wire.Term{Purpose: wire.TermCandidacy, Number: term, Ticket: own}, d.audience...)
		}
	}
	d.compareTickets()
}

func (d *draws) compareTickets() {
	for _, other := range d.statements {
		if other.Number == d.term && isLowerTicket(other.Ticket, d.lowest) && other.Ticket.Member != d.previousRelay {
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
	share := min(1, float64(binary.BigEndian.Uint64(d.own.Output[:]))/math.MaxUint64*float64(len(d.statements)))
	if time.Since(d.startedAt) < time.Duration(float64(d.maxTicketDelay)*(1-0.75*share)) {
		return
	}
	request := wire.Append(nil, &wire.Term{Number: d.term, Ticket: d.own})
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
		d.hasFramed, d.hasEverFramed, d.divertedAt = true, true, time.Time{}
	}
	if d.hasFramed {
		d.complainer.renewComplaint(d.member, d.term+1)
	}
}

package election

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// candidateCount is the mean number of members whose tickets are low enough to be announced. With f silent
// members a term has none with a probability of 0.0003, and is then passed.
const candidateCount = 12

// terms makes the members agree on a term and its relay, with O(n log n) messages. A certificate of complaints starts a term,
// and any member can pass it on, so the faulty members alone can neither move nor split the group. The lowest ticket names the relay.
type terms struct {
	member  *local.Member
	lottery Lottery
	// mayDraw reports whether this member can relay now, and isExposed whether another is known to be faulty.
	mayDraw   func() bool
	isExposed func(member int) bool
	collector collector
	createdAt time.Duration
	// current is the term of certificate, which has been known since startedAt. It is 0 before the first term.
	current     uint64
	certificate *wire.TermCertificate
	startedAt   time.Duration
	// statements is indexed by member: its last one, whose ticket may be forged.
	statements []wire.Term
	// winners are the lowest valid tickets known for current and for current+1. Either may be nil.
	winners [2]*wire.Ticket
	// excluded is the relay of the previous term, which cannot win the current one. After a missed term it is local.NoMember.
	excluded int
	// hasForged is indexed by member. It is true from an invalid ticket until the next term.
	hasForged []bool
	// candidateTerms is indexed by member. It has the last term for which that member has shown its own valid and low ticket.
	candidateTerms []uint64
	// drawnTerm is the last term for which this member has complained or seen a certificate, first at askedAt.
	drawnTerm uint64
	askedAt   time.Duration
	// requested is the term of this member's complaint, or 0. It renews that in each slot until complainsUntil, last in sentSlot.
	requested      uint64
	sentSlot       int64
	complainsUntil time.Duration
	nextQueryAt    time.Duration
}

func newTerms(member *local.Member, lottery Lottery, mayDraw func() bool, isExposed func(member int) bool) terms {
	memberCount := member.Roster.GetMemberCount()
	return terms{
		member: member, lottery: lottery, mayDraw: mayDraw, isExposed: isExposed, excluded: local.NoMember, createdAt: member.Now.Counter,
		collector:  collector{roster: member.Roster, complaints: make([][]*wire.Complaint, memberCount)},
		statements: make([]wire.Term, memberCount), hasForged: make([]bool, memberCount), candidateTerms: make([]uint64, memberCount),
	}
}

func getOwner(ticket *wire.Ticket) int {
	if ticket == nil {
		return local.NoMember
	}
	return ticket.Member
}

func isLower(ticket, other *wire.Ticket) bool {
	return ticket != nil && (other == nil || bytes.Compare(ticket.Output[:], other.Output[:]) < 0)
}

// hasAsked reports whether this member complains of the current term.
func (t *terms) hasAsked() bool { return t.requested > t.current }

// sendComplaint tells the collectors that the current relay has failed.
func (t *terms) sendComplaint() { t.requestTerm(t.current + 1) }

// requestFirstTerm asks for a term above those that follow from the current one. Terms rise by one
// from a value that depends on the time, so no member can choose a key that wins them.
func (t *terms) requestFirstTerm() {
	periodCount := uint64(t.member.Now.Time.Earliest) / uint64(firstTermPeriod)
	t.requestTerm((max(periodCount, t.current/wire.FirstTermSpacing) + 1) * wire.FirstTermSpacing)
}

// requestTerm starts or extends a complaint, which stands for a few timeouts.
func (t *terms) requestTerm(term uint64) {
	const timeoutCount = 4
	t.complainsUntil = max(t.complainsUntil, t.member.Now.Counter+timeoutCount*t.member.RelayTimeout)
	if term != t.requested {
		t.requested = term
		t.drawTicket(term)
		t.signComplaint(0)
		t.renewComplaint()
	}
}

// renewComplaint precedes the start of each slot, or withdraws the complaint. Otherwise
// the separate delays of a long term would add up to the threshold, with the complaints of the liars.
func (t *terms) renewComplaint() {
	if t.member.Now.Counter >= t.complainsUntil {
		t.requested = 0
	} else if t.getSlot(t.member.Timing.TickInterval) != t.sentSlot {
		t.signComplaint(t.member.Timing.TickInterval)
	}
}

func (t *terms) getSlot(offset time.Duration) int64 {
	now := t.member.Now.Time
	return ComputeSlot(t.member.Roster, now.Earliest.Add(now.GetWidth()/2+offset))
}

// signComplaint sends the standing complaint, if there is one, for the slot at offset from now.
func (t *terms) signComplaint(offset time.Duration) {
	member := t.member
	if !t.hasAsked() || !member.Now.HasTime {
		return
	}
	t.sentSlot = t.getSlot(offset)
	complaint, isCollector := wire.SignComplaint(member.Roster, member.Self, t.requested, t.sentSlot, member.Signer), false
	for _, collector := range ListCollectors(member.Roster, t.requested, t.sentSlot, getOwner(t.winners[0])) {
		if isCollector = isCollector || collector == member.Self; collector != member.Self {
			member.Send(collector, complaint)
		}
	}
	if isCollector {
		t.handleComplaint(complaint)
	}
}

// handleComplaint takes a verified one. Its sender has missed the current term if the certificate has had the time to arrive.
func (t *terms) handleComplaint(complaint *wire.Complaint) {
	if complaint.Term <= t.current {
		if t.member.Now.Counter-t.startedAt >= t.member.GetReplyTimeout() {
			t.sendCertificate(complaint.Member)
		}
	} else if certificate := t.collector.addComplaint(complaint); certificate != nil {
		t.member.Send(local.AllPeers, certificate)
		t.handleCertificate(certificate)
	}
}

// handleCertificate takes a verified one.
func (t *terms) handleCertificate(certificate *wire.TermCertificate) {
	if certificate.Term <= t.current {
		return
	}
	// A restarted member needs one certificate that precedes its start. If a quorum gets a further one, a faulty member replays them.
	mayBeReplay := t.current != 0 && certificate.Slot < t.getSlot(t.createdAt-t.member.Now.Counter)
	t.drawTicket(certificate.Term)
	t.excluded = getOwner(t.winners[0])
	if t.winners = [2]*wire.Ticket{t.winners[1]}; certificate.Term != t.current+1 {
		t.winners[0], t.excluded = nil, local.NoMember
	}
	t.current, t.certificate, t.startedAt, t.requested, t.complainsUntil = certificate.Term, certificate, t.member.Now.Counter, 0, 0
	clear(t.hasForged)
	for member := range t.statements {
		t.considerTicket(member)
	}
	if t.gossipStatus(); mayBeReplay {
		t.requestFirstTerm()
	}
}

// replaceWinner selects the lowest known ticket of a member that is not exposed, if there is one.
func (t *terms) replaceWinner() {
	previous := t.winners[0]
	t.winners[0] = nil
	for member := range t.statements {
		t.considerTicket(member)
	}
	t.winners[0] = cmp.Or(t.winners[0], previous)
}

// drawTicket announces this member's ticket for term to all, once, if it may win. The relay draws none.
func (t *terms) drawTicket(term uint64) {
	member := t.member
	if term == t.drawnTerm {
		return
	}
	if t.drawnTerm, t.askedAt = term, member.Now.Counter; !t.mayDraw() || getOwner(t.winners[0]) == member.Self {
		return
	}
	ticket := t.lottery.DrawTicket(term)
	if t.mayWin(ticket) && (term != t.current+1 || isLower(ticket, t.winners[1])) {
		t.statements[member.Self] = wire.Term{Purpose: wire.TermCandidacy, Number: term, Ticket: ticket}
		member.Send(local.AllPeers, new(t.statements[member.Self]))
		t.considerTicket(member.Self)
	}
}

func (t *terms) mayWin(ticket *wire.Ticket) bool {
	return binary.BigEndian.Uint64(ticket.Output[:])/(math.MaxUint64/uint64(len(t.statements))) < candidateCount
}

func (t *terms) buildStatus() *wire.Term { return &wire.Term{Number: t.current, Ticket: t.winners[0]} }

// gossipStatus spreads a certificate or a ticket that a faulty member may have shown to only some.
func (t *terms) gossipStatus() {
	t.member.SendToRandomPeers(bits.Len(uint(len(t.statements))), t.buildStatus())
}

func (t *terms) sendCertificate(peer int) {
	if t.certificate != nil {
		t.member.Send(peer, t.certificate)
		t.member.Send(peer, t.buildStatus())
	}
}

// sendQuery asks peer for the certificate of a later term. A restart brings the status of every peer, so it asks one in each tick.
func (t *terms) sendQuery(peer int) {
	if now := t.member.Now.Counter; now >= t.nextQueryAt {
		t.nextQueryAt = now + t.member.Timing.TickInterval
		t.member.Send(peer, &wire.Term{Purpose: wire.TermQuery, Number: t.current})
	}
}

// queryClaimant repeats a query that had no result, at a random peer whose status has a later term.
func (t *terms) queryClaimant() {
	isAhead := func(peer int) bool {
		return t.statements[peer].Purpose == wire.TermStatus && t.statements[peer].Number > t.current
	}
	if peer, found := t.member.PickPeer(isAhead); found {
		t.statements[peer].Purpose = wire.TermCandidacy // A false status causes one query. Its ticket still counts.
		t.member.Send(peer, &wire.Term{Purpose: wire.TermQuery, Number: t.current})
	}
}

func (t *terms) handleStatement(from int, statement *wire.Term) {
	if statement.Purpose == wire.TermQuery {
		if statement.Number < t.current {
			t.sendCertificate(from)
		}
		return
	}
	winner := t.winners[0]
	t.statements[from] = *statement
	if t.considerTicket(from); t.winners[0] != winner {
		t.gossipStatus()
	} else if statement.Purpose == wire.TermStatus && statement.Number > t.current {
		t.sendQuery(from)
	}
}

// considerTicket verifies the ticket in from's statement only if it would win.
func (t *terms) considerTicket(from int) {
	statement := &t.statements[from]
	offset := statement.Number - t.current
	if offset >= uint64(len(t.winners)) || !isLower(statement.Ticket, t.winners[offset]) ||
		t.hasForged[from] || t.isExposed(statement.Ticket.Member) || statement.Number == 0 {
		return
	}
	previousRelay := [...]int{t.excluded, getOwner(t.winners[0])}[offset]
	if statement.Ticket.Member == previousRelay && (offset > 0 || !t.hasHonestFollower(previousRelay)) {
		return
	}
	if from == t.member.Self || t.lottery.VerifyTicket(statement.Number, statement.Ticket) {
		t.winners[offset] = statement.Ticket
	} else {
		t.hasForged[from] = true
	}
}

// hasHonestFollower reports whether more than f members name relay for the current term. Members can differ in the previous term's relay.
func (t *terms) hasHonestFollower(relay int) bool {
	followerCount := 0
	for _, statement := range t.statements {
		if statement.Number == t.current && getOwner(statement.Ticket) == relay {
			followerCount++
		}
	}
	return followerCount > t.member.Roster.GetFaultBound()
}

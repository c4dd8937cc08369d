package election

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// terms makes the members agree on a term and its relay. A member requests the next term once ComputeComplaintThreshold members
// complain. It repeats a request that f+1 members make, and starts the term that q request, so the faulty members alone can neither move
// nor split the group. Each message carries the lowest ticket that its sender knows for that term, and the lowest of all names the relay.
type terms struct {
	member  *local.Member
	lottery Lottery
	// canVote and mayDraw report whether this member can vote and relay now, and isExposed whether another is known to be faulty.
	canVote, mayDraw func() bool
	isExposed        func(member int) bool
	// requests is indexed by member: its last request, whose ticket may be forged.
	requests []wire.Term
	// current is the q-th highest request so far, or 0 before the first term.
	current uint64
	// winners are the lowest valid tickets known for current and for current+1. Either may be nil.
	winners [2]*wire.Ticket
	// excluded is the relay of the previous term, which cannot win the current one.
	excluded int
	// hasForged is indexed by member. It is true from an invalid ticket until the next term.
	hasForged []bool
	// askedAt is when this member first sent its ticket for the term of its last message.
	askedAt time.Duration
	// complainsUntil is when this member withdraws its complaint.
	complainsUntil time.Duration
	// doubtedTerm is current if f+1 known requests have been below it since doubtedAt, and otherwise another value.
	doubtedTerm uint64
	doubtedAt   time.Duration
	// higherTerms is the buffer of findHighestRequest.
	higherTerms []uint64
}

func newTerms(member *local.Member, lottery Lottery, canVote, mayDraw func() bool, isExposed func(member int) bool) terms {
	memberCount := member.Roster.GetMemberCount()
	return terms{
		member: member, lottery: lottery, canVote: canVote, mayDraw: mayDraw, isExposed: isExposed, excluded: local.NoMember,
		requests: make([]wire.Term, memberCount), hasForged: make([]bool, memberCount),
	}
}

// ComputeComplaintThreshold returns the number of complaints that end a term. The f faulty members may always complain,
// or never. So it takes at least a quarter of the honest members, and at most three quarters.
func ComputeComplaintThreshold(roster *evidence.Roster) int {
	return roster.GetFaultBound() + roster.GetFaultBound()/2 + 1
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

func (t *terms) getOwnRequest() *wire.Term { return &t.requests[t.member.Self] }

// hasAsked reports whether this member has complained of the current term, or requested a later one.
func (t *terms) hasAsked() bool { return t.getOwnRequest().Requested > t.current }

// sendComplaint tells all members that the current relay has failed. That stands for a few timeouts, unless it is renewed.
func (t *terms) sendComplaint() {
	const timeoutCount = 4
	t.complainsUntil = max(t.complainsUntil, t.member.Now.Counter+timeoutCount*t.member.RelayTimeout)
	t.sendRequest(wire.Term{Requested: t.current + 1, IsComplaint: true})
}

// withdrawExpiredComplaint keeps the separate delays of a long term from adding up to the threshold, with the complaints of the liars.
func (t *terms) withdrawExpiredComplaint() {
	if own := t.getOwnRequest(); own.IsComplaint && t.hasAsked() && t.member.Now.Counter >= t.complainsUntil {
		*own = wire.Term{Requested: t.current, Ticket: t.winners[0]}
		t.member.Send(local.AllPeers, new(*own))
	}
}

func (t *terms) requestTerm(term uint64) { t.sendRequest(wire.Term{Requested: term}) }

// queryMissingRequest asks one peer whose request is unknown to repeat it. A peer sends it once on each
// connection, and a member that misses too many has neither a relay nor a term in which to report that.
func (t *terms) queryMissingRequest() {
	if peer, found := t.member.PickPeer(func(peer int) bool { return t.requests[peer].Requested == 0 }); found {
		t.member.Send(peer, &wire.Term{})
	}
}

// sendRequest sends request to all members, unless it adds nothing to the last one. The relay draws no ticket for the next term.
func (t *terms) sendRequest(request wire.Term) {
	own := *t.getOwnRequest()
	if request.Requested == own.Requested {
		request.IsComplaint, request.Ticket = request.IsComplaint && own.IsComplaint, own.Ticket
	}
	if request.Requested < own.Requested || request == own {
		return
	}
	if request.Requested > own.Requested {
		t.askedAt = t.member.Now.Counter
		if t.mayDraw() && getOwner(t.winners[0]) != t.member.Self {
			request.Ticket = t.lottery.DrawTicket(request.Requested)
		}
	}
	if request.Requested == t.current+1 && isLower(t.winners[1], request.Ticket) {
		request.Ticket = t.winners[1]
	}
	t.member.Send(local.AllPeers, &request)
	t.handleRequest(t.member.Self, &request)
}

func (t *terms) handleRequest(from int, request *wire.Term) {
	t.requests[from] = *request
	t.considerTicket(from)
	if request.Requested > t.current {
		t.advanceTerm()
	}
	// A ticket that this member has not sent to all may be one that its owner showed to only some.
	if own := t.getOwnRequest(); own.Requested == t.current && isLower(t.winners[0], own.Ticket) {
		*own = wire.Term{Requested: t.current, Ticket: t.winners[0]}
		t.member.SendToRandomPeers(bits.Len(uint(len(t.requests))), new(*own))
	}
}

// countComplaints counts the members that ask to end the current term, in any way.
func (t *terms) countComplaints() (count int) {
	for member := range t.requests {
		if t.requests[member].Requested > t.current && !t.isExposed(member) {
			count++
		}
	}
	return count
}

func (t *terms) advanceTerm() {
	roster, ownTerm := t.member.Roster, t.getOwnRequest().GetCommittedTerm()
	// Exposed members must not make a single honest request count as f+1.
	isCredible := func(member int) bool { return !t.isExposed(member) }
	switch supported := t.findHighestRequest(roster.GetFaultBound()+1, ownTerm, isCredible); {
	case t.getOwnRequest().Requested == 0 && !t.canVote():
		// Otherwise the first term would start once f+1 members can vote, and its first block could get no quorum.
	case supported > ownTerm:
		t.requestTerm(supported)
	case ownTerm <= t.current && t.countComplaints() >= ComputeComplaintThreshold(roster):
		t.requestTerm(t.current + 1)
	}
	agreed := t.findHighestRequest(roster.GetQuorumSize(), t.current, func(int) bool { return true })
	if agreed == t.current {
		return
	}
	t.excluded = getOwner(t.winners[0])
	if t.winners = [2]*wire.Ticket{t.winners[1]}; agreed != t.current+1 {
		t.winners[0] = nil
	}
	t.current, t.complainsUntil = agreed, 0
	clear(t.hasForged)
	for member := range t.requests {
		t.considerTicket(member)
	}
}

// abandonLostTerm follows a quorum whose restart has returned it to a lower term, which it would never leave for that of at most
// f members. The faulty members cannot cause that: of the q that requested a term, f+1 are honest and hold it until they restart.
//
// They can pose as holders, though. So a term is also lost if f+1 members stay below it: an honest one of those
// would have repeated the request of f+1 holders. If it is only late, the term returns with its request.
func (t *terms) abandonLostTerm() {
	roster, knownCount, holderCount := t.member.Roster, 0, 0
	for member := range t.requests {
		if term := t.requests[member].GetCommittedTerm(); term > 0 {
			if knownCount++; term >= t.current {
				holderCount++
			}
		}
	}
	now, quorumSize := t.member.Now.Counter, roster.GetQuorumSize()
	if knownCount < quorumSize || holderCount >= quorumSize || knownCount-holderCount <= roster.GetFaultBound() {
		t.doubtedTerm = 0
		return
	} else if t.doubtedTerm != t.current {
		t.doubtedTerm, t.doubtedAt = t.current, now
	}
	if holderCount <= roster.GetFaultBound() || now-t.doubtedAt >= 2*roster.Limits.BlockLifetime {
		t.doubtedTerm = 0
		*t.getOwnRequest(), t.current, t.winners = wire.Term{}, 0, [2]*wire.Ticket{}
		t.advanceTerm()
	}
}

// haveAllRequested reports whether every reachable member that can win the current term has sent its ticket.
func (t *terms) haveAllRequested() bool {
	for member := range t.requests {
		if t.member.IsReachablePeer(member) && member != t.excluded && t.requests[member].Requested < t.current {
			return false
		}
	}
	return true
}

// considerTicket verifies the ticket in from's request only if it would win.
func (t *terms) considerTicket(from int) {
	request := &t.requests[from]
	offset := request.Requested - t.current
	if offset >= uint64(len(t.winners)) || !isLower(request.Ticket, t.winners[offset]) ||
		t.hasForged[from] || t.isExposed(request.Ticket.Member) || request.Requested == 0 {
		return
	}
	if request.Ticket.Member == [...]int{t.excluded, getOwner(t.winners[0])}[offset] {
		return
	}
	if from == t.member.Self || t.lottery.VerifyTicket(request.Requested, request.Ticket) {
		t.winners[offset] = request.Ticket
	} else {
		t.hasForged[from] = true
	}
}

// findHighestRequest returns the rank-th highest request of the members for which isCounted holds,
// or floor if that is higher. It sorts only if the result is above floor, which is once for each term.
func (t *terms) findHighestRequest(rank int, floor uint64, isCounted func(member int) bool) uint64 {
	t.higherTerms = t.higherTerms[:0]
	for member := range t.requests {
		if requested := t.requests[member].GetCommittedTerm(); requested > floor && isCounted(member) {
			t.higherTerms = append(t.higherTerms, requested)
		}
	}
	if len(t.higherTerms) < rank {
		return floor
	}
	slices.Sort(t.higherTerms)
	return t.higherTerms[len(t.higherTerms)-rank]
}

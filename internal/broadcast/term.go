package broadcast

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stableTermLength is the age from which a term counts as a success.
const stableTermLength = 10 * time.Second

// terms makes the senders converge on one relay, so that they share its blocks. It
// affects only speed: voters serve every relay, and a sender can relay for itself.
//
// A member that finds the relay slow requests a higher term. Every member repeats a request
// that f+1 members make, so the faulty members alone can neither move nor split the group.
type terms struct {
	ranking []int
	// requested is indexed by member, and current is its q-th highest value so far.
	requested []uint64
	current   uint64
	// preferred is indexed by member: the standby's term that it proposes. See preferStandby.
	preferred []uint64
	// isResigning is indexed by member, and belongs to its last request.
	isResigning []bool
	// hasDuplicateKey is indexed by member.
	hasDuplicateKey []bool
	startedAt       time.Duration
	// isSkipped is true if f+1 members had requested a higher term when the current one started.
	isSkipped bool
	// higherRequests is the buffer of findHighestRequest.
	higherRequests []uint64
	// shortTermCount counts recent changes of term.
	// It falls by a quarter at nextCreditAt, if the term lasts until then.
	shortTermCount int
	nextCreditAt   time.Duration
	// relay is the first reachable member in the ranking from the current term on.
	relay int
	// hasAnsweredRelay is true once that relay's wire.SubmitRequest is answered.
	hasAnsweredRelay bool
	// activeAt is when that relay last sent a block or a certificate.
	activeAt time.Duration
	// certificateCount counts its certificates in this term.
	certificateCount int
	// blockCount counts the blocks of the group's relays, and was startBlockCount at startedAt.
	blockCount, startBlockCount int

	// latency is the time from a submission to its certificate.
	latency         smoothedDuration
	slowSampleCount int

	// nextRepeatAt is when a random peer is next greeted again, in case a message was lost.
	nextRepeatAt time.Duration
}

// RankRelays returns the members in the order in which the group tries them as relays.
func RankRelays(roster *evidence.Roster) []int {
	return rand.New(rand.NewChaCha8(roster.GetDigest())).Perm(roster.GetMemberCount())
}

func newTerms(roster *evidence.Roster, now Now) terms {
	ranking := RankRelays(roster)
	return terms{
		ranking:         ranking,
		requested:       make([]uint64, len(ranking)),
		preferred:       make([]uint64, len(ranking)),
		isResigning:     make([]bool, len(ranking)),
		hasDuplicateKey: make([]bool, len(ranking)),
		relay:           ranking[0],
		startedAt:       now.Counter,
	}
}

// GetRelay returns the member that relays for the group, as far as this node knows.
func (e *Engine) GetRelay() int { return e.terms.relay }

// Relays are the members that may relay for others. A field is NoRelay if no member has that role.
type Relays struct {
	Current, Successor, Previous int
}

// NoRelay is the member index of a role that nobody has.
const NoRelay = -1

// GetRelays returns the members that may relay for others, as far as this node knows.
func (e *Engine) GetRelays() Relays {
	return Relays{Current: e.terms.relay, Successor: e.terms.getStandby(), Previous: NoRelay}
}

// isUsableRelay reports whether relay is this node, or is reachable and not exposed.
func (e *Engine) isUsableRelay(relay int) bool {
	return relay == e.self || e.reachable[relay] && !e.IsExposed(relay)
}

// findUsableTerm returns the first term from term on whose relay is usable.
func (e *Engine) findUsableTerm(term uint64) uint64 {
	for !e.isUsableRelay(e.terms.getRelayOfTerm(term)) {
		term++
	}
	return term
}

func (t *terms) getRelayOfTerm(term uint64) int { return t.ranking[term%uint64(len(t.ranking))] }

// requestNextTerm asks for another relay. The relay itself asks only to resign.
func (e *Engine) requestNextTerm() {
	if e.terms.relay != e.self || e.isResigning() {
		e.requestTerm(e.findUsableTerm(e.computeNextTerm()))
	}
}

// computeNextTerm skips twice as many ranks after each short term, since the
// faulty members may hold the top f, until the skips add up to more than f.
// From then on it tries the other ranks one by one.
func (e *Engine) computeNextTerm() uint64 {
	current, faultBound := e.terms.current, uint64(e.roster.GetFaultBound())
	if stride := uint64(1) << min(e.terms.shortTermCount, 16); stride <= faultBound {
		return current + stride
	}
	rank := current % uint64(len(e.streams))
	return current + max(rank+1, faultBound) - rank
}

// hasTriedRelay reports whether the end of the current term would mean that its relay has failed.
// A relay that is unreachable or exposed, or that the group only passes, says nothing about the load.
func (e *Engine) hasTriedRelay() bool {
	terms := &e.terms
	return e.findUsableTerm(terms.current) == terms.current && !terms.isSkipped &&
		e.now.Counter-terms.startedAt >= e.timing.minTimeout/2
}

func (e *Engine) requestTerm(term uint64) {
	if term > e.terms.requested[e.self] {
		e.terms.requested[e.self] = term
		e.send(AllPeers, e.buildTermRequest())
		e.handleTerm(e.self, term)
	}
}

// getHighestOwnTerm returns the highest term that this node has requested or preferred.
func (e *Engine) getHighestOwnTerm() uint64 {
	return max(e.terms.requested[e.self], e.terms.preferred[e.self])
}

func (e *Engine) buildTermRequest() *wire.Term {
	requested, preferred := e.terms.requested[e.self], e.terms.preferred[e.self]
	return &wire.Term{Requested: requested, Preferred: preferred, IsResigning: e.isResigning()}
}

// isResigning reports whether this node is the relay and is catching up, so that it accepts no entry.
// It must be behind an honest sender, because a faulty one can hide its own links from any relay.
func (e *Engine) isResigning() bool {
	return e.terms.relay == e.self && e.isFetchingInBulk() && e.catchUp.lagsHonestSender
}

func (e *Engine) handleTerm(from int, requested uint64) {
	terms := &e.terms
	terms.requested[from] = requested
	if requested <= terms.current {
		return
	}
	// Exposed members must not make a single honest request count as f+1.
	isCredible := func(member int) bool { return !e.IsExposed(member) }
	supportCount, ownRequest := e.roster.GetFaultBound()+1, terms.requested[e.self]
	if supported := terms.findHighestRequest(supportCount, ownRequest, isCredible); supported > ownRequest {
		if ownRequest <= terms.current && e.hasTriedRelay() {
			// A request counts for every lower term, so the faulty members could otherwise cut each skip to one rank.
			supported = max(supported, e.computeNextTerm())
		}
		e.requestTerm(supported)
	}
	agreed := terms.findHighestRequest(e.roster.GetQuorumSize(), terms.current, func(int) bool { return true })
	if agreed <= terms.current {
		return
	}
	e.counters.TermChanges++
	if e.hasTriedRelay() {
		terms.shortTermCount++
		terms.nextCreditAt = e.now.Counter + stableTermLength
	}
	terms.current, terms.startedAt = agreed, e.now.Counter
	terms.isSkipped = terms.findHighestRequest(supportCount, agreed, isCredible) > agreed
	terms.slowSampleCount, terms.certificateCount = 0, 0
	terms.startBlockCount = terms.blockCount
	e.shortenSidePeriod()
	e.reviewRelay()
}

// findHighestRequest returns the rank-th highest request of the members for which isCounted holds,
// or floor if that is higher. It sorts only if the result is above floor, which is once for each term.
func (t *terms) findHighestRequest(rank int, floor uint64, isCounted func(member int) bool) uint64 {
	t.higherRequests = t.higherRequests[:0]
	for member, requested := range t.requested {
		if requested > floor && isCounted(member) {
			t.higherRequests = append(t.higherRequests, requested)
		}
	}
	if len(t.higherRequests) < rank {
		return floor
	}
	slices.Sort(t.higherRequests)
	return t.higherRequests[len(t.higherRequests)-rank]
}

// reviewRelay follows a change of term or of reachability.
func (e *Engine) reviewRelay() {
	terms := &e.terms
	term := e.findUsableTerm(terms.current)
	if relay := terms.getRelayOfTerm(term); relay != terms.relay {
		if terms.relay == e.self {
			e.discardSubmissions()
		}
		terms.relay, e.sender.isEchoAwaited = relay, false
		terms.hasAnsweredRelay = false
		if relay == e.self {
			e.submitEarlyEntries()
			for sender := range e.streams {
				e.enqueueConfirmation(sender)
			}
		}
		if e.side.isActive && e.side.relay == relay {
			e.side = sideRelay{relay: e.self}
			return
		}
		// Another side relay has them already, and may be the cause of a stall.
		e.resubmitProposals(relay)
	}
}

func (e *Engine) maintainTerms() {
	terms := &e.terms
	if e.now.Counter >= terms.nextCreditAt {
		terms.shortTermCount = terms.shortTermCount * 3 / 4
		terms.nextCreditAt = e.now.Counter + stableTermLength
	}
	e.reviewRelay()
	// Senders skip an unusable relay at once, so the request can wait for this tick and cover many ranks.
	// It also waits for the rejoin, when the connections have had time to open.
	if term := e.findUsableTerm(terms.current); term != terms.current && e.rejoin.isComplete && e.HasQuorum() {
		e.requestTerm(term)
	}
	// A resignation alone replaces the relay, so that no sender waits for a timeout.
	hasResigned := terms.isResigning[terms.relay] && terms.requested[terms.relay] > e.findUsableTerm(terms.current)
	if terms.relay == e.self || hasResigned {
		e.requestNextTerm()
	}
	const repeatTickCount = 25
	if e.now.Counter >= terms.nextRepeatAt {
		terms.nextRepeatAt = e.now.Counter + repeatTickCount*e.timing.maintenanceInterval
		if peer, found := e.pickPeer(func(int) bool { return true }); found {
			e.greetPeer(peer)
		}
	}
}

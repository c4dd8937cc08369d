package election

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// collectComplaints passes the member a complaint of each of peers, and returns the number of certificates that it sends.
func (e *testedElection) collectComplaints(term uint64, slot int64, peers ...int) int {
	for _, peer := range peers {
		e.HandleComplaint(wire.SignComplaint(e.Roster, peer, term, slot, e.NodeKeys[peer]))
	}
	sent := roletest.TakeSent[*wire.TermCertificate](e.Fixture)
	for _, each := range sent {
		if each.To != local.AllPeers {
			continue
		}
		decoded, err := wire.Decode(e.Roster, roletest.Self, wire.Append(nil, each.Message))
		roletest.RequireEqual(e.T, "error of Decode", err, nil)
		roletest.RequireEqual(e.T, "error of the verification", wire.NewVerifier(e.Roster).Prepare(decoded).Run(), nil)
	}
	return len(sent)
}

// takeQueries returns the receivers of the queries since the last update.
func (e *testedElection) takeQueries() (peers []int) {
	for _, sent := range roletest.TakeSent[*wire.Term](e.Fixture) {
		if sent.Message.Purpose == wire.TermQuery {
			peers = append(peers, sent.To)
		}
	}
	return peers
}

// Of the 7 members, f is 2, and 4 complaints end a term.
func TestOnlyEnoughComplaintsOfOneSlotEndATerm(t *testing.T) {
	e := startElection(t)
	next := e.agreed + 1
	roletest.RequireEqual(t, "certificates for the liars and one other", e.collectComplaints(next, 5, 5, 6, 5, 6, 4), 0)
	roletest.RequireEqual(t, "certificates for two slots", e.collectComplaints(next, 6, 3), 0)
	roletest.RequireEqual(t, "certificates for two terms", e.collectComplaints(next+1, 5, 3), 0)
	e.runFor(time.Second)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, roletest.Relay)
	roletest.RequireEqual(t, "certificates", e.collectComplaints(next, 5, 3, 2), 1)
	e.runFor(time.Second)
	roletest.RequireEqual(t, "relays", e.GetRelays(), Relays{Current: roletest.Self, Successor: local.NoMember, Previous: roletest.Relay})
}

func TestFirstTermNeedsAQuorumThatCanVote(t *testing.T) {
	e := newTestedElection(t, memberCount)
	e.cannotDraw = true
	e.runFor(time.Second)
	roletest.RequireEqual(t, "term of a complaint", e.complaint.Term, 0)
	roletest.RequireEqual(t, "certificates for q-1", e.collectComplaints(wire.FirstTermSpacing, 5, 3, 4, 5, 6), 0)
	roletest.RequireEqual(t, "certificates for q", e.collectComplaints(wire.FirstTermSpacing, 5, 2), 1)
}

func TestStatusesMoveNoTermAndCauseFewQueries(t *testing.T) {
	e := startElection(t)
	for peer := 1; peer < memberCount; peer++ {
		e.HandleTerm(peer, &wire.Term{Number: math.MaxUint64, Ticket: buildTicket(5, 0)})
	}
	roletest.RequireElements(t, "receivers of queries before a tick", e.takeQueries(), 1)
	for range 2 * memberCount {
		e.Tick()
	}
	roletest.RequireElements(t, "receivers of further queries", slices.Sorted(slices.Values(e.takeQueries())), 1, 2, 3, 4, 5, 6)
	e.runFor(10 * time.Second)
	e.requireRequest(false)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, roletest.Relay)
}

func TestMemberOfAnEarlierTermGetsTheCertificate(t *testing.T) {
	e := startElection(t)
	roletest.RequireEqual(t, "certificates for a complaint that has crossed it", e.collectComplaints(e.agreed, 5, 3), 0)
	e.runFor(time.Second)
	roletest.RequireEqual(t, "certificates for a later complaint", e.collectComplaints(e.agreed, 6, 3), 1)
	e.receive(wire.Term{Purpose: wire.TermQuery, Number: e.agreed}, 4)
	e.receive(wire.Term{Purpose: wire.TermQuery, Number: e.agreed - 1}, 5)
	roletest.RequireEqual(t, "receiver", roletest.RequireSent[*wire.TermCertificate](e.Fixture, 1)[0].To, 5)
}

func TestLaggingMemberJoinsTheCertifiedTermAndNoEarlierOne(t *testing.T) {
	e := startElection(t)
	e.receive(wire.Term{Purpose: wire.TermCandidacy, Number: e.agreed + 1, Ticket: buildTicket(4, 0)}, 4)
	e.startTerm(e.agreed+5, buildTicket(5, 5))
	e.HandleTermCertificate(&wire.TermCertificate{Term: e.agreed - 1})
	e.runFor(time.Second)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, 5)
	e.requireRequest(false)
}

func TestStandingComplaintReachesTheCollectorsOfEachSlot(t *testing.T) {
	e := startElectionOfSize(t, 61)
	e.Member.SetReachable(roletest.Relay, false)
	firstSlot, receivers := ComputeSlot(e.Roster, e.GetTime()), map[int64][]int{}
	e.Update()
	e.RunTicks(time.Second, func() {
		e.Update()
		e.Tick()
	})
	for _, sent := range roletest.TakeSent[*wire.Complaint](e.Fixture) {
		receivers[sent.Message.Slot] = append(receivers[sent.Message.Slot], sent.To)
	}
	for slot := firstSlot; slot <= ComputeSlot(e.Roster, e.GetTime()); slot++ {
		collectors := ListCollectors(e.Roster, e.agreed+1, slot, roletest.Relay)
		peers := slices.DeleteFunc(collectors, func(member int) bool { return member == roletest.Self })
		roletest.RequireElements(t, "receivers", receivers[slot], peers...)
	}
}

func TestLateLowerTicketWinsAndIsPassedOn(t *testing.T) {
	e := startElection(t)
	e.HandleTerm(5, &wire.Term{Number: e.agreed, Ticket: buildTicket(5, 1)})
	roletest.RequireEqual(t, "result of Update", e.Update(), true)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, 5)
	roletest.RequireBetween(t, "count of statuses", len(roletest.TakeSent[*wire.Term](e.Fixture)), 1, memberCount)
	e.HandleTerm(4, &wire.Term{Number: e.agreed, Ticket: buildTicket(4, 2)})
	e.SendStatus(6)
	roletest.RequireEqual(t, "owner of the repeated ticket", roletest.RequireSent[*wire.Term](e.Fixture, 1)[0].Message.Ticket.Member, 5)
}

func TestForgedTicketsCostOneCheckInEachTerm(t *testing.T) {
	e := startElection(t)
	forged, initialCount := buildTicket(5, 0), e.verifyCount
	forged.Proof[0] = 1
	for range 10 {
		e.receive(wire.Term{Number: e.agreed, Ticket: forged}, 5)
	}
	roletest.RequireEqual(t, "count of checks", e.verifyCount-initialCount, 1)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, roletest.Relay)
	e.electAnother()
	e.receive(wire.Term{Number: e.agreed, Ticket: buildTicket(5, 0)}, 5)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, 5)
}

func TestTicketOfAnExposedMemberCannotWin(t *testing.T) {
	e := startElection(t)
	e.exposed = []int{6}
	e.receive(wire.Term{Purpose: wire.TermCandidacy, Number: e.agreed + 1, Ticket: buildTicket(6, 0)}, 6)
	roletest.RequireEqual(t, "successor", e.GetRelays().Successor, local.NoMember)
}

func TestOnlyAPossibleWinnerAnnouncesItsTicket(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		prepare     func(*testedElection)
		isCandidate bool
	}{
		"an ordinary member": {memberCount, func(*testedElection) {}, true},
		"the relay":          {memberCount, func(e *testedElection) { e.elect(roletest.Self) }, false},
		"a lagging member":   {memberCount, func(e *testedElection) { e.isBehind = true }, false},
		"a high ticket":      {61, func(*testedElection) {}, false},
		"after a lower one": {memberCount, func(e *testedElection) {
			e.receive(wire.Term{Purpose: wire.TermCandidacy, Number: e.agreed + 1, Ticket: buildTicket(5, ownRank-1)}, 5)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			e := startElectionOfSize(t, test.memberCount)
			test.prepare(e)
			e.startTerm(e.agreed+1, nil)
			roletest.RequireEqual(t, "candidacy", e.candidacy.Number == e.agreed, test.isCandidate)
		})
	}
}

func TestComplaintHasOneCandidacy(t *testing.T) {
	e := startElection(t)
	e.Member.SetReachable(roletest.Relay, false)
	e.update()
	roletest.RequireEqual(t, "term of the candidacy", e.candidacy.Number, e.agreed+1)
	e.candidacy = wire.Term{}
	e.runFor(time.Second)
	e.startTerm(e.agreed+1, nil)
	roletest.RequireEqual(t, "further candidacy", e.candidacy, wire.Term{})
}

func TestTermWithoutATicketIsPassed(t *testing.T) {
	e := startElection(t)
	e.cannotDraw = true
	e.receive(wire.Term{Number: e.agreed + 1, Ticket: buildTicket(5, 0)}, 5)
	e.startTerm(e.agreed+5, nil)
	e.runFor(time.Second)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, local.NoMember)
	e.cannotDraw = false
	e.runFor(time.Second)
	e.requireRequest(true)
}

func TestHandoverWaitsForTheTicketsOfSlowerMembers(t *testing.T) {
	e := startElection(t)
	e.startTerm(e.agreed+1, buildTicket(4, 10))
	roletest.RequireEqual(t, "relay after the certificate", e.GetRelays().Current, roletest.Relay)
	e.receive(wire.Term{Purpose: wire.TermCandidacy, Number: e.agreed, Ticket: buildTicket(roletest.Other, 5)}, roletest.Other)
	e.runFor(e.Member.Timing.TickInterval)
	roletest.RequireEqual(t, "relays", e.GetRelays(), Relays{Current: roletest.Other, Successor: local.NoMember, Previous: roletest.Relay})
}

// The members that had the proof before the draw follow the second ticket, and do not complain.
func TestMemberLeavesAnExposedWinnerWhoseTermContinues(t *testing.T) {
	const exposedWinner, secondWinner = 6, 5
	e := startElection(t)
	e.receive(wire.Term{Purpose: wire.TermCandidacy, Number: e.agreed + 1, Ticket: buildTicket(secondWinner, 20)}, secondWinner)
	e.elect(exposedWinner)
	e.exposed = []int{exposedWinner}
	e.runFor(e.Member.RelayTimeout)
	e.requireRequest(true)
	roletest.RequireEqual(t, "relay while the complaints can end the term", e.GetRelays().Current, exposedWinner)
	e.runFor(time.Second)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, secondWinner)
	e.requireRequest(false)
}

func TestRelayBeforeAMissedTermIsNotExcluded(t *testing.T) {
	e := startElection(t)
	e.startTerm(e.agreed+2, buildTicket(roletest.Relay, 5))
	e.runFor(time.Second)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, roletest.Relay)
	e.requireRequest(false)
}

// The member may have missed the lowest ticket of the previous term, and so exclude another member than its peers do.
func TestPreviousRelayWinsOnlyIfMoreThanFPeersFollowIt(t *testing.T) {
	e := startElection(t)
	e.elect(roletest.Other)
	status := wire.Term{Number: e.agreed, Ticket: buildTicket(roletest.Relay, 1)}
	e.receive(status, 5, 6, 5)
	e.receive(wire.Term{Number: e.agreed - 1, Ticket: status.Ticket}, 3)
	roletest.RequireEqual(t, "relay after f statuses", e.GetRelays().Current, roletest.Other)
	e.receive(status, 4)
	roletest.RequireEqual(t, "relay after f+1 statuses", e.GetRelays().Current, roletest.Relay)
}

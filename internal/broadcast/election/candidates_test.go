package election

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestOnlyAnOwnValidLowTicketOfAnOpenTermMakesACandidate(t *testing.T) {
	const highRank, lowRank, candidate = 255, 40, 10
	e := startElectionOfSize(t, 61)
	forged := buildTicket(candidate+1, lowRank)
	forged.Proof[0]++
	for offset, statement := range []wire.Term{
		{Number: e.agreed, Ticket: buildTicket(candidate, lowRank)},
		{Number: e.agreed, Ticket: forged},
		{Number: e.agreed, Ticket: buildTicket(candidate, lowRank)},
		{Number: e.agreed, Ticket: buildTicket(candidate+3, highRank)},
		{Number: e.agreed - maxTermDistance - 1, Ticket: buildTicket(candidate+4, lowRank)},
		{Number: e.agreed + maxTermDistance + 1, Ticket: buildTicket(candidate+5, lowRank)},
	} {
		e.receive(statement, candidate+offset)
		roletest.RequireEqual(t, "IsCandidate after the statement", e.IsCandidate(candidate+offset, wire.KindTerm), false)
		for range 2 {
			roletest.RequireEqual(t, "IsCandidate after a block", e.IsCandidate(candidate+offset, wire.KindBlock), offset == 0)
		}
	}
	e.electAnother()
	roletest.RequireEqual(t, "IsCandidate in the next term", e.IsCandidate(candidate, wire.KindBlock), false)
}

// After a pause, the member reads the streams of several relays, each of which may be ahead of its term or behind it.
func TestTicketOfAMissedTermCountsOnce(t *testing.T) {
	const lowRank, candidate = 40, 10
	for _, kind := range []wire.Kind{wire.KindTerm, wire.KindBlock} {
		e := startElectionOfSize(t, 61)
		for offset, term := range []uint64{e.agreed - 1, e.agreed + 2} {
			statement := wire.Term{Purpose: wire.TermCandidacy, Number: term, Ticket: buildTicket(candidate+offset, lowRank)}
			for repetition := range 2 {
				e.receive(statement, candidate+offset)
				roletest.RequireEqual(t, "IsCandidate", e.IsCandidate(candidate+offset, kind), repetition == 0)
			}
		}
	}
}

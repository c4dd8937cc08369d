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
		{Number: e.agreed - 1, Ticket: buildTicket(candidate+4, lowRank)},
		{Number: e.agreed + 2, Ticket: buildTicket(candidate+5, lowRank)},
	} {
		e.receive(statement, candidate+offset)
		roletest.RequireEqual(t, "IsCandidate", e.IsCandidate(candidate+offset), offset == 0)
	}
	e.electAnother()
	roletest.RequireEqual(t, "IsCandidate in the next term", e.IsCandidate(candidate), false)
}

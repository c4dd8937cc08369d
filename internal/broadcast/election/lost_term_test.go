package election

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Of the 7 members, f is 2. Another survivor and two liars hold the tested member's term.
func TestTermIsGivenUpIfMoreThanFMembersStayBelowIt(t *testing.T) {
	const restartedRelay = 4
	e := startElection(t)
	restartedRequest := wire.Term{Requested: e.agreed, Ticket: buildTicket(restartedRelay, 10)}
	e.elect(roletest.Other)
	e.elect(roletest.Relay)
	e.receive(restartedRequest, 4, 5)
	e.runFor(3 * e.Limits.BlockLifetime)
	roletest.RequireEqual(t, "relay while f members are below", e.GetRelays().Current, roletest.Relay)
	e.receive(restartedRequest, 6)
	e.runFor(3 * e.Limits.BlockLifetime)
	roletest.RequireEqual(t, "relay while f+1 members are below", e.GetRelays().Current, restartedRelay)
	e.receive(wire.Term{Requested: e.agreed, Ticket: buildTicket(roletest.Relay, 1)}, 6)
	e.runFor(e.Limits.BlockLifetime)
	roletest.RequireEqual(t, "relay after a late member has followed", e.GetRelays().Current, roletest.Relay)
}

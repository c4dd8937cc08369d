package election

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Of the 7 members, the tested one and the peers below the first restarted one keep their term. f is 2, and q is 5.
func TestTermIsGivenUpOnceAtMostFMembersHoldItAndAQuorumIsKnown(t *testing.T) {
	const restartedRelay = 4
	for name, test := range map[string]struct {
		restarted, down []int
		expectedRelay   int
	}{
		"all but f restart":                  {[]int{2, 3, 4, 5, 6}, nil, restartedRelay},
		"f+1 restart, and f are down":        {[]int{2, 3, 4}, []int{5, 6}, restartedRelay},
		"f+1 hold the term":                  {[]int{3, 4, 5, 6}, nil, roletest.Relay},
		"f liars, while the others are down": {[]int{2, 4}, []int{1, 3, 5, 6}, roletest.Relay},
	} {
		t.Run(name, func(t *testing.T) {
			e := startElection(t)
			firstTerm := e.agreed
			e.elect(roletest.Other)
			e.elect(roletest.Relay)
			for _, peer := range test.down {
				e.HandleDisconnection(peer)
			}
			e.receive(wire.Term{Requested: firstTerm, Ticket: buildTicket(restartedRelay, 10)}, test.restarted...)
			e.runFor(e.Limits.BlockLifetime)
			roletest.RequireEqual(t, "relay", e.GetRelays().Current, test.expectedRelay)
			roletest.RequireEqual(t, "request of the first term", e.request.Requested == firstTerm, test.expectedRelay == restartedRelay)
		})
	}
}

package node

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/config"
)

// newAddressView returns the addresses for the node with settings.
func (s *Service) newAddressView(settings *config.Node) *addressbook.View {
	return s.addressBook.NewView(addressbook.ViewConfig{
		Roster: settings.Roster, Self: settings.Self, Key: settings.NodeKey, Addresses: settings.PeerAddresses,
		Adopted: settings.RosterFile.GetAdopted(), Received: s.getAdopted(), AppliedMoves: settings.AppliedMoves,
		GetOverride: settings.GetPeerOverride,
	})
}

// GetRosterFile returns the last epoch of the history, with the addresses that the operator has set since the node's start.
// It omits those of an unreadable log, which the next epoch reports.
func (n *Node) GetRosterFile() *evidence.RosterFile {
	moves, _, _ := n.settings.ReadPendingMoves()
	return config.CopyWithAddresses(n.history.GetLastPart().File, moves)
}

// collectPresentAddresses returns the address that each connected member announces, and the operator's pending moves of the others.
func (n *Node) collectPresentAddresses() addressbook.RosterAddresses {
	present, _, _ := n.settings.ReadPendingMoves()
	for index, member := range n.roster.Members {
		if index == n.self {
			present.ByName[member.Name] = n.settings.PeerAddresses[index]
		} else if address := n.addresses.GetAnnouncedAddress(index); address != "" && n.network.IsReachable(index) {
			present.ByName[member.Name] = address
		}
	}
	return present
}

func (s *Service) runAddressSyncs(ctx context.Context) {
	s.addressBook.RunSyncs(ctx, func(err error) { s.writeFailures.RecordResult(s.environment.Logger, "the members' addresses", err) })
}

func (n *Node) runAddressQueries(ctx context.Context) {
	n.addresses.RunQueries(ctx, n.network.IsReachable, func(ctx context.Context, peer int, query []byte) []byte {
		return n.queries.fetchAnswer(ctx, peer, kindAddressQuery, query)
	})
}

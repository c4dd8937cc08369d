package node

import (
	"context"

	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/config"
)

// newAddressView returns the addresses for the node with settings.
func (s *Service) newAddressView(settings *config.Node) *addressbook.View {
	return s.addressBook.NewView(addressbook.ViewConfig{
		Roster: settings.Roster, Self: settings.Self, Key: settings.NodeKey, Addresses: settings.PeerAddresses,
		Adopted: settings.RosterFile.GetAdopted(), Received: s.getAdopted(), GetOverride: settings.GetPeerOverride,
	})
}

func (s *Service) runAddressSyncs(ctx context.Context) {
	s.addressBook.RunSyncs(ctx, func(err error) { s.writeFailures.RecordResult(s.environment.Logger, "the members' addresses", err) })
}

func (n *Node) runAddressQueries(ctx context.Context) {
	n.addresses.RunQueries(ctx, n.network.IsReachable, func(ctx context.Context, peer int, query []byte) []byte {
		return n.queries.fetchAnswer(ctx, peer, kindAddressQuery, query)
	})
}

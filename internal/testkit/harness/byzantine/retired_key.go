package byzantine

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// useRetiredKey goes on dialing the members once the adopted roster lacks the node's key: as a member of
// the old epoch, and under its name in the new one. Only their refusals count as its actions.
func useRetiredKey(m *member) {
	m.actionKinds = []wire.Kind{}
	if !m.settings.IsIdle {
		return
	}
	for _, file := range []*evidence.RosterFile{m.settings.RosterFile.FindEpoch(m.roster.Epoch), m.settings.RosterFile.GetAdopted()} {
		self, isMember := file.Roster.FindMember(m.roster.Members[m.self].Name)
		if !isMember {
			continue
		}
		// The copy keeps the roster's digest, and passes the transport's check of its own key.
		forged := *file.Roster
		forged.Members = append([]evidence.Member{}, forged.Members...)
		forged.Members[self].NodeKey = m.key.GetPublicKey()
		addresses := make(transport.FixedAddresses, len(file.Addresses))
		config := transport.Config{
			Roster: &forged, Self: self, Key: m.key, ListenAddress: "127.0.0.1:0", Addresses: addresses,
			Handle: func(int, []byte) error { return nil }, HandleRefusal: func(int) { m.actionCount.Add(1) },
		}
		for index := range file.Addresses {
			// The faulty members share the peers, since on one machine their handshakes take the honest members' processor time.
			if index%m.countFaulty() == m.position {
				addresses[index] = m.settings.GetPeerAddress(file, index)
			}
		}
		network, err := transport.Listen(config)
		if err != nil {
			panic("byzantine: " + err.Error())
		}
		go network.Run(m.ctx) //nolint:errcheck // A failure shows as a behavior that never acts.
	}
}

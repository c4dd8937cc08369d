package addressbook

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Member 1 is faulty, and chooses what its addresses resolve to. This test opens no connection.
func TestFaultyMemberChoosesNoInternalDestination(t *testing.T) {
	const announcedPort = 10 // Each case replaces the IP address that the announcement resolves to.
	for name, test := range map[string]struct{ rosterFormat, address, ip string }{
		"an announced address in a private group": {"10.0.0.1%d:7000", formatAddress(announcedPort), "10.200.0.1"},
		"its roster name in a public group":       {"node-%d.example:7000", "node-1.example:7000", "127.0.0.1"},
	} {
		t.Run(name, func(t *testing.T) {
			group, directory := testroster.NewGroup(4), t.TempDir()
			file := group.NewRosterFile()
			for member := range file.Addresses {
				file.Addresses[member] = fmt.Sprintf(test.rosterFormat, member)
			}
			view := Open(directory, filepath.Join(directory, "roster.json")).NewView(ViewConfig{
				Roster: group.Roster, Key: group.NodeKeys[0], Addresses: file.Addresses, Adopted: file, Received: file,
				GetOverride: func(string) string { return "" },
			})
			view.HandleRecord(1, encodeRecord(group, 1, announcedPort))
			if candidates := view.ListCandidates(1); !slices.Contains(candidates, test.address) {
				t.Fatalf("the addresses of member 1 are %v, expected %s among them", candidates, test.address)
			} else if err := view.CheckDestination(test.address, netip.MustParseAddr("192.0.2.1")); err != nil {
				t.Fatalf("with a public IP address: %v", err)
			}
			var violation error
			if view.CheckDestination(test.address, netip.MustParseAddr(test.ip)) == nil {
				violation = fmt.Errorf("the node may dial %s at %s, expected a refusal", test.address, test.ip)
			}
			knownbug.ExpectFailure(t, "K320", violation)
		})
	}
}

package addressbook

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// This test opens no connection.
func TestAnnouncedAddressNeedsAScopeThatTheRosterUses(t *testing.T) {
	group, directory := testroster.NewGroup(4), t.TempDir()
	file := group.NewRosterFile()
	for member := range file.Addresses {
		file.Addresses[member] = fmt.Sprintf("node-%d.example:7000", member)
	}
	view := Open(directory, filepath.Join(directory, "roster.json")).NewView(ViewConfig{
		Roster: group.Roster, Key: group.NodeKeys[0], Addresses: file.Addresses, Adopted: file, Received: file,
		GetOverride: func(string) string { return "" },
	})
	const announcedPort = 10
	view.HandleRecord(1, encodeRecord(group, 1, announcedPort))
	announced, own := formatAddress(announcedPort), file.Addresses[2]
	checkAllowed := func(address, ip string, expected bool) {
		t.Helper()
		if err := view.CheckDestination(address, netip.MustParseAddr(ip)); (err == nil) != expected {
			t.Errorf("the result for %s at %s is %v, expected a refusal: %t", address, ip, err, !expected)
		}
	}
	for _, ip := range []string{"127.0.0.1", "::1", "::ffff:127.0.0.1", "0.0.0.0", "169.254.0.1", "fe80::1", "10.0.0.1", "100.64.0.1"} {
		checkAllowed(announced, ip, false)
	}
	checkAllowed(announced, "192.0.2.1", true)
	// A faulty member can point its own name anywhere, and can replace an announcement during its dial.
	checkAllowed(own, "127.0.0.1", true)
	checkAllowed(own, "10.0.0.2", true)
	checkAllowed(announced, "10.0.0.1", false)
	checkAllowed("replaced.example:7000", "127.0.0.1", false)
	view.ConfirmAddress(2, own, netip.MustParseAddr("10.0.0.2"))
	checkAllowed(announced, "10.0.0.1", true)
	checkAllowed(announced, "127.0.0.1", false)
}

package addressbook

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The transport dials each candidate. This test opens no connection.
func TestAnnouncedLoopbackAddressIsNoCandidateInARemoteGroup(t *testing.T) {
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
	var violation error
	if candidates := view.ListCandidates(1); slices.Contains(candidates, formatAddress(announcedPort)) {
		violation = fmt.Errorf("candidates of member 1 are %v, expected no loopback address", candidates)
	}
	knownbug.ExpectFailure(t, "K320", violation)
}

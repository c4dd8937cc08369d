package config

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// node-2 has moved and gets a new key. The firm that collects and applies the successor has not run `roster set-address`.
func TestOutdatedApplierDoesNotUndoSetAddress(t *testing.T) {
	r := newRotation(t)
	if err := ConfirmAddress(r.loadNode().Settings.RosterFile, r.first.File, "node-2", "moved:1"); err != nil {
		t.Fatal(err)
	}
	moved := *r.first.File
	moved.Addresses = slices.Clone(moved.Addresses)
	moved.Addresses[2] = "moved:1"
	r.writeFiles(&moved, r.first.NodeKeys[1], r.second.NodeKeys[1])
	adopted := r.buildAdopted()
	adopted.Predecessor = &moved // A peer sends only the last epoch.
	next, err := r.loadNode().AdoptRosters(adopted)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if address := next.PeerAddresses[2]; address != "moved:1" {
		violation = fmt.Errorf("node-2 has the address %s, expected moved:1", address)
	}
	knownbug.ExpectFailure(t, "F299", violation)
}

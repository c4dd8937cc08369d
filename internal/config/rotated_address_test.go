package config

import (
	"errors"
	"slices"
	"testing"
)

func TestKeyRotationWithoutAMoveKeepsTheKnownAddress(t *testing.T) {
	r := newRotation(t)
	known, adopted := *r.first.File, r.buildAdopted()
	known.Addresses = []string{"set:0", "set:1", "set:2", "set:3"}
	adopted.Addresses = slices.Clone(adopted.Predecessor.Addresses)
	adopted.Addresses[2] = "moved:2" // node-1 and node-2 have new keys.
	extended, err := ExtendRoster(&known, adopted)
	if err != nil {
		t.Fatal(err)
	}
	if expected := []string{"set:0", "set:1", "moved:2", "set:3"}; !slices.Equal(extended.Addresses, expected) {
		t.Errorf("addresses are %v, expected %v", extended.Addresses, expected)
	}
}

func TestSetAddressThatIsRepeatedWithoutItsRecordOutlastsASuccessor(t *testing.T) {
	r := newRotation(t)
	running, changed := r.loadNode(), *r.first.File
	changed.Addresses = append([]string{"moved:1"}, changed.Addresses[1:]...)
	if err := errors.Join(running.StoreAddresses(),
		ConfirmAddress(running.Settings.RosterFile, &changed, "node-0", "moved:1")); err != nil {
		t.Fatal(err)
	}
	r.writeFiles(r.second.File, r.first.NodeKeys[1], r.second.NodeKeys[1])
	if address := r.loadNode().PeerAddresses[0]; address != "moved:1" {
		t.Errorf("node-0 has the address %s, expected moved:1", address)
	}
}

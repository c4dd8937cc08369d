package config

import (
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

package config

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestIdleNodeRestartsWithTheAddressesOfACorrectedSuccessor(t *testing.T) {
	r := newRotation(t)
	previous, outdated := *r.first.File, *r.second.File
	previous.Addresses = []string{"outdated:1", "outdated:2", "outdated:3", "outdated:4"}
	outdated.Predecessor, outdated.Addresses = &previous, previous.Addresses
	r.writeFiles(&outdated, r.second.NodeKeys[1])
	idle := r.loadNode()
	if err := errors.Join(os.MkdirAll(idle.DataDirectory, 0o700), idle.StoreAddresses()); err != nil {
		t.Fatal(err)
	}
	r.writeFiles(r.second.File, r.second.NodeKeys[1])
	var violation error
	if actual, expected := r.loadNode().PeerAddresses, r.second.File.Addresses; !slices.Equal(actual, expected) {
		violation = fmt.Errorf("the addresses are %v, expected %v", actual, expected)
	}
	knownbug.ExpectFailure(t, "F343", violation)

	if err := os.RemoveAll(idle.getKnownAddressesPath()); err != nil { // The documented remedy.
		t.Fatal(err)
	}
	r.requireAdoptedAddresses(r.loadNode(), r.second.File.Addresses)
}

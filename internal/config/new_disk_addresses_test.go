package config

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The collecting firm has falsified the addresses of both epochs, so the review lists no move.
func TestNodeOnANewDiskTakesNoUnreviewedAddress(t *testing.T) {
	r := newRotation(t)
	previous, successor := *r.first.File, *r.second.File
	previous.Addresses = []string{"liar:1", "liar:2", "liar:3", "liar:4"}
	successor.Predecessor, successor.Addresses = &previous, previous.Addresses
	r.writeFiles(&successor, r.first.NodeKeys[1], r.second.NodeKeys[1])
	var violation error
	if addresses := r.loadNode().PeerAddresses; slices.Contains(addresses, "liar:1") {
		violation = fmt.Errorf("the node dials %v, expected %v", addresses, r.first.File.Addresses)
	}
	knownbug.ExpectFailure(t, "F123", violation)
}

package config

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestPeerCannotChangeTheAddressOfAnUnchangedMember(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	first.File.Addresses = []string{"a:1", "b:1", "c:1", "d:1"}
	adopted := first.Adopt(first.NewSuccessor([]string{"node-0"}, []string{"node-2", "elm"}), first.GetStartHeads(), 0).File
	adopted.Addresses = slices.Repeat([]string{"peer:1"}, 4)
	extended, err := ExtendRoster(first.File, adopted)
	if err != nil {
		t.Fatal(err)
	}
	if expected := []string{"b:1", "peer:1", "d:1", "peer:1"}; !slices.Equal(extended.Addresses, expected) {
		t.Errorf("addresses are %v, expected %v", extended.Addresses, expected)
	}
}

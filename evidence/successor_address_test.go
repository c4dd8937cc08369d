package evidence_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Addresses are not signed, and the members pass on a successor at the expense of their own budgets.
func TestSuccessorLosesThePaddingOfItsPorts(t *testing.T) {
	current := testroster.NewFirstEpoch(4)
	padded := current.NewSuccessor(nil, nil).File
	padding := strings.Repeat("0", 4000)
	padded.Addresses = []string{"host:" + padding + "7000", "[::1]:" + padding + "1", "010.host:080", "host:65535"}
	successor, err := current.File.ParseSuccessor(padded.EncodeLastEpoch())
	if err != nil {
		t.Fatal(err)
	}
	if expected := []string{"host:07000", "[::1]:00001", "010.host:080", "host:65535"}; !slices.Equal(successor.Addresses, expected) {
		t.Errorf("addresses are %.40q, expected %q", successor.Addresses, expected)
	}
	text, err := padded.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if stored, err := evidence.ParseRosterFile(text); err != nil || !slices.Equal(stored.Addresses, padded.Addresses) {
		t.Errorf("error is %v, expected that a stored roster keeps its addresses", err)
	}
}

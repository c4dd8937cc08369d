package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestFetchAdoptsNoUnreviewedAddress(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	second := first.NewSuccessor(nil, []string{"node-1"})
	adopted := first.Adopt(second, first.GetStartHeads(), 0).File
	previous, successor := *first.File, *second.File
	previous.Addresses = []string{"liar:1", "liar:2", "liar:3", "confirmed:1"}
	successor.Predecessor, successor.Addresses = &previous, []string{"liar:1", "liar:2", "moved:1", "confirmed:1"}
	expected := []string{adopted.Addresses[0], adopted.Addresses[1], "moved:1", "confirmed:1"}
	path := filepath.Join(t.TempDir(), "roster.json")
	text, err := successor.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := addressbook.LogMove(path, &successor, "node-3"); err != nil {
		t.Fatal(err)
	}
	if err := saveAdoptedRoster(path, adopted); err != nil {
		t.Fatal(err)
	}
	saved, err := config.ReadSignedRoster(path)
	if err != nil {
		t.Fatal(err)
	}
	if saved.PreviousClosing == nil || !slices.Equal(saved.Addresses, expected) {
		t.Errorf("closing is %v and addresses are %v, expected a closing and %v", saved.PreviousClosing, saved.Addresses, expected)
	}
}

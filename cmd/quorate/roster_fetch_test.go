package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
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

func TestFetchReplacesOnlyAnUnadoptedSuccessorByItsRival(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	heads, drafted := first.GetStartHeads(), first.NewSuccessor(nil, []string{"node-1"})
	recovered := first.Recover(evidence.Recovery{SequenceFloor: 100}, heads, 0).File
	changed := first.Adopt(first.NewSuccessor(nil, []string{"node-2"}), heads, 0).File
	collected, previous := *drafted.File, *first.File
	previous.Addresses = slices.Repeat([]string{"liar:1"}, 4)
	collected.Predecessor, collected.Addresses = &previous, previous.Addresses
	for name, test := range map[string]struct {
		existing, adopted, expected *evidence.RosterFile
		expectedError               error
	}{
		"a recovery":         {&collected, recovered, recovered, nil},
		"another successor":  {&collected, changed, changed, nil},
		"no successor yet":   {&collected, first.File, drafted.File, nil},
		"two with a closing": {changed, first.Adopt(drafted, heads, 0).File, changed, evidence.ErrTwoSuccessors},
	} {
		path := filepath.Join(t.TempDir(), "roster.json")
		if err := saveAdoptedRoster(path, test.existing); err != nil {
			t.Fatal(err)
		} else if err := saveAdoptedRoster(path, test.adopted); !errors.Is(err, test.expectedError) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expectedError)
		}
		saved, err := config.ReadSignedRoster(path)
		if err != nil {
			t.Fatal(err)
		} else if saved.Roster.GetDigest() != test.expected.Roster.GetDigest() || !slices.Equal(saved.Addresses, test.expected.Addresses) {
			t.Errorf("%s: the file has the roster %s at %v, expected %s at %v",
				name, saved.Roster.GetDigest(), saved.Addresses, test.expected.Roster.GetDigest(), test.expected.Addresses)
		}
	}
}

// A recovery adds an epoch at any size of the roster file.
func TestFetchWritesNoRosterFileAboveTheReadLimit(t *testing.T) {
	t.Parallel()
	first := testroster.NewFirstEpoch(61)
	last, heads := first, first.GetStartHeads()
	for size := 0; size <= textfile.MaxSize; size += len(last.File.EncodeLastEpoch()) {
		last = last.Recover(evidence.Recovery{SequenceFloor: 100 * last.Epoch}, heads, 0)
		heads = last.GetStartHeads()
	}
	existingPath, newPath := filepath.Join(t.TempDir(), "roster.json"), filepath.Join(t.TempDir(), "roster.json")
	if err := saveAdoptedRoster(existingPath, first.File); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{existingPath, newPath} {
		if err := saveAdoptedRoster(path, last.File); err == nil || !strings.Contains(err.Error(), "expected at most 16777216") {
			t.Errorf("the error is %v, expected one with the size limit", err)
		}
	}
	if saved, err := config.ReadSignedRoster(existingPath); err != nil || saved.Roster.Epoch != 1 {
		t.Errorf("the read of the existing file has the error %v, expected the unchanged roster of epoch 1", err)
	}
	if _, err := os.Stat(newPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Stat of the new file has the error %v, expected ErrNotExist", err)
	}
}

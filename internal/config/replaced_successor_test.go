package config

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// startWithMove starts a node with a copy of the successor that moves member 0. It returns the addresses of that copy.
func (r *rotation) startWithMove(keys ...evidence.PrivateKey) (running *Node, addresses []string) {
	r.t.Helper()
	moved := *r.second.File
	moved.Addresses = append([]string{"moved:1"}, moved.Addresses[1:]...)
	r.writeFiles(&moved, keys...)
	return r.loadNode(), moved.Addresses
}

func (r *rotation) requireAdoptedAddresses(running *Node, expected []string) {
	r.t.Helper()
	next, err := running.AdoptRosters(r.buildAdopted())
	if err != nil {
		r.t.Fatal(err)
	}
	if next.IsIdle || !slices.Equal(next.PeerAddresses, expected) {
		r.t.Errorf("IsIdle is %t and the addresses are %v, expected false and %v", next.IsIdle, next.PeerAddresses, expected)
	}
}

func TestMemberDiscardsASuccessorThatItsRosterFileNoLongerHas(t *testing.T) {
	for name, getReplacement := range map[string]func(*rotation) *evidence.RosterFile{
		"current roster":  func(r *rotation) *evidence.RosterFile { return r.first.File },
		"other successor": func(r *rotation) *evidence.RosterFile { return r.first.NewSuccessor(nil, []string{"node-3"}).File },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRotation(t)
			keys := []evidence.PrivateKey{r.first.NodeKeys[1], r.second.NodeKeys[1]}
			running, _ := r.startWithMove(keys...)
			r.writeFiles(getReplacement(r), keys...)
			if pending := running.ReadPendingAddresses(); pending.Digest == r.second.File.Roster.GetDigest() {
				t.Errorf("pending addresses are %v, expected none of the replaced successor", pending.Members)
			}
			r.requireAdoptedAddresses(running, r.second.File.Addresses)
		})
	}
}

func TestMemberKeepsItsSuccessorIfItsRosterFileIsInvalid(t *testing.T) {
	r := newRotation(t)
	running, expected := r.startWithMove(r.first.NodeKeys[1], r.second.NodeKeys[1])
	r.writeFile("roster.json", []byte("{"))
	r.requireAdoptedAddresses(running, expected)
}

func TestIdleNodeKeepsTheSuccessorThatHasItsKey(t *testing.T) {
	r := newRotation(t)
	running, expected := r.startWithMove(r.second.NodeKeys[1])
	r.writeFiles(r.first.File, r.second.NodeKeys[1])
	r.requireAdoptedAddresses(running, expected)
}

// The node reports only the addresses of the other successor, so apply cannot check those of its start.
func TestIdleNodeDiscardsASuccessorThatAnotherHasReplaced(t *testing.T) {
	r := newRotation(t)
	running, _ := r.startWithMove(r.second.NodeKeys[1])
	r.writeFiles(r.first.NewSuccessor(nil, []string{"node-3"}).File, r.second.NodeKeys[1])
	r.requireAdoptedAddresses(running, r.second.File.Addresses)
}

func TestRunningMemberWarnsIfTheGroupAdoptsAnotherSuccessor(t *testing.T) {
	r := newRotation(t)
	r.writeFiles(r.first.NewSuccessor(nil, []string{"node-3"}).File, r.first.NodeKeys[1], r.second.NodeKeys[1])
	next, err := r.loadNode().AdoptRosters(r.buildAdopted())
	if err != nil {
		t.Fatal(err)
	}
	if !errors.Is(next.RosterWarning, evidence.ErrTwoSuccessors) {
		t.Errorf("RosterWarning is %v, expected %v", next.RosterWarning, evidence.ErrTwoSuccessors)
	}
}

func TestIdleNodeThatMissedAnEpochReportsTheAddressesThatItAdopts(t *testing.T) {
	r := newRotation(t)
	running, _ := r.startWithMove(r.second.NodeKeys[1])
	second := r.first.Adopt(r.first.NewSuccessor(nil, []string{"node-3"}), r.first.GetStartHeads(), 0)
	third := second.NewSuccessor(nil, []string{"node-1"})
	installed := *third.File
	installed.Addresses = append([]string{"wrong:1"}, installed.Addresses[1:]...)
	r.writeFiles(&installed, r.second.NodeKeys[1], third.NodeKeys[1])
	pending, expected := running.ReadPendingAddresses(), PendingAddress{Address: "wrong:1", IsNew: true}
	if pending.Digest != installed.Roster.GetDigest() || pending.Members[0] != expected {
		t.Errorf("pending addresses are %v, expected those of epoch 3, starting with %v", pending.Members, expected)
	}
	next, err := running.AdoptRosters(second.Adopt(third, second.GetStartHeads(), 0).File)
	if err != nil {
		t.Fatal(err)
	}
	if next.PeerAddresses[0] != expected.Address {
		t.Errorf("node-0 has the address %s, expected %s", next.PeerAddresses[0], expected.Address)
	}
}

func TestSetAddressInASuccessorDoesNotAlterAnEarlierReplacement(t *testing.T) {
	for name, isRepetition := range map[string]bool{"move": false, "repeated address": true} {
		t.Run(name, func(t *testing.T) {
			r := newRotation(t)
			keys := []evidence.PrivateKey{r.first.NodeKeys[1], r.second.NodeKeys[1]}
			running, expected := r.loadNode(), slices.Clone(r.second.File.Addresses)
			if !isRepetition {
				expected[0] = "moved:1"
			}
			path, installed := running.Settings.RosterFile, *r.second.File
			if err := errors.Join(running.StoreAddresses(), ConfirmAddress(path, r.first.File, "node-0", expected[0]),
				ConfirmAddress(path, &installed, "node-0", "wrong:1"), ConfirmAddress(path, &installed, "node-0", "wrong:2")); err != nil {
				t.Fatal(err)
			}
			installed.Addresses = append([]string{"wrong:2"}, installed.Addresses[1:]...)
			r.writeFiles(&installed, keys...)
			knownbug.ExpectFailure(t, "F336", checkFirstPendingAddress(running, PendingAddress{Address: "wrong:2", IsNew: true}))
			r.writeFiles(r.second.File, keys...)
			knownbug.ExpectFailure(t, "F336", checkFirstPendingAddress(running, PendingAddress{Address: expected[0]}))
			knownbug.ExpectFailure(t, "F336", checkFirstPendingAddress(r.loadNode(), PendingAddress{Address: expected[0]}))
		})
	}
}

func checkFirstPendingAddress(node *Node, expected PendingAddress) error {
	if pending := node.ReadPendingAddresses().Members[0]; pending != expected {
		return fmt.Errorf("pending address of member 0 is %+v, expected %+v", pending, expected)
	}
	return nil
}

func TestOldAddressInAReplacedSuccessorDoesNotUndoAMove(t *testing.T) {
	r := newRotation(t)
	running := r.loadNode()
	path := running.Settings.RosterFile
	if err := errors.Join(running.StoreAddresses(), ConfirmAddress(path, r.first.File, "node-0", "moved:1")); err != nil {
		t.Fatal(err)
	}
	r.writeFiles(r.second.File, r.first.NodeKeys[1], r.second.NodeKeys[1])
	expected := PendingAddress{Address: "moved:1"}
	if err := checkFirstPendingAddress(running, expected); err != nil {
		t.Fatal(err)
	}
	if err := ConfirmAddress(path, r.second.File, "node-0", r.first.File.Addresses[0]); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "F336", checkFirstPendingAddress(running, expected))
}

func TestSetAddressInASuccessorCorrectsAMistypedMove(t *testing.T) {
	r := newRotation(t)
	running, installed := r.loadNode(), *r.second.File
	path := running.Settings.RosterFile
	if err := errors.Join(running.StoreAddresses(), ConfirmAddress(path, r.first.File, "node-0", "mistyped:1"),
		ConfirmAddress(path, &installed, "node-0", "moved:1")); err != nil {
		t.Fatal(err)
	}
	installed.Addresses = append([]string{"moved:1"}, installed.Addresses[1:]...)
	r.writeFiles(&installed, r.first.NodeKeys[1], r.second.NodeKeys[1])
	if address := r.loadNode().PeerAddresses[0]; address != "moved:1" {
		t.Errorf("node-0 has the address %s, expected moved:1", address)
	}
}

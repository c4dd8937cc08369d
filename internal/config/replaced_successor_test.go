package config

import (
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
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

func TestIdleNodeThatMissedAnEpochAdoptsTheInstalledAddresses(t *testing.T) {
	r := newRotation(t)
	running, _ := r.startWithMove(r.second.NodeKeys[1])
	second := r.first.Adopt(r.first.NewSuccessor(nil, []string{"node-3"}), r.first.GetStartHeads(), 0)
	third := second.NewSuccessor(nil, []string{"node-1"})
	installed := *third.File
	installed.Addresses = append([]string{"wrong:1"}, installed.Addresses[1:]...)
	r.writeFiles(&installed, r.second.NodeKeys[1], third.NodeKeys[1])
	next, err := running.AdoptRosters(second.Adopt(third, second.GetStartHeads(), 0).File)
	if err != nil {
		t.Fatal(err)
	}
	if next.PeerAddresses[0] != installed.Addresses[0] {
		t.Errorf("node-0 has the address %s, expected %s", next.PeerAddresses[0], installed.Addresses[0])
	}
}

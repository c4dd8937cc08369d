package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestSuccessorWithAnOldAddressDoesNotUndoSetAddress(t *testing.T) {
	r := newRotation(t)
	running := r.loadNode()
	path, changed := running.Settings.RosterFile, *r.first.File
	changed.Addresses = []string{"moved:1", "unused:1", "unused:2", "replaced:1"}
	// node-0 moves twice. The known address of node-3 is not the replaced one, so it is from a later manual edit.
	if err := errors.Join(running.StoreAddresses(), ConfirmAddress(path, r.first.File, "node-0", "moved:1"),
		ConfirmAddress(path, &changed, "node-0", "moved:2"), ConfirmAddress(path, &changed, "node-3", "outdated:1")); err != nil {
		t.Fatal(err)
	}
	expected := slices.Clone(r.second.File.Addresses)
	expected[0] = "moved:2"
	r.writeFiles(r.second.File, r.first.NodeKeys[1], r.second.NodeKeys[1])
	for name, node := range map[string]*Node{"running": running, "restarted": r.loadNode()} {
		next, err := node.AdoptRosters(r.buildAdopted())
		if err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(next.PeerAddresses, expected) {
			t.Errorf("the %s node has the addresses %v, expected %v", name, next.PeerAddresses, expected)
		}
	}
}

func TestConfirmedAddressesHaveTheModeOfTheRoster(t *testing.T) {
	r := newRotation(t)
	path := r.loadNode().Settings.RosterFile
	for _, mode := range []os.FileMode{0o660, 0o644} {
		if err := errors.Join(os.Chmod(path, mode), ConfirmAddress(path, r.first.File, "node-0", "moved:1")); err != nil {
			t.Fatal(err)
		}
		info, err := os.Stat(getConfirmedAddressesPath(path))
		if err != nil {
			t.Fatal(err)
		}
		if info.Mode() != mode {
			t.Errorf("mode is %v, expected %v", info.Mode(), mode)
		}
	}
}

func TestUnreadableConfirmedAddressesAreNotAbsent(t *testing.T) {
	r := newRotation(t)
	running := r.loadNode()
	path := getConfirmedAddressesPath(running.Settings.RosterFile)
	if err := errors.Join(running.StoreAddresses(), os.Mkdir(path, 0o700)); err != nil { // Reading a directory fails for root too.
		t.Fatal(err)
	}
	r.writeFiles(r.second.File, r.first.NodeKeys[1], r.second.NodeKeys[1])
	_, loadError := LoadNode(filepath.Join(r.directory, "config.toml"), nil)
	next, err := running.AdoptRosters(r.buildAdopted())
	if err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"LoadNode": loadError, "RosterWarning": next.RosterWarning,
		"ConfirmAddress": ConfirmAddress(running.Settings.RosterFile, r.first.File, "node-0", "moved:1"),
	} {
		if err == nil || !strings.Contains(err.Error(), "cannot read "+path) {
			t.Errorf("%s: error is %v, expected one that names %s", name, err, path)
		}
	}
}

func TestSetAddressInAnOutdatedRosterFileOutlastsASuccessor(t *testing.T) {
	r := newRotation(t)
	r.second = r.first.NewSuccessor(nil, []string{"node-2"})
	second := r.first.Adopt(r.second, r.first.GetStartHeads(), 0)
	running, err := r.loadNode().AdoptRosters(second.File)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(running.StoreAddresses(),
		ConfirmAddress(running.Settings.RosterFile, r.first.File, "node-0", "moved:1")); err != nil {
		t.Fatal(err)
	}
	r.writeFiles(second.NewSuccessor(nil, []string{"node-3"}).File, r.first.NodeKeys[1])
	if address := r.loadNode().PeerAddresses[0]; address != "moved:1" {
		t.Errorf("node-0 has the address %s, expected moved:1", address)
	}
}

func TestSetAddressOfAnEarlierEpochDoesNotUndoALaterMove(t *testing.T) {
	r := newRotation(t)
	original, moved := r.first.File.Addresses[0], *r.first.File
	moved.Addresses = append([]string{"moved:1"}, moved.Addresses[1:]...)
	r.second = r.first.NewSuccessor(nil, []string{"node-2"})
	second := r.first.Adopt(r.second, r.first.GetStartHeads(), 0)
	returned := *second.File
	returned.Predecessor = &moved
	r.writeFiles(&returned, r.first.NodeKeys[1])
	running := r.loadNode()
	if err := errors.Join(running.StoreAddresses(),
		ConfirmAddress(running.Settings.RosterFile, r.first.File, "node-0", "moved:1")); err != nil {
		t.Fatal(err)
	}
	// The collector's copy of epoch 1 lacks the move.
	r.writeFiles(second.NewSuccessor(nil, []string{"node-3"}).File, r.first.NodeKeys[1])
	for startIndex := range 2 {
		node := r.loadNode()
		if err := node.StoreAddresses(); err != nil || node.PeerAddresses[0] != original {
			t.Errorf("start %d: node-0 has the address %s, expected %s; error is %v", startIndex, node.PeerAddresses[0], original, err)
		}
	}
}

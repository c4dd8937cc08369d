package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
)

func (r *rotation) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rotation) getRosterPath() string { return filepath.Join(r.directory, "roster.json") }

func (r *rotation) installFile(file *evidence.RosterFile) {
	r.t.Helper()
	r.writeFiles(file, r.first.NodeKeys[1], r.second.NodeKeys[1])
}

// setAddress installs file, and changes the address of node-2 in it as `roster set-address` does.
func (r *rotation) setAddress(file *evidence.RosterFile, address string) {
	r.t.Helper()
	file = copyWithAddress(file, address)
	r.installFile(file)
	r.requireNoError(addressbook.LogMove(r.getRosterPath(), file, "node-2"))
}

// startNode loads the node and stores its book.
func (r *rotation) startNode() *Node {
	r.t.Helper()
	node := r.loadNode()
	r.listCandidates(node, node.RosterFile.GetAdopted())
	return node
}

func (r *rotation) adoptRosters(node *Node, adopted *evidence.RosterFile) *Node {
	r.t.Helper()
	next, err := node.AdoptRosters(adopted)
	r.requireNoError(err)
	r.listCandidates(next, adopted)
	return next
}

func (r *rotation) expectAddress(description string, node *Node, expected string) {
	r.t.Helper()
	if address := node.PeerAddresses[2]; address != expected {
		r.t.Errorf("%s: node-2 has the address %s, expected %s", description, address, expected)
	}
}

// Each change follows the node's first start, and precedes the installation of a successor that has the original addresses.
func TestSuccessorKeepsTheLastAddressThatTheOperatorHasSet(t *testing.T) {
	for name, changeFiles := range map[string]func(r *rotation){
		"one move": func(r *rotation) { r.setAddress(r.first.File, "right:1") },
		"two moves": func(r *rotation) {
			r.setAddress(r.first.File, "wrong:1")
			r.setAddress(r.first.File, "right:1")
		},
		"later address for the next epoch": func(r *rotation) {
			r.setAddress(r.first.File, "right:1")
			r.setAddress(r.second.File, "wrong:1")
		},
		"address that the successor has in both epochs": func(r *rotation) {
			successor := *r.second.File
			successor.Predecessor = copyWithAddress(r.first.File, "right:1")
			r.setAddress(&successor, "right:1")
		},
	} {
		for _, state := range []string{"running", "stopped", "new disk"} {
			t.Run(name+"/"+state, func(t *testing.T) {
				r := newRotation(t)
				node := r.startNode()
				changeFiles(r)
				r.installFile(r.second.File)
				if state == "new disk" {
					r.requireNoError(os.RemoveAll(node.DataDirectory))
				}
				if state != "running" {
					r.expectAddress("first start", r.startNode(), "right:1")
					node = r.startNode()
					r.expectAddress("second start", node, "right:1")
				}
				r.expectAddress("epoch 2", r.adoptRosters(node, r.buildAdopted()), "right:1")
				r.expectAddress("last start", r.startNode(), "right:1")
			})
		}
	}
}

func TestMoveDoesNotUndoALaterEditOfTheRosterFile(t *testing.T) {
	r := newRotation(t)
	running, original := r.startNode(), r.first.File.Addresses[2]
	r.setAddress(r.first.File, "mistyped:1")
	r.installFile(r.first.File)
	next, err := running.AdoptRosters(r.buildAdopted())
	r.requireNoError(err)
	r.expectAddress("running node", next, original)
	r.startNode()
	r.installFile(r.second.File)
	r.expectAddress("restarted node", r.startNode(), original)
}

func TestSetAddressOfAnEarlierEpochDoesNotUndoALaterMove(t *testing.T) {
	for _, hasStarted := range []bool{true, false} {
		r := newRotation(t)
		r.second = r.first.NewSuccessor(nil, []string{"node-2"})
		second := r.first.Adopt(r.second, r.first.GetStartHeads(), 0)
		r.startNode()
		r.setAddress(r.first.File, "moved:1")
		if r.installFile(second.File); hasStarted {
			r.startNode()
		}
		r.installFile(second.NewSuccessor(nil, []string{"node-3"}).File)
		for range 2 {
			r.expectAddress("start", r.startNode(), second.File.Addresses[2])
		}
	}
}

// The node is in epoch 2, and roster_file is epoch 1, or epoch 2 without its closing.
func TestSetAddressInAnOutdatedRosterFileOutlastsASuccessor(t *testing.T) {
	for fileIndex := range 2 {
		r := newRotation(t)
		r.second = r.first.NewSuccessor(nil, []string{"node-2"})
		second := r.first.Adopt(r.second, r.first.GetStartHeads(), 0)
		r.adoptRosters(r.startNode(), second.File)
		r.setAddress([]*evidence.RosterFile{r.first.File, r.second.File}[fileIndex], "moved:1")
		r.installFile(second.NewSuccessor(nil, []string{"node-3"}).File)
		r.expectAddress("start", r.startNode(), "moved:1")
	}
}

func TestRunningNodeDialsAMoveThatASuccessorHasReplaced(t *testing.T) {
	r := newRotation(t)
	node := r.loadNode()
	book, view := openBook(node, node.RosterFile)
	r.setAddress(r.first.File, "moved:1")
	r.installFile(r.second.File)
	r.storeBook(node, book)
	if candidates := view.ListCandidates(2); !slices.Contains(candidates, "moved:1") {
		t.Errorf("candidates are %v, expected moved:1 among them", candidates)
	}
}

func TestInvalidStoredAddressDoesNotReachTheRoster(t *testing.T) {
	r := newRotation(t)
	path := filepath.Join(r.startNode().DataDirectory, "addresses.json")
	r.requireNoError(os.WriteFile(path, []byte(`{"epoch":1,"addresses":{"node-0":"127.0.0.1;10","node-2":"moved:1"}}`), 0o600))
	r.installFile(r.second.File)
	next := r.adoptRosters(r.startNode(), r.buildAdopted())
	text, err := next.RosterFile.Encode()
	r.requireNoError(err)
	_, err = evidence.ParseRosterFile(text)
	r.requireNoError(err)
	r.expectAddress("valid address", next, "moved:1")
}

func TestMoveLogHasTheModeOfTheRoster(t *testing.T) {
	r := newRotation(t)
	for _, mode := range []os.FileMode{0o660, 0o644} {
		r.requireNoError(errors.Join(os.Chmod(r.getRosterPath(), mode), addressbook.LogMove(r.getRosterPath(), r.first.File, "node-0")))
		info, err := os.Stat(r.getRosterPath() + ".addresses")
		if r.requireNoError(err); info.Mode() != mode {
			t.Errorf("mode is %v, expected %v", info.Mode(), mode)
		}
	}
}

func TestUnreadableMoveLogIsNotAbsent(t *testing.T) {
	for _, text := range []string{`{"moves":[`, `{"moves":[{"id":"a","epoch":1,"name":"node-2","address":"127.0.0.1;10"}]}`} {
		r := newRotation(t)
		path := r.getRosterPath() + ".addresses"
		r.requireNoError(os.WriteFile(path, []byte(text), 0o600))
		running := r.startNode() // Only a successor needs the log.
		r.installFile(r.second.File)
		_, loadError := LoadNode(filepath.Join(r.directory, "config.toml"), nil)
		for name, err := range map[string]error{
			"LoadNode": loadError, "RosterWarning": r.adoptRosters(running, r.buildAdopted()).RosterWarning,
			"LogMove": addressbook.LogMove(r.getRosterPath(), r.first.File, "node-0"),
		} {
			if err == nil || !strings.Contains(err.Error(), "cannot read "+path) {
				t.Errorf("%s: error is %v, expected one that names %s", name, err, path)
			}
		}
	}
}

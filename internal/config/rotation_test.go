package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// rotation is the directory of member 1 of a group in which members 1 and 2 get new keys.
type rotation struct {
	t             *testing.T
	directory     string
	first, second testroster.Epoch
}

func newRotation(t *testing.T) *rotation {
	t.Helper()
	r := &rotation{t: t, directory: t.TempDir(), first: testroster.NewFirstEpoch(4)}
	r.second = r.first.NewSuccessor(nil, []string{"node-1", "node-2"})
	r.writeFile("config.toml", []byte("time_source = 'ntp://time.example:123'\n"))
	r.writeFile("api-token", []byte("0123456789abcdefghij\n"))
	r.writeFiles(r.first.File, r.first.NodeKeys[1])
	return r
}

func (r *rotation) writeFile(name string, text []byte, errs ...error) {
	r.t.Helper()
	if err := errors.Join(append(errs, os.WriteFile(filepath.Join(r.directory, name), text, 0o600))...); err != nil {
		r.t.Fatal(err)
	}
}

// writeFiles replaces roster_file by file, and node_key_file by the concatenation of keys.
func (r *rotation) writeFiles(file *evidence.RosterFile, keys ...evidence.PrivateKey) {
	r.t.Helper()
	text, err := file.Encode()
	r.writeFile("roster.json", text, err)
	text = nil
	for _, key := range keys {
		path := filepath.Join(r.t.TempDir(), "key")
		createError := keyfile.CreateKey(path, key)
		encoded, err := os.ReadFile(path)
		text = append(text, encoded...)
		r.writeFile("node.key", text, createError, err)
	}
}

func (r *rotation) loadNode() *Node {
	r.t.Helper()
	node, err := LoadNode(filepath.Join(r.directory, "config.toml"), nil)
	if err != nil {
		r.t.Fatal(err)
	}
	return node
}

func (r *rotation) buildAdopted() *evidence.RosterFile {
	return r.first.Adopt(r.second, r.first.GetStartHeads(), 0).File
}

func TestRosterFileThatIsReplacedUnderARunningNodeGivesTheAddresses(t *testing.T) {
	r := newRotation(t)
	running := r.loadNode()
	r.writeFiles(r.second.File, r.second.NodeKeys[1])
	adopted := r.buildAdopted()
	adopted.Addresses = slices.Repeat([]string{"liar:1"}, 4)
	next, err := running.AdoptRosters(adopted)
	if err != nil {
		t.Fatal(err)
	}
	if next.Roster.Epoch != 2 || !slices.Equal(next.PeerAddresses, r.second.File.Addresses) {
		t.Errorf("epoch %d has the addresses %v, expected 2 and %v", next.Roster.Epoch, next.PeerAddresses, r.second.File.Addresses)
	}
}

func TestSuccessorMovesOnlyTheMembersThatItsReviewLists(t *testing.T) {
	r := newRotation(t)
	running := r.loadNode()
	r.listCandidates(running, running.RosterFile)
	expected := slices.Clone(running.PeerAddresses)
	previous, successor := *r.first.File, *r.second.File
	previous.Addresses = []string{"liar:1", "liar:2", "liar:3", "liar:4"}
	successor.Predecessor, successor.Addresses = &previous, slices.Clone(previous.Addresses)
	successor.Addresses[2], expected[2] = "moved:1", "moved:1"
	r.writeFiles(&successor, r.first.NodeKeys[1], r.second.NodeKeys[1])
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

func TestNodeWithBothKeysRunsInEitherEpoch(t *testing.T) {
	r := newRotation(t)
	r.writeFiles(r.second.File, r.first.NodeKeys[1], r.second.NodeKeys[1])
	restarted := r.loadNode()
	continued, err := restarted.AdoptRosters(r.buildAdopted())
	if err != nil {
		t.Fatal(err)
	}
	r.writeFiles(r.buildAdopted(), r.first.NodeKeys[1], r.second.NodeKeys[1])
	for index, node := range []*Node{restarted, continued, r.loadNode()} {
		if expected := min(uint64(index)+1, 2); node.IsIdle || node.Roster.Epoch != expected {
			t.Errorf("step %d: IsIdle is %t in epoch %d, expected false and %d", index, node.IsIdle, node.Roster.Epoch, expected)
		}
	}
}

func TestPeerAddressMayNameAMemberOfAnUnknownEpoch(t *testing.T) {
	r := newRotation(t)
	r.writeFile("config.toml", []byte("time_source = 'ntp://time.example:123'\npeer_address = ['elm=elm:1']\n"))
	wiped := r.loadNode()
	if err := wiped.CheckPeerNames(); err == nil {
		t.Error("CheckPeerNames accepts elm in epoch 1")
	}
	r.second = r.first.NewSuccessor(nil, []string{"elm"})
	next, err := wiped.AdoptRosters(r.buildAdopted())
	if err != nil || next.CheckPeerNames() != nil || next.PeerAddresses[4] != "elm:1" {
		t.Errorf("error is %v, expected none and the address of peer_address", err)
	}
}

package config

import (
	"os"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
)

// openBook returns the book and the view of a node that runs in the epoch of received.
func openBook(node *Node, received *evidence.RosterFile) (*addressbook.Book, *addressbook.View) {
	book := addressbook.Open(node.DataDirectory, node.Settings.RosterFile)
	return book, book.NewView(addressbook.ViewConfig{
		Roster: node.Roster, Self: node.Self, Key: node.NodeKey, Addresses: node.PeerAddresses,
		Adopted: node.RosterFile.GetAdopted(), Received: received, AppliedMoves: node.AppliedMoves, GetOverride: node.GetPeerOverride,
	})
}

func (r *rotation) storeBook(node *Node, book *addressbook.Book) {
	r.t.Helper()
	if err := os.MkdirAll(node.DataDirectory, 0o700); err != nil {
		r.t.Fatal(err)
	} else if err := book.SyncFiles(); err != nil {
		r.t.Fatal(err)
	}
}

// listCandidates opens and stores the book, and returns the candidates of member 2.
func (r *rotation) listCandidates(node *Node, received *evidence.RosterFile) []string {
	r.t.Helper()
	book, view := openBook(node, received)
	r.storeBook(node, book)
	return view.ListCandidates(2)
}

// copyWithAddress returns file with address for member 2.
func copyWithAddress(file *evidence.RosterFile, address string) *evidence.RosterFile {
	copied := *file
	copied.Addresses = slices.Clone(file.Addresses)
	copied.Addresses[2] = address
	return &copied
}

// Member 2 answers only at working. Each version of roster_file has its address in epoch 1 and, if it is a successor, in epoch 2.
func TestWorkingAddressRemainsACandidate(t *testing.T) {
	const working, old, wrong, mistyped = "127.0.0.1:10", "127.0.0.1:11", "127.0.0.1:12", "127.0.0.1:13"
	for name, test := range map[string]struct {
		versions  [][]string
		applied   string
		isWaiting bool
	}{
		"successor with the address before a move":  {[][]string{{old}, {mistyped}, {working}, {old, old}}, old, false},
		"successor with the address after a move":   {[][]string{{old}, {working, working}}, old, false},
		"wrong addresses in an installed successor": {[][]string{{old}, {working}, {working, wrong}, {working, mistyped}}, old, false},
		"wrong address in a replaced successor":     {[][]string{{old}, {working}, {old, wrong}, {old, old}}, old, false},
		"correction of a mistyped move":             {[][]string{{old}, {mistyped}, {old, working}}, old, false},
		"outdated applier":                          {[][]string{{old}, {working}}, old, false},
		"false addresses from the collector":        {[][]string{{working}, {wrong, wrong}}, wrong, false},
		"move that only the applied file has":       {[][]string{{old}, {old, wrong}}, working, false},
		"waiting node with a corrected successor":   {[][]string{{old, old}, {working, working}}, old, true},
		"waiting node with an outdated second file": {[][]string{{working, working}, {old, old}}, old, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRotation(t)
			keys := []evidence.PrivateKey{r.first.NodeKeys[1], r.second.NodeKeys[1]}
			if test.isWaiting {
				keys = keys[1:]
			}
			for _, addresses := range test.versions {
				file := copyWithAddress(r.first.File, addresses[0])
				if previous := file; len(addresses) == 2 {
					file = copyWithAddress(r.second.File, addresses[1])
					file.Predecessor = previous
				}
				r.writeFiles(file, keys...)
				r.listCandidates(r.loadNode(), file.GetAdopted())
			}
			received := copyWithAddress(r.buildAdopted(), test.applied)
			next, err := r.loadNode().AdoptRosters(received)
			if err != nil {
				t.Fatal(err)
			}
			if candidates := r.listCandidates(next, received); !slices.Contains(candidates, working) {
				t.Errorf("candidates are %v, expected %s among them", candidates, working)
			}
		})
	}
}

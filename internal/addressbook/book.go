// Package addressbook holds the addresses at which a node looks for each member.
//
// An address is a hint, and the handshake decides who answers there. No source of addresses thus replaces another:
// each has its own bounded slots, and callers try all of them. Only an override excludes the others.
package addressbook

import (
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// With the slots of two records and three rosters, a member has at most 10 candidates.
const (
	maxConfirmedCount = 2
	maxInstalledCount = 3
)

// entry has the slots of one member that outlast an epoch. The latest address of a list is first.
type entry struct {
	// Confirmed has the addresses at which the member's key has answered, or to which it has announced a move.
	Confirmed []string `json:"confirmed,omitempty"`
	// Announced is the address in the record of the member's last handshake.
	Announced string `json:"announced,omitempty"`
	// Installed has the addresses that roster_file has had.
	Installed []string `json:"installed,omitempty"`
}

// Book is the part of a node's addresses that is stored. It is safe for concurrent use.
type Book struct {
	path, rosterPath string

	// fileMutex serializes file access, guards the next two fields, and is acquired before mutex.
	// A change of state.RosterAddresses or state.AppliedMoves requires both.
	fileMutex sync.Mutex
	// rosterInfo is that of the last read of rosterPath, or nil.
	rosterInfo os.FileInfo
	// storedRevision <= revision.
	storedRevision uint64

	// mutex also guards the members of each View.
	mutex sync.Mutex
	state storedState
	// revision counts the changes of state.
	revision uint64
	// hasOwnScope is true for the scope of each IP address in this node's rosters and settings, or at which a member has answered.
	hasOwnScope [scopeCount]bool
}

// updateEntry requires mutex. update must not modify the elements of a list.
func (b *Book) updateEntry(name string, update func(*entry)) {
	previous := b.state.Members[name]
	next := previous
	update(&next)
	if next.Announced != previous.Announced || !slices.Equal(next.Confirmed, previous.Confirmed) ||
		!slices.Equal(next.Installed, previous.Installed) {
		b.state.Members[name] = next
		b.revision++
	}
}

// prependAddress returns a new list of at most maxCount distinct addresses that starts with address.
func prependAddress(addresses []string, address string, maxCount int) []string {
	addresses = listDistinct([]string{address}, addresses)
	return addresses[:min(len(addresses), maxCount)]
}

// listDistinct returns the first occurrence of each address that is not empty.
func listDistinct(lists ...[]string) (distinct []string) {
	for _, address := range slices.Concat(lists...) {
		if address != "" && !slices.Contains(distinct, address) {
			distinct = append(distinct, address)
		}
	}
	return distinct
}

// RosterAddresses has the addresses of the members of one epoch.
type RosterAddresses struct {
	Epoch  uint64            `json:"epoch"`
	ByName map[string]string `json:"addresses"`
}

// GetRosterAddresses returns those of the last epoch of file.
func GetRosterAddresses(file *evidence.RosterFile) RosterAddresses {
	addresses := RosterAddresses{Epoch: file.Roster.Epoch, ByName: map[string]string{}}
	for index, member := range file.Roster.Members {
		addresses.ByName[member.Name] = file.Addresses[index]
	}
	return addresses
}

// ViewConfig describes a node in one epoch.
type ViewConfig struct {
	// Roster has Key at index Self. Addresses is indexed like Roster.
	Roster    *evidence.Roster
	Self      int
	Key       evidence.PrivateKey
	Addresses []string
	// Adopted is the node's file of the last adopted epoch. Received is that epoch with the addresses that a peer has sent.
	Adopted, Received *evidence.RosterFile
	// AppliedMoves has the ID of each move that Adopted includes or supersedes.
	AppliedMoves []string
	// GetOverride returns the only candidate of the member with name, or "".
	GetOverride func(name string) string
}

// NewView returns the view of a node with config. The book forgets the members that neither config nor roster_file has.
func (b *Book) NewView(config ViewConfig) *View {
	view := &View{book: b, roster: config.Roster, self: config.Self}
	adopted, received := GetRosterAddresses(config.Adopted), GetRosterAddresses(config.Received)
	for index, member := range config.Roster.Members {
		view.members = append(view.members, viewMember{
			name: member.Name, override: config.GetOverride(member.Name),
			rosterAddresses: listDistinct([]string{config.Addresses[index], received.ByName[member.Name], adopted.ByName[member.Name]}),
			ownAddresses:    []string{config.GetOverride(member.Name), config.Addresses[index], adopted.ByName[member.Name]},
		})
	}
	view.ownRecord = signRecord(config.Roster, config.Key, config.Addresses[config.Self]).appendFields(nil)

	b.fileMutex.Lock()
	defer b.fileMutex.Unlock()
	b.mutex.Lock()
	for _, member := range view.members {
		b.addOwnScopes(member.ownAddresses...)
	}
	maps.DeleteFunc(b.state.Members, func(name string, _ entry) bool {
		_, isMember := config.Roster.FindMember(name)
		return !isMember && adopted.ByName[name] == ""
	})
	// A node that waits for its epoch has not used the addresses of the adopted one.
	if config.Roster.Epoch == adopted.Epoch && (adopted.Epoch != b.state.Epoch || !maps.Equal(adopted.ByName, b.state.ByName) ||
		!slices.Equal(config.AppliedMoves, b.state.AppliedMoves)) {
		b.state.RosterAddresses, b.state.AppliedMoves = adopted, config.AppliedMoves
		b.revision++
	}
	b.mutex.Unlock()
	b.rosterInfo = nil
	b.readRosterFile()
	return view
}

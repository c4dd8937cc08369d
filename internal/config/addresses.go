package config

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
)

// GetPeerOverride returns the address that peer_address has for the member with name, or "".
func (n *Node) GetPeerOverride(name string) string {
	for _, override := range slices.Backward(n.PeerOverrides) {
		if overridden, address, _ := strings.Cut(override, "="); overridden == name {
			return address
		}
	}
	return ""
}

// GetPeerAddress returns the address of the member at index of file, with PeerOverrides applied.
func (n *Node) GetPeerAddress(file *evidence.RosterFile, index int) string {
	return cmp.Or(n.GetPeerOverride(file.Roster.Members[index].Name), file.Addresses[index])
}

func hasAddress(file *evidence.RosterFile, name, address string) bool {
	index, isMember := file.Roster.FindMember(name)
	return isMember && file.Addresses[index] == address
}

// ReplaceUnreviewedAddresses changes file if it is a successor without its closing. Such a file comes from the collecting firm, and
// the firms review only its differences from its own predecessor. A member that it does not move thus keeps its address in known.
// The dials do not depend on this, but a node's default port and its own record do.
func ReplaceUnreviewedAddresses(file *evidence.RosterFile, known addressbook.RosterAddresses) {
	previous := file.Predecessor
	if previous == nil || file.PreviousClosing != nil || known.Epoch < previous.Roster.Epoch {
		return
	}
	file.Addresses, previous.Addresses = slices.Clone(file.Addresses), slices.Clone(previous.Addresses)
	for previousIndex, member := range previous.Roster.Members {
		unreviewed := previous.Addresses[previousIndex]
		previous.Addresses[previousIndex] = cmp.Or(known.ByName[member.Name], unreviewed)
		if index, isMember := file.Roster.FindMember(member.Name); isMember && file.Addresses[index] == unreviewed {
			file.Addresses[index] = previous.Addresses[previousIndex]
		}
	}
}

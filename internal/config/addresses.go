package config

import (
	"cmp"
	"maps"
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

// replaceUnreviewedAddresses changes file if it is a successor without its closing. Such a file comes from the collecting firm, and
// the firms review only its differences from its own predecessor. A member that it does not move thus keeps its address in known.
// The dials do not depend on this, but a node's default port and its own record do.
func replaceUnreviewedAddresses(file *evidence.RosterFile, known addressbook.RosterAddresses) {
	previous := file.Predecessor
	if previous == nil || file.PreviousClosing != nil || known.Epoch < previous.Roster.Epoch {
		return
	}
	known.Epoch = previous.Roster.Epoch
	*file = *CopyWithAddresses(file, known)
}

// CopyWithAddresses returns file with the addresses of known in the epoch of known, and in each later one until it moves the member.
func CopyWithAddresses(file *evidence.RosterFile, known addressbook.RosterAddresses) *evidence.RosterFile {
	if file == nil || file.Roster.Epoch < known.Epoch || len(known.ByName) == 0 {
		return file
	}
	copied := *file
	copied.Predecessor, copied.Addresses = CopyWithAddresses(file.Predecessor, known), slices.Clone(file.Addresses)
	for index, member := range file.Roster.Members {
		if file.Roster.Epoch == known.Epoch {
			copied.Addresses[index] = cmp.Or(known.ByName[member.Name], file.Addresses[index])
		} else if file.Predecessor != nil && hasAddress(file.Predecessor, member.Name, file.Addresses[index]) {
			previous, _ := file.Predecessor.Roster.FindMember(member.Name)
			copied.Addresses[index] = copied.Predecessor.Addresses[previous]
		}
	}
	return &copied
}

// restoreKnownAddresses is replaceUnreviewedAddresses with the addresses of the node's last run and the moves since then.
func (n *Node) restoreKnownAddresses(configured *evidence.RosterFile) error {
	known, appliedIDs := addressbook.ReadRosterAddresses(n.DataDirectory)
	log, err := addressbook.ReadMoveLog(n.Settings.RosterFile)
	if n.AppliedMoves = log.ListIDs(); err != nil {
		n.AppliedMoves = appliedIDs
	}
	adoptedEpoch := configured.GetAdopted().Roster.Epoch
	if adoptedEpoch == configured.Roster.Epoch {
		return nil
	}
	firstEpoch := uint64(0)
	if known.Epoch < adoptedEpoch { // An epoch that the node has missed may have moved any member.
		known, firstEpoch = addressbook.RosterAddresses{Epoch: adoptedEpoch}, adoptedEpoch
	}
	addresses := map[string]string{}
	maps.Copy(addresses, known.ByName)
	maps.Copy(addresses, log.SelectAddresses(appliedIDs, firstEpoch, known.Epoch))
	replaceUnreviewedAddresses(configured, addressbook.RosterAddresses{Epoch: known.Epoch, ByName: addresses})
	return err
}

// RestoreFetchedAddresses is replaceUnreviewedAddresses for file, the roster at rosterPath, with the addresses of a node's adopted rosters.
// That node may not read rosterPath, so an address that the operator has set in file stays.
func RestoreFetchedAddresses(rosterPath string, file, adopted *evidence.RosterFile) error {
	previous, known := file.GetAdopted(), addressbook.GetRosterAddresses(adopted)
	if previous == file {
		return nil
	}
	log, err := addressbook.ReadMoveLog(rosterPath)
	for name, address := range log.SelectAddresses(nil, previous.Roster.Epoch, previous.Roster.Epoch) {
		if hasAddress(previous, name, address) {
			delete(known.ByName, name)
		}
	}
	replaceUnreviewedAddresses(file, known)
	return err
}

// ReadPendingMoves returns the addresses that the operator has set since RosterFile was read, and the IDs of all logged moves.
// Only a successor hides a move: in any other roster_file, another address revokes it, as after a restart.
func (n *Node) ReadPendingMoves() (moves addressbook.RosterAddresses, ids []string, _ error) {
	log, err := addressbook.ReadMoveLog(n.Settings.RosterFile)
	moves.Epoch = n.RosterFile.GetAdopted().Roster.Epoch
	if moves.ByName = log.SelectAddresses(n.AppliedMoves, 0, moves.Epoch); len(moves.ByName) > 0 {
		if file, err := ReadRoster(n.Settings.RosterFile); err == nil && file == file.GetAdopted() {
			maps.DeleteFunc(moves.ByName, func(name, address string) bool { return !hasAddress(file, name, address) })
		}
	}
	return moves, log.ListIDs(), err
}

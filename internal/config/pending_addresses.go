package config

import "github.com/hillcrest-clearing/quorate/evidence"

// PendingAddresses are those that a node will use if its group adopts the successor with Digest.
type PendingAddresses struct {
	Digest evidence.Digest
	// Members is indexed like that successor.
	Members []PendingAddress
}

// PendingAddress is one member's part of PendingAddresses.
type PendingAddress struct {
	Address string
	// IsNew is the result of HasNewAddress for the node's copy of the successor.
	IsNew bool
}

// HasNewAddress reports whether successor adds the member at index, or moves it relative to its own predecessor.
func HasNewAddress(successor *evidence.RosterFile, index int) bool {
	return successor.Predecessor == nil ||
		!hasAddress(successor.Predecessor, successor.Roster.Members[index].Name, successor.Addresses[index])
}

// ReadPendingAddresses reads roster_file as AdoptRosters does. The result is zero if the node has no successor of the adopted epoch.
// That epoch is the last one with a closing in roster_file if the node has missed it, as an idle node can.
func (n *Node) ReadPendingAddresses() (pending PendingAddresses) {
	next, adopted := *n, n.RosterFile.GetAdopted()
	if configured, err := ReadSignedRoster(n.Settings.RosterFile); err == nil {
		if merged, err := adopted.MergeEpochs(configured.GetAdopted()); err == nil {
			adopted = merged
		}
		next.applyRosterFile(configured, adopted)
	}
	if successor := next.RosterFile.FindEpoch(adopted.Roster.Epoch + 1); successor != nil {
		pending.Digest = successor.Roster.GetDigest()
		for index, address := range successor.Addresses {
			pending.Members = append(pending.Members, PendingAddress{Address: address, IsNew: HasNewAddress(successor, index)})
		}
	}
	return pending
}

// ReadReplacementAddress returns the address by which the operator has replaced address for the member with name, or "".
func (n *Node) ReadReplacementAddress(name, address string) string {
	confirmed, _ := readConfirmedAddresses(n.Settings.RosterFile, n.RosterFile.GetAdopted().Roster.Epoch)
	if !confirmed.hasReplaced(name, address) {
		return ""
	}
	return confirmed.Addresses[name]
}

package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// adoptArchivedEpochs adopts the rosters of the latest epoch of which archive_dir has a file, if that is later than the node's.
// A recovery of the node's epoch would give up the bulletins of those files. If hasAdopted, the service replaces the node.
func (n *Node) adoptArchivedEpochs() (hasAdopted bool, _ error) {
	epochs, err := n.store.ListLaterEpochs()
	if err != nil || len(epochs) == 0 {
		return false, err
	}
	latest := slices.MaxFunc(epochs, func(left, right periodfile.LaterEpoch) int { // A later recovery has rolled back the other branch.
		return cmp.Or(cmp.Compare(left.Rosters.GetSequenceFloor(), right.Rosters.GetSequenceFloor()),
			cmp.Compare(left.Rosters.Roster.Epoch, right.Rosters.Roster.Epoch),
			cmp.Compare(left.Rosters.PreviousClosing.Certificate.Expiry, right.Rosters.PreviousClosing.Certificate.Expiry))
	})
	for _, file := range latest.Rosters.ListEpochs()[n.roster.Epoch:] {
		file.Addresses = nil
		for _, member := range file.Roster.Members {
			address := cmp.Or(findAddress(file.Predecessor, member.Name), findAddress(n.settings.RosterFile, member.Name))
			if file.Addresses = append(file.Addresses, address); address == "" {
				return false, fmt.Errorf("%s is of epoch %d, and no roster of this node has the address of its member %s: "+
					"restart with a roster_file of that epoch, or move that epoch's directories away to give up their bulletins",
					latest.Description, latest.Rosters.Roster.Epoch, member.Name)
			}
		}
	}
	n.service.adoptEpoch(latest.Rosters)
	return true, nil
}

// findAddress returns the address of the member with name in the last epoch of file, or "".
func findAddress(file *evidence.RosterFile, name string) string {
	if member, isMember := file.Roster.FindMember(name); isMember {
		return file.Addresses[member]
	}
	return ""
}

package node

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// listSkippedPeers returns the members of restore_without.
func (n *Node) listSkippedPeers() []int { return n.findMembers(n.settings.RestoreWithout) }

// findMembers omits the names that the current roster lacks.
func (n *Node) findMembers(names []string) (peers []int) {
	for _, name := range names {
		if peer, isMember := n.roster.FindMember(name); isMember {
			peers = append(peers, peer)
		}
	}
	return peers
}

// getVoterState returns that of the superblock. An empty directory is no first start if the previous epoch had the node's key too.
func (n *Node) getVoterState() wire.VoterState {
	state := n.superblock.GetState()
	previous := n.history.GetLastPart().File.Predecessor
	last, _ := config.FindNodeKey(previous, n.settings.NodeKey.GetPublicKey())
	if state == wire.VoterEmpty && last != nil && last == previous {
		return wire.VoterRestored
	}
	return state
}

// findLastSignedEpoch returns file without the recoveries and upgrades at its end.
func findLastSignedEpoch(file *evidence.RosterFile) *evidence.RosterFile {
	for file.Roster.IsSelfSuccessor {
		file = file.Predecessor
	}
	return file
}

// logRestoredMembers follows the start of a recovery's epoch. No node can tell whether the lost history had a later roster.
func (n *Node) logRestoredMembers() {
	signed := findLastSignedEpoch(n.history.ListParts()[n.roster.Epoch-1].File)
	var names []string
	for _, member := range signed.Roster.Members {
		names = append(names, member.Name)
	}
	n.logger.Warn("the restore has undone any roster change that no backup or roster_file had: "+
		"if the members have signed a later roster than this one, repeat its removals and new keys now",
		"signed_epoch", signed.Roster.Epoch, "roster", signed.Roster.GetDigest(), "members", names)
}

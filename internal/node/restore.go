package node

import (
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// listSkippedPeers returns the members of restore_without.
func (n *Node) listSkippedPeers() (peers []int) {
	for _, name := range n.settings.RestoreWithout {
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

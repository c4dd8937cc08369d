package node

// listSkippedPeers returns the members of restore_without.
func (n *Node) listSkippedPeers() (peers []int) {
	for _, name := range n.settings.RestoreWithout {
		if peer, isMember := n.roster.FindMember(name); isMember {
			peers = append(peers, peer)
		}
	}
	return peers
}

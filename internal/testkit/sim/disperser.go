package sim

// updateLinks passes the engine's GetLinks to all that adapt to slow links.
func (l *peerLayer) updateLinks() {
	l.links = l.engine.GetLinks()
	l.tree.SetByteTime(l.links.ByteTime, l.links.IsSuspect)
	if keeper := l.timekeeper; keeper != nil {
		keeper.byteTime = l.links.GetMeasuredByteTime()
		l.isRoundOverdue = l.readCounter()-keeper.node.GetView().NonceAt > keeper.maxRoundAge/2
	}
}

// tryDisperse sends a relay's message in shards, as package node does, and reports whether it has.
func (l *peerLayer) tryDisperse(message []byte) bool {
	if l.links.ByteTime == 0 || !l.code.IsFasterThanTree(len(message)) {
		return false
	}
	l.tree.SendShards(l.readCounter(), l.code.BuildRootTransfers(l.member, message))
	l.flushTransfers()
	return true
}

func (l *peerLayer) handleShard(peer int, data []byte) {
	shard, _ := l.code.ParseShard(l.member, peer, data)
	if !l.budgets.AdmitShard(l.readCounter(), peer, data, shard) {
		return
	}
	if shard.GetRoot() == peer && !l.links.IsBlocked {
		l.tree.SendShards(l.readCounter(), l.code.BuildForwardTransfers(shard, data))
		l.flushTransfers()
	}
	if shards := l.collector.AddShard(shard); shards != nil {
		block, err := l.code.JoinShards(shards, shard)
		if err != nil {
			l.failf("encoding", "%s cannot join the shards of member %d: %v", l.host, shard.GetRoot(), err)
		}
		l.handleData(shard.GetRoot(), block)
	}
}

package dissemination

import (
	"crypto/hmac"
	"slices"
	"time"
)

// SendReceipt confirms a new arrival, or leaves that to the vote on its block. arrival may be nil.
func (t *Tree) SendReceipt(now time.Duration, arrival *Arrival) {
	if arrival == nil || !arrival.IsNew {
		return
	}
	root, receipt := &t.peers[arrival.Root], arrival.receipt
	if !arrival.UsesCollector {
		receipt.collector = arrival.Root
	}
	if !arrival.DefersReceipt && arrival.UsesCollector {
		t.sendReply(now, arrival.Root, receipt, nil)
	} else if root.deferred = append(root.deferred, receipt); !arrival.DefersReceipt || len(root.deferred) == maxDeferredCount {
		t.sendReceipts(now, arrival.Root)
	}
}

// SendVote sends root an encoded vote, which must not change afterwards, with the receipts that wait for it.
//
// A vote takes the path through a collector only together with a receipt. So the root notices its loss as that of the block,
// and the repair makes this member send both directly. Where blocks overlap, the oldest receipt is its own.
func (t *Tree) SendVote(now time.Duration, root int, vote []byte) {
	peer := &t.peers[root]
	if len(peer.deferred) > 0 && peer.deferred[0].collector != root {
		t.sendReply(now, root, peer.deferred[0], vote)
		peer.deferred = slices.Delete(peer.deferred, 0, 1)
	} else {
		t.sendReceipts(now, root)
		t.queueTransfer(root, vote)
	}
}

// sendReply sends receipt and vote, which may be nil, to the collector.
func (t *Tree) sendReply(now time.Duration, root int, receipt deferredReceipt, vote []byte) {
	peer := &t.peers[root]
	reply := Reply{Member: t.self, Sequence: receipt.sequence, HoldTime: now - receipt.arrivedAt, Source: receipt.source, Vote: vote}
	reply.Tag = peer.computeTag(reply.computeDigest())
	peer.sentReplies = appendBounded(peer.sentReplies, reply)
	t.queueTransfer(receipt.collector, EncodeBundle(&Bundle{Root: root, Replies: []Reply{reply}}))
}

// sendReceipts sends the receipts that wait for a vote.
func (t *Tree) sendReceipts(now time.Duration, root int) {
	for _, receipt := range t.peers[root].deferred {
		t.queueTransfer(root, EncodeReceipt(receipt.sequence, now-receipt.arrivedAt, receipt.source))
	}
	t.peers[root].deferred = t.peers[root].deferred[:0]
}

// answerRepair takes an authentic envelope whose message this member has already. The receipt prevents the next repair.
// If it has gone to a collector, this member repeats its reply directly, and the root counts the first route as failed.
func (t *Tree) answerRepair(now time.Duration, message Incoming) {
	envelope, peer := message.envelope, &t.peers[message.envelope.Root]
	index := slices.IndexFunc(peer.sentReplies, func(reply Reply) bool { return reply.Sequence == envelope.Sequence })
	switch {
	case envelope.DefersReceipt || envelope.IsCollected:
	case peer.hasDeferred(envelope.Sequence):
		t.sendReceipts(now, envelope.Root)
	case index >= 0:
		t.queueTransfer(envelope.Root, EncodeReceipt(envelope.Sequence, 0, message.peer))
		if vote := peer.sentReplies[index].Vote; vote != nil {
			t.queueTransfer(envelope.Root, vote)
		}
		peer.sentReplies = slices.Delete(peer.sentReplies, index, index+1)
	}
}

// findCollector returns the member that gets this one's reply to envelope: the root's child above it, or else the root.
// No member gets both a copy and the reply, since the root pays for one message to each.
func (t *Tree) findCollector(envelope *Envelope) int {
	member := t.self
	for range t.shape.Depth - 1 {
		if index := slices.IndexFunc(envelope.Routes, func(route Route) bool { return route.Member == member }); index >= 0 {
			member = envelope.Routes[index].Parent
		}
	}
	isChild := func(route Route) bool { return route.Member == member && route.Parent == t.self }
	if !envelope.IsCollected || member == t.self || !t.peers[member].isReachable || slices.ContainsFunc(envelope.Routes, isChild) {
		return envelope.Root
	}
	return member
}

// handleBundle returns the replies with a vote for this member that are authentic and new. So a member has at most one for each message.
func (t *Tree) handleBundle(now time.Duration, from int, bundle *Bundle) (replies []Reply) {
	if bundle.Root != t.self {
		if len(bundle.Replies) == 1 && bundle.Replies[0].Member == from {
			t.collector.addReply(now, bundle.Root, bundle.Replies[0])
			t.collector.sendBundles(now, t.queueTransfer)
		}
		return nil
	}
	if awaitedCount := &t.peers[from].awaitedReplyCount; len(bundle.Replies) > 0 && len(bundle.Replies) <= *awaitedCount {
		t.isBundleAwaited, *awaitedCount = true, *awaitedCount-len(bundle.Replies)
	}
	for _, reply := range bundle.Replies {
		member := &t.peers[reply.Member]
		if !member.hasKey() || reply.Sequence > t.sequence || !member.replyWindow.isUnused(reply.Sequence) {
			continue
		}
		if expected := member.computeTag(reply.computeDigest()); hmac.Equal(expected[:], reply.Tag[:]) {
			member.replyWindow.markUsed(reply.Sequence)
			t.repairer.recordReceipt(now, reply.Member, receipt{sequence: reply.Sequence, holdTime: reply.HoldTime, source: reply.Source})
			if len(reply.Vote) > 0 {
				replies = append(replies, reply)
			}
		}
	}
	return replies
}

package dissemination

import (
	"crypto/hmac"
	"slices"
	"time"
)

// SendVote sends root an encoded vote, which must not change afterwards, with the receipts that wait for it.
//
// A vote takes the path through a collector only together with a receipt. So
// the root notices its loss as that of the block, and the repair makes this member send both directly.
func (t *Tree) SendVote(now time.Duration, root int, vote []byte) {
	peer := &t.peers[root]
	if len(peer.deferred) != 1 || peer.deferred[0].collector == root || !t.peers[peer.deferred[0].collector].isReachable {
		t.sendReceipts(now, root)
		t.queueTransfer(root, vote)
		return
	}
	receipt := peer.deferred[0]
	reply := Reply{Member: t.self, Sequence: receipt.sequence, HoldTime: now - receipt.arrivedAt, Source: receipt.source, Vote: vote}
	reply.Tag = peer.computeTag(reply.computeDigest())
	peer.deferred, peer.sentReplies = peer.deferred[:0], appendBounded(peer.sentReplies, reply)
	t.queueTransfer(receipt.collector, EncodeBundle(&Bundle{Root: root, Replies: []Reply{reply}}))
}

// sendReceipts sends the receipts that wait for a vote.
func (t *Tree) sendReceipts(now time.Duration, root int) {
	for _, receipt := range t.peers[root].deferred {
		t.queueTransfer(root, EncodeReceipt(receipt.sequence, now-receipt.arrivedAt, receipt.source))
	}
	t.peers[root].deferred = t.peers[root].deferred[:0]
}

// repeatReply follows a repair, from source, of a block whose reply has gone to a collector. The root counts that route as failed.
func (t *Tree) repeatReply(root int, sequence uint64, source int) {
	peer := &t.peers[root]
	if index := slices.IndexFunc(peer.sentReplies, func(reply Reply) bool { return reply.Sequence == sequence }); index >= 0 {
		t.queueTransfer(root, EncodeReceipt(sequence, 0, source))
		t.queueTransfer(root, peer.sentReplies[index].Vote)
		peer.sentReplies = slices.Delete(peer.sentReplies, index, index+1)
	}
}

// findCollector returns the member that gets member's reply to envelope: the root's child above it, or the root.
func (t *Tree) findCollector(envelope *Envelope, member int) int {
	collector := envelope.Root
	for depth := 1; t.usesCollectors && envelope.DefersReceipt && depth < t.shape.Depth; depth++ {
		if index := slices.IndexFunc(envelope.Routes, func(route Route) bool { return route.Member == member }); index >= 0 {
			member = envelope.Routes[index].Parent
			collector = member
		}
	}
	return collector
}

// handleBundle returns the replies for this member that are authentic and new. So a member has at most one for each message.
func (t *Tree) handleBundle(now time.Duration, from int, bundle *Bundle) (replies []Reply) {
	if bundle.Root != t.self {
		if len(bundle.Replies) == 1 && bundle.Replies[0].Member == from {
			t.collector.addReply(now, bundle.Root, bundle.Replies[0])
			t.collector.sendBundles(now, t.queueTransfer)
		}
		return nil
	}
	for _, reply := range bundle.Replies {
		member := &t.peers[reply.Member]
		if !member.hasKey() || reply.Sequence > t.sequence || !member.replyWindow.isUnused(reply.Sequence) {
			continue
		}
		if expected := member.computeTag(reply.computeDigest()); hmac.Equal(expected[:], reply.Tag[:]) {
			member.replyWindow.markUsed(reply.Sequence)
			t.repairer.recordReceipt(now, reply.Member, receipt{sequence: reply.Sequence, holdTime: reply.HoldTime, source: reply.Source})
			replies = append(replies, reply)
		}
	}
	return replies
}

package node

import (
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The control budget pays for the broadcast messages that are not bulk, and for the replies to them.
//
// Under a flood by f peers each share is about 1.5/n of a core. A relay sends at most one block in n × 50 µs, so that
// is 75 µs for each block at any n: enough for votes, and too little for a busy sender or a forwarder. A node
// therefore refunds the entries that it puts in a block, and the replies that it asks for.
const (
	// One peer may use 1/controlShareDivisor of a core, or more below 44 members.
	controlShareDivisor = 12
	// All peers together may use 1/commonControlDivisor of a core.
	commonControlDivisor = 2
	// controlBurst is the time in which an undiluted share repays the greatest debt that does not pause a peer.
	controlBurst = time.Second
	// bundledReplyCost is that of a bundle with one reply of the greatest size.
	bundledReplyCost = 2*messageCost + 300*receivedByteCost
)

// unsolicitedByteTime limits the unsolicited messages of all peers together to 2 MB/s. See chargeUnsolicited.
const unsolicitedByteTime = 500 * time.Nanosecond

func newControlBudget(memberCount int) *fairBudget {
	return newFairBudget(memberCount, min(controlShareDivisor, 1+time.Duration(memberCount)/4), commonControlDivisor)
}

func (i *inboxes) chargeControl(peer int, cost time.Duration) {
	i.control.addDebt(i.node.counter.Read(), peer, cost)
}

func (i *inboxes) exceedsControlBudget(peer int, burst time.Duration) bool {
	return i.control.getDebt(i.node.counter.Read(), peer) > burst/i.control.peerDivisor
}

// chargeUnsolicited charges the size of data if it failed with err, is a submission that this node does not
// relay, or is an exposed member's block. Other side relays' blocks are exempt, since faulty senders could
// fill them and so pause an honest member's votes.
func (i *inboxes) chargeUnsolicited(peer int, data []byte, err error) {
	kind := wire.Kind(data[0])
	if kind == wire.KindCertificate && errors.Is(err, evidence.ErrInvalidSignature) {
		// An honest relay sends a certificate before it verifies the votes.
		return
	}
	if err != nil || kind == wire.KindSubmit && !i.node.driver.state.Load().isServing ||
		kind == wire.KindBlock && i.peers[peer].isExposed.Load() {
		i.unsolicited.addDebt(i.node.counter.Read(), peer, time.Duration(len(data))*unsolicitedByteTime)
	}
}

// exceedsUnsolicitedBudget allows two windows, because an honest sender may have one on the way to a replaced relay.
// While this node serves others it holds only for exposed members: a sender that submitted early must not wait.
func (i *inboxes) exceedsUnsolicitedBudget(peer int) bool {
	burst := 2 * time.Duration(i.node.roster.Limits.WindowBytes) * unsolicitedByteTime
	isExempt := i.node.driver.state.Load().isServing && !i.peers[peer].isExposed.Load()
	return !isExempt && i.unsolicited.getDebt(i.node.counter.Read(), peer) > burst
}

// isPaused reports whether peer's next message must wait.
func (i *inboxes) isPaused(peer int) bool {
	return (i.exceedsControlBudget(peer, controlBurst) || i.exceedsUnsolicitedBudget(peer)) && !i.isRelay(peer)
}

// waitWhilePaused makes TCP slow peer down.
func (i *inboxes) waitWhilePaused(peer int) {
	for delay := repayInterval; i.isPaused(peer) && i.ctx.Err() == nil; delay = min(2*delay, controlBurst/2) {
		wait.ForDuration(i.ctx, delay)
	}
}

// refundReplies cancels the cost of replyCount replies that this node has asked peer for.
func (i *inboxes) refundReplies(peer, replyCount int) {
	i.chargeControl(peer, -time.Duration(replyCount)*bundledReplyCost)
}

// refundSubmissions cancels the cost of the entries and links in this node's block.
func (i *inboxes) refundSubmissions(block *wire.Block) {
	refundEntry := func(entry evidence.Entry, size int) {
		const entryOverhead = 512
		if batch, isBatch := entry.(*evidence.Batch); isBatch {
			size += len(batch.Payload)
		}
		i.chargeControl(entry.GetHeader().Sender, -computeReceiveCost(entryOverhead+size)-signatureCost)
	}
	for _, entry := range block.Entries {
		refundEntry(entry, 0)
	}
	for _, link := range block.Links {
		refundEntry(link.Subject, link.Echo.EstimateSize())
	}
}

// isReply reports whether a message of kind answers a short request, and is therefore charged to its receiver.
func isReply(kind wire.Kind) bool {
	return kind == wire.KindAnswer || kind == wire.KindLockReply || kind == wire.KindProgress
}

// chargeReply charges peer for message if it is a reply that peer asked for.
func (i *inboxes) chargeReply(peer int, message []byte) {
	if isReply(wire.Kind(message[0])) {
		i.chargeControl(peer, time.Duration(len(message))*repliedByteCost)
	}
}

// isUnaffordableReply reports whether envelope is a reply to drop. A reply is charged only once it
// is encoded, so its receiver can queue many requests before the first charge slows it down.
func (i *inboxes) isUnaffordableReply(envelope broadcast.Envelope) bool {
	return isReply(envelope.Message.GetKind()) && i.exceedsControlBudget(envelope.To, 2*controlBurst)
}

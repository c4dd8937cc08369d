package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// isReply reports whether a message of kind answers a short request, and is therefore charged to its receiver.
func isReply(kind wire.Kind) bool {
	return kind == wire.KindAnswer || kind == wire.KindLockReply || kind == wire.KindProgress || kind == wire.KindTermCertificate
}

// Path is how a message of the engine leaves.
type Path int

// The paths. WithReceipts stands for dissemination.Tree.SendVote, and ThroughTree for its Broadcast.
const (
	Direct Path = iota
	WithReceipts
	ThroughTree
	Dropped
)

// SelectPath decides on the engine's message for peer, which may be broadcast.AllPeers.
func (c *Controller) SelectPath(now time.Duration, peer int, message wire.Message) Path {
	switch kind := message.GetKind(); {
	case kind == wire.KindVote:
		return WithReceipts
	case kind.IsBroadcast() && peer == broadcast.AllPeers && (!isRelayed(kind) || c.isRelay(c.self)):
		return ThroughTree
	case isReply(kind) && c.control.GetDebt(now, peer) > 2*c.controlBurst:
		// A reply is charged only once it is encoded, so peer can queue many requests before the first charge pauses it.
		return Dropped
	}
	if block, isBlock := message.(*wire.Block); isBlock && !c.admitsSideBlock(now, block) {
		return Dropped
	}
	if push, isSupply := message.(*wire.Supply); isSupply && peer == broadcast.AllPeers && !c.admitsPushToAll(now, push) {
		return Dropped
	}
	return Direct
}

// RecordSent notes that the engine's message, of size bytes, has left for peer, which may be broadcast.AllPeers.
func (c *Controller) RecordSent(now time.Duration, peer int, message wire.Message, size int) {
	c.recordRequest(now, peer, message.GetKind())
	if block, isBlock := message.(*wire.Block); isBlock {
		for _, link := range block.Proposed {
			c.refundEntry(now, link.Subject, nil)
			c.chargeControl(now, link.Ready.Sender, -chainCost)
		}
		for _, lock := range block.Locks {
			c.refundEntry(now, lock.Subject, lock.Certificate)
		}
	} else if message.GetKind() == wire.KindPollSignature {
		c.chargeControl(now, peer, 2*signatureCost)
	} else if isReply(message.GetKind()) && peer != broadcast.AllPeers {
		c.control.Charge(now, peer, time.Duration(size)*repliedByteCost)
		c.chargeBurst(now, peer, time.Duration(size)*receivedByteCost) // Most of repliedByteCost is for bandwidth.
	}
}

// refundEntry takes a certificate or nil.
func (c *Controller) refundEntry(now time.Duration, entry evidence.Entry, certificate *evidence.Certificate) {
	const entryOverhead = 512
	size := entryOverhead
	if certificate != nil {
		size += certificate.EstimateSize()
	}
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		size += len(batch.Payload)
	}
	c.chargeControl(now, entry.GetHeader().Sender, -EstimateCost(size, 1))
}

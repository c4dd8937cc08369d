package node

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// sendOutbox encodes and sends messages until the outbox is empty. The caller has set isSending.
func (d *driver) sendOutbox() {
	var buffer []byte
	for {
		d.mutex.Lock()
		outbox := d.outbox
		d.outbox, d.isSending = nil, len(outbox) > 0
		if d.engine != nil {
			d.node.disperser.setLinks(d.engine.GetLinks())
		}
		d.mutex.Unlock()
		if len(outbox) == 0 {
			return
		}
		sendAll := func() {
			for _, outgoing := range outbox {
				// Sent bytes are immutable, so each message takes the unused end of the buffer.
				const bufferSize = 512
				if buffer = buffer[len(buffer):]; cap(buffer) == 0 {
					buffer = make([]byte, 0, bufferSize)
				}
				buffer = d.node.sendMessage(outgoing.To, outgoing.Message, buffer)
			}
		}
		// Packets bound a relay, so a vote shares one with its receipts and with the submissions beside it.
		isVote := func(outgoing broadcast.Outgoing) bool { return outgoing.Message.GetKind() == wire.KindVote }
		if index := slices.IndexFunc(outbox, isVote); index >= 0 {
			d.node.network.SendTogether(outbox[index].To, sendAll)
		} else {
			sendAll()
		}
	}
}

// sendMessage appends the encoding of message to the empty buffer, sends that, and returns it.
func (n *Node) sendMessage(to int, message wire.Message, buffer []byte) []byte {
	path := queryBudgets(n.inboxes, func(budgets *admission.Controller, now time.Duration) admission.Path {
		return budgets.SelectPath(now, to, message)
	})
	if path == admission.Dropped {
		return buffer
	}
	message, err := n.store.GetOffloadPool().LoadMessage(message)
	if err != nil { // The next snapshot fails too, and the recovery restores the lock from the log.
		n.logger.Error("a message with locks is not sent", "error", err)
		return buffer
	}
	if block, isBlock := message.(*wire.Block); isBlock {
		n.verifier.ExpectVotes(block.Digest)
	}
	if buffer = wire.Append(buffer, message); message.GetKind() == wire.KindAnswer {
		buffer = n.closer.wrapAnswer(buffer)
	}
	switch {
	case path == admission.ThroughTree:
		if !n.disperser.tryDisperse(buffer) {
			n.tree.broadcastMessage(buffer)
		}
	case to == broadcast.AllPeers:
		for peer := range n.roster.GetMemberCount() {
			if peer != n.self {
				n.send(peer, buffer)
			}
		}
	case path == admission.WithReceipts:
		n.tree.applyInput(func(tree *dissemination.Tree, now time.Duration) { tree.SendVote(now, to, buffer) })
	case message.GetKind() == wire.KindHeads:
		// One packet is then the pair's announcement, lag poll, ping and heartbeat.
		n.network.SendTogether(to, func() {
			n.timekeeper.PingPeer(to)
			n.send(to, buffer)
		})
	default:
		n.send(to, buffer)
	}
	n.inboxes.updateBudgets(func(budgets *admission.Controller, now time.Duration) {
		budgets.RecordSent(now, to, message, len(buffer))
	})
	return buffer
}

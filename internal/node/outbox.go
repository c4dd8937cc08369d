package node

import (
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// sendOutbox encodes and sends messages until the outbox is empty. The caller has set isSending.
func (d *driver) sendOutbox() {
	var buffer []byte
	for {
		d.mutex.Lock()
		envelopes := d.outbox
		d.outbox, d.isSending = nil, len(envelopes) > 0
		d.mutex.Unlock()
		if len(envelopes) == 0 {
			return
		}
		for _, envelope := range envelopes {
			if d.node.inboxes.isUnaffordableReply(envelope) {
				continue
			}
			// Sent bytes are immutable, so each message takes the unused end of the buffer.
			const bufferSize = 512
			buffer = buffer[len(buffer):]
			if cap(buffer) == 0 {
				buffer = make([]byte, 0, bufferSize)
			}
			buffer = wire.Append(buffer, envelope.Message)
			if !d.node.spreader.trySend(envelope, buffer) {
				d.sendMessage(envelope.To, buffer)
			}
			if block, isBlock := envelope.Message.(*wire.Block); isBlock {
				d.node.inboxes.refundSubmissions(block)
			}
		}
	}
}

func (d *driver) sendMessage(to int, message []byte) {
	node := d.node
	if to != broadcast.AllPeers {
		node.inboxes.chargeReply(to, message)
		node.send(to, message)
		return
	}
	for peer := range node.roster.GetMemberCount() {
		if peer != node.self {
			node.send(peer, message)
		}
	}
}

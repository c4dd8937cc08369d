package node

import (
	"bytes"

	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxBacklogBytes bounds the copies of one peer's messages that wait for its bulk budget.
	maxBacklogBytes = 256 << 10
	// backlogOverhead is the memory that a message in a backlog takes beyond its bytes.
	backlogOverhead = 64
)

// deferMessage adds data to peer's backlog if it cannot be processed now, and reports whether it
// has disposed of data. If data does not fit, it drops a block or a large message, and otherwise waits.
func (i *inboxes) deferMessage(peer int, data []byte) bool {
	inbox := &i.peers[peer]
	inbox.mutex.Lock()
	drained := inbox.drained
	size := len(data) + backlogOverhead
	mustWait := drained != nil || i.getBulkDelay(peer) > 0
	isDeferred := mustWait && inbox.backlogBytes+size <= maxBacklogBytes
	if isDeferred {
		inbox.backlog = append(inbox.backlog, bytes.Clone(data))
		inbox.backlogBytes += size
		if drained == nil {
			inbox.drained = make(chan struct{})
			i.drainers.Go(func() { i.drainBacklog(peer) })
		}
	}
	inbox.mutex.Unlock()
	switch {
	case isDeferred:
		return true
	case !mustWait:
		return false
	case !i.isRelay(peer) && (wire.Kind(data[0]) == wire.KindBlock || i.usesSharedBuffer(data)):
		// Faulty senders can exhaust the budget of an honest side relay, whose votes must not wait for it.
		i.chargeDroppedMessage(peer, data)
		return true
	case drained != nil:
		<-drained
	}
	i.waitForBulkBudget(peer)
	return false
}

func (i *inboxes) chargeDroppedMessage(peer int, data []byte) {
	i.chargeControl(peer, computeReceiveCost(len(data)))
	i.chargeUnsolicited(peer, data, nil)
}

// usesSharedBuffer reports whether data must not wait, because the large messages of all peers would wait for it.
func (i *inboxes) usesSharedBuffer(data []byte) bool {
	return transport.UsesSharedBuffer(i.node.roster, len(data))
}

func (i *inboxes) drainBacklog(peer int) {
	inbox := &i.peers[peer]
	for {
		inbox.mutex.Lock()
		if len(inbox.backlog) == 0 {
			close(inbox.drained)
			inbox.backlog, inbox.drained = nil, nil
			inbox.mutex.Unlock()
			return
		}
		data := inbox.backlog[0]
		inbox.backlog = inbox.backlog[1:]
		inbox.backlogBytes -= len(data) + backlogOverhead
		inbox.mutex.Unlock()
		i.waitForBulkBudget(peer)
		i.logInvalidMessage(peer, i.processBulkMessage(peer, data))
	}
}

// logInvalidMessage logs err, if it is not nil, for a message that the transport cannot attribute to peer.
func (i *inboxes) logInvalidMessage(peer int, err error) {
	if err != nil {
		i.node.logger.Debug("invalid message", "member", i.node.roster.Members[peer].Name, "error", err)
	}
}

// isThrottled reports whether a bulk message of peer would have to wait for its budget.
func (i *inboxes) isThrottled(peer int) bool {
	inbox := &i.peers[peer]
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	return !i.isRelay(peer) && (inbox.drained != nil || i.getBulkDelay(peer) > 0)
}

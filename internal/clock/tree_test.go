package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// treeMessage is a message of package dissemination.
type treeMessage struct {
	data []byte
	// forwarded is the message in an envelope that the sender passes on for another member, or nil.
	forwarded Message
}

func (m *treeMessage) appendEncoding(buffer []byte) []byte { return append(buffer, m.data...) }

func isCopy(message Message) bool {
	wrapped, isWrapped := message.(*treeMessage)
	return isWrapped && wrapped.forwarded != nil
}

func isReceipt(message Message) bool {
	wrapped, isWrapped := message.(*treeMessage)
	return isWrapped && wire.Kind(wrapped.data[0]) == dissemination.KindReceipt
}

// parseMessage parses the copies of one large message once.
func (s *simulation) parseMessage(data []byte) Message {
	const minCachedSize, maxCachedCount = 512, 16
	if message, isCached := s.parsedMessages[string(data)]; isCached {
		return message
	}
	message, err := ParseMessage(s.roster, data)
	if err != nil {
		s.t.Fatalf("a node sent a malformed message: %v", err)
	}
	if len(s.parsedMessages) == maxCachedCount {
		clear(s.parsedMessages)
	}
	if len(data) >= minCachedSize {
		s.parsedMessages[string(data)] = message
	}
	return message
}

func (h *host) updateTreeConnection(peer *host) {
	var connected *Node
	if h != peer && h.isConnected(h, peer) {
		connected = peer.node
	}
	if connected != h.connectedNodes[peer.index] {
		h.connectedNodes[peer.index] = connected
		h.tree.SetReachable(peer.index, connected != nil)
	}
}

// sendOutbox sends the messages of the node and of its tree, in order.
func (h *host) sendOutbox() {
	h.sendTransfers(nil)
	for _, outgoing := range h.node.TakeMessages() {
		switch {
		case outgoing.Peer != ThroughTree:
			h.sendOutput(outgoing.Peer, h.parseMessage(outgoing.Data), len(outgoing.Data))
		case h.sendsDirectly:
			for peer := range h.hosts {
				if peer != h.index {
					h.sendOutput(peer, h.parseMessage(outgoing.Data), len(outgoing.Data))
				}
			}
		default:
			h.tree.Broadcast(h.readCounter(), outgoing.Data)
			h.sendTransfers(nil)
		}
	}
}

func (h *host) sendTransfers(forwarded Message) {
	for _, transfer := range h.tree.TakeTransfers() {
		var message Message = &treeMessage{data: transfer.Data, forwarded: forwarded}
		if !dissemination.IsOwnKind(wire.Kind(transfer.Data[0])) {
			message = h.parseMessage(transfer.Data)
		}
		h.sendOutput(transfer.To, message, len(transfer.Data))
	}
}

// receiveTreeMessage returns the root and the message of a new envelope. Otherwise the message is nil.
func (h *host) receiveTreeMessage(peer int, wrapped *treeMessage, now time.Duration) (root int, message Message) {
	incoming, _ := dissemination.ParseMessage(h.roster, peer, wrapped.data)
	arrival := h.tree.HandleMessage(now, incoming)
	h.tree.SendReceipt(now, arrival)
	if h.sendTransfers(nil); arrival == nil {
		return 0, nil
	}
	message = h.parseMessage(arrival.Message)
	h.tree.Forward(arrival)
	if h.sendTransfers(message); !arrival.IsNew {
		return 0, nil
	}
	return arrival.Root, message
}

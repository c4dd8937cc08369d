package sim

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// processorCosts are the times that the work of the peer layer takes on a host's one processor. The zero value makes all work free.
type processorCosts struct {
	// packetTime is charged to the sender and to the receiver of a packet: the messages that one input causes for one peer.
	packetTime time.Duration
	// byteTime is charged to both for each byte.
	byteTime time.Duration
	// messageTime is charged for each input of the engine, signatureTime for each check, and itemTime for each item of a block.
	messageTime, signatureTime, itemTime time.Duration
}

// processor is the queue of a host's work.
type processor struct {
	// idleAt is when all work so far has ended, and busyTime is its total duration.
	idleAt, busyTime time.Duration
	// lastPacket is the last one that the host has sent.
	lastPacket packet
	// receivedPacketCount and sentByteCount are totals.
	receivedPacketCount, sentByteCount int
}

type packet struct {
	to     int
	sentAt time.Duration
}

// runOnProcessor calls action once the host has done its earlier work, and then worked for cost.
func (h *host) runOnProcessor(cost time.Duration, action func()) {
	if cost == 0 && h.processor.idleAt <= h.elapsed {
		action()
		return
	}
	h.processor.idleAt = max(h.processor.idleAt, h.elapsed) + cost
	h.processor.busyTime += cost
	h.schedule(h.processor.idleAt-h.elapsed, h, action)
}

// computeTransferCost returns the cost of size bytes for member, and whether they start a packet.
func (h *host) computeTransferCost(member, size int) (cost time.Duration, isNewPacket bool) {
	cost, sent := time.Duration(size)*h.network.costs.byteTime, packet{to: member, sentAt: h.elapsed}
	if isNewPacket = sent != h.processor.lastPacket; isNewPacket {
		cost += h.network.costs.packetTime
	}
	h.processor.lastPacket, h.processor.sentByteCount = sent, h.processor.sentByteCount+size
	return cost, isNewPacket
}

// computeMessageCost takes a message for the engine, which has signatureCount signatures.
func (c processorCosts) computeMessageCost(message wire.Message, signatureCount int) time.Duration {
	cost := c.messageTime + time.Duration(signatureCount)*c.signatureTime
	switch message := message.(type) {
	case *wire.Block:
		cost += time.Duration(message.CountItems()) * c.itemTime
	case *wire.Supply:
		cost += time.Duration(len(message.Deliveries)+len(message.Locks)) * c.itemTime
	case *wire.Vote:
		cost += c.signatureTime
	}
	return cost
}

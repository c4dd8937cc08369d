package sim

import (
	"fmt"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// describeEntry returns the kind, sender/incarnation, position and digest prefix of entry.
func describeEntry(entry evidence.Entry) string {
	header := entry.GetHeader()
	name := fmt.Sprintf("%d/%d %x", header.Sender, header.Incarnation, header.Digest[:3])
	switch entry := entry.(type) {
	case *evidence.Opening:
		return fmt.Sprintf("opening(%s after %d %x)", name, entry.Predecessor.Height, entry.Predecessor.Digest[:3])
	case *evidence.Batch:
		return fmt.Sprintf("batch(%s sequences %d..%d)", name, entry.FirstSequence, entry.GetLastSequence())
	case *evidence.Ready:
		return fmt.Sprintf("ready(%s height %d of %x after %x)", name, entry.Height, entry.Subject[:3], entry.Predecessor[:3])
	}
	return name
}

func describeList[T any](elements []T, describe func(T) string) string {
	descriptions := make([]string, len(elements))
	for index, element := range elements {
		descriptions[index] = describe(element)
	}
	return "[" + strings.Join(descriptions, ", ") + "]"
}

func describeDelivery(delivery evidence.Delivery) string {
	return fmt.Sprintf("%s certified %t", describeEntry(delivery.Ready), delivery.Certificate != nil)
}

func describeSummary(summary wire.Summary) string {
	return fmt.Sprintf("{height %d, tips %s, promises %s, %d echo locks}", summary.Height,
		describeList(summary.Tips, func(tip wire.Tip) string { return fmt.Sprintf("%d %x", tip.Height, tip.Digest[:3]) }),
		describeList(summary.Promises, func(opening *evidence.Opening) string { return describeEntry(opening) }), len(summary.EchoLocks))
}

func describeMessage(message wire.Message) string {
	switch message := message.(type) {
	case *wire.Submit:
		return "submit " + describeList(message.Entries, describeEntry)
	case *wire.Block:
		return fmt.Sprintf("block %x %s", message.Digest[:3], describeList(message.Entries, describeEntry))
	case *wire.Term:
		return fmt.Sprintf("request for term %d, complaint %t, omitted %t, %s",
			message.Requested, message.IsComplaint, message.IsOmitted, describeTicket(message.Ticket))
	case *wire.Vote:
		return fmt.Sprintf("vote on %x, rejects %08b", message.BlockDigest[:3], message.Vote.Rejected)
	case *wire.Certificate:
		return fmt.Sprintf("certificate of %x", message.Certificate.BlockDigest[:3])
	case *wire.Comparison:
		return "comparison " + describeList(message.Entries, describeEntry)
	case *wire.Supply:
		return fmt.Sprintf("supply for purpose %d %s", message.Purpose, describeList(message.Deliveries, describeDelivery))
	case *wire.Query:
		return fmt.Sprintf("query %x", message.Nonce[:3])
	case *wire.Answer:
		return fmt.Sprintf("answer %x heights %v locked %s", message.Nonce[:3], message.Heights,
			describeList(message.Locked, func(locked wire.SenderSummary) string {
				return fmt.Sprintf("%d %s", locked.Sender, describeSummary(locked.Summary))
			}))
	case *wire.LockRequest:
		return fmt.Sprintf("lock request for sender %d, tip %x", message.Sender, message.Tip[:3])
	case *wire.LockReply:
		return fmt.Sprintf("lock reply for sender %d %s %s",
			message.Sender, describeSummary(message.Summary), describeList(message.Chain, describeDelivery))
	}
	return fmt.Sprintf("%T %+v", message, message)
}

func describeTicket(ticket *wire.Ticket) string {
	if ticket == nil {
		return "no ticket"
	}
	return fmt.Sprintf("ticket of member %d", ticket.Member)
}

package sim

import (
	"fmt"
	"strings"
	"time"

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
		return fmt.Sprintf("link(%s height %d of %x after %x at %s)",
			name, entry.Height, entry.Subject[:3], entry.Predecessor[:3], describeRound(entry.Time))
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

// describeRound returns round in the unit of the log's first column.
func describeRound(round evidence.Time) string {
	return fmt.Sprintf("%.6f", time.Duration(round-epoch).Seconds())
}

func describeSummary(summary wire.Summary) string {
	return fmt.Sprintf("{height %d, tips %s}", summary.Height, describeList(summary.Tips, func(tip wire.Tip) string {
		return fmt.Sprintf("%d %x in %s", tip.Height, tip.Digest[:3], describeRound(tip.Round))
	}))
}

func describeBlock(block *wire.Block) string {
	description := fmt.Sprintf("block %x of round %s: proposes %s, repeats %s, confirms %s, locks %s",
		block.Digest[:3], describeRound(block.Round),
		describeList(block.Proposed, func(link *evidence.Link) string { return describeEntry(link.Ready) }),
		describeList(block.Repetitions, func(item wire.Repetition) string { return fmt.Sprintf("%d %x", item.Sender, item.Ready[:3]) }),
		describeList(block.Confirmations, func(item wire.Confirmation) string {
			return fmt.Sprintf("%d %x in %s", item.Sender, item.Ready[:3], describeRound(item.Round))
		}), describeList(block.Locks, describeDelivery))
	if block.Previous != nil {
		description += fmt.Sprintf(", after the certificate of %x", block.Previous.BlockDigest[:3])
	}
	return description
}

func describeMessage(message wire.Message) string {
	switch message := message.(type) {
	case *wire.Submit:
		return "submit " + describeList(message.Entries, describeEntry)
	case *wire.Block:
		return describeBlock(message)
	case *wire.Term:
		return fmt.Sprintf("term %d, purpose %d, %s", message.Number, message.Purpose, describeTicket(message.Ticket))
	case *wire.Complaint:
		return fmt.Sprintf("complaint for term %d in slot %d", message.Term, message.Slot)
	case *wire.TermCertificate:
		return fmt.Sprintf("certificate of term %d", message.Term)
	case *wire.Vote:
		return fmt.Sprintf("vote on %x, rejects %08b", message.BlockDigest[:3], message.Vote.Rejected)
	case *wire.Certificate:
		return fmt.Sprintf("certificate of %x", message.Certificate.BlockDigest[:3])
	case *wire.Comparison:
		return "comparison " + describeList(message.Entries, describeEntry)
	case *wire.Supply:
		return fmt.Sprintf("supply for purpose %d %s, locks %s",
			message.Purpose, describeList(message.Deliveries, describeDelivery), describeList(message.Locks, describeDelivery))
	case *wire.Query:
		return fmt.Sprintf("query %x", message.Nonce[:3])
	case *wire.Answer:
		return fmt.Sprintf("answer %x heights %v locked %s", message.Nonce[:3], message.Heights,
			describeList(message.Locked, func(locked wire.SenderSummary) string {
				return fmt.Sprintf("%d %s", locked.Sender, describeSummary(locked.Summary))
			}))
	case *wire.LockRequest:
		return fmt.Sprintf("lock request for sender %d", message.Sender)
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

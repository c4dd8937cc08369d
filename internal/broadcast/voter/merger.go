package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Merger compares a peer's locks with this member's. The Ledger adopts them, by the same rule as any certificate.
type Merger struct{ *State }

// GetFinalHeight returns the height up to which no certificate can replace a link of sender.
func (m Merger) GetFinalHeight(sender int) uint64 {
	if m.member.Roster.IsTwoPhase() {
		return m.GetDeliveredHeight(sender)
	}
	return m.GetHead(sender).Height
}

// Summarize returns what a rejoining peer must merge for sender.
func (m Merger) Summarize(sender int) wire.Summary {
	if m.member.Roster.IsTwoPhase() {
		return m.streams[sender].summarize()
	}
	return wire.Summary{Height: m.GetFinalHeight(sender)}
}

// MergeSummary removes the tips of summary that this member has locked at their round or
// later, or has seen outranked or excluded. It reports whether nothing of summary is missing.
func (m Merger) MergeSummary(summary *wire.SenderSummary) bool {
	stream := m.streams[summary.Sender]
	if summary.Height > m.GetFinalHeight(summary.Sender) {
		return false
	}
	// Stopping at the first missing chain keeps the cost of a pass independent of the number of false tips.
	for len(summary.Tips) > 0 && isTipSettled(stream, summary.Tips[0]) {
		summary.Tips = summary.Tips[1:]
	}
	return len(summary.Tips) == 0
}

// isTipSettled relies on this: a lock at tip's height is either tip or conflicts with it, and its ancestors have at least its round.
func isTipSettled(stream *stream, tip wire.Tip) bool {
	if tip.Height <= stream.delivered.Height {
		return true
	}
	index := stream.getIndex(tip.Height)
	return index < len(stream.locks) && stream.lockStates[index].round >= tip.Round
}

// IsContradicted reports whether links, a verified chain that a peer has locked and that the Ledger
// has absorbed, prove that tip of sender conflicts with a delivered link, or with a lock of its round or a higher one.
func (m Merger) IsContradicted(sender int, tip wire.Tip, links []*evidence.Link) bool {
	stream, digest := m.streams[sender], tip.Digest
	for _, link := range slices.Backward(links) {
		ready := link.Ready
		if ready.Sender != sender || ready.Digest != digest || ready.Height <= stream.delivered.Height {
			continue
		}
		if ready.Height == stream.delivered.Height+1 && ready.Predecessor != stream.delivered.Digest {
			return true
		}
		if index := stream.findRival(ready.Height, digest); index >= 0 && stream.lockStates[index].round >= tip.Round {
			// The lock just above the common ancestors has at least this round.
			return true
		}
		digest = ready.Predecessor
	}
	return false
}

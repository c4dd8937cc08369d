package relay

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// observedBlock has the steps in a block of another group relay, without that relay's own ready entries.
type observedBlock struct {
	receivedAt    time.Duration
	readyEntries  []evidence.Entry
	confirmations []wire.Confirmation
}

func (r *Relay) recordObservedBlock(block *wire.Block) {
	added := observedBlock{receivedAt: r.member.Now.Counter, confirmations: block.Confirmations}
	for _, entry := range block.Entries {
		if _, isReady := entry.(*evidence.Ready); isReady && entry.GetHeader().Sender != block.Header.Relay {
			added.readyEntries = append(added.readyEntries, entry)
		}
	}
	r.observed = [...]observedBlock{r.observed[1], added}
}

// repeatObservedSteps replaces the predecessor's last certificate, which may have reached only some members. A sender
// repeats no ready entry whose certificate it has, and no confirmation at all. It would wait, and blame this relay.
func (r *Relay) repeatObservedSteps() {
	for _, block := range r.observed {
		if r.member.Now.Counter-block.receivedAt >= r.member.Timing.AnswerWindow {
			continue
		}
		for _, entry := range block.readyEntries {
			if _, isHeld := r.findRequiredChain(entry); isHeld {
				r.queue.addEntry(entry)
			}
		}
		for _, confirmation := range block.confirmations {
			if head := r.ports.Chains.GetHead(confirmation.Sender); head.Height > 0 && head.Digest == confirmation.Ready {
				r.queue.addConfirmation(confirmation.Sender)
				r.queue.senders[confirmation.Sender].confirmsDelivered = true
			}
		}
	}
	clear(r.observed[:])
}

package relay

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// observedBlock has the confirmations in a block of another group relay.
type observedBlock struct {
	receivedAt    time.Duration
	confirmations []wire.Confirmation
}

func (r *Relay) recordObservedBlock(block *wire.Block) {
	r.observed = [...]observedBlock{r.observed[1], {receivedAt: r.member.Now.Counter, confirmations: block.Confirmations}}
}

// repeatObservedSteps replaces the predecessor's last certificate, which may have reached only some members.
// A sender that lacks it would wait, and blame this relay.
func (r *Relay) repeatObservedSteps() {
	for _, block := range r.observed {
		if r.member.Now.Counter-block.receivedAt >= r.member.Timing.AnswerWindow {
			continue
		}
		for _, confirmation := range block.confirmations {
			if head := r.ports.Chains.GetHead(confirmation.Sender); head.Height > 0 && head.Digest == confirmation.Ready {
				r.queue.addStep(confirmation.Sender)
				r.queue.senders[confirmation.Sender].observed = &confirmation
			}
		}
	}
	clear(r.observed[:])
}

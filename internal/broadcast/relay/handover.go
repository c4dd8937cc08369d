package relay

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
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

func (r *Relay) isInHandover() bool { return r.isGroupRelay && r.member.Now.Counter < r.handoverUntil }

// markFirstAttempts follows the departure of sent's block.
func (r *Relay) markFirstAttempts(sent *tally) {
	if !r.isInHandover() {
		return
	}
	for index, item := range sent.items {
		sent.items[index].isFirstAttempt = !r.queue.senders[item.sender].hasAttempt
	}
	for _, item := range sent.items {
		r.queue.senders[item.sender].hasAttempt = true
	}
}

// expireFirstAttempts ends the wait for the first attempts that voters have rejected, soon after a quorum has voted. The voters differ
// in the predecessor's certificates, so a retry is more likely to help than further votes. It returns when it is next due.
func (t *tally) expireFirstAttempts() (dueAt time.Duration) {
	isRejected := func(item tallyItem) bool { return item.isFirstAttempt && !item.isExpired && !t.hasQuorum(item) }
	if len(t.votes) < t.member.Roster.GetQuorumSize() || !slices.ContainsFunc(t.items, isRejected) {
		return local.Never
	}
	if dueAt = t.quorumAt + t.getQuorumTime()/4; t.member.Now.Counter < dueAt {
		return dueAt
	}
	for index, item := range t.items {
		t.items[index].isExpired = item.isExpired || isRejected(item)
	}
	t.scheduleCertificate()
	return local.Never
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

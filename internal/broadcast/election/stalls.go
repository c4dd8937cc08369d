package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

const (
	// A stall counts as the group's, and not the relay's, once stalledTermCount terms in a row have
	// ended with one. The faulty members win that many draws and the next with a probability of 1/81.
	stalledTermCount = 3
	// The tolerance applies for toleranceLifetimeCount block lifetimes after such a term, which bounds what a faulty relay
	// gains. One more stall renews it within as many further ones.
	toleranceLifetimeCount = 8
)

// stallHistory learns the stalls that changes of relay have not ended. While f members do not vote, every cycle waits for the
// slowest honest one under any relay. No member can see which voter that is, but all see whether a change has helped.
type stallHistory struct {
	member *local.Member
	// termCount counts the stalled terms, the last of which ended at stalledAt. length is about their longest stall.
	termCount         int
	stalledAt, length time.Duration
	// inherited is the part of the running cycle that has passed in earlier terms. peakCycle is the longest cycle of this term.
	inherited, peakCycle time.Duration
}

func (h *stallHistory) getLifetime() time.Duration {
	return toleranceLifetimeCount * h.member.Roster.Limits.BlockLifetime
}

// getTolerance returns 0, or the time by which a cycle may exceed the usual one.
func (h *stallHistory) getTolerance() time.Duration {
	if h.termCount < stalledTermCount || h.member.Now.Counter-h.stalledAt >= h.getLifetime() {
		return 0
	}
	return min(2*h.length, h.member.Roster.Limits.BlockLifetime/4)
}

func (h *stallHistory) recordCycle(length time.Duration) {
	if h.inherited > 0 {
		h.length, h.inherited = max(h.length, h.inherited+length), 0
	} else {
		h.peakCycle = max(h.peakCycle, length)
	}
}

// finishTerm takes the length of the running cycle, or 0. A term without a comparable stall shows that the earlier relays were the cause.
func (h *stallHistory) finishTerm(isStalled bool, runningTime time.Duration) {
	now, peakCycle := h.member.Now.Counter, max(h.peakCycle, runningTime)
	if now-h.stalledAt >= 2*h.getLifetime() || !isStalled && peakCycle < h.length/2 {
		h.termCount, h.length = 0, 0
	}
	if h.peakCycle = 0; !isStalled {
		h.inherited = 0
		return
	}
	h.inherited += runningTime
	h.termCount, h.stalledAt, h.length = h.termCount+1, now, max(h.length*3/4, peakCycle, h.inherited)
}

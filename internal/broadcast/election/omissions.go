package election

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

// A witness cannot know the state of every voter. In case a faulty sender has found a way to make its own entries
// fail, the complaints of witnesses end one term in each changeInterval, after changeBurst.
const changeInterval, changeBurst = 10 * time.Second, 4

// Over f/2 omitted senders together end further terms: for each sender, one in each senderChangeInterval, after senderChangeBurst.
const senderChangeInterval, senderChangeBurst = time.Minute, 2

// A sender that relays for itself cannot carry bulk data. So one with omitted bulk entries suffices
// for such a further term, once that has lasted for minTermFactor times the limit of a wait.
const minTermFactor = 16

// omissions is what a member knows of a relay that serves only some senders.
type omissions struct {
	// isOmitted is true while this member complains as a sender. isOmissionDeferred is true while that waits for the result of a probe.
	isOmitted, isOmissionDeferred bool
	// hasAskedWitnesses is true from a report of this member that has asked all peers until its entries make progress.
	hasAskedWitnesses bool
	// hasReported is true from its first report until the relay serves this member.
	hasReported bool
	// fallbackAt is when the witnesses should have complained, or local.Never if this member has been served since its report.
	fallbackAt time.Duration
	// hasOmittedSender is true while this member's complaint as a witness waits for changes.
	hasOmittedSender bool
	changes          ratelimit.Bucket
	// omittedSenders are those that this member has reported in this term, within their budgets.
	omittedSenders []int
	// bulkSenders are those of omittedSenders whose entries were bulk data.
	bulkSenders []int
	// senderChanges is indexed by sender. The faulty members can empty changes, but not the budget of an honest sender.
	senderChanges []ratelimit.Bucket
}

func (e *Election) handleLateStep() {
	if e.hasAskedWitnesses {
		e.isOmitted = true
		e.terms.sendComplaint()
	} else {
		e.ReportOmission()
	}
}

// ReportOmission complains on this member's own behalf, and has the witnesses time its entries. It does not
// depend on MayDraw, so that no peer can keep a sender from its fallback. On slow links every member seems to be omitted.
func (e *Election) ReportOmission() {
	member := e.member
	if e.term == 0 || e.IsTermEnding() || !e.ports.CanVote() || member.IsRecovering() {
		return
	}
	if e.isOmissionDeferred = !e.prober.requireResult(); e.isOmissionDeferred {
		return
	}
	e.isOmitted = true
	e.terms.sendComplaint()
	var witnessTime time.Duration
	if member.SpreadTime == 0 {
		allowance, _, maxExcess := e.GetWitnessTimeouts(e.ports.AskWitnesses(e.hasReported), e.monitor.flight.initialRelayedBytes)
		if witnessTime = allowance + maxExcess; !e.hasReported {
			witnessTime += e.monitor.getStepAllowance() + e.monitor.getMaxExcess()
		}
	}
	// Asking all peers costs 2n messages for each late sender, so the first report asks a few, and the next late step all.
	e.hasReported, e.hasAskedWitnesses, e.fallbackAt = true, e.hasReported, min(e.fallbackAt, member.Now.Counter+witnessTime)
}

// WithdrawOmission follows a certificate of the relay for this member.
func (e *Election) WithdrawOmission() { e.hasReported, e.fallbackAt = false, local.Never }

// IsLeftOmitted reports whether the group has kept a relay that omits this member. If the
// relay serves nobody or changes have not helped, the cause may be the network, to which further relays would add load.
func (e *Election) IsLeftOmitted() bool {
	now, timeout := e.member.Now.Counter, 2*e.member.RelayTimeout
	if now-e.monitor.lastCycleAt > timeout || e.member.BackoffCount > 1 {
		timeout += e.member.Roster.Limits.BlockLifetime
	}
	return now-timeout >= e.fallbackAt
}

// GetWitnessedRelay returns the relay, or local.NoMember while this member cannot judge it.
func (e *Election) GetWitnessedRelay() int {
	member := e.member
	if e.relays.Current == member.Self || e.IsTermEnding() || member.SpreadTime > 0 || member.IsRecovering() || !e.terms.mayDraw() {
		return local.NoMember
	}
	return e.relays.Current
}

// GetWitnessTimeouts returns the time that the delivery of entries may take, the usual cycle, and the sum of
// excesses that fails a relay. A block takes only some of a sender's small batches. initialRelayedBytes is
// Load.RelayedBytes at the start of the wait. Their effect is bounded, since a faulty relay can fill its blocks for ever.
func (e *Election) GetWitnessTimeouts(entries []evidence.Entry, initialRelayedBytes int64) (allowance, cycle, maxExcess time.Duration) {
	cycle = e.monitor.getUsualCycle()
	allowance = e.monitor.getStepAllowance() + time.Duration(1+len(entries)/chain.SmallBatchesPerTurn)*cycle
	queueTime := e.monitor.computeQueueTime(flight{size: chain.SumEntrySizes(entries), initialRelayedBytes: initialRelayedBytes})
	allowance += min(queueTime, e.member.Timing.AnswerWindow/4)
	return allowance, cycle, max(e.monitor.getLimit(), e.member.StallTolerance)
}

// ReportOmittedSender follows entries of sender that this member has forwarded, and that are overdue.
func (e *Election) ReportOmittedSender(sender int) {
	available := e.senderChanges[sender].GetAvailable(e.member.Now.Counter, senderChangeBurst*senderChangeInterval)
	if available >= senderChangeInterval && !slices.Contains(e.omittedSenders, sender) {
		e.omittedSenders = append(e.omittedSenders, sender)
	}
	e.hasOmittedSender = true
	e.complainForSenders()
}

// ReportOmittedBulk follows ReportOmittedSender if the entries were bulk data.
func (e *Election) ReportOmittedBulk(sender int) {
	if slices.Contains(e.omittedSenders, sender) && !slices.Contains(e.bulkSenders, sender) {
		e.bulkSenders = append(e.bulkSenders, sender)
	}
	e.complainForSenders()
}

// listPayingSenders returns the senders whose budgets justify a change beyond the common budget, or nil.
func (e *Election) listPayingSenders() []int {
	switch {
	case len(e.omittedSenders) > e.member.Roster.GetFaultBound()/2:
		return e.omittedSenders
	case len(e.bulkSenders) > 0 && e.member.Now.Counter-e.startedAt >= minTermFactor*e.monitor.getLimit():
		return e.bulkSenders[:1]
	}
	return nil
}

func (e *Election) hasChangeBudget() bool {
	return e.changes.GetAvailable(e.member.Now.Counter, changeBurst*changeInterval) >= changeInterval
}

// complainForSenders complains for a whole changeInterval. A relay that delays one sender meets other witnesses with each batch.
func (e *Election) complainForSenders() {
	if e.hasOmittedSender && (e.hasChangeBudget() || e.listPayingSenders() != nil) {
		e.hasOmittedSender, e.terms.complainsUntil = false, e.member.Now.Counter+changeInterval
		e.terms.sendComplaint()
	}
}

// resetOmissions follows the end of a term. It charges a change for which others have complained, unless this member
// has its own cause. The faulty members need only some of the witnesses, so the budgets of all must empty together.
// The senders pay only for the changes beyond that budget.
func (e *Election) resetOmissions(wasFruitless bool) {
	if !e.hasChangeBudget() {
		for _, sender := range e.listPayingSenders() {
			e.senderChanges[sender].Charge(e.member.Now.Counter, senderChangeInterval)
		}
	}
	if e.term != 0 && !e.hasFailed && !e.isOmitted {
		chargeWithinBurst(&e.changes, e.member.Now.Counter, changeInterval, changeBurst)
	}
	if !wasFruitless {
		e.fallbackAt = local.Never
	}
	e.omissions = omissions{fallbackAt: e.fallbackAt, changes: e.changes, senderChanges: e.senderChanges}
}

// chargeWithinBurst takes one of bucket's burst tokens, each of which returns after interval, or what is left.
func chargeWithinBurst(bucket *ratelimit.Bucket, now, interval, burst time.Duration) {
	bucket.Charge(now, min(interval, bucket.GetAvailable(now, burst*interval)))
}

// Package witness finds out at first hand whether the relay omits a sender. Nobody can tell a sender's claim of that from
// a lie. So the sender submits its entries to other members, each of which forwards them to the relay and times their delivery.
package witness

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// A message to the relay costs its sender messageTime, signatureTime for each entry or self-proposal, and byteTime for each
	// byte, times the member count. That is over six times what the relay charges this member if the signatures are cached,
	// and over twice otherwise, so this member stays within its least share there.
	messageTime, signatureTime, byteTime = 112 * time.Microsecond, 48 * time.Microsecond, 32 * time.Nanosecond
	// burstEntryCount is the number of entries for which a sender may be in debt.
	burstEntryCount = 8
	// While the debts of all senders exceed maxBulkDebt, a submission has no bulk data and at most burstEntryCount
	// entries. Above maxBurstDebt, a sender has no burst. The relay would pause a witness for the bursts of f senders.
	maxBulkDebt, maxBurstDebt = time.Second, 4 * time.Second
)

// Chains is this member's view of all senders' chains.
type Chains interface {
	GetDeliveredHead(sender int) evidence.Head
	GetCertified(sender int) []evidence.Delivery
}

// Election has the relay and its timeouts.
type Election interface {
	// GetWitnessedRelay returns the relay, or local.NoMember while this member cannot judge it.
	GetWitnessedRelay() int
	// GetWitnessTimeouts returns the time that the delivery of entries may take, the usual cycle, and the greatest sum of excesses.
	// initialRelayedBytes is Load.RelayedBytes at the start of the wait.
	GetWitnessTimeouts(entries []evidence.Entry, initialRelayedBytes int64) (allowance, cycle, maxExcess time.Duration)
	ReportOmittedSender(sender int)
	// ReportOmittedBulk follows ReportOmittedSender if the entries were bulk data.
	ReportOmittedBulk(sender int)
}

// Ports are the other roles that a Witness uses.
type Ports struct {
	Chains   Chains
	Election Election
	// SelectEchoable returns the first of entries, of one sender, that this member has not locked and would echo for relay.
	SelectEchoable func(relay int, entries []evidence.Entry) []evidence.Entry
	IsExposed      func(member int) bool
}

// wait lasts from the forwarding of entries, which is not empty, to the delivery of the last.
type wait struct {
	sender int
	// Only the first of entries keeps its payload.
	entries    []evidence.Entry
	startedAt  time.Duration
	isRepeated bool
	// initialRelayedBytes is Load.RelayedBytes at the forwarding.
	initialRelayedBytes int64
}

// Witness times the relay on behalf of other senders.
type Witness struct {
	member *local.Member
	ports  Ports
	rates  *ratelimit.FairShare
	// waits has at most one element for each sender.
	waits    []*wait
	deadline time.Duration
	// excesses is indexed by sender. It sums the time by which the waits of this term have exceeded their allowance. Shorter ones repay it.
	excesses []time.Duration
	// selfProposals has, by sender, the one of the highest round that has arrived in this term.
	selfProposals map[int]*wire.SelfProposal
	// reportedRounds has, by sender, the round of the last one that this member has sent the relay.
	reportedRounds map[int]evidence.Time
}

// New returns a Witness without waits.
func New(member *local.Member, ports Ports) *Witness {
	rates := ratelimit.NewFairShare(member.Roster.GetMemberCount(), 1, 1)
	// With a longer interval, all senders would use their shares at once, and then wait for the next repayment.
	rates.RepayInterval = member.Timing.MinCycleTime
	return &Witness{
		member: member, ports: ports, rates: rates, deadline: local.Never,
		excesses:      make([]time.Duration, member.Roster.GetMemberCount()),
		selfProposals: map[int]*wire.SelfProposal{}, reportedRounds: map[int]evidence.Time{},
	}
}

// StartTerm follows each change of the group's relay.
func (w *Witness) StartTerm() {
	w.waits, w.deadline = nil, local.Never
	clear(w.excesses)
	clear(w.selfProposals)
	clear(w.reportedRounds)
}

// HandleSubmit takes sender's own entries, in chain order. It forwards those that an honest relay would have delivered.
func (w *Witness) HandleSubmit(sender int, entries []evidence.Entry) {
	relay := w.ports.Election.GetWitnessedRelay()
	if relay == local.NoMember || relay == sender {
		return
	}
	if entries = w.forwardEntries(relay, sender, w.selectOutstanding(relay, sender, entries)); len(entries) == 0 {
		return
	}
	if !slices.ContainsFunc(w.waits, func(other *wait) bool { return other.sender == sender }) {
		entries = slices.Clone(entries) // The message to the relay has the original.
		for index := 1; index < len(entries); index++ {
			entries[index] = chain.StripPayload(entries[index])
		}
		started := &wait{sender: sender, entries: entries, startedAt: w.member.Now.Counter, initialRelayedBytes: w.member.Load.RelayedBytes}
		w.waits, w.deadline = append(w.waits, started), 0
	}
}

// selectOutstanding returns those of entries that this member has locked or would echo, or nil if it knows a cause of their delay
// besides relay. Voters may differ in the locks that came from another relay.
func (w *Witness) selectOutstanding(relay, sender int, entries []evidence.Entry) (outstanding []evidence.Entry) {
	if w.findSelfProposal(sender) != nil || w.ports.IsExposed(sender) {
		return nil
	}
	locks := w.ports.Chains.GetCertified(sender)
	if len(locks) > 0 && locks[len(locks)-1].Certificate.Relay != relay {
		return nil
	}
	for _, entry := range entries {
		if slices.ContainsFunc(locks, func(lock evidence.Delivery) bool { return lock.Ready.Subject == entry.GetHeader().Digest }) {
			outstanding = append(outstanding, entry)
		}
	}
	return append(outstanding, w.ports.SelectEchoable(relay, entries)...)
}

// forwardEntries sends relay the first of entries that the rate of their sender allows, and returns those.
func (w *Witness) forwardEntries(relay, sender int, entries []evidence.Entry) []evidence.Entry {
	if len(entries) == 0 || !w.isWithinRate(sender) {
		return nil
	}
	if totalDebt := w.rates.GetTotalDebt(); totalDebt > maxBulkDebt && chain.SumEntrySizes(entries) >= chain.BulkBatchSize {
		return nil
	} else if totalDebt > maxBurstDebt {
		entries = entries[:1]
	} else if totalDebt > maxBulkDebt {
		entries = entries[:min(len(entries), burstEntryCount)]
	}
	w.sendEntries(relay, sender, entries)
	return entries
}

func (w *Witness) isWithinRate(sender int) bool {
	debt, memberCount := w.rates.GetDebt(w.member.Now.Counter, sender), time.Duration(w.member.Roster.GetMemberCount())
	return debt == 0 || debt <= burstEntryCount*memberCount*(messageTime+signatureTime) && w.rates.GetTotalDebt() <= maxBurstDebt
}

func (w *Witness) sendEntries(relay, sender int, entries []evidence.Entry) {
	w.sendForSender(relay, sender, &wire.Submit{Entries: entries}, len(entries), chain.SumEntrySizes(entries))
}

// sendForSender is the only path to relay, which charges this member for a message that sender has caused.
func (w *Witness) sendForSender(relay, sender int, message wire.Message, signatureCount int, size int64) {
	cost := messageTime + time.Duration(signatureCount)*signatureTime + time.Duration(size)*byteTime
	w.rates.Charge(w.member.Now.Counter, sender, time.Duration(w.member.Roster.GetMemberCount())*cost)
	w.member.Send(relay, message)
}

func (w *Witness) isDelivered(running *wait) bool {
	return chain.IsObsolete(w.ports.Chains.GetDeliveredHead(running.sender), running.entries[len(running.entries)-1])
}

// ExcusePause removes a time in which this member did not run from its waits.
func (w *Witness) ExcusePause(length time.Duration) {
	for _, running := range w.waits {
		running.startedAt = min(running.startedAt+length, w.member.Now.Counter)
	}
}

// GetDeadline returns when Run is next due.
func (w *Witness) GetDeadline() time.Duration { return w.deadline }

// HandleDelivery follows that of any link.
func (w *Witness) HandleDelivery() {
	if len(w.waits) > 0 {
		w.deadline = 0
	}
}

// Run follows every input.
func (w *Witness) Run() {
	if w.member.Now.Counter < w.deadline {
		return
	}
	relay := w.ports.Election.GetWitnessedRelay()
	w.deadline = local.Never
	w.waits = slices.DeleteFunc(w.waits, func(running *wait) bool { return relay == local.NoMember || w.advanceWait(relay, running) })
}

// advanceWait reports whether running has ended. One cycle before the end of their allowance it forwards the entries once
// more, to which the relay can reply with a self-proposal that it has learned of meanwhile.
func (w *Witness) advanceWait(relay int, running *wait) (hasEnded bool) {
	now, excess := w.member.Now.Counter, &w.excesses[running.sender]
	allowance, cycle, maxExcess := w.ports.Election.GetWitnessTimeouts(running.entries, running.initialRelayedBytes)
	if w.isDelivered(running) {
		*excess = min(max(0, *excess+max(now-running.startedAt-allowance, -cycle)), maxExcess)
		return true
	}
	if !running.isRepeated && now >= running.startedAt+allowance-cycle {
		running.startedAt, running.isRepeated = now-allowance+cycle, true
		w.sendEntries(relay, running.sender, running.entries[:1])
	}
	dueAt := running.startedAt + allowance - cycle
	if running.isRepeated {
		dueAt = running.startedAt + allowance + max(0, maxExcess-*excess)
	}
	if now < dueAt {
		w.deadline = min(w.deadline, dueAt)
	} else if len(w.selectOutstanding(relay, running.sender, running.entries)) > 0 {
		w.ports.Election.ReportOmittedSender(running.sender)
		if chain.SumEntrySizes(running.entries) >= chain.BulkBatchSize {
			w.ports.Election.ReportOmittedBulk(running.sender)
		}
	}
	return now >= dueAt
}

// RecordSelfProposal takes nil, or one from a block of a member that is not the group's relay, or from a peer.
func (w *Witness) RecordSelfProposal(proposal *wire.SelfProposal) {
	if proposal == nil {
		return
	}
	if known := w.selfProposals[proposal.Sender]; known == nil || known.Round < proposal.Round {
		w.selfProposals[proposal.Sender] = proposal
	}
}

// findSelfProposal returns nil unless a voter may still exclude the relay from sender's chain. A block
// can arrive for the voting time after its round, and the exclusion lasts as long.
func (w *Witness) findSelfProposal(sender int) *wire.SelfProposal {
	expiredRound := w.member.Now.Time.Earliest.Add(-2 * w.member.Roster.ComputeVotingTime())
	if known := w.selfProposals[sender]; known != nil && known.Round > expiredRound {
		return known
	}
	return nil
}

// HandleForwarded tells peer, which has forwarded entries of sender to this relay, of a self-proposal that can delay them.
func (w *Witness) HandleForwarded(peer, sender int) {
	if proposal := w.findSelfProposal(sender); proposal != nil {
		w.member.Send(peer, proposal)
	}
}

// HandleBlock follows a block of relay. It tells relay of the self-proposals for which
// this member may reject its items, once in half of the voting time for each sender.
func (w *Witness) HandleBlock(relay int, block *wire.Block) {
	for index := 0; len(w.selfProposals) > 0 && index < block.CountItems(); index++ {
		proposal := w.findSelfProposal(block.GetSender(index))
		if proposal != nil && proposal.Round.Add(-w.member.Roster.ComputeVotingTime()/2) > w.reportedRounds[proposal.Sender] &&
			w.isWithinRate(proposal.Sender) {
			w.reportedRounds[proposal.Sender] = proposal.Round
			w.sendForSender(relay, proposal.Sender, proposal, 1, 0)
		}
	}
}

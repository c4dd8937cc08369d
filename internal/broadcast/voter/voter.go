package voter

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Ports are the other roles that a Voter uses.
type Ports struct {
	// IsVoting reports whether the member has restored its forgotten votes, and is not sealed.
	IsVoting func() bool
	// IsGroupRelay reports whether member relays for all senders.
	IsGroupRelay func(member int) bool
	// HasMissingDependency reports whether block depends on a block or certificate of its relay that has not arrived.
	HasMissingDependency func(block *wire.Block) bool
	// PassVote takes a vote for relay once its locks are on disk.
	PassVote func(relay int, vote *wire.Vote)
}

// Voter applies the voting rules. Package model checks the same rules.
type Voter struct {
	state *State
	ports Ports
	// limits is indexed by sender.
	limits []senderLimits
	// finisherRates pays for the locks of any sender that a peer gets without a privilege.
	finisherRates *ratelimit.FairShare
	// pending are the votes that wait for a sync, a sample or their round, oldest first.
	pending  []*pendingVote
	deadline time.Duration
	// A sender excludes the relay only with a block of a round after handoverEnd.
	handoverEnd evidence.Time
	// needsSample is the result of TakeSampleRequest.
	needsSample bool
	// chain is scratch space.
	chain []*evidence.Link

	// VoteCount counts the votes, and RejectionCount the items that they reject.
	VoteCount, RejectionCount uint64
}

// pendingVote has the time of its block's arrival, and the verdicts on the confirmations.
type pendingVote struct {
	block *wire.Block
	vote  evidence.Vote
	// dueAt is the block's round, or the end of a confirmed link's stamp if that is later.
	// A bulletin that is published after the delivery of another thus has the later interval.
	dueAt evidence.Time
	// deferredUntil is 0 once startVote has run. Until then the block counts as not yet arrived.
	deferredUntil time.Duration
	isSynced      bool
	// awaitsSample is true until the source has given sourceLatest, a bound on the time at the counter value arrivedAt, or has failed to.
	awaitsSample bool
	sourceLatest evidence.Time
	arrivedAt    time.Duration
	// isOfEarlierTerm is true if a term has started since the arrival.
	isOfEarlierTerm bool
}

// NewVoter returns a Voter without pending votes.
func NewVoter(state *State, ports Ports) *Voter {
	return &Voter{
		state: state, ports: ports, limits: make([]senderLimits, len(state.streams)),
		finisherRates: ratelimit.NewFairShare(len(state.streams), 1, 1), deadline: local.Never,
	}
}

// GetUnsyncedBytes returns the approximate size of this member's changes that are not on disk.
func (v *Voter) GetUnsyncedBytes() int64 { return v.state.writes.GetUnsyncedBytes() }

// CanVote reports whether the member may vote on a block of round, now or once that has begun. Every
// vote on a block thus falls within BlockLifetime of every other one.
func (v *Voter) CanVote(round evidence.Time) bool {
	member := v.state.member
	latest, votingTime := member.Now.Time.Latest, member.Roster.ComputeVotingTime()
	return v.ports.IsVoting() && member.Now.HasTime && latest < round.Add(votingTime) && round <= latest.Add(votingTime)
}

// HandleBlock decides on the confirmations of block, if CanVote. The vote leaves once all locks so far are on disk and it
// is due. The echoes are decided only then, so that no relay can block others with a round in the future.
func (v *Voter) HandleBlock(block *wire.Block) {
	for _, link := range block.Proposed {
		v.state.Equivocations.RecordEntry(link.Subject)
	}
	if !v.CanVote(block.Round) {
		return
	}
	member, added := v.state.member, &pendingVote{block: block}
	v.limitPendingVotes(block.Header.Relay)
	v.pending = append(v.pending, added)
	if member.SpreadTime == 0 && v.ports.IsGroupRelay(block.Header.Relay) && v.ports.HasMissingDependency(block) {
		// A rejection would fail every item that the faulty voters also reject. On slow links the wait could outlast the block.
		added.deferredUntil = member.Now.Counter + member.RelayTimeout/2
	} else {
		v.startVote(added)
	}
}

// startVote takes the time of added, and decides on its confirmations.
func (v *Voter) startVote(added *pendingVote) {
	member, block := v.state.member, added.block
	added.vote, added.dueAt, added.deferredUntil = evidence.Vote{Voter: member.Self, Interval: member.Now.Time}, block.Round, 0
	for index, confirmation := range block.Confirmations {
		if !v.acceptsConfirmation(confirmation) {
			v.rejectItem(added, len(block.Proposed)+len(block.Repetitions)+index)
			continue
		}
		stream := v.state.streams[confirmation.Sender]
		for _, lock := range stream.locks[:stream.findLock(confirmation.Ready)+1] {
			added.dueAt = max(added.dueAt, lock.Stamp.Latest)
		}
	}
	if member.Now.IsSourceResponsive {
		added.awaitsSample, added.arrivedAt, v.needsSample = true, member.Now.Counter, true
	}
	v.state.writes.RunAfterSync(func() { added.isSynced = true })
}

// TakeSampleRequest reports whether a vote has begun to wait for HandleSample since the last call.
func (v *Voter) TakeSampleRequest() (needsSample bool) {
	needsSample, v.needsSample = v.needsSample, false
	return needsSample
}

// HandleSample releases the votes on the blocks that had arrived by the counter value requestedAt. After a freeze of more
// than f machines their trusted time is stale, and would certify an early stamp or release. getLatest gives the source's bound, or 0.
func (v *Voter) HandleSample(requestedAt time.Duration, getLatest func(counterValue time.Duration) evidence.Time) {
	for _, pending := range v.pending {
		if pending.awaitsSample && pending.arrivedAt <= requestedAt {
			pending.awaitsSample, pending.sourceLatest = false, getLatest(pending.arrivedAt)
		}
	}
}

// limitPendingVotes makes room for one more vote for relay. A relay that has sent further blocks does not need the oldest.
func (v *Voter) limitPendingVotes(relay int) {
	remainingCount := 0
	if v.ports.IsGroupRelay(relay) {
		remainingCount = maxInFlightCount - 1
	}
	for index, pending := range slices.Backward(v.pending) {
		if pending.block.Header.Relay == relay {
			if remainingCount--; remainingCount < 0 {
				pending.block, v.pending = nil, slices.Delete(v.pending, index, index+1)
				return
			}
		}
	}
}

func (v *Voter) rejectItem(pending *pendingVote, index int) {
	pending.vote.Reject(index)
	v.RejectionCount++
}

// GetDeadline returns when Run is next due.
func (v *Voter) GetDeadline() time.Duration { return v.deadline }

// Run follows every input. It casts the votes that are due.
func (v *Voter) Run() {
	now := v.state.member.Now
	v.deadline = local.Never
	v.pushReplacements()
	v.pending = slices.DeleteFunc(v.pending, func(pending *pendingVote) bool {
		if pending.deferredUntil != 0 {
			if now.Counter < pending.deferredUntil && v.ports.HasMissingDependency(pending.block) {
				v.deadline = min(v.deadline, pending.deferredUntil)
				return false
			}
			if !v.CanVote(pending.block.Round) {
				return true
			}
			v.startVote(pending)
		}
		switch remaining := time.Duration(pending.dueAt - now.Time.Earliest); {
		case !pending.isSynced || pending.awaitsSample:
			return false
		case !v.CanVote(pending.block.Round) || pending.sourceLatest >= pending.block.Round.Add(v.state.member.Roster.ComputeVotingTime()):
		case remaining > 0:
			// The lower bound of trusted time advances more slowly than the counter.
			v.deadline = min(v.deadline, now.Counter+remaining+remaining/256+time.Microsecond)
			return false
		default:
			v.castVote(pending)
		}
		return true
	})
}

func (v *Voter) castVote(pending *pendingVote) {
	member, block := v.state.member, pending.block
	var rivals []evidence.Delivery
	runStart := 0
	for index, link := range block.Proposed {
		if index > 0 && (!pending.vote.Accepts(index-1) || !chain.IsChild(link, block.Proposed[index-1])) {
			runStart = index
		}
		if !v.tryEchoProposed(pending, block.Proposed[runStart:index+1]) {
			v.rejectItem(pending, index)
			rivals = v.appendRivals(rivals, block, link.Ready.Sender)
		}
	}
	for index, repetition := range block.Repetitions {
		if !v.tryEchoAgain(pending, repetition) {
			v.rejectItem(pending, len(block.Proposed)+index)
			rivals = v.appendRivals(rivals, block, repetition.Sender)
		}
	}
	if len(rivals) > 0 {
		member.Send(block.Header.Relay, &wire.Supply{Purpose: wire.PurposePush, Locks: rivals})
	}
	pending.vote.Interval.Latest = max(pending.vote.Interval.Latest, pending.sourceLatest)
	member.Roster.SignVote(block.Digest, &pending.vote, member.Signer)
	v.VoteCount++
	v.ports.PassVote(block.Header.Relay, &wire.Vote{BlockDigest: block.Digest, Vote: pending.vote})
}

// listChain returns the first lockCount locks of stream and then added. The result is valid until the next call.
func (v *Voter) listChain(stream *stream, lockCount int, added ...*evidence.Link) []*evidence.Link {
	clear(v.chain)
	v.chain = append(stream.appendLinks(v.chain[:0], lockCount), added...)
	return v.chain
}

// tryEchoProposed decides on the last of run, a chain of fresh links of which it has echoed the others. The chain must continue from
// a delivered or locked link, and conflict with no lock and with no echo of the same or a higher round.
func (v *Voter) tryEchoProposed(pending *pendingVote, run []*evidence.Link) bool {
	block, link := pending.block, run[len(run)-1]
	stream := v.state.streams[link.Ready.Sender]
	if !v.admitsProposer(pending, stream, link.Ready.Height) || run[0].Ready.Height <= stream.delivered.Height {
		return false
	}
	lockCount := stream.getIndex(run[0].Ready.Height)
	if lockCount > len(stream.locks) || !run[0].Extends(stream.getHead(lockCount)) ||
		stream.findRival(link.Ready.Height, link.Ready.Digest) >= 0 {
		return false
	}
	links := v.listChain(stream, lockCount, run...)
	isRestamp := len(run) == 1 && stream.echoes.hasRival(lockCount, link.Ready.Digest)
	isEchoed := chain.FitsWindow(v.state.member.Roster, links) && !v.isPaused(stream) && stream.echoes.getRivalRound(links) < block.Round &&
		v.admitsEntry(stream, link.Subject, pending.vote.Interval) && (!isRestamp || v.admitsRestamp(block, stream, link.Ready.Height))
	if isEchoed {
		stream.echoes.recordEcho(links, block.Round)
	}
	return isEchoed
}

// tryEchoAgain echoes a locked link in a round after its own. A young or reserved lock needs a privileged proposer.
// No pause applies to an older lock, or the replacements of its descendants would keep it from its delivery.
func (v *Voter) tryEchoAgain(pending *pendingVote, repetition wire.Repetition) bool {
	member, block, stream := v.state.member, pending.block, v.state.streams[repetition.Sender]
	index := stream.findLock(repetition.Ready)
	isPrivileged := v.admitsProposer(pending, stream, stream.delivered.Height+uint64(max(index, 0))+1)
	if index < 0 {
		return stream.isDeliveredHead(repetition.Ready)
	}
	isYoung := stream.isReserved || member.Now.Counter < stream.lockStates[index].lockedAt+member.GetFinishingTimeout()
	links := v.listChain(stream, index+1)
	if isYoung && !isPrivileged && block.Header.Relay != member.Self {
		stream.recordRejectedFinisher(rejectedFinisher{block.Header.Relay, links[index].Ready.Height})
	}
	isAdmitted := !isYoung || isPrivileged && !v.isPaused(stream)
	isEchoed := isAdmitted && block.Round > links[index].Ready.Time && stream.echoes.getRivalRound(links) < block.Round
	if isEchoed {
		stream.echoes.recordEcho(links, block.Round)
	}
	return isEchoed
}

// isPaused holds after the replacement of a lock. Otherwise a proposer could alternate
// two links for ever, and have the rival echoed before each confirmation of the other.
func (v *Voter) isPaused(stream *stream) bool { return v.state.member.Now.Counter < stream.nextEchoAt }

// acceptsConfirmation casts the ready vote: the link is locked at the round or later, the round has not expired, and no
// conflicting link has had an echo since. A forgotten echo precedes every such round. A delivered link has no rival.
func (v *Voter) acceptsConfirmation(confirmation wire.Confirmation) bool {
	member, stream := v.state.member, v.state.streams[confirmation.Sender]
	index := stream.findLock(confirmation.Ready)
	if index < 0 {
		return stream.isDeliveredHead(confirmation.Ready)
	}
	return confirmation.Round <= stream.lockStates[index].round &&
		member.Now.Time.Latest < confirmation.Round.Add(member.Roster.Limits.BlockLifetime) &&
		stream.echoes.getRivalRound(v.listChain(stream, index+1)) < confirmation.Round
}

// BuildConfirmation returns the item for sender's lock at index, and whether this member would accept it in a block of round.
func (v *Voter) BuildConfirmation(sender, index int, round evidence.Time) (confirmation wire.Confirmation, isAcceptable bool) {
	stream := v.state.streams[sender]
	confirmation = wire.Confirmation{Sender: sender, Ready: stream.locks[index].Ready.Digest, Round: stream.lockStates[index].round}
	return confirmation, round < confirmation.Round.Add(v.state.member.Roster.Limits.BlockLifetime) && v.acceptsConfirmation(confirmation)
}

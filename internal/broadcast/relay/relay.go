// Package relay links entries, packs the links and their confirmations into blocks, and votes into certificates.
package relay

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// invalidVotePenalty is how long a relay ignores a voter after an invalid signature.
const invalidVotePenalty = time.Minute

// maxUnsyncedBytes pauses the blocks of a relay whose disk lags, so that the group replaces it. The other voters
// suffice for its certificates. It is twice the limit at which a node pauses its peers' input.
const maxUnsyncedBytes = 64 << 20

// Chains is this member's view of all senders' chains.
type Chains interface {
	GetHead(sender int) evidence.Head
	GetCertified(sender int) []evidence.Delivery
}

// Voter is this member as a voter.
type Voter interface {
	CanVote(round evidence.Time) bool
	CanPropose(sender int) bool
	AdmitsEntry(entry evidence.Entry) bool
	GetUnsyncedBytes() int64
	BuildConfirmation(sender, index int, round evidence.Time) (confirmation wire.Confirmation, isAcceptable bool)
}

// Ports are the other roles that a Relay uses.
type Ports struct {
	Chains Chains
	Voter  Voter
	// HandleBlock passes this member its own block.
	HandleBlock func(block *wire.Block)
	AbsorbLinks func(links []evidence.Delivery) bool
	// ReleaseStream applies the certificate of sender that a handover has deferred.
	ReleaseStream func(sender int)
	IsExposed     func(member int) bool
}

// Relay is this member as a builder of blocks: for all senders while it is the group's relay, and otherwise for itself.
type Relay struct {
	member *local.Member
	ports  Ports
	// isRetiring is true while the group waits for this relay's last certificate.
	isGroupRelay, isRetiring bool
	// early holds the submissions that arrive while this member is the successor, since others may start its term first.
	queue, early queue
	pacer        pacer
	arrivals     arrivalPredictor
	lateVotes    lateVotes
	// idleUntil follows a draft in which all queued entries had to wait. Any event that can end their wait resets it.
	idleUntil time.Duration
	// tallies are the blocks that still gather votes, oldest first.
	tallies []*tally
	// ignoredUntil is indexed by voter.
	ignoredUntil []time.Duration
	unverified   []*evidence.Certificate
	// unsent is nil, or the last certificate until it rides on a block.
	unsent   *evidence.Certificate
	deadline time.Duration
	// handoverUntil ends the handover to this relay.
	handoverUntil time.Duration
	// observed are the last two blocks of other group relays, oldest first.
	observed [2]observedBlock
	// postponed are the senders whose retry has exceeded their budget. Their locks are confirmed again at postponedUntil.
	postponed      []int
	postponedUntil time.Duration

	// BlockCount counts the blocks that this member has sent, and MissCount those whose stamps have ended too early.
	BlockCount, MissCount uint64
}

// New returns a Relay that is not the group's.
func New(member *local.Member, ports Ports) *Relay {
	memberCount := member.Roster.GetMemberCount()
	return &Relay{
		member: member, ports: ports, queue: newQueue(member), early: newQueue(member),
		pacer:        pacer{member: member, byteLimit: initialBlockBytes, sideRelayUntil: make([]time.Duration, memberCount)},
		ignoredUntil: make([]time.Duration, memberCount), arrivals: arrivalPredictor{member: member}, deadline: local.Never,
		lateVotes: lateVotes{member: member, timeouts: make([]voteTimeout, memberCount), votedAt: make([]time.Duration, memberCount)},
	}
}

// StartTerm follows each change of the group's relay. The senders submit to the new one, and the blocks in flight finish.
func (r *Relay) StartTerm(isGroupRelay bool) {
	r.pacer.recordChange()
	if isGroupRelay && !r.isGroupRelay {
		r.queue, r.early = r.early, r.queue
		r.pacer.startTerm()
		for _, earlier := range r.tallies {
			earlier.isOfEarlierTerm = true
		}
		for sender := range r.queue.senders {
			r.QueueConfirmation(sender)
			// The predecessor may have had a rival echoed at some voters. A large group lacks the room for two items of each sender.
			r.queue.senders[sender].needsRepetition = r.queue.senders[sender].isStepDue && !r.member.Roster.IsLargeGroup()
		}
		r.handoverUntil = r.member.Now.Counter + r.member.GetHandoverTime()
		r.repeatObservedSteps()
	} else if !isGroupRelay {
		r.queue.discardAll()
		r.postponed = nil
	}
	r.early.discardAll()
	r.isGroupRelay, r.idleUntil = isGroupRelay, 0
}

// SetRetiring keeps the group's relay from starting another block while its term ends.
func (r *Relay) SetRetiring(isRetiring bool) { r.isRetiring = isRetiring && r.isGroupRelay }

// HandleSubmit queues sender's entries. The caller passes another member's only while this one is the relay or the successor.
func (r *Relay) HandleSubmit(sender int, submit *wire.Submit) {
	target := &r.queue
	if !r.isGroupRelay && sender != r.member.Self {
		target = &r.early
	}
	r.idleUntil = 0
	if len(submit.Locks) > 0 && r.isGroupRelay && len(r.ports.Chains.GetCertified(sender)) == 0 && !r.hasOpenProposal(sender) {
		// A repeated confirmation of a delivered link reserves the chain too. It does not fail, so no retry would release that.
		r.ports.ReleaseStream(sender)
	}
	if len(submit.Locks) > 0 && r.ports.AbsorbLinks(submit.Locks) {
		r.queue.senders[sender].needsLocks, r.queue.senders[sender].stepHeight = r.isGroupRelay, 0
	}
	head := r.ports.Chains.GetHead(sender)
	if submit.LockedHeight >= max(1, head.Height) && submit.LockedDigest != head.Digest {
		r.member.Send(sender, &wire.LinkRequest{})
	} else if (len(submit.Locks) > 0 || submit.LockedHeight > 0) && len(r.ports.Chains.GetCertified(sender)) > 0 && !r.hasOpenItem(sender) {
		target.addStep(sender)
	}
	for _, entry := range submit.Entries {
		if target.admitsRepeat(target.repeatRates, entry) {
			target.addEntry(entry)
		}
	}
}

// HandleForwarded queues the entries of sender that a witness has forwarded, and times. Any member can
// forward what it has seen, so only those count that continue sender's chain, and are not in flight.
func (r *Relay) HandleForwarded(sender int, entries []evidence.Entry) {
	locks := chain.UnwrapLinks(r.ports.Chains.GetCertified(sender))
	for _, link := range chain.BuildContinuation(r.member.Roster, r.ports.Chains.GetHead(sender), entries, r.arrivals.getEarliestRound()) {
		if locks = append(locks, link); !r.isGroupRelay || !chain.FitsWindow(r.member.Roster, locks) {
			return
		}
		hasSameSubject := func(other *evidence.Link) bool { return other.Ready.Subject == link.Ready.Subject }
		isProposed := func(open *tally) bool { return slices.ContainsFunc(open.block.Proposed, hasSameSubject) }
		if !r.hasOpenProposal(sender) || !slices.ContainsFunc(r.tallies, isProposed) {
			r.queue.addForwardedEntry(link.Subject)
			r.idleUntil = 0
		}
	}
}

// HandleLocked follows a certificate that has locked link. The voters may lack one that is not this relay's.
// After its own it confirms that link, since a faulty sender can have shown a descendant to this member alone.
func (r *Relay) HandleLocked(link *evidence.Link, certificate *evidence.Certificate) {
	queued := &r.queue.senders[link.Ready.Sender]
	if certificate.Relay == r.member.Self {
		r.QueueLinkConfirmation(link.Ready.Sender, max(queued.stepHeight, link.Ready.Height))
		queued.needsRepetition, queued.hasForeignLock = false, false
		if link.Ready.Time == r.member.Roster.ComputeRound(&certificate.BlockHeader) {
			// The voters accept fresh links again. They reject all descendants of a rejected link, so those are not the sender's fault.
			queued.failedHead = evidence.Head{}
		}
	} else if r.isGroupRelay {
		switch queued.hasForeignLock = true; {
		case r.hasOpenProposal(link.Ready.Sender):
			// A step for this lock would compete with the fresh link, whose outcome queues one.
		case certificate.Relay == link.Ready.Sender && !queued.isStepDue && !r.isInHandover():
			// The sender has excluded this relay, so the voters echo the link again only once it is old. Their lag bounds the wait.
			r.QueueLinkConfirmation(link.Ready.Sender, link.Ready.Height)
			queued.pausedUntil = r.member.Now.Counter + min(r.member.GetFinishingTimeout(), r.member.Roster.ComputeMaxLag()/16)
		default:
			r.QueueConfirmation(link.Ready.Sender)
		}
	}
}

// isOptionalSender reports whether the items of sender are likely to fail by its own doing, so that no other item waits for their votes.
func (r *Relay) isOptionalSender(sender int) bool {
	locks := r.ports.Chains.GetCertified(sender)
	relaysItself := sender != r.member.Self && len(locks) > 0 && locks[len(locks)-1].Certificate.Relay == sender
	return relaysItself || r.ports.IsExposed(sender) || r.queue.isRepeating(sender)
}

// QueueConfirmation has the next block confirm sender's last lock, or echo it again, if there is one.
func (r *Relay) QueueConfirmation(sender int) {
	if len(r.ports.Chains.GetCertified(sender)) > 0 {
		r.queue.addStep(sender)
		r.idleUntil = 0
	}
}

// QueueLinkConfirmation is QueueConfirmation for sender's lock at height, while there is one. The lock is
// overdue, so voters may have echoed a rival since its round, and the block also has it echoed again.
func (r *Relay) QueueLinkConfirmation(sender int, height uint64) {
	r.QueueConfirmation(sender)
	r.queue.senders[sender].stepHeight, r.queue.senders[sender].needsRepetition = height, true
}

// ObserveBlock notes a block of another member, which isFromGroupRelay or relays for itself.
func (r *Relay) ObserveBlock(block *wire.Block, isFromGroupRelay bool) {
	if !isFromGroupRelay {
		r.pacer.sideRelayUntil[block.Header.Relay] = r.member.Now.Counter + sideRelayTime
		return
	}
	r.member.Load.RecordBlock(estimateBlockSize(block))
	r.recordObservedBlock(block)
}

// HandleVote counts the first vote of a voter on a block.
func (r *Relay) HandleVote(message *wire.Vote) {
	r.arrivals.recordVote(message)
	r.lateVotes.recordVote(message)
	voted, voter := r.findTally(message.BlockDigest), message.Vote.Voter
	if voted == nil || voted.hasVoted[voter] || r.member.Now.Counter < r.ignoredUntil[voter] {
		return
	}
	voted.hasVoted[voter], voted.futureVotes = true, append(voted.futureVotes, message.Vote)
	r.countDueVotes(voted)
}

func (r *Relay) countDueVotes(voted *tally) {
	hadQuorum := voted.quorumAt != 0
	if voted.countDueVotes(); !hadQuorum && voted.quorumAt != 0 {
		r.pacer.recordQuorumTime(voted.computeBusyTime(), voted.estimateTransferTime(), estimateBlockSize(voted.block))
	}
}

// TakeUnverified returns and clears the new certificates. The caller verifies each one and calls HandleVerdict.
func (r *Relay) TakeUnverified() []*evidence.Certificate {
	unverified := r.unverified
	r.unverified = nil
	return unverified
}

// HandleVerdict lets certificate leave unless it has invalidVoters, so that an invalid certificate is always its sender's fault.
func (r *Relay) HandleVerdict(certificate *evidence.Certificate, invalidVoters []int) {
	for _, voter := range invalidVoters {
		r.ignoredUntil[voter] = r.member.Now.Counter + invalidVotePenalty
	}
	verified := r.findTally(certificate.BlockDigest)
	if verified == nil {
		return
	}
	if verified.unverifiedCount--; len(invalidVoters) > 0 {
		verified.removeVotes(invalidVoters)
		return
	}
	verified.sentCount++
	r.idleUntil = 0
	r.sendUnsent()
	r.unsent = certificate
}

// GetDeadline returns when Run is next due.
func (r *Relay) GetDeadline() time.Duration { return r.deadline }

// Run follows every input. It issues the certificates that are due, and returns the block that it has sent, or nil.
func (r *Relay) Run() (sent *wire.Block) {
	now := r.member.Now.Counter
	r.runTallies()
	if now >= r.postponedUntil {
		for _, sender := range r.postponed {
			r.QueueConfirmation(sender)
		}
		r.postponed = nil
	}
	if r.computeBlockTime() <= now {
		sent = r.sendBlock()
		r.runTallies()
	}
	blockTime := r.computeBlockTime()
	if blockTime > now+r.member.Timing.MinCycleTime {
		// Otherwise the voters handle the certificate and the block with one wake-up, one batch of signature checks and one sync.
		r.sendUnsent()
	}
	if r.deadline = min(r.deadline, blockTime); len(r.postponed) > 0 {
		r.deadline = min(r.deadline, r.postponedUntil)
	}
	return sent
}

func (r *Relay) sendUnsent() {
	if r.unsent != nil {
		r.member.Send(local.AllPeers, &wire.Certificate{Certificate: r.unsent})
		r.unsent = nil
	}
}

func (r *Relay) computeBlockTime() time.Duration {
	isPaused := r.isRetiring || r.ports.Voter.GetUnsyncedBytes() > maxUnsyncedBytes
	if r.queue.itemCount == 0 || isPaused || !r.ports.Voter.CanVote(r.arrivals.getEarliestRound()) {
		return local.Never
	}
	return max(r.idleUntil, r.pacer.computeBlockTime(r.listInFlight(), &r.queue, r.isGroupRelay))
}

// listInFlight returns the blocks of this term after the last one that has a certificate.
func (r *Relay) listInFlight() []*tally {
	for index, candidate := range slices.Backward(r.tallies) {
		if candidate.sentCount > 0 || candidate.isOfEarlierTerm {
			return r.tallies[index+1:]
		}
	}
	return r.tallies
}

// iterateOpenItems yields the sender of each item that may still get a certificate of this member, and whether it is a fresh link.
func (r *Relay) iterateOpenItems(yield func(sender int, isFresh bool) bool) {
	lostCount := len(r.tallies) - len(r.listInFlight())
	for tallyIndex, open := range r.tallies {
		if open.isOfEarlierTerm || tallyIndex < lostCount && open.quorumAt == 0 {
			continue
		}
		for index, item := range open.items {
			if (!item.isCertified || open.unverifiedCount > 0) && !yield(item.sender, index < len(open.block.Proposed)) {
				return
			}
		}
	}
}

func (r *Relay) hasOpenItem(sender int) bool {
	for open := range r.iterateOpenItems {
		if open == sender {
			return true
		}
	}
	return false
}

func (r *Relay) hasOpenProposal(sender int) bool {
	for open, isFresh := range r.iterateOpenItems {
		if open == sender && isFresh {
			return true
		}
	}
	return false
}

func (r *Relay) findTally(blockDigest evidence.Digest) *tally {
	for _, candidate := range slices.Backward(r.tallies) {
		if candidate.block.Digest == blockDigest {
			return candidate
		}
	}
	return nil
}

// sendBlock sends a block of queued items, unless all of them are obsolete or must wait.
func (r *Relay) sendBlock() *wire.Block {
	member, builder := r.member, newBlockBuilder(r)
	builder.fill(&r.queue)
	block := builder.buildBlock()
	if block == nil {
		if builder.isDeferred {
			r.pacer.waitForSubmissions()
		} else {
			r.idleUntil = member.Now.Counter + member.Timing.TickInterval/4
		}
		return nil
	}
	block.Locks, block.Previous, r.unsent = builder.locks, r.unsent, nil
	member.Send(local.AllPeers, block)
	r.BlockCount++
	if r.pacer.recordBlock(); r.isGroupRelay {
		member.Load.RecordBlock(estimateBlockSize(block))
	}
	r.arrivals.recordBlock(block, estimateBlockSize(block))
	r.tallies = append(r.tallies, newTally(member, block, r.isOptionalSender))
	r.markFirstAttempts(r.tallies[len(r.tallies)-1])
	r.ports.HandleBlock(block)
	return block
}

// runTallies issues the certificates that are due, closes the finished tallies, and sets the deadline for the others.
func (r *Relay) runTallies() {
	now := r.member.Now.Counter
	var closed []*tally
	r.deadline = local.Never
	r.tallies = slices.DeleteFunc(r.tallies, func(open *tally) bool {
		r.countDueVotes(open)
		r.deadline = min(r.deadline, open.expireFirstAttempts())
		if open.certifyAt <= now && !r.isGroupRelay && open.lacksOwnEcho() {
			// The faulty members could complete its votes to a hidden certificate, which would outrank this member's next attempt.
			open.certifyAt = local.Never
			open.closeAt = min(open.closeAt, now+2*open.getQuorumTime())
		} else if open.certifyAt <= now {
			r.lateVotes.recordCertificate(open)
			r.unverified = append(r.unverified, open.buildCertificate())
		}
		switch {
		case open.unverifiedCount > 0 || open.certifyAt != local.Never:
			r.deadline = min(r.deadline, open.certifyAt)
			return false
		case open.closeAt > now:
			r.deadline = min(r.deadline, open.closeAt)
			return false
		case open.quorumAt == 0:
			r.pacer.recordQuorumTime(now-open.sentAt, local.Never, estimateBlockSize(open.block))
			if lost := open.block.Previous; lost != nil {
				// The voters that lack it would reject its confirmations.
				r.member.Send(local.AllPeers, &wire.Certificate{Certificate: lost})
			}
		}
		failed := new(*open)
		closed = append(closed, failed)
		isAwaited := r.lateVotes.splitTally(open, failed)
		if isAwaited {
			r.deadline = min(r.deadline, open.closeAt, open.certifyAt)
		}
		return !isAwaited
	})
	// Their entries count as in flight until they have left tallies.
	for _, failed := range closed {
		r.retryFailedItems(failed)
		r.idleUntil = 0
	}
}

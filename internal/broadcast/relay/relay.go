// Package relay packs entries and confirmations into blocks, and votes into certificates.
package relay

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// invalidVotePenalty is how long a relay ignores a voter after an invalid signature.
const invalidVotePenalty = time.Minute

// Chains is this member's view of all senders' chains.
type Chains interface {
	GetHead(sender int) evidence.Head
	GetCertified(sender int) []evidence.Delivery
	FindChain(sender int, digest evidence.Digest) ([]*evidence.Link, bool)
	AddEntry(entry evidence.Entry) *pool.Candidate
}

// Voter is this member as a voter.
type Voter interface {
	CanVote(expiry evidence.Time) bool
	AcceptEntry(entry evidence.Entry) bool
	CastVote(block *wire.Block, vote evidence.Vote)
}

// Ports are the other roles that a Relay uses.
type Ports struct {
	Chains      Chains
	Voter       Voter
	Pool        *pool.Pool
	AbsorbLinks func(links []evidence.Delivery) bool
	IsExposed   func(member int) bool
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
	// tallies are the blocks that still gather votes, oldest first.
	tallies []*tally
	// hasLinkRequest is indexed by sender. It is true if the last draft has caused a LinkRequest.
	hasLinkRequest []bool
	// ignoredUntil is indexed by voter.
	ignoredUntil []time.Duration
	unverified   []*evidence.Certificate
	// unsent is nil, or the last certificate until it rides on a block.
	unsent   *evidence.Certificate
	deadline time.Duration
	// observed are the last two blocks of other group relays, oldest first.
	observed [2]observedBlock
	// postponed are the senders whose retry has exceeded their budget. Their heads are confirmed again at postponedUntil,
	// since no sender repeats a link that is certified.
	postponed      []int
	postponedUntil time.Duration

	// BlockCount counts the blocks that this member has sent.
	BlockCount uint64
}

// New returns a Relay that is not the group's.
func New(member *local.Member, ports Ports) *Relay {
	memberCount := member.Roster.GetMemberCount()
	return &Relay{
		member: member, ports: ports, queue: newQueue(member), early: newQueue(member),
		pacer:        pacer{member: member, byteLimit: initialBlockBytes, sideRelayUntil: make([]time.Duration, memberCount)},
		ignoredUntil: make([]time.Duration, memberCount), hasLinkRequest: make([]bool, memberCount), deadline: local.Never,
	}
}

// StartTerm follows each change of the group's relay. The senders submit to the new one, and the blocks in flight finish.
func (r *Relay) StartTerm(isGroupRelay bool) {
	if isGroupRelay && !r.isGroupRelay {
		r.queue, r.early = r.early, r.queue
		r.pacer.startTerm()
		for _, earlier := range r.tallies {
			earlier.isOfEarlierTerm = true
		}
		for sender := range r.queue.senders {
			r.QueueConfirmation(sender)
		}
		r.repeatObservedSteps()
	} else if !isGroupRelay {
		r.queue.discardAll()
		r.postponed = nil
	}
	r.early.discardAll()
	r.isGroupRelay = isGroupRelay
}

// SetRetiring keeps the group's relay from starting another block while its term ends.
func (r *Relay) SetRetiring(isRetiring bool) { r.isRetiring = isRetiring && r.isGroupRelay }

// HandleSubmit queues sender's entries. The caller passes another member's only while this one is the relay or the successor.
func (r *Relay) HandleSubmit(sender int, submit *wire.Submit) {
	target := &r.queue
	if !r.isGroupRelay && sender != r.member.Self {
		target = &r.early
	}
	if len(submit.Links) > 0 && target.tryAddLinks(sender, submit.Links) {
		r.ports.AbsorbLinks(submit.Links)
	}
	for _, entry := range submit.Entries {
		known := r.ports.Pool.FindCandidate(entry.GetHeader().Digest)
		if known == nil || !known.IsRelayed ||
			!r.isInFlight(entry) && target.tryChargeRepeat(sender, repeatTime, chain.GetPayloadSize(entry)) {
			target.addEntry(entry)
		}
	}
}

// QueueConfirmation has the next block confirm sender's head, unless that is delivered.
func (r *Relay) QueueConfirmation(sender int) {
	if len(r.ports.Chains.GetCertified(sender)) > 0 {
		r.queue.addConfirmation(sender)
	}
}

// QueueLinkConfirmation is QueueConfirmation for sender's link at height, while that is certified and undelivered.
func (r *Relay) QueueLinkConfirmation(sender int, height uint64) {
	r.QueueConfirmation(sender)
	r.queue.senders[sender].confirmedHeight = height
}

// takeConfirmation returns sender's queued confirmation, unless all its certified links are delivered and none is repeated.
func (r *Relay) takeConfirmation(sender int) (confirmation wire.Confirmation, isDue bool) {
	certified, queued := r.ports.Chains.GetCertified(sender), &r.queue.senders[sender]
	index := slices.IndexFunc(certified, func(link evidence.Delivery) bool { return link.Ready.Height == queued.confirmedHeight })
	isDue = len(certified) > 0 || queued.confirmsDelivered
	if queued.confirmedHeight, queued.confirmsDelivered = 0, false; index < 0 || index == len(certified)-1 {
		return wire.Confirmation{Sender: sender, Ready: r.ports.Chains.GetHead(sender).Digest}, isDue
	}
	r.QueueConfirmation(sender)
	return wire.Confirmation{Sender: sender, Ready: certified[index].Ready.Digest}, true
}

// ObserveBlock notes a block of another member, which isFromGroupRelay or relays for itself.
func (r *Relay) ObserveBlock(block *wire.Block, isFromGroupRelay bool) {
	if !isFromGroupRelay {
		r.pacer.sideRelayUntil[block.Header.Relay] = r.member.Now.Counter + sideRelayTime
		return
	}
	r.pacer.observedBytes = estimateBlockSize(block)
	r.recordObservedBlock(block)
}

// HandleVote counts the first vote of a voter on a block.
func (r *Relay) HandleVote(message *wire.Vote) {
	voted, voter := r.findTally(message.BlockDigest), message.Vote.Voter
	if voted == nil || voted.hasVoted[voter] || r.member.Now.Counter < r.ignoredUntil[voter] {
		return
	}
	hadQuorum := voted.quorumAt != 0
	if voted.addVote(message.Vote); !hadQuorum && voted.quorumAt != 0 {
		r.pacer.recordQuorumTime(voted.quorumAt-voted.sentAt, estimateBlockSize(voted.block))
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

func (r *Relay) computeExpiry() evidence.Time {
	return r.member.Now.Time.Earliest.Add(wire.ComputeVotingTime(r.member.Roster))
}

func (r *Relay) computeBlockTime() time.Duration {
	if r.queue.itemCount == 0 || r.isRetiring || !r.ports.Voter.CanVote(r.computeExpiry()) {
		return local.Never
	}
	return r.pacer.computeBlockTime(r.listInFlight(), r.queue.bytes, r.isGroupRelay)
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

func (r *Relay) isInFlight(entry evidence.Entry) bool {
	return slices.ContainsFunc(r.listInFlight(), func(inFlight *tally) bool {
		return slices.Contains(inFlight.block.Header.Entries, entry.GetHeader().Digest)
	})
}

func (r *Relay) findTally(blockDigest evidence.Digest) *tally {
	for _, candidate := range slices.Backward(r.tallies) {
		if candidate.block.Digest == blockDigest {
			return candidate
		}
	}
	return nil
}

// sendBlock sends a block of queued items. It has only entries that this member accepts,
// so a faulty sender cannot fill blocks with entries that no voter would.
func (r *Relay) sendBlock() *wire.Block {
	member, next := r.member, draft{remainingBytes: r.pacer.byteLimit, accept: r.acceptEntry, isCertified: r.isCertified}
	clear(r.hasLinkRequest)
	next.fill(&r.queue)
	var confirmations []wire.Confirmation
	for _, sender := range next.confirmed {
		if confirmation, isDue := r.takeConfirmation(sender); isDue {
			confirmations = append(confirmations, confirmation)
		}
	}
	if len(next.entries)+len(confirmations) == 0 {
		if next.isDeferred {
			r.pacer.waitForSubmissions()
		}
		return nil
	}
	block := wire.NewBlock(member.Roster, member.Self, r.computeExpiry(), next.entries, confirmations...)
	block.Links, block.Previous, r.unsent = next.links, r.unsent, nil
	member.Send(local.AllPeers, block)
	r.BlockCount++
	r.pacer.recordBlock()
	isOptional := func(sender int) bool { return r.ports.IsExposed(sender) || r.queue.isRepeating(sender) }
	r.tallies = append(r.tallies, newTally(member, block, isOptional))
	r.ports.Voter.CastVote(block, evidence.Vote{})
	return block
}

func (r *Relay) isCertified(entry evidence.Entry) bool {
	pooled := r.ports.Pool.FindCandidate(entry.GetHeader().Digest)
	return pooled != nil && pooled.GetCertificate() != nil
}

// acceptEntry asks the sender for its links, once for each draft, if this member rejects entry for lack of them.
func (r *Relay) acceptEntry(entry evidence.Entry) bool {
	pooled, sender := r.ports.Chains.AddEntry(entry), entry.GetHeader().Sender
	if pooled == nil {
		return false
	}
	if r.ports.Voter.AcceptEntry(entry) {
		pooled.IsRelayed = true
		return true
	}
	if sender == r.member.Self || r.hasLinkRequest[sender] {
		return false
	}
	if _, isHeld := r.findRequiredChain(entry); !isHeld {
		r.hasLinkRequest[sender] = true
		r.member.Send(sender, &wire.LinkRequest{})
	}
	return false
}

// findRequiredChain returns the uncertified links that a voter must hold to accept entry.
func (r *Relay) findRequiredChain(entry evidence.Entry) (links []*evidence.Link, isHeld bool) {
	switch entry := entry.(type) {
	case *evidence.Ready:
		return r.ports.Chains.FindChain(entry.Sender, entry.Digest)
	case *evidence.Opening:
		return r.ports.Chains.FindChain(entry.Sender, entry.Predecessor.Digest)
	}
	return nil, true
}

// runTallies issues the certificates that are due, closes the finished tallies, and sets the deadline for the others.
func (r *Relay) runTallies() {
	now := r.member.Now.Counter
	var closed []*tally
	r.deadline = local.Never
	r.tallies = slices.DeleteFunc(r.tallies, func(open *tally) bool {
		if open.certifyAt <= now {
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
			r.pacer.recordQuorumTime(now-open.sentAt, estimateBlockSize(open.block))
			if lost := open.block.Previous; lost != nil {
				// No peer supplies an echo certificate, so the senders that lack it would wait for their own retries.
				r.member.Send(local.AllPeers, &wire.Certificate{Certificate: lost})
			}
		}
		closed = append(closed, open)
		return true
	})
	// Their entries count as in flight until they have left tallies.
	for _, failed := range closed {
		r.retryFailedItems(failed)
	}
}

// retryFailedItems queues the items of closed that have no certificate again, with the undelivered links of their senders.
// A faulty predecessor may have kept those from some voters.
func (r *Relay) retryFailedItems(closed *tally) {
	var senders []int
	for index, item := range closed.items {
		isRetried := !item.isCertified && r.isGroupRelay && !r.ports.IsExposed(item.sender)
		if isRetried && r.isItemOutstanding(closed.block, index) && !slices.Contains(senders, item.sender) {
			senders = append(senders, item.sender)
		}
	}
	for _, sender := range senders {
		var entries []evidence.Entry
		var required []*evidence.Link
		for index, entry := range closed.block.Entries {
			if closed.items[index].sender == sender && !closed.items[index].isCertified {
				entries = append(entries, entry)
				if links, _ := r.findRequiredChain(entry); len(links) > len(required) && !slices.ContainsFunc(links, durable.IsStripped) {
					required = links
				}
			}
		}
		links := slices.Concat(r.ports.Chains.GetCertified(sender), chain.WrapLinks(required))
		if r.queue.tryAddLinks(sender, links) {
			r.HandleSubmit(sender, &wire.Submit{Entries: entries})
			r.QueueConfirmation(sender)
		} else {
			r.postponeConfirmation(sender)
		}
	}
}

func (r *Relay) postponeConfirmation(sender int) {
	if len(r.postponed) == 0 {
		r.postponedUntil = r.member.Now.Counter + linkTime
	}
	if !slices.Contains(r.postponed, sender) {
		r.postponed = append(r.postponed, sender)
	}
}

// isItemOutstanding reports whether no other certificate has settled the item of block at index.
func (r *Relay) isItemOutstanding(block *wire.Block, index int) bool {
	if index < len(block.Entries) {
		return r.ports.Pool.FindCandidate(block.Header.Entries[index]) != nil
	}
	confirmation := block.Confirmations[index-len(block.Entries)]
	return r.ports.Chains.GetHead(confirmation.Sender).Digest == confirmation.Ready &&
		len(r.ports.Chains.GetCertified(confirmation.Sender)) > 0
}

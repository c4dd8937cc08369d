// Package sender signs this member's batches, ready entries and opening entries, and submits them until they are delivered.
package sender

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Chains is this member's view of its own chain, as a voter.
type Chains interface {
	GetHead(sender int) evidence.Head
	GetCertified(sender int) []evidence.Delivery
	GetPromise(sender int) uint64
	GetLockedChain(sender int) []*evidence.Link
	FindChain(sender int, digest evidence.Digest) ([]*evidence.Link, bool)
	AddEntry(entry evidence.Entry) *pool.Candidate
	AddLink(link *evidence.Link) *pool.Candidate
}

// Election is told how the relay serves this member.
type Election interface {
	// RecordStep ends the wait for one certificate of a small batch, and starts the next if isWaiting.
	RecordStep(isWaiting bool)
	ReportOmission()
	WithdrawOmission()
	IsLeftOmitted() bool
}

// Relay is this member as a relay.
type Relay interface {
	HandleSubmit(sender int, submit *wire.Submit)
	QueueConfirmation(sender int)
}

// Ports are the other roles that a Sender uses.
type Ports struct {
	Chains   Chains
	Election Election
	Relay    Relay
	// BuildOwnLockReply returns this member's state for itself, as a voter.
	BuildOwnLockReply func() *wire.LockReply
}

// proposal is an undelivered batch or opening entry.
type proposal struct {
	subject    evidence.Entry
	proposedAt time.Duration
	// notAfter bounds both the time at which the ready entry is signed and the stamp that it names.
	notAfter evidence.Time
	// relays are those to which subject was submitted. The voters may not have the echo certificates of others.
	relays []int
	// isSubmitted is true if the current relay has been sent the outstanding entry.
	isSubmitted bool
	// echo is the first valid echo certificate, and link exists once the ready entry is signed.
	echo        *evidence.Certificate
	link        *evidence.Link
	isCertified bool
	// isStampLate is true if echo's stamp ends after notAfter.
	isStampLate bool
}

// getOutstandingEntry returns the entry that awaits a certificate, or nil.
func (p *proposal) getOutstandingEntry() evidence.Entry {
	switch {
	case p.echo == nil:
		return p.subject
	case p.link != nil && !p.isCertified:
		return p.link.Ready
	}
	return nil
}

// pipeline is the undelivered part of the current incarnation.
type pipeline struct {
	// opening starts the incarnation. It is nil while there is none.
	opening *evidence.Opening
	// isOpen is true once opening's delivery is on disk.
	isOpen bool
	// links are the uncertified links that the incarnation adopted or signed.
	links []*evidence.Link
	// proposals are in chain order: first the certified ones, and then those with a link.
	proposals    []*proposal
	nextSequence uint64
}

// Sender is this member's own stream.
type Sender struct {
	member *local.Member
	writes *commit.Queue
	ports  Ports
	pipeline
	// orphans are batches of earlier incarnations that are neither certified nor dropped yet.
	orphans []*evidence.Batch
	// withdrawn are the batches that TakeWithdrawn has yet to return.
	withdrawn []*evidence.Batch
	// timed is the proposal whose delivery the election waits for, or nil.
	timed *proposal

	submitter submitter
	opener    opener
	window    window
	leadTime  leadTime
}

// New returns a Sender without an incarnation.
func New(member *local.Member, writes *commit.Queue, ports Ports) *Sender {
	sender := &Sender{member: member, writes: writes, ports: ports, window: newWindow(member), leadTime: leadTime{member: member}}
	sender.submitter = submitter{member: member, ports: ports, pipeline: &sender.pipeline, relay: local.NoMember}
	sender.opener = opener{member: member, chains: ports.Chains, openedAt: member.Now.Counter}
	return sender
}

// GetWindow returns the current limits of Propose.
func (s *Sender) GetWindow() Window {
	if !s.isOpen {
		return Window{}
	}
	if s.opener.isRequired {
		return Window{Incarnation: s.opening.Incarnation}
	}
	limits := s.window.computeLimits(s.opening.Incarnation, s.proposals)
	limits.LeadTime = s.leadTime.getDuration()
	if s.submitter.isHolding() && limits.MinSize == 0 {
		limits.MinSize, limits.IsVoteDue = chain.BulkBatchSize, s.submitter.isVoteDue
	}
	return limits
}

// GetCounts returns the number of repetitions and of opening entries so far.
func (s *Sender) GetCounts() (retryCount, openingCount uint64) {
	return s.submitter.retryCount, s.opener.openingCount
}

// IsFenced reports whether this process signs no opening entry, because a live process with the same key may own the stream.
func (s *Sender) IsFenced() bool { return s.opener.isFenced() }

// GetTakeoverCount returns how many opening entries of other processes with this member's key were certified since the start.
func (s *Sender) GetTakeoverCount() uint64 { return s.opener.takeoverCount }

// SetDuplicateKeyReportCount records how many peers see two live processes with this member's key.
func (s *Sender) SetDuplicateKeyReportCount(reportCount int) { s.opener.setReportCount(reportCount) }

// InheritFence takes over the role of an earlier Sender of this process.
func (s *Sender) InheritFence(isStandby bool, ownedIncarnation uint64) {
	s.opener.isStandby, s.opener.awaitsReports = isStandby, isStandby
	s.opener.isOwner = ownedIncarnation != 0 && s.ports.Chains.GetHead(s.member.Self).Incarnation == ownedIncarnation
}

// Propose signs and submits a batch of payload, which summary describes. It returns nil
// if incarnation or the size does not fit the window. Otherwise TakeWithdrawn returns the
// batch, or a later write has it in either Deliveries or Dropped. notAfter may be NoDeadline.
func (s *Sender) Propose(incarnation uint64, payload []byte, summary evidence.PayloadSummary, notAfter evidence.Time) *evidence.Batch {
	if window := s.GetWindow(); window.Incarnation != incarnation || len(payload) > window.MaxSize {
		return nil
	}
	batch := &evidence.Batch{
		Header:         evidence.Header{Sender: s.member.Self, Incarnation: incarnation},
		Opening:        s.opening.Digest,
		FirstSequence:  s.nextSequence,
		PayloadSummary: summary,
		Payload:        payload,
	}
	s.nextSequence += uint64(summary.Count)
	s.window.recordBatch(int64(len(payload)))
	s.startProposal(batch, notAfter)
	return batch
}

func (s *Sender) startProposal(subject evidence.Entry, notAfter evidence.Time) {
	s.member.Roster.SignEntry(subject, s.member.Signer)
	started := &proposal{subject: subject, proposedAt: s.member.Now.Counter, notAfter: notAfter}
	s.proposals = append(s.proposals, started)
	// Bulk data waits for its turn, and an opening entry may be refused, so neither says anything about the relay.
	if s.timed == nil && s.isOpen && sumFlightBytes(s.proposals) < chain.BulkBatchSize {
		s.timed = started
		s.ports.Election.RecordStep(true)
	}
	s.submitter.submitProposals(false)
}

// SetRelay follows each change of the group's relay.
func (s *Sender) SetRelay(relay int) { s.submitter.setRelay(relay) }

// HandleBlock precedes all other handling of a block of relay.
func (s *Sender) HandleBlock(relay int) {
	if relay == s.submitter.relay {
		s.submitter.submitProposals(false)
		s.submitter.startHolding()
	}
}

// HandleVote precedes the departure of this member's vote for relay.
func (s *Sender) HandleVote(relay int) {
	if relay == s.submitter.relay {
		s.submitter.submitProposals(false)
		s.submitter.isVoteDue = false
	}
}

// HandleIdleRelay follows a certificate of relay that came without a block, or a block that causes no sync.
func (s *Sender) HandleIdleRelay(relay int) {
	if relay == s.submitter.relay {
		s.submitter.submitProposals(false)
		s.submitter.heldUntil = 0
	}
}

// HandleLinkRequest follows a relay's rejection of an entry whose chain it lacks.
func (s *Sender) HandleLinkRequest(relay int) { s.submitter.handleLinkRequest(relay) }

// HandleLockReply examines a voter's state for this member, after a retry has asked for it.
func (s *Sender) HandleLockReply(reply *wire.LockReply) {
	if reply.Sender == s.member.Self && s.submitter.attemptCount > 0 {
		s.opener.handleRefusal(reply, &s.pipeline)
	}
}

// HandleCertificate keeps the first echo certificate of each proposal.
func (s *Sender) HandleCertificate(certificate *evidence.Certificate) {
	for _, pending := range s.proposals {
		if pending.echo == nil && slices.Contains(pending.relays, certificate.Relay) &&
			slices.Contains(certificate.Entries, pending.subject.GetHeader().Digest) {
			if stamp, err := s.member.Roster.ComputeSubjectStamp(certificate, pending.subject); err == nil {
				pending.echo, pending.isStampLate = certificate, stamp.Latest > pending.notAfter
				s.recordStep(pending)
				s.submitter.recordEcho(certificate.Relay)
			}
		}
	}
	s.commitProposals()
}

func (s *Sender) commitProposals() {
	if s.signReadyEntries(); !s.submitter.isHoldingReadyEntries() {
		s.submitter.submitProposals(false)
	}
}

// signReadyEntries signs the only ready entry of each proposal whose predecessors all have theirs,
// which commits the member to it.
func (s *Sender) signReadyEntries() {
	roster, now := s.member.Roster, &s.member.Now
	if now.HasTime {
		s.ExpireBatches(now.Time.Latest)
	}
	for _, pending := range s.proposals {
		if pending.link != nil {
			continue
		}
		if pending.echo == nil || pending.notAfter != NoDeadline && !now.HasTime {
			break
		}
		ready := evidence.NewReady(chain.ComputeHead(s.ports.Chains.GetHead(s.member.Self), s.links), pending.subject, pending.echo)
		roster.SignEntry(ready, s.member.Signer)
		link, err := roster.NewLink(ready, pending.subject, pending.echo)
		if err != nil {
			panic("sender: own link is invalid: " + err.Error())
		}
		pending.link, s.links, pending.isSubmitted = link, append(s.links, link), false
		s.ports.Chains.AddLink(link)
	}
}

// ExpireBatches withdraws all uncommitted batches if one has a deadline at or before through, or a late stamp. Their
// sequences have echo locks, so only a new incarnation can use them. through < NoDeadline, and any such value is safe.
func (s *Sender) ExpireBatches(through evidence.Time) {
	isUncommitted := func(pending *proposal) bool { return pending.link == nil }
	isExpired := func(pending *proposal) bool {
		return isUncommitted(pending) && (pending.notAfter <= through || pending.isStampLate)
	}
	if !slices.ContainsFunc(s.proposals, isExpired) {
		return
	}
	for _, pending := range s.proposals[slices.IndexFunc(s.proposals, isUncommitted):] {
		s.withdrawn = append(s.withdrawn, pending.subject.(*evidence.Batch))
		if pending == s.timed {
			s.finishWait()
		}
	}
	s.proposals, s.opener.isRequired = slices.DeleteFunc(s.proposals, isUncommitted), true
	s.leadTime.recordMiss()
}

// TakeWithdrawn returns, in order, the batches that ExpireBatches has withdrawn since the last call. They
// will never be delivered: only the process that proposed a batch signs a ready entry for it.
func (s *Sender) TakeWithdrawn() (withdrawn []*evidence.Batch) {
	withdrawn, s.withdrawn = s.withdrawn, nil
	return withdrawn
}

// HandleCertified advances past link, a certified link of this member.
func (s *Sender) HandleCertified(link *evidence.Link) {
	s.opener.recordLink(link)
	if len(s.links) > 0 && s.links[0].Ready.Digest == link.Ready.Digest {
		s.links = s.links[1:]
		s.submitter.recordProgress()
	} else {
		s.abandonIncarnation()
	}
	for _, pending := range s.proposals {
		if pending.link != nil && pending.link.Ready.Digest == link.Ready.Digest {
			pending.isCertified = true
			s.recordStep(pending)
		}
	}
	s.orphans = slices.DeleteFunc(s.orphans, func(batch *evidence.Batch) bool { return batch.Digest == link.Ready.Subject })
	if s.submitter.isRelayingItself {
		s.ports.Relay.QueueConfirmation(s.member.Self)
	}
}

// HandleDelivered follows the delivery of any sender's link.
func (s *Sender) HandleDelivered(link *evidence.Link) {
	s.window.groupBytes += chain.GetPayloadSize(link.Subject)
	if len(s.proposals) == 0 || s.proposals[0].subject.GetHeader().Digest != link.Ready.Subject {
		return
	}
	s.window.recordDelivery(s.proposals)
	if s.proposals[0] == s.timed {
		s.finishWait()
	}
	s.proposals = slices.Delete(s.proposals, 0, 1)
	s.submitter.recordProgress()
	if opening := s.opening; link.Ready.Subject == opening.Digest {
		write := s.writes.EditWrite(0)
		write.Dropped, s.orphans = append(write.Dropped, s.orphans...), nil
		s.writes.RunAfterSync(func() { s.isOpen = s.opening == opening })
	}
}

func (s *Sender) recordStep(advanced *proposal) {
	if advanced == s.timed {
		s.ports.Election.RecordStep(true)
	}
}

func (s *Sender) finishWait() {
	s.timed = nil
	s.ports.Election.RecordStep(false)
}

// abandonIncarnation stops signing under the current opening entry. The outcome of its
// batches is known once the next opening entry is delivered.
func (s *Sender) abandonIncarnation() {
	for _, pending := range s.proposals {
		if batch, isBatch := pending.subject.(*evidence.Batch); isBatch && !pending.isCertified {
			s.orphans = append(s.orphans, batch)
		}
	}
	s.pipeline = pipeline{}
	s.finishWait()
}

// Tick requires that the member can vote. It opens a new incarnation if there is none or the current one cannot proceed.
func (s *Sender) Tick() {
	if s.leadTime.tick(); s.isOpen {
		s.window.tick(s.proposals)
	}
	s.commitProposals()
	if s.opening != nil && !s.opener.isRequired && !s.hasStaleBatch() {
		if s.submitter.tick() {
			s.opener.handleRefusal(s.ports.BuildOwnLockReply(), &s.pipeline)
		}
	} else if opening, adopted := s.opener.tryBuildOpening(s.links); opening != nil {
		s.abandonIncarnation()
		s.pipeline = pipeline{opening: opening, links: adopted, nextSequence: opening.Predecessor.LastSequence + 1}
		s.submitter.recordProgress()
		s.startProposal(opening, NoDeadline)
	}
}

// hasStaleBatch reports whether a batch without an echo certificate is too old for a valid stamp.
func (s *Sender) hasStaleBatch() bool {
	for _, pending := range s.proposals {
		if batch, isBatch := pending.subject.(*evidence.Batch); isBatch && pending.echo == nil {
			return s.member.Now.Time.Latest >= batch.MinAccepted.Add(s.member.Roster.Limits.MaxStampWidth)
		}
	}
	return false
}

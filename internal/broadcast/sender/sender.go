// Package sender signs this member's batches and opening entries, and submits them until they are delivered.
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
	version
	proposedAt time.Duration
	// notAfter bounds the stamp of every version of a batch.
	notAfter    evidence.Time
	isCertified bool
}

// version is one signing of a proposal.
type version struct {
	subject  evidence.Entry
	ready    *evidence.Ready
	signedAt evidence.Interval
	// relays are those to which subject was submitted. The voters may not have the echo certificates of others.
	relays []int
	// isSubmitted is true if the current relay has been sent the outstanding entry, or derives it.
	isSubmitted bool
	// isLate is true once a certificate has missed a batch's stamp, and isRefused once a voter has rejected an opening entry.
	isLate, isRefused bool
	// echo is the first valid echo certificate, and link exists once all predecessors have theirs.
	echo *evidence.Certificate
	link *evidence.Link
}

func (p *proposal) getBatch() *evidence.Batch {
	batch, _ := p.subject.(*evidence.Batch)
	return batch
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
	// opening is the last opening entry. It is nil while there is none.
	opening *evidence.Opening
	// isOpen is true once the delivery of the opening entry numbered firstIncarnation is on disk. Renewals change neither.
	isOpen           bool
	firstIncarnation uint64
	// isRenewalDue is true if the batches without a link must be signed again.
	isRenewalDue bool
	// links are the uncertified links that the incarnation adopted or signed.
	links []*evidence.Link
	// proposals are in chain order: first the certified ones, and then those with a link.
	proposals    []*proposal
	nextSequence uint64
	// tip is the ready entry of the last proposal that was signed.
	tip *evidence.Ready
}

// isOpeningOutstanding reports whether the last opening entry lacks an echo certificate.
func (p *pipeline) isOpeningOutstanding() bool {
	return slices.ContainsFunc(p.proposals, func(pending *proposal) bool { return pending.echo == nil && pending.getBatch() == nil })
}

// Sender is this member's own stream.
type Sender struct {
	member *local.Member
	writes *commit.Queue
	ports  Ports
	pipeline
	// orphans are batches of earlier incarnations that are neither certified nor dropped yet.
	orphans []*evidence.Batch
	// timed is the proposal whose delivery the election waits for, or nil.
	timed *proposal
	// isBatchDue is true from a block of the relay until the one small batch that precedes the vote on it.
	isBatchDue bool
	// RenewalCount counts the renewals, and RenewedBulletinCount the bulletins that they signed again.
	RenewalCount, RenewedBulletinCount uint64

	submitter submitter
	opener    opener
	window    window
	stamper   stamper
	leadTime  leadTime
	// expiredThrough is the highest argument of ExpireBatches.
	expiredThrough evidence.Time
}

// New returns a Sender without an incarnation.
func New(member *local.Member, writes *commit.Queue, ports Ports) *Sender {
	sender := &Sender{member: member, writes: writes, ports: ports, window: newWindow(member), stamper: stamper{member: member}}
	sender.leadTime = leadTime{member: member}
	sender.submitter = submitter{member: member, ports: ports, pipeline: &sender.pipeline, relay: local.NoMember}
	sender.opener = opener{member: member, chains: ports.Chains, openedAt: member.Now.Counter}
	return sender
}

// GetWindow returns the current limits of Propose.
func (s *Sender) GetWindow() Window {
	if !s.isOpen {
		return Window{}
	}
	if s.isRenewalDue || s.opener.isRequired {
		return Window{Incarnation: s.firstIncarnation}
	}
	limits := s.window.computeLimits(s.firstIncarnation, s.proposals)
	limits.LeadTime = s.leadTime.getDuration()
	if s.submitter.isHolding() && !s.isBatchDue {
		limits.MinSize = chain.BulkBatchSize
	}
	return limits
}

// GetCounts returns the number of repetitions and of opening entries so far.
func (s *Sender) GetCounts() (retryCount, openingCount uint64) {
	return s.submitter.retryCount, s.opener.openingCount
}

// IsFenced reports whether this process signs no opening entry, because a live process with the same key may own the stream.
func (s *Sender) IsFenced() bool { return s.opener.isFenced() }

// SetDuplicateKeyReportCount records how many peers see two live processes with this member's key.
func (s *Sender) SetDuplicateKeyReportCount(reportCount int) { s.opener.reportCount = reportCount }

// Propose signs and submits a batch of payload, which summary describes. It returns nil
// if incarnation or the size does not fit the window. Otherwise a later write has the
// batch, or a version with the same Root, in either Deliveries or Dropped. notAfter may be NoDeadline.
func (s *Sender) Propose(incarnation uint64, payload []byte, summary evidence.PayloadSummary, notAfter evidence.Time) *evidence.Batch {
	if window := s.GetWindow(); window.Incarnation != incarnation || len(payload) > window.MaxSize {
		return nil
	}
	started := &proposal{proposedAt: s.member.Now.Counter, notAfter: notAfter}
	s.appendBatch(started, evidence.Batch{FirstSequence: s.nextSequence, PayloadSummary: summary, Payload: payload})
	s.nextSequence += uint64(summary.Count)
	s.window.recordBatch(int64(len(payload)))
	s.isBatchDue = false
	// Bulk data waits for its turn, so it says nothing about the relay.
	if s.timed == nil && sumFlightBytes(s.proposals) < chain.BulkBatchSize {
		s.timed = started
		s.ports.Election.RecordStep(true)
	}
	s.submitter.submitProposals(false)
	return started.getBatch()
}

// appendBatch signs the sequences and payload of batch as the successor of the last proposal.
func (s *Sender) appendBatch(pending *proposal, batch evidence.Batch) {
	batch.Header = evidence.Header{Sender: s.member.Self, Incarnation: s.opening.Incarnation}
	batch.Opening, batch.Height, batch.Predecessor = s.opening.Digest, s.tip.Height+1, s.tip.Digest
	batch.Stamp = s.stamper.chooseStamp(&batch, s.member.Now.Counter-pending.proposedAt, pending.notAfter)
	s.appendProposal(pending, &batch)
}

func (s *Sender) appendProposal(pending *proposal, subject evidence.Entry) {
	s.member.Roster.SignEntry(subject, s.member.Signer)
	s.tip = s.member.Roster.DeriveReady(subject)
	pending.version = version{subject: subject, ready: s.tip, signedAt: s.member.Now.Time}
	s.proposals = append(s.proposals, pending)
}

// SetRelay follows each change of the group's relay.
func (s *Sender) SetRelay(relay int) {
	s.isRenewalDue = s.isRenewalDue || slices.ContainsFunc(s.proposals, func(pending *proposal) bool {
		return pending.echo == nil && pending.getBatch() != nil && s.stamper.isUnreachable(pending.getBatch())
	})
	s.submitter.setRelay(relay)
}

// HandleBlock precedes all other handling of a block of relay. The queued bulletins become a batch while the vote's locks are synced.
func (s *Sender) HandleBlock(relay int) {
	if relay == s.submitter.relay {
		s.submitter.startHolding()
		s.isBatchDue = true
	}
}

// HandleVote precedes the departure of this member's vote for relay.
func (s *Sender) HandleVote(relay int) {
	if relay == s.submitter.relay {
		s.isBatchDue = false
	}
}

// HandleIdleRelay follows a certificate of relay that came without a block.
func (s *Sender) HandleIdleRelay(relay int) {
	if relay == s.submitter.relay {
		s.submitter.heldUntil = 0
	}
}

// HandleLinkRequest follows a relay's rejection of an entry whose chain it lacks.
func (s *Sender) HandleLinkRequest(relay int) { s.submitter.handleLinkRequest(relay) }

// HandleLockReply examines a voter's state for this member, after a retry or a refusal has asked for it.
func (s *Sender) HandleLockReply(reply *wire.LockReply) {
	if reply.Sender == s.member.Self && (s.submitter.attemptCount > 0 || s.isOpeningOutstanding()) {
		s.opener.handleRefusal(reply, &s.pipeline)
		s.isRenewalDue = s.isRenewalDue || s.isOpen && s.opener.isRequired
	}
}

// HandleCertificate records the echo certificates of the proposals, and their missed deadlines.
func (s *Sender) HandleCertificate(certificate *evidence.Certificate) {
	for _, pending := range s.proposals {
		if pending.echo == nil && slices.Contains(pending.relays, certificate.Relay) {
			if index := slices.Index(certificate.Entries, pending.ready.Subject); index >= 0 {
				s.handleEcho(pending, certificate, index)
			}
		}
	}
	s.linkProposals()
}

// handleEcho examines the votes of certificate on pending's subject, which is the entry at entryIndex.
func (s *Sender) handleEcho(pending *proposal, certificate *evidence.Certificate, entryIndex int) {
	roster, batch := s.member.Roster, pending.getBatch()
	stamp, err := roster.ComputeStamp(certificate, pending.ready.Subject)
	if err != nil {
		if batch == nil && !pending.isRefused {
			pending.isRefused = s.submitter.askRejectingVoters(certificate, entryIndex)
		}
		return
	}
	if !pending.isLate {
		s.recordStep(pending)
		s.submitter.recordEcho(certificate.Relay)
		if batch != nil {
			s.stamper.recordEcho(batch, pending.signedAt, stamp)
		}
	}
	if _, err := roster.ComputeSubjectStamp(certificate, pending.subject); err != nil {
		pending.isLate, s.isRenewalDue = true, true
		return
	}
	pending.echo, pending.isSubmitted = certificate, certificate.Relay == s.submitter.relay && !s.submitter.isRelayingItself
}

// linkProposals builds the link of each echo-certified proposal whose predecessors all have theirs.
func (s *Sender) linkProposals() {
	for _, pending := range s.proposals {
		if pending.link != nil {
			continue
		}
		if pending.echo == nil {
			break
		}
		link, err := s.member.Roster.NewLink(pending.ready, pending.subject, pending.echo)
		if err != nil {
			panic("sender: own link is invalid: " + err.Error())
		}
		links := append(slices.Clip(s.links), link)
		if !link.Extends(chain.ComputeHead(s.ports.Chains.GetHead(s.member.Self), s.links)) || !chain.FitsWindow(s.member.Roster, links) {
			break
		}
		pending.link, s.links = link, links
		s.ports.Chains.AddLink(link)
	}
	s.submitter.submitProposals(false)
}

// HandleCertified advances past link, a certified link of this member.
func (s *Sender) HandleCertified(link *evidence.Link) {
	s.opener.recordLink(link)
	pending := s.findVersion(link)
	switch {
	case len(s.links) > 0 && s.links[0].Ready.Digest == link.Ready.Digest:
		s.links = s.links[1:]
	case len(s.links) == 0 && pending != nil && pending.ready.Digest == link.Ready.Digest:
		pending.echo, pending.link = link.Echo, link
	case s.isOpen && !s.isForeign(link):
		unlinked := s.adoptLinks([]*evidence.Link{link})
		pending = s.proposals[len(s.proposals)-1]
		s.proposals, s.links, s.isRenewalDue = append(s.proposals, unlinked...), nil, true
	default:
		s.abandonIncarnation()
		pending = nil
	}
	if s.submitter.recordProgress(); pending != nil {
		pending.isCertified = true
		s.recordStep(pending)
	}
	s.orphans = slices.DeleteFunc(s.orphans, func(batch *evidence.Batch) bool { return chain.IsSameProposal(batch, link.Subject) })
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
	if opening := s.opening; !s.isOpen && link.Ready.Subject == opening.Digest {
		write := s.writes.EditWrite(0)
		write.Dropped, s.orphans = append(write.Dropped, s.orphans...), nil
		s.writes.RunAfterSync(func() {
			if s.opening == opening {
				s.isOpen, s.firstIncarnation = true, opening.Incarnation
			}
		})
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
	if s.opening == nil || s.opener.isRequired || s.hasStaleBatch() || s.hasExpiredBatch() {
		s.openIncarnation()
		return
	}
	if s.linkProposals(); s.submitter.tick() {
		s.opener.handleRefusal(s.ports.BuildOwnLockReply(), &s.pipeline)
	}
}

// ExpireBatches gives up the batches without a link if one has a notAfter at or before through. Any member can finish a batch
// that has a timely echo certificate, so their outcome is known only once a quorum has delivered the next opening entry.
func (s *Sender) ExpireBatches(through evidence.Time) {
	s.expiredThrough = max(s.expiredThrough, through)
}

// hasExpiredBatch reports whether a batch without a link has passed its notAfter.
func (s *Sender) hasExpiredBatch() bool {
	return slices.ContainsFunc(s.proposals, func(pending *proposal) bool {
		return pending.link == nil && pending.getBatch() != nil && pending.notAfter <= max(s.expiredThrough, s.member.Now.Time.Latest)
	})
}

// hasStaleBatch reports whether a batch without a link is too old for a valid stamp.
func (s *Sender) hasStaleBatch() bool {
	for _, pending := range s.proposals {
		if batch, isBatch := pending.subject.(*evidence.Batch); isBatch && pending.link == nil {
			return s.member.Now.Time.Latest >= min(batch.MinAccepted, batch.Stamp.Earliest).Add(s.member.Roster.Limits.MaxStampWidth)
		}
	}
	return false
}

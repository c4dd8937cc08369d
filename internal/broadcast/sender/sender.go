// Package sender signs this member's batches and opening entries, and submits them until they are delivered.
package sender

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Chains is this member's view of its own chain, as a voter.
type Chains interface {
	GetHead(sender int) evidence.Head
	GetCertified(sender int) []evidence.Delivery
}

// Election is told how the relay serves this member.
type Election interface {
	// RecordFlight precedes the first step of a batch. size includes the undelivered batches before it.
	RecordFlight(size int64)
	// RecordStep ends the wait for one certificate of a batch, and starts the next if isWaiting.
	RecordStep(isWaiting bool)
	ReportOmission()
	WithdrawOmission()
	IsLeftOmitted() bool
}

// Relay is this member as a relay.
type Relay interface {
	HandleSubmit(sender int, submit *wire.Submit)
}

// Ports are the other roles that a Sender uses.
type Ports struct {
	Chains   Chains
	Election Election
	Relay    Relay
}

// proposal is an undelivered batch or opening entry.
type proposal struct {
	subject    evidence.Entry
	proposedAt time.Duration
	// isSubmitted is true if the current relay has been sent subject.
	isSubmitted bool
	// wasProposed is true once a block has had a link of subject. blockCount counts the relay's blocks since that or the last witnesses.
	wasProposed bool
	blockCount  int
	// wasForwarded is true once subject has ended the entries for a single witness.
	wasForwarded bool
	// wasLocked is true once subject has had a link with an echo certificate.
	wasLocked bool
	// isConfirmed is true while the delivery of subject waits only for the order across senders.
	isConfirmed bool
}

// pipeline is the undelivered part of the current incarnation.
type pipeline struct {
	// opening starts the incarnation. It is nil while there is none.
	opening *evidence.Opening
	// isOpen is true once opening's delivery is on disk.
	isOpen bool
	// proposals are in chain order.
	proposals    []*proposal
	nextSequence uint64
}

// Sender is this member's own stream.
type Sender struct {
	member *local.Member
	writes *commit.Queue
	ports  Ports
	pipeline
	// orphans are batches of earlier incarnations that are neither delivered nor dropped yet.
	orphans []*evidence.Batch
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
	if s.submitter.dependsOnWitness() && len(s.submitter.listUnlocked()) > 0 {
		// A witness forwards few submissions, each of which has all entries that are not locked.
		limits.MinSize = max(limits.MinSize, chain.BulkBatchSize/2)
	}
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

// GetTakeoverCount returns how many opening entries of other processes with this member's key were delivered since the start.
func (s *Sender) GetTakeoverCount() uint64 { return s.opener.takeoverCount }

// SetDuplicateKeyReportCount records how many peers see two live processes with this member's key.
func (s *Sender) SetDuplicateKeyReportCount(reportCount int) { s.opener.setReportCount(reportCount) }

// InheritFence takes over the role of an earlier Sender of this process.
func (s *Sender) InheritFence(isStandby bool, ownedIncarnation uint64) {
	s.opener.isStandby, s.opener.awaitsReports = isStandby, isStandby
	s.opener.isOwner = ownedIncarnation != 0 && s.ports.Chains.GetHead(s.member.Self).Incarnation == ownedIncarnation
}

// Propose signs and submits a batch of payload, which summary describes. It returns nil
// if incarnation or the size does not fit the window. Otherwise a later
// write has it in either Deliveries or Dropped. notAfter may be NoDeadline.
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
	if notAfter != NoDeadline {
		batch.NotAfter = max(notAfter, 1)
	}
	s.nextSequence += uint64(summary.Count)
	s.window.recordBatch(int64(len(payload)))
	s.startProposal(batch)
	return batch
}

func (s *Sender) startProposal(subject evidence.Entry) {
	s.member.Roster.SignEntry(subject, s.member.Signer)
	s.proposals = append(s.proposals, &proposal{subject: subject, proposedAt: s.member.Now.Counter})
	s.startWait()
	s.submitter.submitProposals()
}

// startWait times the last proposal, unless one is timed or all are locked.
// An opening entry may be refused, so it says nothing about the relay.
func (s *Sender) startWait() {
	if s.timed == nil && s.isOpen && len(s.submitter.listUnlocked()) > 0 {
		s.timed = s.proposals[len(s.proposals)-1]
		s.ports.Election.RecordFlight(sumFlightBytes(s.proposals))
		s.ports.Election.RecordStep(true)
	}
}

// SetRelay follows each change of the group's relay.
func (s *Sender) SetRelay(relay int) { s.submitter.setRelay(relay) }

// AskWitnesses submits the oldest undelivered entries to random peers, or to all if asksAll, and returns them.
func (s *Sender) AskWitnesses(asksAll bool) []evidence.Entry {
	return s.submitter.askWitnesses(asksAll)
}

// HandleBlock precedes all other handling of a block of relay, whose fresh links are proposed.
func (s *Sender) HandleBlock(relay int, proposed ...*evidence.Link) {
	if relay == s.submitter.relay {
		s.submitter.submitProposals()
		s.submitter.replaceWitnesses(proposed)
		s.submitter.startHolding()
	}
}

// HandleVote precedes the departure of this member's vote for relay.
func (s *Sender) HandleVote(relay int) {
	if relay == s.submitter.relay {
		s.submitter.submitProposals()
		s.submitter.isVoteDue = false
	}
}

// HandleIdleRelay follows a certificate of relay that came without a block, or a block that causes no sync.
func (s *Sender) HandleIdleRelay(relay int) {
	if relay == s.submitter.relay {
		s.submitter.submitProposals()
		s.submitter.heldUntil = 0
	}
}

// HandleLinkRequest follows a relay's rejection of an entry whose chain it lacks.
func (s *Sender) HandleLinkRequest(relay int) { s.submitter.handleLinkRequest(relay) }

// HandleLocked follows a certificate of relay that has locked link, of this member.
func (s *Sender) HandleLocked(link *evidence.Link, relay int) {
	head := link.GetHead()
	for _, pending := range s.proposals {
		if pending.wasLocked || head.Opening != s.opening.Digest || !chain.IsObsolete(head, pending.subject) {
			continue
		}
		pending.wasLocked = true
		s.recordStep(pending)
		s.submitter.recordEcho(relay)
	}
	s.submitter.forwardEntries()
}

// HandleRelayConfirmation follows a certificate of relay that has confirmed a link of this member.
func (s *Sender) HandleRelayConfirmation(relay int) { s.submitter.recordConfirmation(relay) }

// HandleConfirmed follows the confirmation of a link of this member. Any but a proposal ends the incarnation: an orphan's,
// or that of another process, which shares the opening entry if it is a copy of this one's memory.
func (s *Sender) HandleConfirmed(link *evidence.Link) {
	s.opener.recordLink(link)
	s.submitter.recordProgress()
	s.orphans = slices.DeleteFunc(s.orphans, func(batch *evidence.Batch) bool { return batch.Digest == link.Ready.Subject })
	index := slices.IndexFunc(s.proposals, func(pending *proposal) bool { return pending.subject.GetHeader().Digest == link.Ready.Subject })
	if index >= 0 {
		s.proposals[index].isConfirmed = true
	} else if s.opening != nil {
		s.abandonIncarnation()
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
		if batch, isBatch := pending.subject.(*evidence.Batch); isBatch && !pending.isConfirmed {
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
		s.startWait()
	}
	s.submitter.submitProposals()
	if s.opening == nil || s.opener.isRequired || s.isBlocked() {
		s.opener.isRequired = true
		if opening := s.opener.tryBuildOpening(); opening != nil {
			s.abandonIncarnation()
			s.pipeline = pipeline{opening: opening, nextSequence: opening.Predecessor.LastSequence + 1}
			s.submitter.recordProgress()
			s.startProposal(opening)
		}
	}
	if !s.opener.isFenced() || s.opening != nil {
		s.submitter.tick(s.opener.isRequired)
	}
}

// isBlocked reports whether the next proposal that is not locked can get no link: the chain has left
// the position that its opening entry names, or a batch is past its deadline or too old for a valid stamp.
func (s *Sender) isBlocked() bool {
	head, now := s.ports.Chains.GetHead(s.member.Self), s.member.Now.Time
	if head.Opening != s.opening.Digest {
		// A lock can be outranked, so only a delivery blocks the opening entry.
		return len(s.ports.Chains.GetCertified(s.member.Self)) == 0 && head.Position != s.opening.Predecessor
	}
	for _, pending := range s.proposals {
		batch, isBatch := pending.subject.(*evidence.Batch)
		if !isBatch || chain.IsObsolete(head, batch) {
			continue
		}
		if batch.NotAfter != 0 && now.Latest >= batch.NotAfter {
			s.leadTime.recordMiss()
			return true
		}
		return now.Latest >= batch.MinAccepted.Add(s.member.Roster.Limits.MaxStampWidth)
	}
	return false
}

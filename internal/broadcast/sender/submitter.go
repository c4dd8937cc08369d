package sender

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
	maxRetryInterval = 2 * time.Second
	// freeRetryBytes is the size up to which a repetition cannot congest the network.
	freeRetryBytes = 16 << 10
	// From this attempt on, a sender reports its omission.
	omittedAttemptCount = 2
	// selfRelayLifetimeCount is the number of block lifetimes after which a sender that relays for itself tries the group's relay again.
	selfRelayLifetimeCount = 5
	// Meanwhile it may offer that relay entries once in such a time, after offerBurst. A faulty relay can use each for a delay.
	offerBurst = 8
	// lateWitnessCount random peers get the entries of a first report, and one gets each other submission for some time after that.
	// A faulty relay must serve a sixth of all peers, so candidateWitnessCount get an entry that stays overdue.
	lateWitnessCount, candidateWitnessCount = 2, 6
	// witnessByteTime is the time for each byte and witness after which others may get the same entries.
	witnessByteTime = 125 * time.Nanosecond
)

// submitter hands the outstanding entries to the group's relay, and repeats them while there is no progress. If the
// group keeps a relay that omits this member, it relays them itself instead, for some time, or until that relay serves it or is replaced.
type submitter struct {
	member           *local.Member
	ports            Ports
	pipeline         *pipeline
	relay            int
	isRelayingItself bool
	selfRelayUntil   time.Duration
	// isOfferDue and hasOffered are the state of offerEntries in this period of self-relaying.
	isOfferDue, hasOffered bool
	offerRate              ratelimit.Bucket
	// wasOpening is true if self-relaying began before the incarnation was open. It ends then, since a start delays even an honest relay.
	wasOpening bool
	// attemptCount counts the repetitions since the last progress, and attemptedAt is the time of the later of the two.
	attemptCount int
	attemptedAt  time.Duration
	// Until witnessedUntil, witnesses get each submission. That time quadruples with omissionCount, which counts the reports of this term.
	witnessedUntil, nextWitnessesAt time.Duration
	omissionCount                   int
	// witnesses have got the last overdue entry, and the first gets each submission. nextWitnessesAt is 0 once they have succeeded.
	witnesses []int
	// nextLinksAt is when a relay's next request for links is answered.
	nextLinksAt time.Duration
	retryCount  uint64
	// Until heldUntil, a small batch may wait for a vote for the relay, and share its packet. Packets are a busy relay's scarcest resource.
	heldUntil time.Duration
	// isVoteDue is true from a block of the relay until the vote on it.
	isVoteDue bool
}

func (s *submitter) recordProgress() { s.attemptCount, s.attemptedAt = 0, s.member.Now.Counter }

// recordEcho follows the first echo certificate of a proposal.
func (s *submitter) recordEcho(relay int) {
	s.recordProgress()
	if s.nextWitnessesAt = 0; relay == s.relay {
		s.ports.Election.WithdrawOmission()
		if s.hasOffered {
			s.selfRelayUntil = s.member.Now.Counter
		}
	}
}

// recordConfirmation follows a certificate of relay that has confirmed a link of this member.
func (s *submitter) recordConfirmation(relay int) { s.isOfferDue = s.isOfferDue || relay == s.relay }

func (s *submitter) getSelfRelayTime() time.Duration {
	return selfRelayLifetimeCount * s.member.Roster.Limits.BlockLifetime
}

// offerEntries gives the group's relay the oldest entries too, once it has confirmed a self-relayed link. Its echo certificate then ends
// self-relaying, for which the faulty members can leave one block in 2f+2 cycles. An overloaded honest relay seems to omit senders too.
func (s *submitter) offerEntries() {
	unlocked, interval := s.listUnlocked(), s.getSelfRelayTime()
	if s.isOfferDue && len(unlocked) > 0 && s.offerRate.TryCharge(s.member.Now.Counter, interval, offerBurst*interval) {
		s.isOfferDue, s.hasOffered = false, true
		s.member.Send(s.relay, &wire.Submit{Entries: listOldestEntries(unlocked)})
	}
}

// setRelay only names the last lock. The new relay nearly always has it, and the certificates of all senders take 100 MB at 1,000 members.
func (s *submitter) setRelay(relay int) {
	s.relay, s.isRelayingItself, s.nextLinksAt, s.heldUntil = relay, false, 0, 0
	s.attemptedAt, s.witnessedUntil, s.omissionCount, s.witnesses = s.member.Now.Counter, 0, 0, nil
	var submit wire.Submit
	if head := s.ports.Chains.GetHead(s.member.Self); len(s.ports.Chains.GetCertified(s.member.Self)) > 0 {
		submit.LockedHeight, submit.LockedDigest = head.Height, head.Digest
	}
	s.resubmitEntries(submit)
}

// resubmitProposals submits the locks, and every entry that is not locked, again.
func (s *submitter) resubmitProposals() {
	locks := chain.SelectPrefix(s.ports.Chains.GetCertified(s.member.Self), wire.MaxSupplyBytes/2>>s.member.FruitlessCount)
	s.resubmitEntries(wire.Submit{Locks: slices.Clone(locks)})
}

// resubmitEntries sends submit with every entry that is not locked.
func (s *submitter) resubmitEntries(submit wire.Submit) {
	head := s.ports.Chains.GetHead(s.member.Self)
	for _, pending := range s.pipeline.proposals {
		pending.isSubmitted = head.Opening == s.pipeline.opening.Digest && chain.IsObsolete(head, pending.subject)
	}
	s.sendSubmission(submit)
}

// submitProposals submits the entries that are due.
func (s *submitter) submitProposals() { s.sendSubmission(wire.Submit{}) }

// sendSubmission adds the entries that are due to submit, and sends it unless it is empty.
func (s *submitter) sendSubmission(submit wire.Submit) {
	// While relays get no certificates, the network may be the cause, and all windows at once would congest the next relay too.
	maxBytes := s.member.Roster.Limits.WindowBytes >> (3 * s.member.FruitlessCount)
	for _, pending := range s.pipeline.proposals {
		if maxBytes < 0 {
			break
		}
		if !pending.isSubmitted {
			submit.Entries, pending.isSubmitted = append(submit.Entries, pending.subject), true
		}
		if !pending.wasLocked {
			maxBytes -= chain.GetPayloadSize(pending.subject)
		}
	}
	switch {
	case len(submit.Entries)+len(submit.Locks) == 0 && submit.LockedHeight == 0:
	case s.isRelayingItself || s.relay == s.member.Self:
		s.ports.Relay.HandleSubmit(s.member.Self, new(submit))
	case s.relay != local.NoMember:
		s.member.Send(s.relay, new(submit))
		if len(submit.Entries) > 0 {
			s.forwardEntries()
		}
	}
}

// forwardEntries gives one witness the oldest entries that are not locked, unless one has had them all.
func (s *submitter) forwardEntries() {
	unlocked := s.listUnlocked()
	if len(unlocked) == 0 || !s.isWitnessed() {
		return
	}
	entries, peers := listOldestEntries(unlocked), s.witnesses
	if last := unlocked[len(entries)-1]; !last.wasForwarded {
		if last.wasForwarded = true; len(peers) == 0 {
			peers = s.drawWitnesses(1)
		}
		s.sendToWitnesses(peers[:min(1, len(peers))], entries)
	}
}

// drawWitnesses returns count random peers other than the relay. It may draw one twice.
func (s *submitter) drawWitnesses(count int) (peers []int) {
	for range count {
		if peer, found := s.member.PickPeer(func(peer int) bool { return peer != s.relay }); found {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (s *submitter) sendToWitnesses(peers []int, entries []evidence.Entry) {
	for _, peer := range peers {
		s.member.Send(peer, &wire.Submit{Entries: entries})
	}
}

// listUnlocked returns the proposals from the first that has had no echo certificate.
func (s *submitter) listUnlocked() []*proposal {
	proposals := s.pipeline.proposals
	for len(proposals) > 0 && proposals[0].wasLocked {
		proposals = proposals[1:]
	}
	return proposals
}

func (s *submitter) isWitnessed() bool {
	return s.member.Now.Counter < s.witnessedUntil && s.member.SpreadTime == 0 && !s.isRelayingItself
}

func (s *submitter) dependsOnWitness() bool { return len(s.witnesses) > 0 && s.isWitnessed() }

// replaceWitnesses follows each block of the relay. Once the relay has omitted this member, it gives an overdue entry to other witnesses,
// since the last one may be faulty, or ignored. If they succeed, they are tried in turn. Random ones for each entry would mostly fail,
// and the repetitions would exceed the rates of the few that a faulty relay must serve.
func (s *submitter) replaceWitnesses(proposed []*evidence.Link) {
	const overdueBlockCount, suspicionLifetimeCount = 3, 5
	member, now, unlocked := s.member, s.member.Now.Counter, s.listUnlocked()
	if len(unlocked) == 0 {
		return
	}
	oldest := unlocked[0]
	isOldest := func(link *evidence.Link) bool { return link.Ready.Subject == oldest.subject.GetHeader().Digest }
	if oldest.blockCount++; !oldest.wasProposed && slices.ContainsFunc(proposed, isOldest) {
		oldest.wasProposed, oldest.blockCount, s.nextWitnessesAt = true, 0, 0
	}
	isSuspected := s.omissionCount > 0 && now < s.witnessedUntil+suspicionLifetimeCount*member.Roster.Limits.BlockLifetime
	isOverdue := oldest.blockCount >= overdueBlockCount && now-oldest.proposedAt >= 2*member.CycleTime+member.Distance
	if !isSuspected || !isOverdue || member.SpreadTime > 0 || s.isRelayingItself {
		return
	}
	if s.witnessedUntil = max(s.witnessedUntil, now+member.Timing.AnswerWindow/2); now < s.nextWitnessesAt {
		return
	}
	if len(s.witnesses) > 1 && s.nextWitnessesAt == 0 {
		s.witnesses = s.witnesses[1:]
	} else {
		s.witnesses = s.drawWitnesses(candidateWitnessCount)
	}
	entries := listOldestEntries(unlocked)
	s.sendToWitnesses(s.witnesses, entries)
	oldest.blockCount, s.nextWitnessesAt = 1, now+time.Duration(int64(len(s.witnesses))*chain.SumEntrySizes(entries))*witnessByteTime
}

// listOldestEntries returns the entry of the first of proposals, and those that follow while all are below chain.BulkBatchSize.
func listOldestEntries(proposals []*proposal) (entries []evidence.Entry) {
	var size int64
	for _, pending := range proposals {
		if size += chain.GetPayloadSize(pending.subject); size >= chain.BulkBatchSize && len(entries) > 0 {
			break
		}
		entries = append(entries, pending.subject)
	}
	return entries
}

// askWitnesses submits the oldest entries to random peers or to all, and returns them. A relay that serves this member only
// then would delay every batch, so random witnesses get the next ones too, and each complains if its batch is late.
func (s *submitter) askWitnesses(asksAll bool) []evidence.Entry {
	entries := listOldestEntries(s.pipeline.proposals)
	if len(entries) == 0 || s.isRelayingItself {
		return nil
	}
	s.witnessedUntil = s.member.Now.Counter + local.ComputeBackoff(s.member.RelayTimeout, 2*s.omissionCount, time.Hour)
	s.omissionCount++
	if asksAll {
		s.member.Send(local.AllPeers, &wire.Submit{Entries: entries})
	} else {
		s.sendToWitnesses(s.drawWitnesses(lateWitnessCount), entries)
	}
	return entries
}

// isHolding lets a small batch leave by itself a few times in a cycle while cycles are short, which shows that the relay and
// the voters have processor time for more packets and signatures. A vote after the quorum would make it miss the next block.
func (s *submitter) isHolding() bool {
	const maxBatchesPerCycle = 3
	member, proposals := s.member, s.pipeline.proposals
	hasSpareTime := !member.Roster.IsLargeGroup() && member.CycleTime-member.Distance < member.Timing.TickInterval/2
	isSpaced := len(proposals) == 0 || member.Now.Counter-proposals[len(proposals)-1].proposedAt >= member.CycleTime/maxBatchesPerCycle
	return member.Now.Counter < s.heldUntil && !s.isRelayingItself && (!hasSpareTime || !isSpaced)
}

// startHolding follows a block of the relay, whose certificate or next block is due within a few cycles.
func (s *submitter) startHolding() {
	s.isVoteDue = true
	s.heldUntil = s.member.Now.Counter + min(2*s.member.CycleTime+s.member.Timing.TickInterval, maxGrowthTime)
}

// handleLinkRequest answers once in each timeout, since the answer can be a window of payloads.
func (s *submitter) handleLinkRequest(relay int) {
	if now := s.member.Now.Counter; relay == s.relay && now >= s.nextLinksAt {
		s.nextLinksAt = now + s.member.RelayTimeout
		s.resubmitProposals()
	}
}

// tick repeats the outstanding work if that is due. If isBlocked, that is only the confirmation of the locks.
func (s *submitter) tick(isBlocked bool) {
	member, proposals := s.member, s.pipeline.proposals
	if s.isRelayingItself && (member.Now.Counter >= s.selfRelayUntil || s.wasOpening && s.pipeline.isOpen) {
		s.isRelayingItself = false
		s.resubmitProposals()
		s.ports.Election.WithdrawOmission()
	}
	if len(s.ports.Chains.GetCertified(member.Self)) == 0 && (isBlocked || len(proposals) == 0) {
		s.recordProgress()
		return
	}
	if len(proposals) > 0 {
		s.attemptedAt = max(s.attemptedAt, proposals[0].proposedAt)
	}
	if member.IsYieldingToRound() {
		// The relay pauses too, so this tick does not count towards the next attempt.
		s.attemptedAt = min(s.attemptedAt+member.Timing.TickInterval, member.Now.Counter)
		return
	}
	if !s.isRelayingItself && s.ports.Election.IsLeftOmitted() {
		s.isRelayingItself, s.selfRelayUntil = true, member.Now.Counter+s.getSelfRelayTime()
		s.wasOpening, s.isOfferDue, s.hasOffered = !s.pipeline.isOpen, false, false
		s.repeatProposals()
	}
	if s.isRelayingItself && s.relay != member.Self {
		s.offerEntries()
	}
	// However slow the links are, a block has its certificate or has expired within its lifetime.
	baseDelay := min(3*member.RelayTimeout+2*member.StallTolerance, max(maxRetryInterval, 3*member.Timing.AnswerWindow/2))
	delay := local.ComputeBackoff(baseDelay, s.attemptCount, max(maxRetryInterval, 3*member.RelayTimeout))
	if sumFlightBytes(proposals) > freeRetryBytes {
		delay = max(delay, member.Timing.AnswerWindow/4)
	}
	if member.Now.Counter < max(s.attemptedAt+delay, member.ProbingUntil) {
		return
	}
	s.attemptCount, s.attemptedAt = s.attemptCount+1, member.Now.Counter
	if member.IsRecovering() {
		s.attemptCount = min(s.attemptCount, omittedAttemptCount-1)
	}
	s.retryCount++
	s.repeatProposals()
	if s.attemptCount >= omittedAttemptCount {
		s.ports.Election.ReportOmission()
	}
}

// repeatProposals submits everything again. A member that relays for itself first sends the voters the locks that they may lack.
func (s *submitter) repeatProposals() {
	if locks := s.ports.Chains.GetCertified(s.member.Self); s.isRelayingItself && len(locks) > 0 && s.attemptCount > 0 {
		s.member.Send(local.AllPeers, &wire.Supply{Purpose: wire.PurposePush, Locks: slices.Clone(locks)})
	}
	s.resubmitProposals()
}

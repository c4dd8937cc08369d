package sender

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	maxRetryInterval = 2 * time.Second
	// freeRetryBytes is the size up to which a repetition cannot congest the network.
	freeRetryBytes = 16 << 10
	// From this attempt on, a sender reports its omission, and from the next it asks the voters why they refuse.
	omittedAttemptCount = 2
)

// submitter hands the outstanding entries to the group's relay, and repeats them while there is no progress. If the
// group keeps a relay that omits this member, it also relays them itself, until that relay or the next serves it.
type submitter struct {
	member           *local.Member
	ports            Ports
	pipeline         *pipeline
	relay            int
	isRelayingItself bool
	// attemptCount counts the repetitions since the last progress, and attemptedAt is the time of the later of the two.
	attemptCount int
	attemptedAt  time.Duration
	// nextLinksAt is when a relay's next request for links is answered.
	nextLinksAt time.Duration
	retryCount  uint64
	// Until heldUntil, a small batch is signed only right before a vote for the relay, and shares its packet. Packets are
	// the relay's scarcest resource, and under load one in each cycle reaches the same block as several.
	heldUntil time.Duration
	// isVoteDue is true from a block of the relay until the vote on it.
	isVoteDue bool
}

func (s *submitter) recordProgress() { s.attemptCount, s.attemptedAt = 0, s.member.Now.Counter }

// recordEcho follows the first echo certificate of a proposal.
func (s *submitter) recordEcho(relay int) {
	if s.recordProgress(); relay == s.relay {
		s.isRelayingItself = false
		s.ports.Election.WithdrawOmission()
	}
}

func (s *submitter) setRelay(relay int) {
	s.relay, s.isRelayingItself, s.nextLinksAt, s.heldUntil = relay, false, 0, 0
	s.attemptedAt = s.member.Now.Counter
	s.resubmitProposals(false)
}

// listLinks returns the undelivered links of this member.
func (s *submitter) listLinks() []evidence.Delivery {
	return slices.Concat(s.ports.Chains.GetCertified(s.member.Self), chain.WrapLinks(s.pipeline.links))
}

// resubmitProposals submits every outstanding entry again.
func (s *submitter) resubmitProposals(attachesLinks bool) {
	for _, pending := range s.pipeline.proposals {
		pending.isSubmitted = false
	}
	s.submitProposals(attachesLinks)
}

// submitProposals submits the entries that are due, with the undelivered links if attachesLinks or if they precede an opening
// entry. The entries enter the pool too, so that their certificates find them even if the block does not arrive here.
func (s *submitter) submitProposals(attachesLinks bool) {
	submit, relays := &wire.Submit{}, []int{s.relay}
	if s.isRelayingItself {
		relays = append(relays, s.member.Self)
	}
	// While relays get no certificates, the network may be the cause, and all windows at once would congest the next relay too.
	maxBytes := s.member.Roster.Limits.WindowBytes >> (3 * s.member.FruitlessCount)
	for _, pending := range s.pipeline.proposals {
		entry := pending.getOutstandingEntry()
		if entry == nil || maxBytes < 0 {
			continue
		}
		if maxBytes -= chain.GetPayloadSize(entry); !pending.isSubmitted {
			submit.Entries, pending.isSubmitted = append(submit.Entries, entry), true
			s.ports.Chains.AddEntry(entry)
			pending.relays = slices.Compact(slices.Sorted(slices.Values(append(pending.relays, relays...))))
		}
	}
	if attachesLinks || len(submit.Entries) > 0 && s.hasLinksBelowOpening() {
		submit.Links = chain.SelectPrefix(s.listLinks(), wire.MaxSupplyBytes/2>>s.member.FruitlessCount)
	}
	if len(submit.Entries)+len(submit.Links) == 0 {
		return
	}
	for _, relay := range slices.Compact(relays) {
		if relay == s.member.Self {
			s.ports.Relay.HandleSubmit(relay, submit)
		} else if relay != local.NoMember {
			s.member.Send(relay, submit)
		}
	}
}

// hasLinksBelowOpening omits the case that only the opening entry itself has a link, whose echo certificate came from a relay.
// The relay of a starting group would get n copies of n votes.
func (s *submitter) hasLinksBelowOpening() bool {
	if s.pipeline.isOpen {
		return false
	}
	links := s.listLinks()
	return !s.member.Roster.IsLargeGroup() || len(links) != 1 || links[0].Subject != evidence.Entry(s.pipeline.opening)
}

func (s *submitter) isHolding() bool {
	return s.member.Now.Counter < s.heldUntil && !s.isRelayingItself
}

// startHolding follows a block of the relay, whose certificate or next block is due within a few cycles.
func (s *submitter) startHolding() {
	s.isVoteDue = true
	s.heldUntil = s.member.Now.Counter + min(2*s.member.CycleTime+s.member.Timing.TickInterval, maxGrowthTime)
}

// isHoldingReadyEntries reports whether ready entries wait for the vote too. Behind a long sync many would miss the next block.
func (s *submitter) isHoldingReadyEntries() bool {
	const maxShareDivisor = 8
	return s.isHolding() && s.isVoteDue && s.member.SyncTime < (s.member.CycleTime-s.member.Distance)/maxShareDivisor
}

// handleLinkRequest answers once in each timeout, since the answer can be a window of payloads.
func (s *submitter) handleLinkRequest(relay int) {
	if now := s.member.Now.Counter; relay == s.relay && now >= s.nextLinksAt {
		s.nextLinksAt = now + s.member.RelayTimeout
		s.resubmitProposals(true)
	}
}

// tick reports whether it has asked the voters for their locks.
func (s *submitter) tick() (hasAsked bool) {
	member, proposals := s.member, s.pipeline.proposals
	if len(proposals) == 0 {
		return false
	}
	if member.IsYieldingToRound() {
		// The relay pauses too, so this tick does not count towards the next attempt.
		s.attemptedAt = min(max(s.attemptedAt, proposals[0].proposedAt)+member.Timing.TickInterval, member.Now.Counter)
		return false
	}
	if !s.isRelayingItself && s.ports.Election.IsLeftOmitted() {
		s.isRelayingItself = true
		s.repeatProposals()
	}
	// However slow the links are, a block has its certificate or has expired within its lifetime.
	baseDelay := min(3*member.RelayTimeout, max(maxRetryInterval, 3*member.Timing.AnswerWindow/2))
	delay := local.ComputeBackoff(baseDelay, s.attemptCount, max(maxRetryInterval, 3*member.RelayTimeout))
	if sumFlightBytes(proposals) > freeRetryBytes {
		delay = max(delay, member.Timing.AnswerWindow/4)
	}
	if member.Now.Counter < max(max(s.attemptedAt, proposals[0].proposedAt)+delay, member.ProbingUntil) {
		return false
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
	if s.attemptCount > omittedAttemptCount {
		request := &wire.LockRequest{Sender: member.Self}
		if links := s.pipeline.links; len(links) > 0 {
			request.Tip = chain.GetTip(links).Digest
		}
		member.Send(local.AllPeers, request)
	}
	return s.attemptCount > omittedAttemptCount
}

// repeatProposals submits everything again. A member that relays for itself first sends the voters the links that they may lack.
func (s *submitter) repeatProposals() {
	for _, link := range s.pipeline.links {
		s.ports.Chains.AddLink(link)
	}
	if s.isRelayingItself {
		if links := s.listLinks(); len(links) > 0 && s.attemptCount > 0 {
			s.member.Send(local.AllPeers, &wire.Supply{Purpose: wire.PurposePush, Deliveries: links})
		}
		s.ports.Relay.QueueConfirmation(s.member.Self)
	}
	s.resubmitProposals(!s.isRelayingItself && s.attemptCount > omittedAttemptCount)
}

package broadcast

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/catchup"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/rejoin"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/relay"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/sender"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/witness"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// roles holds the roles of one member, and routes each message and event to those that it concerns.
type roles struct {
	member *local.Member
	writes *commit.Queue

	state         *voter.State
	voter         *voter.Voter
	ledger        *voter.Ledger
	rejoin        *rejoin.Rejoin
	reporter      *rejoin.Reporter
	fetcher       *catchup.Fetcher
	follower      *catchup.Follower
	supplier      *catchup.Supplier
	finisher      *catchup.Finisher
	poll          *catchup.Poll
	sequencer     *catchup.Sequencer
	election      *election.Election
	confirmations *election.ConfirmationMonitor
	relay         *relay.Relay
	sender        *sender.Sender
	witness       *witness.Witness

	// hasDuplicateKey is indexed by member.
	hasDuplicateKey     []bool
	deliveredBatchCount uint64
	// isSealed is true once the member has stopped voting in this epoch. It never votes in a three-phase epoch.
	isSealed bool
}

func newRoles(config Config, heads []evidence.Head, locks durable.Locks, now Now) *roles {
	member, writes := local.NewMember(config.Roster, config.Self, config.Signer, config.Seed, now), commit.NewQueue()
	member.VoterState, member.SequenceFloor = config.VoterState, config.SequenceFloor
	member.OffloadPool, member.MaxResidentBytes = config.OffloadPool, cmp.Or(config.MaxResidentBytes, member.MaxResidentBytes)
	r := &roles{member: member, writes: writes, hasDuplicateKey: make([]bool, len(heads)), isSealed: !config.Roster.IsTwoPhase()}
	r.state = voter.NewState(member, writes, heads, locks.Equivocations)
	r.ledger = voter.NewLedger(r.state, r)
	merger := voter.Merger{State: r.state}
	r.fetcher = catchup.NewFetcher(member, writes, r.state, r.absorbFetchedLinks)
	r.fetcher.GetFetchHeight = r.state.GetHeldLinks().GetFetchHeight
	r.follower = catchup.NewFollower(r.fetcher, r.canRelay)
	r.supplier = catchup.NewSupplier(member, writes, r.state, r.isVoting)
	r.supplier.Stored = voter.StoredChains{State: r.state}
	r.poll = catchup.NewPoll(member, r.state, r.fetcher.RecordClaim)
	if config.Roster.IsLargeGroup() || config.ForcesCollectors {
		r.poll.UseCollectors(r.fetcher.IsFetchingInBulk)
	}
	r.sequencer = catchup.NewSequencer(member, r.state, r.ledger, r.state.GetHeldLinks(), r.poll)
	r.rejoin = rejoin.New(member, writes, rejoin.Ports{
		GetHead: r.state.GetHead, MergeSummary: merger.MergeSummary, AbsorbLinks: r.ledger.AbsorbLinks,
		IsContradicted: merger.IsContradicted, GetFinalHeight: merger.GetFinalHeight,
		FetchCertified: func(peer int, heights []uint64) {
			r.fetcher.RecordClaim(peer, catchup.Claim{Heights: heights, IsDelivered: config.Roster.IsTwoPhase()})
		},
		MeasureLinks: func() { r.election.MeasureLinks() },
	})
	if config.IsCopy {
		r.rejoin.MarkAsCopy()
	}
	for _, peer := range config.SkippedPeers {
		r.rejoin.SkipPeer(peer)
	}
	r.reporter = rejoin.NewReporter(member, rejoin.ReporterPorts{
		HasWaited: r.rejoin.HasWaited, GetStartedBy: r.rejoin.GetStartedBy, Summarize: merger.Summarize, GetLocks: r.state.GetCertified,
	})
	r.voter = voter.NewVoter(r.state, voter.Ports{
		IsVoting: r.isVoting, IsGroupRelay: r.isActingRelay, HasMissingDependency: r.ledger.HasMissingDependency, PassVote: r.passVote,
	})
	r.election = election.New(member, election.Ports{
		Lottery: config.Lottery, CanVote: r.canVote, MayDraw: r.canRelay, IsExposed: r.isExposed,
		AskWitnesses: func(asksAll bool) []evidence.Entry { return r.sender.AskWitnesses(asksAll) },
	})
	r.confirmations = election.NewConfirmationMonitor(r.election)
	r.witness = witness.New(member, witness.Ports{
		Chains: r.state, Election: r.election, SelectEchoable: r.voter.SelectEchoable, IsExposed: r.isExposed,
	})
	r.relay = relay.New(member, relay.Ports{
		Chains: r.state, Voter: r.voter, HandleBlock: r.handleOwnBlock, IsExposed: r.isExposed,
		AbsorbLinks: r.ledger.AbsorbLinks, ReleaseStream: r.ledger.ReleaseStream,
	})
	r.finisher = catchup.NewFinisher(member, r.state, r.relay, r.election.IsSteady)
	r.sender = sender.New(member, writes, sender.Ports{Chains: r.state, Election: r.election, Relay: r.relay})
	r.ledger.RestoreLocks(locks.Certified)
	r.sequencer.FinishInput()
	r.ledger.OffloadLocks()
	return r
}

func (r *roles) canVote() bool {
	return r.isVoting() && r.member.Now.HasTime && r.member.HasQuorum()
}

// isBehind reports whether the member is fetching in bulk, and is not current. That stops its judgment of the relay,
// so the faulty members alone must not be able to cause it.
func (r *roles) isBehind() bool {
	return r.fetcher.IsFetchingInBulk() && r.fetcher.IsBehindHonestPeer() && r.member.Now.Counter >= r.poll.GetCurrentUntil()
}

func (r *roles) canRelay() bool { return r.canVote() && !r.isBehind() }

func (r *roles) isExposed(member int) bool {
	return r.state.Equivocations.GetProof(member) != nil || r.hasDuplicateKey[member]
}

func (r *roles) routeMessage(from int, message wire.Message) {
	switch message := message.(type) {
	case *wire.Submit:
		r.handleSubmit(from, message)
	case *wire.SelfProposal:
		r.witness.RecordSelfProposal(message)
	case *wire.LinkRequest:
		r.sender.HandleLinkRequest(from)
	case *wire.Block:
		r.handleBlock(from, message)
	case *wire.Vote:
		r.relay.HandleVote(message)
	case *wire.Certificate:
		r.handleCertificate(from, message.Certificate)
		r.sender.HandleIdleRelay(from)
	case *wire.Term:
		r.election.HandleTerm(from, message)
	case *wire.Complaint:
		r.election.HandleComplaint(message)
	case *wire.TermCertificate:
		r.election.HandleTermCertificate(message)
	case *wire.Probe:
		r.election.HandleProbe(from, message)
	case *wire.ProbeReply:
		r.election.HandleProbeReply(from, message)
	case *wire.Comparison:
		r.state.Equivocations.HandleComparison(message)
	case *wire.Heads:
		r.fetcher.RecordClaim(from, catchup.Claim{Heights: message.Heights, IsDelivered: true})
		r.poll.HandleAnnouncement(from, message)
		r.supplier.HandleAnnouncement(from, message)
	case *wire.Fetch:
		if message.Purpose == wire.PurposeFollow {
			r.supplier.HandleFollowFetch(from, message, r.follower.IsFollowing())
		} else {
			r.supplier.HandleFetch(from, message)
		}
	case *wire.Supply:
		r.handleSupply(from, message)
	case *wire.ProgressRequest:
		if message.IsSurvey {
			r.sequencer.HandleRequest(from, message)
		} else if r.isVoting() {
			r.poll.HandleRequest(from, message)
		}
	case *wire.Progress:
		r.poll.HandleReply(from, message)
		r.sequencer.HandleReply(from, message)
	case *wire.PollRequest, *wire.PollProposal, *wire.PollSignature, *wire.PollCertificate:
		if r.canVote() {
			r.poll.HandleCollection(from, message)
		}
	case *wire.Query:
		r.reporter.HandleQuery(from, message)
	case *wire.Answer:
		r.rejoin.HandleAnswer(from, message)
	case *wire.LockRequest:
		r.reporter.HandleLockRequest(from, message)
	case *wire.LockReply:
		r.rejoin.HandleLockReply(from, message)
	}
}

// handleSubmit lets a member that is not the relay act as a witness.
func (r *roles) handleSubmit(from int, submit *wire.Submit) {
	relays, self, sender := r.election.GetRelays(), r.member.Self, submit.GetSender(from)
	if sender != from {
		r.relay.HandleForwarded(sender, submit.Entries)
		r.witness.HandleForwarded(from, sender)
		return
	}
	// Others can enter the first term before its relay does.
	isEarlyOpening := relays.Current == local.NoMember && len(submit.Locks) == 0 && chain.SumEntrySizes(submit.Entries) == 0
	if relays.Current == self || relays.Successor == self || isEarlyOpening {
		r.relay.HandleSubmit(sender, submit)
	}
	if len(submit.Entries) > 0 {
		r.witness.HandleSubmit(sender, submit.Entries)
	}
}

func (r *roles) handleBlock(from int, block *wire.Block) {
	r.sender.HandleBlock(from, block.Proposed...)
	r.handleCertificate(from, block.Previous)
	isFromRelay := from == r.election.GetRelays().Current
	if isFromRelay {
		r.ledger.AdoptLinks(block.Locks)
		r.ledger.ReserveStreams(block)
	} else {
		r.ledger.AbsorbLinks(block.Locks)
	}
	hasCertificate := r.ledger.HandleBlock(block, r.isGroupRelay(from))
	if r.voter.HandleBlock(block); !r.writes.HasWrite() {
		r.sender.HandleIdleRelay(from)
	}
	if isFromRelay {
		r.witness.HandleBlock(from, block)
	} else if !r.isActingRelay(from) {
		r.witness.RecordSelfProposal(block.GetSelfProposal())
	}
	// Any member can become the successor by sending its ticket first, so its blocks must not replace the relay's.
	if isFromRelay || !r.isGroupRelay(from) {
		r.relay.ObserveBlock(block, isFromRelay)
	}
	if !hasCertificate {
		r.election.HandleBlock(from)
	}
}

func (r *roles) handleOwnBlock(block *wire.Block) {
	if r.election.GetRelays().Current == r.member.Self {
		r.ledger.ReserveStreams(block)
	}
	r.ledger.HandleBlock(block, true)
	r.voter.HandleBlock(block)
	r.voter.Run()
}

// isActingRelay reports whether member relays for all senders, or is about to. Any member can be the successor before a quorum agrees.
func (r *roles) isActingRelay(member int) bool {
	relays := r.election.GetRelays()
	return member == relays.Current || member == relays.Successor && r.election.IsTermEnding()
}

// isGroupRelay includes the relays that other members may still or already follow.
func (r *roles) isGroupRelay(member int) bool {
	relays := r.election.GetRelays()
	return member == relays.Current || member == relays.Previous || member == relays.Successor
}

// handleCertificate takes a certificate, which may be nil, only from its own relay.
// Any member can derive other certificates from one that it sees, by replacing its own vote.
func (r *roles) handleCertificate(from int, certificate *evidence.Certificate) {
	if certificate == nil || certificate.Relay != from {
		return
	}
	ownHeight := r.state.GetDeliveredHeight(r.member.Self)
	r.election.HandleCertificate(from, r.ledger.HandleCertificate(certificate, r.isGroupRelay(from) || from == r.member.Self))
	r.confirmations.HandleCertificate(from)
	if r.state.GetDeliveredHeight(r.member.Self) > ownHeight {
		r.sender.HandleRelayConfirmation(from)
	}
}

func (r *roles) handleSupply(from int, supply *wire.Supply) {
	var unlocked []*evidence.Ready
	if !r.rejoin.IsComplete() {
		unlocked = r.state.ListUnlockedEntries(supply.Deliveries)
	}
	r.state.GetHeldLinks().RecordReply(supply.Deliveries, from, r.member.Roster.GetFaultBound()+1)
	hasAdvanced := r.follower.HandleSupply(from, supply)
	if r.ledger.RecordSupplier(from); !hasAdvanced {
		return
	}
	if slices.ContainsFunc(unlocked, func(ready *evidence.Ready) bool { return ready.Height <= r.state.GetDeliveredHeight(ready.Sender) }) {
		r.rejoin.RecordUnlockedLink()
	}
	r.rejoin.MergeAnswers()
}

// absorbFetchedLinks delivers before the next Fetch leaves, whose heights depend on the links that stay held.
func (r *roles) absorbFetchedLinks(links []evidence.Delivery) bool {
	defer r.sequencer.FinishInput()
	return r.ledger.AbsorbLinks(links)
}

func (r *roles) passVote(relay int, vote *wire.Vote) {
	if relay == r.member.Self {
		r.relay.HandleVote(vote)
	} else {
		r.sender.HandleVote(relay)
		r.member.Send(relay, vote)
	}
}

// HandleLocked implements voter.Listener.
func (r *roles) HandleLocked(link *evidence.Link, certificate *evidence.Certificate) {
	r.relay.HandleLocked(link, certificate)
	r.confirmations.HandleLocked(certificate.Relay, link.Ready.Sender, link.Ready.Height)
	if link.Ready.Sender == r.member.Self {
		r.sender.HandleLocked(link, certificate.Relay)
	}
}

// HandleConfirmed implements voter.Listener.
func (r *roles) HandleConfirmed(link *evidence.Link) {
	r.follower.HandleDelivery()
	r.witness.HandleDelivery()
	r.confirmations.HandleConfirmed(link.Ready.Sender, link.Ready.Height)
	if link.Ready.Sender == r.member.Self {
		r.sender.HandleConfirmed(link)
	}
}

// HandleDelivered implements voter.Listener.
func (r *roles) HandleDelivered(link *evidence.Link) {
	if link.GetBatch() != nil {
		r.deliveredBatchCount++
	}
	r.supplier.HandleDelivery()
	r.sender.HandleDelivered(link)
}

func (r *roles) handleConnection(peer int, isReachable bool) {
	if isReachable {
		r.repeatState(peer)
		r.rejoin.HandleConnection(peer)
		return
	}
	r.fetcher.HandleDisconnection(peer)
	r.poll.HandleDisconnection(peer)
}

// repeatState sends peer the state that is otherwise sent only when it changes.
func (r *roles) repeatState(peer int) {
	r.election.SendStatus(peer)
	r.state.Equivocations.Gossip(peer)
}

// tick runs the timers that need no deadline of their own.
func (r *roles) tick() {
	r.member.UpdateDistance()
	r.member.UpdateTimeLapse()
	r.ledger.Tick()
	r.rejoin.Tick()
	r.reporter.Tick()
	r.supplier.Tick()
	r.sequencer.Tick()
	r.fetcher.Tick()
	r.follower.Tick()
	r.election.Tick()
	if !r.canVote() {
		r.poll.Reset()
		return
	}
	r.poll.Tick()
	r.finisher.Tick()
	r.sender.Tick()
}

// finishInput lets the sequencer, the election, the voter and the relay react to an input.
func (r *roles) finishInput() {
	r.sequencer.FinishInput()
	r.supplier.Run()
	r.witness.Run()
	for r.election.Update() {
		current := r.election.GetRelays().Current
		r.ledger.StartTerm(current)
		r.voter.StartTerm()
		r.witness.StartTerm()
		r.confirmations.StartTerm(r.state.GetCertified)
		r.relay.StartTerm(current == r.member.Self)
		r.sender.SetRelay(current)
	}
	r.voter.Run()
	r.relay.SetRetiring(r.election.IsTermEnding())
	if r.relay.Run() != nil {
		r.election.HandleBlock(r.member.Self)
	}
	r.ledger.OffloadLocks()
}

package sender

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// testedSender is a Sender with this member's real chains. It plays the election and this member's relay.
type testedSender struct {
	*roletest.Fixture
	*Sender
	state  *voter.State
	ledger *voter.Ledger

	isWaiting, isLeftOmitted bool
	omissionCount            int
	selfRelayed              []evidence.Entry
	dropped                  []*evidence.Batch
}

func (*testedSender) RecordFlight(int64) {}

func (s *testedSender) RecordStep(isWaiting bool) { s.isWaiting = isWaiting }
func (s *testedSender) WithdrawOmission()         { s.isLeftOmitted = false }
func (s *testedSender) ReportOmission()           { s.omissionCount++ }
func (s *testedSender) IsLeftOmitted() bool       { return s.isLeftOmitted }

func (s *testedSender) HandleSubmit(_ int, submit *wire.Submit) {
	s.selfRelayed = append(s.selfRelayed, submit.Entries...)
}

func (s *testedSender) HandleLocked(link *evidence.Link, certificate *evidence.Certificate) {
	if link.Ready.Sender == roletest.Self {
		s.Sender.HandleLocked(link, certificate.Relay)
	}
}

func (s *testedSender) HandleConfirmed(link *evidence.Link) {
	if link.Ready.Sender == roletest.Self {
		s.Sender.HandleConfirmed(link)
	}
}

func newTestedSender(t *testing.T) *testedSender {
	t.Helper()
	s := &testedSender{Fixture: roletest.New(t, 4)}
	s.state = voter.NewState(s.Member, s.Writes, make([]evidence.Head, 4), nil)
	s.Sender = New(s.Member, s.Writes, Ports{Chains: s.state, Election: s, Relay: s})
	s.ledger = voter.NewLedger(s.state, s)
	s.SetRelay(roletest.Relay)
	return s
}

// startSender returns a sender that can publish, and its opening link.
func startSender(t *testing.T) (*testedSender, *evidence.Link) {
	t.Helper()
	s := newTestedSender(t)
	opening, _ := s.waitForOpening()
	return s, s.deliver(s.lock(opening))
}

func (s *testedSender) takeEntries() (entries []evidence.Entry) {
	for _, sent := range roletest.TakeSent[*wire.Submit](s.Fixture) {
		entries = append(entries, sent.Message.Entries...)
	}
	return entries
}

// waitForOpening runs until the sender signs an opening entry, and returns it with the time that this took.
func (s *testedSender) waitForOpening() (*evidence.Opening, time.Duration) {
	s.T.Helper()
	startedAt, previous := s.Member.Now.Counter, s.opening
	for s.opening == previous {
		s.RunTicks(1, s.Tick)
		roletest.RequireBetween(s.T, "wait for an opening entry", s.Member.Now.Counter-startedAt, 0, time.Hour)
	}
	s.Member.TakeMessages()
	return s.opening, s.Member.Now.Counter - startedAt
}

func (s *testedSender) requireNoOpening() {
	s.T.Helper()
	_, previousCount := s.GetCounts()
	s.RunTicks(5*time.Second, s.Tick)
	_, count := s.GetCounts()
	roletest.RequireEqual(s.T, "opening count", count, previousCount)
}

// buildLink returns a link of subject at the end of the locked chain.
func (s *testedSender) buildLink(subject evidence.Entry) *evidence.Link {
	return s.SignLink(s.state.GetHead(roletest.Self), subject, s.Certify(s.GetTime(), subject))
}

// lock gives the member a link of subject with the relay's echo certificate, and returns it.
func (s *testedSender) lock(subject evidence.Entry) *evidence.Link {
	s.T.Helper()
	link := s.buildLink(subject)
	roletest.RequireEqual(s.T, "result of AbsorbLinks", s.ledger.AbsorbLinks(s.CertifyChain(link)), true)
	s.takeEntries()
	return link
}

func (s *testedSender) deliver(link *evidence.Link) *evidence.Link {
	s.ledger.AbsorbLinks(s.ConfirmChain(link))
	s.dropped = append(s.dropped, s.SyncWrite().Dropped...)
	return link
}

func (s *testedSender) proposeIn(incarnation uint64, bodySize int, notAfter evidence.Time) *evidence.Batch {
	content := evidence.Content{Body: make([]byte, bodySize)}
	payload := evidence.AppendBulletin(nil, &evidence.Bulletin{Content: content, Accepted: s.GetTime()})
	summary, err := evidence.SummarizePayload(payload)
	roletest.RequireEqual(s.T, "error", err, nil)
	return s.Propose(incarnation, payload, summary, notAfter)
}

func (s *testedSender) propose(bodySize int) *evidence.Batch {
	return s.proposeIn(s.GetWindow().Incarnation, bodySize, NoDeadline)
}

func TestWindowOpensOnceTheOpeningIsDeliveredOnDisk(t *testing.T) {
	s := newTestedSender(t)
	opening, _ := s.waitForOpening()
	link := s.lock(opening)
	s.SyncWrite()
	s.ledger.HandleCertificate(s.Confirm(s.GetTime(), link.Ready), true)
	roletest.RequireEqual(t, "window before the sync", s.GetWindow(), Window{})
	roletest.RequireEqual(t, "batch before the sync", s.propose(1), nil)
	s.SyncWrite()
	roletest.RequireEqual(t, "batch of another incarnation", s.proposeIn(2, 1, NoDeadline), nil)
	roletest.RequireEqual(t, "first sequence", s.proposeIn(1, 1, NoDeadline).FirstSequence, 1)
}

func TestEachBatchIsSubmittedOnceInChainOrder(t *testing.T) {
	s, root := startSender(t)
	first, second := s.propose(1), s.propose(1)
	roletest.RequireElements[evidence.Entry](t, "entries", s.takeEntries(), first, second)
	link := s.buildLink(first)
	s.ledger.AbsorbLinks(s.CertifyChain(link))
	roletest.RequireEqual(t, "chain", link.Extends(root.GetHead()) && s.buildLink(second).Extends(link.GetHead()), true)
	s.HandleBlock(roletest.Relay)
	s.HandleVote(roletest.Relay)
	s.HandleIdleRelay(roletest.Relay)
	s.Tick()
	roletest.RequireSent[*wire.Submit](s.Fixture, 0)
}

func TestWindowCountsBatchesUntilTheirDelivery(t *testing.T) {
	s, _ := startSender(t)
	var links []*evidence.Link
	for range chain.MaxBatchCount {
		links = append(links, s.lock(s.propose(1)))
	}
	s.deliver(s.BuildOpeningLink(roletest.Other, 1, nil))
	roletest.RequireEqual(t, "batch beyond the window", s.propose(1), nil)
	s.deliver(links[0])
	roletest.RequireEqual(t, "next sequence", s.propose(1).FirstSequence, chain.MaxBatchCount+1)
}

func TestSenderKeepsToItsByteRate(t *testing.T) {
	s, _ := startSender(t)
	s.Limits.SenderBytesPerSecond = 1 << 10
	size := int64(0)
	for batch := s.propose(evidence.MaxBodySize); batch != nil; batch = s.propose(evidence.MaxBodySize) {
		size += int64(s.deliver(s.lock(batch)).GetBatch().Size)
		roletest.RequireBetween(t, "size of the burst", size, 0, s.Limits.WindowBytes+1<<10)
	}
}

func TestSmallBatchesWaitWhileManyLackAnEcho(t *testing.T) {
	s, _ := startSender(t)
	for range chain.MaxBatchCount / 2 {
		s.propose(1)
	}
	s.AdvanceTime(100 * time.Millisecond)
	roletest.RequireEqual(t, "MinSize", s.GetWindow().MinSize, chain.BulkBatchSize)
	s.AdvanceTime(time.Second)
	roletest.RequireEqual(t, "later MinSize", s.GetWindow().MinSize, 0)
}

func TestWindowShrinksWithLateDeliveriesAndGrowsWithPromptOnes(t *testing.T) {
	s, _ := startSender(t)
	initialSize := s.GetWindow().TargetSize
	run := func(delay time.Duration) int {
		for range 10 {
			batch := s.propose(s.GetWindow().TargetSize)
			link := s.lock(batch)
			s.RunTicks(delay, s.Tick)
			s.deliver(link)
		}
		return s.GetWindow().TargetSize
	}
	roletest.RequireBetween(t, "target size with late deliveries", run(s.Limits.BlockLifetime), 1, initialSize/8)
	roletest.RequireBetween(t, "target size with prompt deliveries", run(1), initialSize/2, initialSize)
}

func TestBatchesOfEverySizeTimeTheRelay(t *testing.T) {
	s, _ := startSender(t)
	bulk := s.lock(s.propose(chain.BulkBatchSize))
	roletest.RequireEqual(t, "wait for a bulk batch", s.isWaiting, true)
	s.deliver(bulk)
	roletest.RequireEqual(t, "wait without a batch", s.isWaiting, false)
	timed := s.lock(s.propose(1))
	s.propose(1)
	roletest.RequireEqual(t, "wait for a small batch", s.isWaiting, true)
	s.deliver(timed)
	roletest.RequireEqual(t, "wait after its delivery", s.isWaiting, false)
	s.Tick()
	roletest.RequireEqual(t, "wait for the batch behind it", s.isWaiting, true)
}

func TestRetriesBackOffAndEscalate(t *testing.T) {
	s, _ := startSender(t)
	batch := s.propose(1)
	s.RunTicks(s.Member.RelayTimeout, s.Tick)
	roletest.RequireSent[*wire.Submit](s.Fixture, 1)
	s.RunTicks(10*time.Second, s.Tick)
	retries := roletest.TakeSent[*wire.Submit](s.Fixture)
	roletest.RequireBetween(t, "retry count", len(retries), 4, 15)
	roletest.RequireElements[evidence.Entry](t, "entries of the last retry", retries[len(retries)-1].Message.Entries, batch)
	roletest.RequireBetween(t, "count of reported omissions", s.omissionCount, 1, len(retries)-1)

	// A locked batch needs no other link, but the relay may lack its certificate.
	link := s.lock(batch)
	s.RunTicks(10*time.Second, s.Tick)
	retries = roletest.TakeSent[*wire.Submit](s.Fixture)
	roletest.RequireBetween(t, "retry count of a lock", len(retries), 4, 15)
	roletest.RequireElements(t, "entries", retries[0].Message.Entries)
	roletest.RequireLinks(t, "locks", retries[0].Message.Locks, link)
}

func TestNewRelayAndLinkRequestGetTheOutstandingEntries(t *testing.T) {
	s, _ := startSender(t)
	link := s.lock(s.propose(1))
	s.SetRelay(roletest.Other)
	roletest.RequireEqual(t, "receiver", roletest.RequireSent[*wire.Submit](s.Fixture, 1)[0].To, roletest.Other)
	s.HandleLinkRequest(roletest.Relay)
	roletest.RequireSent[*wire.Submit](s.Fixture, 0)
	s.HandleLinkRequest(roletest.Other)
	s.HandleLinkRequest(roletest.Other)
	roletest.RequireLinks(t, "links", roletest.RequireSent[*wire.Submit](s.Fixture, 1)[0].Message.Locks, link)
	s.SetRelay(local.NoMember)
	roletest.RequireSent[*wire.Submit](s.Fixture, 0)
}

func TestOmittedSenderRelaysForItselfUntilTheNextTerm(t *testing.T) {
	s, _ := startSender(t)
	link, batch := s.lock(s.propose(1)), s.propose(1)
	s.isLeftOmitted = true
	s.Tick()
	s.Tick()
	roletest.RequireElements[evidence.Entry](t, "own relay's entries", s.selfRelayed, batch)
	roletest.RequireSent[*wire.Supply](s.Fixture, 0)
	s.RunTicks(4*s.Member.RelayTimeout, s.Tick)
	roletest.RequireLinks(t, "links pushed with a retry", roletest.RequireSent[*wire.Supply](s.Fixture, 1)[0].Message.Locks, link)
	s.isLeftOmitted, s.selfRelayed = false, nil
	s.SetRelay(roletest.Other)
	s.propose(1)
	roletest.RequireEqual(t, "count of own relay's entries", len(s.selfRelayed), 0)
}

func TestSenderThatRelaysForItselfReturnsToARelayThatServesItsOffer(t *testing.T) {
	s, _ := startSender(t)
	batch := s.propose(1)
	s.isLeftOmitted = true
	s.Tick()
	s.isLeftOmitted = false
	requireOffer := func(confirmer int, expected ...evidence.Entry) {
		t.Helper()
		s.takeEntries()
		s.HandleRelayConfirmation(confirmer)
		s.Tick()
		roletest.RequireElements(t, "entries for the group's relay", s.takeEntries(), expected...)
		roletest.RequireEqual(t, "isRelayingItself", s.submitter.isRelayingItself, true)
	}
	requireOffer(roletest.Self)
	for range offerBurst {
		requireOffer(roletest.Relay, batch)
	}
	requireOffer(roletest.Relay)
	s.lock(batch)
	s.Tick()
	roletest.RequireEqual(t, "isRelayingItself after the relay's echo certificate", s.submitter.isRelayingItself, false)
}

func TestSenderThatRelaysItsOpeningEntryReturnsToTheRelay(t *testing.T) {
	s := newTestedSender(t)
	opening, _ := s.waitForOpening()
	s.isLeftOmitted = true
	s.Tick()
	roletest.RequireElements[evidence.Entry](t, "own relay's entries", s.selfRelayed, opening)
	s.deliver(s.lock(opening))
	batch := s.propose(1)
	s.Tick()
	roletest.RequireElements[evidence.Entry](t, "entries for the group's relay", s.takeEntries(), batch)
}

func TestExpiredBatchIsDroppedOnceTheNextOpeningIsDelivered(t *testing.T) {
	s, _ := startSender(t)
	kept, expired := s.deliver(s.lock(s.propose(1))), s.propose(1)
	opening, delay := s.waitForOpening()
	roletest.RequireBetween(t, "delay", delay, s.Limits.MaxStampWidth, s.Limits.MaxStampWidth+time.Second)
	roletest.RequireEqual(t, "predecessor", opening.Predecessor, kept.GetHead().Position)
	roletest.RequireEqual(t, "wait for a delivery", s.isWaiting, false)
	link := s.lock(opening)
	roletest.RequireElements(t, "dropped batches before the delivery", s.SyncWrite().Dropped)
	s.deliver(link)
	roletest.RequireElements(t, "dropped batches", s.dropped, expired)
	roletest.RequireEqual(t, "next sequence", s.propose(1).FirstSequence, expired.FirstSequence)
}

// A faulty relay reveals the link of a batch after the sender has signed the next opening entry.
func TestHiddenLinkIsNotDroppedAndCausesAnotherOpening(t *testing.T) {
	s, _ := startSender(t)
	hidden, expired := s.buildLink(s.propose(1)), s.propose(1)
	s.waitForOpening()
	s.ledger.AbsorbLinks(s.CertifyChain(hidden))
	s.requireNoOpening()
	s.deliver(hidden)
	opening, _ := s.waitForOpening()
	roletest.RequireEqual(t, "predecessor", opening.Predecessor, hidden.GetHead().Position)
	s.deliver(s.lock(opening))
	roletest.RequireElements(t, "dropped batches", s.dropped, expired)
}

func TestOutrankedBatchIsSubmittedAgainAndNotDropped(t *testing.T) {
	s, root := startSender(t)
	batches := []evidence.Entry{s.propose(1), s.propose(1)}
	s.lock(batches[0])
	s.lock(batches[1])
	s.AdvanceTime(time.Millisecond)
	restamped := s.BuildLink(root, batches[0])
	s.ledger.AbsorbLinks(s.CertifyChain(restamped))
	s.RunTicks(4*s.Member.RelayTimeout, s.Tick)
	roletest.RequireElements(t, "repeated entries", s.takeEntries(), batches[1])
	s.deliver(restamped)
	s.deliver(s.lock(batches[1]))
	s.requireNoOpening()
	roletest.RequireElements(t, "dropped batches", s.dropped)
}

func TestConfirmedBatchIsNotDroppedWhileItsDeliveryIsDelayed(t *testing.T) {
	s, _ := startSender(t)
	held, lost := s.lock(s.propose(1)), s.propose(1)
	s.HandleConfirmed(held)
	s.HandleConfirmed(s.BuildOpeningLink(roletest.Self, 2, held))
	roletest.RequireElements(t, "batches that the next opening entry drops", s.orphans, lost)
}

// An opening entry above a lock would fail if that is outranked, and each would take a height of the window.
func TestSenderOpensOnlyOnceItsLocksAreSettled(t *testing.T) {
	s := newTestedSender(t)
	links := s.BuildOpeningLinks(roletest.Self, nil, chain.MaxBatchCount-1)
	s.ledger.AbsorbLinks(s.CertifyChain(links...))
	s.AdvanceTime(10 * 365 * 24 * time.Hour)
	s.requireNoOpening()
	roletest.RequireLinks(t, "submitted locks", roletest.TakeSent[*wire.Submit](s.Fixture)[0].Message.Locks, links...)
	s.deliver(links[len(links)-1])
	opening, delay := s.waitForOpening()
	roletest.RequireBetween(t, "wait after the delivery", delay, 0, time.Second)
	roletest.RequireEqual(t, "incarnation", opening.Incarnation, chain.MaxBatchCount)
}

func TestOnlyASupersededOrWidelyReportedProcessIsFenced(t *testing.T) {
	s, root := startSender(t)
	s.SetDuplicateKeyReportCount(3)
	roletest.RequireEqual(t, "IsFenced for the owner", s.IsFenced(), false)
	s.SetDuplicateKeyReportCount(1)
	s.Member.SetReachable(roletest.Other, false)
	s.deliver(s.BuildOpeningLink(roletest.Self, 2, root))
	roletest.RequireEqual(t, "window", s.GetWindow(), Window{})
	s.requireNoOpening()
	s.SetDuplicateKeyReportCount(0)
	s.waitForOpening()

	s = newTestedSender(t)
	s.SetDuplicateKeyReportCount(2)
	roletest.RequireEqual(t, "IsFenced without a stream", s.IsFenced(), false)
	s.deliver(s.BuildOpeningLink(roletest.Self, 1, nil))
	roletest.RequireEqual(t, "IsFenced with f+1 reports", s.IsFenced(), true)
	s.SetDuplicateKeyReportCount(1)
	roletest.RequireEqual(t, "IsFenced with f reports", s.IsFenced(), false)
}

// The other process needs two peers. If only one of three reports it, that one lies or the process has no quorum.
func TestFaultyPeersCannotFenceASupersededProcess(t *testing.T) {
	s, root := startSender(t)
	s.SetDuplicateKeyReportCount(1)
	s.deliver(s.BuildOpeningLink(roletest.Self, 2, root))
	roletest.RequireEqual(t, "IsFenced with f reports", s.IsFenced(), false)
	s.waitForOpening()
}

func TestForeignLinkOfThisMemberEndsTheIncarnation(t *testing.T) {
	s, root := startSender(t)
	lost := s.lock(s.propose(1))
	s.deliver(s.BuildBatchLinks(root, 1, 1)[0])
	roletest.RequireEqual(t, "window", s.GetWindow(), Window{})
	opening, _ := s.waitForOpening()
	s.deliver(s.lock(opening))
	roletest.RequireElements(t, "dropped batches", s.dropped, lost.GetBatch())
	s.propose(1)
	roletest.RequireEqual(t, "wait for a delivery", s.isWaiting, true)
}

func TestLockEndsTheBackoffAtOnce(t *testing.T) {
	s, _ := startSender(t)
	link := s.buildLink(s.propose(1))
	s.RunTicks(10*time.Second, s.Tick)
	omissionCount, retryCount := s.omissionCount, s.submitter.retryCount
	s.ledger.AbsorbLinks(s.CertifyChain(link))
	s.RunTicks(2*s.Member.RelayTimeout, s.Tick)
	roletest.RequireEqual(t, "retry count within the first timeout", s.submitter.retryCount, retryCount)
	s.RunTicks(2*s.Member.RelayTimeout, s.Tick)
	roletest.RequireEqual(t, "retry count after it", s.submitter.retryCount, retryCount+1)
	roletest.RequireEqual(t, "count of reported omissions", s.omissionCount, omissionCount)
}

func TestOnlyUnlockedEntriesAreRepeated(t *testing.T) {
	s, _ := startSender(t)
	batches := []evidence.Entry{s.propose(1), s.propose(1), s.propose(1)}
	s.lock(batches[0])
	s.lock(batches[1])
	s.SetRelay(roletest.Other)
	roletest.RequireElements(t, "entries", s.takeEntries(), batches[2])
}

func TestIdleSenderSendsNothingAndANewRelayGetsAFullTimeout(t *testing.T) {
	s, _ := startSender(t)
	s.isLeftOmitted = true
	s.SetRelay(roletest.Other)
	s.RunTicks(time.Minute, s.Tick)
	roletest.RequireEqual(t, "message count", len(s.Member.TakeMessages()), 0)
	s.isLeftOmitted = false
	s.propose(1)
	s.AdvanceTime(time.Second)
	s.SetRelay(roletest.Relay)
	s.RunTicks(s.Member.RelayTimeout, s.Tick)
	roletest.RequireSent[*wire.Submit](s.Fixture, 2)
}

func TestBulkDataIsRepeatedRarelyAndFillsTheWindow(t *testing.T) {
	s, _ := startSender(t)
	s.propose(evidence.MaxBodySize)
	roletest.RequireEqual(t, "MaxSize", s.GetWindow().MaxSize, 0)
	s.RunTicks(s.Limits.BlockLifetime/5, s.Tick)
	roletest.RequireSent[*wire.Submit](s.Fixture, 1)
}

// Otherwise a faulty relay could keep its term by certifying one link again and again.
func TestOnlyTheFirstLockOfABatchIsProgress(t *testing.T) {
	s, _ := startSender(t)
	link := s.lock(s.propose(1))
	s.RunTicks(2*time.Second, func() {
		s.ledger.AbsorbLinks(s.CertifyChain(link))
		s.Tick()
	})
	roletest.RequireBetween(t, "count of reported omissions", s.omissionCount, 1, 10)
}

func TestWindowKeepsAnEqualShareOfWhatTheGroupDelivers(t *testing.T) {
	s, _ := startSender(t)
	bulk := s.BuildBatchLinks(s.BuildOpeningLink(roletest.Other, 1, nil), 1, evidence.MaxBodySize)[0]
	s.lock(s.propose(1))
	s.RunTicks(10*time.Second, s.Tick)
	roletest.RequireBetween(t, "target size in an idle group", s.GetWindow().TargetSize, 0, 4<<10)
	s.RunTicks(2*time.Second, func() {
		s.HandleDelivered(bulk)
		s.Tick()
	})
	roletest.RequireBetween(t, "target size in a busy group", s.GetWindow().TargetSize, 16<<10, 64<<10)
}

func TestSmallBatchesLeaveAtOnceWhileCyclesAreShort(t *testing.T) {
	s, _ := startSender(t)
	s.Member.CycleTime = s.Member.Timing.TickInterval / 4
	s.HandleBlock(roletest.Relay)
	roletest.RequireEqual(t, "MinSize of the first batch", s.GetWindow().MinSize, 0)
	s.propose(1)
	roletest.RequireEqual(t, "MinSize right after a batch", s.GetWindow().MinSize, chain.BulkBatchSize)
	roletest.RequireEqual(t, "IsVoteDue right after a batch", s.GetWindow().IsVoteDue, true)
	s.Member.Now.Counter += s.Member.CycleTime / 2
	roletest.RequireEqual(t, "MinSize half a cycle later", s.GetWindow().MinSize, 0)
}

func TestSmallBatchesWaitForTheVoteWhileCyclesAreLong(t *testing.T) {
	s, _ := startSender(t)
	s.Member.CycleTime = s.Member.Timing.TickInterval
	s.HandleBlock(roletest.Relay)
	s.HandleVote(roletest.Other)
	roletest.RequireEqual(t, "MinSize before the vote", s.GetWindow().MinSize, chain.BulkBatchSize)
	roletest.RequireEqual(t, "IsVoteDue before the vote", s.GetWindow().IsVoteDue, true)
	s.HandleVote(roletest.Relay)
	roletest.RequireEqual(t, "MinSize after the vote", s.GetWindow().MinSize, chain.BulkBatchSize)
	roletest.RequireEqual(t, "IsVoteDue after the vote", s.GetWindow().IsVoteDue, false)
}

func TestNothingWaitsForAVoteThatDoesNotCome(t *testing.T) {
	for name, release := range map[string]func(*testedSender){
		"idle": func(s *testedSender) { s.HandleIdleRelay(roletest.Relay) },
		"late": func(s *testedSender) { s.RunTicks(3*s.Member.Timing.TickInterval, s.Tick) },
		"next": func(s *testedSender) { s.HandleBlock(roletest.Relay) },
	} {
		s, _ := startSender(t)
		s.Member.CycleTime = s.Member.Timing.TickInterval / 2
		s.HandleBlock(roletest.Relay)
		s.HandleVote(roletest.Relay)
		release(s)
		roletest.RequireEqual(t, name+": a small batch may leave", s.GetWindow().MinSize == 0 || s.GetWindow().IsVoteDue, true)
	}
}

func TestWindowClosesDuringAProbeAndShrinksOnSlowLinks(t *testing.T) {
	s, _ := startSender(t)
	initialSize := s.GetWindow().TargetSize
	s.Member.ProbingUntil = s.Member.Now.Counter + time.Second
	roletest.RequireEqual(t, "MaxSize during a probe", s.GetWindow().MaxSize, 0)
	s.Member.ProbingUntil, s.Member.SpreadTime = 0, s.Limits.BlockLifetime
	roletest.RequireBetween(t, "TargetSize on slow links", s.GetWindow().TargetSize, 1, initialSize/8)
}

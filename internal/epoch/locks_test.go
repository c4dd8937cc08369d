package epoch

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// extendLocks returns locks, a chain of sender 0, with a further link that is locked in round. The first is an opening entry.
func extendLocks(group *testroster.Group, locks []evidence.Delivery, round evidence.Time) []evidence.Delivery {
	if len(locks) == 0 {
		return appendLock(group, nil, group.SignOpening(0, 1, evidence.Head{}), round)
	}
	now := startTime + round
	return appendLock(group, locks, group.SignBatch(0, locks[len(locks)-1].GetHead(), now, evidence.Content{ID: fmt.Sprint(round)}), round)
}

func appendLock(group *testroster.Group, locks []evidence.Delivery, subject evidence.Entry, round evidence.Time) []evidence.Delivery {
	head := chain.ComputeHead(evidence.Head{}, chain.UnwrapLinks(locks))
	link := group.SignLink(head, subject, group.Certify(startTime+round, subject))
	locks = append(slices.Clip(locks), evidence.Delivery{Link: link})
	if !group.IsTwoPhase() {
		return locks
	}
	return repeatEcho(group, locks, round)
}

// repeatEcho returns locks with a certificate of round for the last one.
func repeatEcho(group *testroster.Group, locks []evidence.Delivery, round evidence.Time) []evidence.Delivery {
	locks = slices.Clone(locks)
	locks[len(locks)-1].Certificate = group.Certify(startTime+round, locks[len(locks)-1].Ready)
	return locks
}

func getLockTip(locks []evidence.Delivery) evidence.Position { return Chain{Locks: locks}.getTip() }

// sendLocks gives receiver an unrequested reply of liar.
func (s *simulation) sendLocks(liar, receiver *process, locks []evidence.Delivery) {
	decoded, err := s.decoder.Decode(liar.member, (&LockReply{Locks: locks}).Append(nil))
	if err != nil {
		s.t.Fatal(err)
	}
	receiver.Step(s.getNow(), liar.member, decoded)
	s.finishInput(receiver)
}

// requireStoredChain requires that the decided head of sender 0 descends from delivered, and that f+1 honest members have stored its links.
func (s *simulation) requireStoredChain(delivered []evidence.Delivery) {
	s.t.Helper()
	holderCount := 0
	for _, p := range s.processes {
		digest, isCovered := s.decidedTerms.Heads[0].Digest, len(delivered) == 0
		for p.preparedLinks[digest] != nil {
			digest, isCovered = p.preparedLinks[digest].Ready.Predecessor, isCovered || digest == getLockTip(delivered).Digest
		}
		if !p.isLiar && digest == (evidence.Digest{}) && isCovered {
			holderCount++
		}
	}
	if holderCount <= s.epoch.GetFaultBound() {
		s.t.Errorf("%d honest members have stored a chain through the delivered link to %v, expected more than f",
			holderCount, s.decidedTerms.Heads[0])
	}
}

// Members 0 and 1 are liars, and cast no vote. They have certificates of ever higher rounds, and reveal one at each tick.
func TestClosingCoversTheDeliveredLinkAmongConflictingLocks(t *testing.T) {
	t.Parallel()
	const memberCount, liarCount = 7, 2
	group := testroster.NewGroup(memberCount)
	opening := extendLocks(group, nil, 1)
	first := extendLocks(group, opening, 4)
	delivered := extendLocks(group, first, 5)
	// The highest round is that of an ancestor, and the longest chain has the lowest.
	rivals := [][]evidence.Delivery{
		nil, extendLocks(group, extendLocks(group, extendLocks(group, opening, 2), 3), 4), repeatEcho(group, first, 1000),
	}
	var descendants [][]evidence.Delivery
	for round := range evidence.Time(400) {
		descendants = append(descendants, extendLocks(group, delivered, 10+round))
	}
	for seed := range *seedCount {
		s := newSimulation(t, seed, memberCount, liarCount)
		for index, p := range s.processes {
			if p.locks = rivals[s.random.IntN(len(rivals))]; index >= 4 {
				p.locks = [][]evidence.Delivery{delivered, descendants[s.random.IntN(8)]}[s.random.IntN(2)]
			}
			if err := p.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
				t.Fatal(err)
			}
		}
		for index := 0; s.decidedTerms == nil; index++ {
			if s.runTick(); index == len(descendants) {
				t.Fatalf("seed %d: no decision after %s", seed, s.now)
			}
			s.sendLocks(s.processes[0], s.processes[liarCount+s.random.IntN(memberCount-liarCount)], descendants[index])
		}
		s.requireStoredChain(delivered)
	}
}

// Members 0 and 1 are liars, and cast no vote. Only one honest member has the last ready lock, as if f more were absent.
func TestUpgradeCoversTheReadyLocksOfEveryVoter(t *testing.T) {
	t.Parallel()
	const memberCount, liarCount = 7, 2
	group := testroster.NewThreePhaseGroup(memberCount)
	for seed := range *seedCount {
		s := newSimulationOf(t, seed, testroster.Epoch{Group: group, File: group.NewRosterFile()}, liarCount)
		locks := s.links
		for _, p := range s.processes {
			p.locks = locks[:s.random.IntN(maxHeight)]
		}
		s.processes[liarCount+seed%(memberCount-liarCount)].locks = locks
		successor := s.runUntilDecided(15 * time.Second).Roster
		if !successor.IsSelfSuccessor || !successor.IsTwoPhase() || successor.IsRecovery() {
			t.Errorf("seed %d: successor is %+v, expected an upgrade", seed, successor.RosterTerms)
		}
		s.requireStoredChain(locks)
	}
}

func TestUpgradeYieldsToTheSealOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	group := testroster.NewThreePhaseGroup(4)
	for seed := range *seedCount {
		s := newSimulationOf(t, seed, testroster.Epoch{Group: group, File: group.NewRosterFile()}, 0)
		sealed := s.processes[seed%4]
		sealed.stored = &Report{Successor: s.successors[0]}
		s.startProcess(sealed)
		if actual := s.runUntilDecided(15 * time.Second).Roster; actual.GetDigest() != s.successors[0].Roster.GetDigest() {
			t.Errorf("seed %d: successor is %+v, expected the signed one", seed, actual.RosterTerms)
		}
	}
}

func TestNobodyIsSealedForAnUpgradeOfTwoPhases(t *testing.T) {
	file := testroster.NewFirstEpoch(4).File
	successor, err := file.NewSelfSuccessor(evidence.Recovery{})
	if err == nil {
		_, err = NewDecoder(file).DecodeReport((&Report{Successor: successor}).Append(nil))
	}
	if err == nil || !strings.Contains(err.Error(), "loss statements") {
		t.Errorf("the error is %v, expected missing loss statements", err)
	}
}

func TestRankOfReadyLocks(t *testing.T) {
	group := testroster.NewThreePhaseGroup(4)
	opening := extendLocks(group, nil, 1)
	batch := extendLocks(group, opening, 2)
	longer := extendLocks(group, batch, 3)
	reopened := appendLock(group, opening, group.SignOpening(0, 2, opening[0].GetHead()), 4)
	for name, test := range map[string]struct{ certified, stored, expected []evidence.Delivery }{
		"descendants of a certified link": {batch, longer[2:], longer},
		"a later incarnation":             {nil, slices.Concat(longer, reopened[1:]), reopened},
		"an earlier incarnation":          {nil, slices.Concat(reopened, longer[1:]), reopened},
		"a rival of a certified link":     {batch, reopened, batch},
	} {
		chains := []Chain{{Head: chain.ComputeHead(evidence.Head{}, chain.UnwrapLinks(test.certified))}}
		if AddReadyLocks(group.Roster, chains, chain.UnwrapLinks(test.stored)); chains[0].getTip() != getLockTip(test.expected) {
			t.Errorf("%s: tip is %v, expected %v", name, chains[0].getTip(), getLockTip(test.expected))
		}
	}
}

func TestDecoderRefusesInvalidLocks(t *testing.T) {
	for _, group := range []*testroster.Group{testroster.NewGroup(4), testroster.NewThreePhaseGroup(4)} {
		opening := extendLocks(group, nil, 1)
		valid := extendLocks(group, opening, 2)
		invalid := map[string][]evidence.Delivery{"no link": nil, "two branches": slices.Concat(valid, extendLocks(group, opening, 3)[1:])}
		for name, damage := range map[string]func(lock *evidence.Delivery){
			"no payload":      func(lock *evidence.Delivery) { lock.GetBatch().Payload = nil },
			"another payload": func(lock *evidence.Delivery) { lock.GetBatch().Payload[len(lock.GetBatch().Payload)-1]++ },
			"a confirmation":  func(lock *evidence.Delivery) { lock.Certificate = group.Confirm(startTime, lock.Ready) },
			"no certificate and no valid signature": func(lock *evidence.Delivery) {
				lock.Certificate = nil
				lock.Ready.Signature[0]++
			},
		} {
			invalid[name] = extendLocks(group, opening, 2)
			damage(&invalid[name][1])
		}
		if group.IsTwoPhase() {
			invalid["a forged vote"] = extendLocks(group, opening, 2)
			invalid["a forged vote"][1].Certificate.Votes[0].Signature[0]++
		} else {
			echo := group.Certify(startTime, valid[1].Subject)
			echo.Votes[0].Signature[0]++
			link := group.SignLink(opening[0].GetHead(), valid[1].Subject, group.NewCertificate(echo.BlockHeader, echo.Votes))
			invalid["a forged echo"] = []evidence.Delivery{opening[0], {Link: link}}
		}
		decoder := NewDecoder(group.NewRosterFile())
		if _, err := decoder.Decode(1, (&LockReply{Locks: valid}).Append(nil)); err != nil {
			t.Fatal(err)
		}
		for name, locks := range invalid {
			if _, err := decoder.Decode(1, (&LockReply{Locks: locks}).Append(nil)); err == nil {
				t.Errorf("a reply with %s is decoded, expected an error (two phases: %t)", name, group.IsTwoPhase())
			}
		}
	}
}

func TestRepeatedRequestsForLocksAreRateLimited(t *testing.T) {
	s := newSimulation(t, 0, 4, 0)
	supplier, replySize := s.processes[0], 0
	if err := supplier.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
		t.Fatal(err)
	}
	supplier.Tick(s.getNow(), s.listChains(s.links))
	supplier.TakeOutput()
	for range 100_000 {
		supplier.Step(s.getNow(), 1, &LockRequest{Tip: Tip{Digest: getLockTip(s.links).Digest}})
	}
	for _, outgoing := range supplier.TakeOutput().Messages {
		replySize += len(outgoing.Message.Append(nil))
	}
	// The rate counts no link headers.
	if maxSize := 2 * lockBytesPerSecond; replySize == 0 || replySize > maxSize {
		t.Errorf("the replies have %d bytes, expected 1 to %d", replySize, maxSize)
	}
}

func TestStatusesOfFaultyMembersTakeLittleMemoryDuringAClosing(t *testing.T) {
	const memberCount, maxSize = 301, 8 << 20
	first := testroster.NewFirstEpoch(memberCount)
	decoder, closer := NewDecoder(first.File), NewCloser(Config{RosterFile: first.File}, &Report{Successor: first.File}, Now{})
	largest, startSize := &Status{Heights: make([]uint64, memberCount), Tips: make([]Tip, memberCount)}, testheap.MeasureSize()
	for liar := range first.GetFaultBound() {
		status, err := decoder.Decode(1+liar, largest.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		closer.Step(Now{}, 1+liar, status)
	}
	if size := testheap.MeasureSize() - startSize; size > maxSize {
		t.Errorf("the statuses take %d bytes, expected at most %d", size, maxSize)
	}
	largest.Tips = append(largest.Tips, Tip{})
	if _, err := decoder.Decode(1, largest.Append(nil)); err == nil {
		t.Error("a status with more tips than senders is decoded, expected an error")
	}
	runtime.KeepAlive(closer)
}

func TestOutrankedLocksOfTheSealLeaveTheMemory(t *testing.T) {
	s := newSimulation(t, 0, 4, 0)
	holder, group := s.processes[0], s.epoch.Group
	if err := holder.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
		t.Fatal(err)
	}
	sealed := extendLocks(group, s.links[:1], 2)
	payload, certificate := weak.Make(&sealed[1].GetBatch().Payload[0]), weak.Make(sealed[1].Certificate)
	holder.Tick(s.getNow(), s.listChains(sealed))
	s.sendLocks(s.processes[1], holder, extendLocks(group, s.links[:1], 3))
	if runtime.GC(); payload.Value() != nil || certificate.Value() != nil {
		t.Error("the member retains the payload or the certificate of an outranked lock, expected neither")
	}
	runtime.KeepAlive(holder)
}

// Member 3 shows the voter a certificate of a higher round before every tick.
func TestUnrequestedLocksDelayNoPrepareVote(t *testing.T) {
	s := newSimulation(t, 0, 4, 0)
	voter, ballot := s.processes[1], startTime.Add(s.epoch.Limits.BlockLifetime)
	s.now = s.epoch.Limits.BlockLifetime / 16
	voter.Step(s.getNow(), 2, &Answer{Report: &Report{Successor: s.successors[0]}})
	voter.Tick(s.getNow(), s.listChains(nil))
	terms := &evidence.ClosingTerms{Successor: s.successors[0].Roster.GetDigest(), Heads: make([]evidence.Position, 4)}
	terms.Heads[0] = getLockTip(s.links[:2])
	voter.Step(s.getNow(), 0, &Status{Ballot: ballot, Ticket: s.processes[0].Lottery.DrawTicket(computeTerm(ballot))})
	voter.Step(s.getNow(), 2, &Status{Ballot: ballot})
	voter.Step(s.getNow(), 0, &Proposal{Ballot: ballot, Report: Report{Successor: s.successors[0], Terms: terms}})
	voter.Step(s.getNow(), 0, &LockReply{Locks: s.links[:2]})
	for tickCount := range 2 {
		if voter.ballot.prepared != nil {
			t.Fatalf("the member has prepared after %d ticks, expected a state of its engine that follows the reply", tickCount)
		}
		voter.Step(s.getNow(), 3, &LockReply{Locks: repeatEcho(s.epoch.Group, s.links[:2], evidence.Time(maxHeight+tickCount))})
		voter.Tick(s.getNow(), s.listChains(s.links[:2]))
	}
	if voter.ballot.prepared == nil {
		t.Error("the member has not prepared, expected that only the locks of the proposal wait for the disk")
	}
}

func TestVoterGetsTheProposedChainAfterItHasUsedItsRate(t *testing.T) {
	s := newSimulation(t, 0, 4, 0)
	proposer, ballot := s.processes[0], startTime.Add(s.epoch.Limits.BlockLifetime)
	request := &LockRequest{Tip: Tip{Digest: getLockTip(s.links).Digest}}
	countReplies := func() (count int) {
		for _, outgoing := range proposer.TakeOutput().Messages {
			if _, isReply := outgoing.Message.(*LockReply); isReply {
				count++
			}
		}
		return count
	}
	proposer.Step(Now{}, 2, &Answer{Report: &Report{Successor: s.successors[0]}})
	s.now = tickInterval
	proposer.Tick(s.getNow(), s.listChains(s.links))
	s.now = s.epoch.Limits.BlockLifetime / 16
	proposer.peers[1].lockRate.Charge(s.now, time.Hour)
	for _, voter := range []int{1, 2} {
		proposer.Step(s.getNow(), voter, &Status{Ballot: ballot})
	}
	for range 3 {
		proposer.Step(s.getNow(), 1, request)
	}
	if count := countReplies(); !proposer.ballot.hasProposed || count != 1 {
		t.Errorf("the voter gets %d copies of the chain, proposed: %t, expected 1 and true", count, proposer.ballot.hasProposed)
	}
}

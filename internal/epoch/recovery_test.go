package epoch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func (s *simulation) signLossStatement(member int) LossStatement {
	statement := LossStatement{Member: member}
	statement.Signature = s.epoch.NodeKeys[member].Sign(statement.buildCheck(s.epoch.Roster).Message)
	return statement
}

// Members are also sealed for signed successors, and restart. Only the last one has the links of node-2.
func TestRestoredGroupDecidesOneRecovery(t *testing.T) {
	lost, kept := evidence.Loss{Epoch: 1, Sender: "node-0", LastHeight: 1}, evidence.Loss{Epoch: 1, Sender: "node-2", LastHeight: 1}
	for _, group := range []struct{ memberCount, liarCount int }{{1, 0}, {4, 0}, {4, 1}, {7, 2}} {
		t.Run(fmt.Sprintf("%d members, %d liars", group.memberCount, group.liarCount), func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount / 2 {
				s := newSimulation(t, seed, group.memberCount, group.liarCount)
				for _, p := range s.processes {
					p.needsRecovery, p.missingLinks = true, []evidence.Loss{lost, kept}
					p.skippedPeers = []int{0, 1}[:group.liarCount]
					s.startProcess(p)
				}
				s.processes[group.memberCount-1].missingLinks = []evidence.Loss{lost}
				for s.faultsEndAt = time.Duration(seed%4) * 2 * time.Second; s.hasFaults(); {
					s.runTick()
				}
				adopted, err := s.epoch.File.ParseSuccessor(s.runUntilDecided(s.now + 15*time.Second).EncodeLastEpoch())
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				recovery, minFloor := adopted.Roster.Recovery, evidence.ComputeSequenceLimit(startTime)
				if recovery.SequenceFloor <= minFloor || recovery.SequenceFloor > evidence.ComputeSequenceLimit(startTime.Add(s.now)) ||
					!slices.Equal(recovery.Losses, []evidence.Loss{lost}) {
					t.Errorf("seed %d: the recovery is %+v, expected a past floor above %d and one loss", seed, recovery, minFloor)
				}
			}
		})
	}
}

func TestLiarsSealNobodyForARecovery(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 7, 2)
	voter := s.processes[6]
	for _, member := range []int{0, 1, 0, 2} {
		if voter.Step(s.getNow(), member, new(s.signLossStatement(member))); (voter.GetReport() != nil) != (member == 2) {
			t.Fatalf("the report after the statement of member %d is %v, expected one only after f+1 statements", member, voter.GetReport())
		}
	}
	valid := voter.GetReport().Statements
	for expected, statements := range map[string][]Statement{
		"expected 3":      valid[:2],
		"ascending order": {valid[0], valid[1], valid[1]},
		"signature":       {valid[0], valid[1], {Member: 3, Signature: valid[2].Signature}},
	} {
		_, err := s.decoder.DecodeReport((&Report{Successor: voter.GetReport().Successor, Statements: statements}).Append(nil))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestPrepareRuleOfARecovery(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 4, 0)
	voter, losses := s.processes[3], []evidence.Loss{{Epoch: 1, Sender: "node-0", LastHeight: 1}}
	voter.missingLinks = losses
	voter.Step(s.getNow(), 0, new(s.signLossStatement(0)))
	voter.SetRecoveryNeed(s.getNow(), true)
	requireVerdict := func(description string, floorOffset time.Duration, losses []evidence.Loss, expected bool) {
		t.Helper()
		floor := evidence.ComputeSequenceLimit(voter.ballot.expiry.Add(floorOffset - s.epoch.Limits.BlockLifetime))
		successor, err := s.epoch.File.NewSelfSuccessor(evidence.Recovery{SequenceFloor: floor, Losses: losses})
		if err != nil || voter.acceptsProposal(0, buildProposalFor(voter, successor)) != expected {
			t.Errorf("%s: accepted is %t with the error %v, expected %t", description, !expected, err, expected)
		}
	}
	s.now = tickInterval
	voter.Tick(s.getNow(), s.listChains(nil))
	for peer := range 3 {
		voter.Step(s.getNow(), peer, &Status{Reason: ReasonRecovery, MissingLinks: losses})
	}
	requireVerdict("a ballot that has started before the seal", 0, losses, false)
	s.now += time.Second
	voter.Tick(s.getNow(), nil)
	requireVerdict("the start of a later ballot", 0, losses, true)
	requireVerdict("an earlier floor", -time.Microsecond, losses, false)
	requireVerdict("a later floor", time.Hour, losses, false)
	requireVerdict("an omitted loss", 0, nil, false)
	voter.Step(s.getNow(), 0, &Status{Reason: ReasonRecovery, MissingLinks: losses, IsSearching: true})
	requireVerdict("a loss of links that one peer may still find", 0, losses, false)
	voter.Step(s.getNow(), 0, &Status{})
	requireVerdict("a loss that one peer has not stated", 0, losses, false)
	voter.Step(s.getNow(), 1, &Status{Reason: ReasonRecovery})
	requireVerdict("a loss of links that one peer has", 0, losses, false)
	requireVerdict("no loss of links that one peer has", 0, nil, true)
	if voter.acceptsProposal(0, buildProposalFor(voter, s.successors[0])) {
		t.Error("a signed successor is accepted, expected only a recovery")
	}
}

// buildProposalFor returns one of successor at the delivered heads of voter, in its ballot.
func buildProposalFor(voter *process, successor *evidence.RosterFile) *Proposal {
	terms := &evidence.ClosingTerms{Successor: successor.Roster.GetDigest(), Heads: voter.listDeliveredHeads()}
	return &Proposal{Ballot: voter.ballot.expiry, Report: Report{Successor: successor, Terms: terms}}
}

// restoreAll restarts each process from its disk, with lost votes.
func (s *simulation) restoreAll() {
	s.transfers = nil
	for _, p := range s.processes {
		p.needsRecovery = true
		s.startProcess(p)
	}
}

func (s *simulation) requireRecoveryWithoutLinks() {
	s.t.Helper()
	decision := s.runUntilDecided(s.now + 15*time.Second)
	if !decision.Roster.IsRecovery() || decision.PreviousClosing.Heads[0].Height > 0 {
		s.t.Errorf("the decision has %+v and the head %v, expected a recovery without the locks",
			decision.Roster.Recovery, decision.PreviousClosing.Heads[0])
	}
}

func TestRecoveryDeliversNoLock(t *testing.T) {
	t.Parallel()
	for _, group := range []*testroster.Group{testroster.NewGroup(4), testroster.NewThreePhaseGroup(4)} {
		s := newSimulationOf(t, 0, testroster.Epoch{Group: group, File: group.NewRosterFile()}, 0)
		s.processes[3].locks = s.links[:2]
		s.restoreAll()
		s.requireRecoveryWithoutLinks()
	}
}

// The lost history may have decided other terms in a later ballot.
func TestRecoveryReplacesAPreparedClosing(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 4 {
		s := newSimulation(t, seed, 4, 0)
		for _, p := range s.processes {
			p.locks = s.links[:2]
			_ = p.ProposeSuccessor(s.getNow(), s.successors[0]) // No member is sealed yet.
		}
		for s.processes[3].stored == nil || s.processes[3].stored.Certificate == nil {
			s.runTick()
		}
		s.decidedTerms = nil
		s.restoreAll()
		s.processes[3].needsRecovery = seed%2 == 0
		s.requireRecoveryWithoutLinks()
	}
}

// Member 3 may have delivered the link that member 0 has locked.
func TestRecoveryAbandonsALockOnlyOnceAllMembersHaveReported(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 4, 0)
	s.processes = s.processes[:3]
	s.processes[0].locks = s.links[:1]
	s.restoreAll()
	for _, status := range []*Status{{}, {Reason: ReasonRecovery}, {Reason: ReasonRecovery, Heights: []uint64{1, 0, 0, 0}}} {
		for _, p := range s.processes {
			p.Step(s.getNow(), 3, status)
		}
		for deadline := s.now + 10*time.Second; s.now < deadline; {
			s.runTick()
		}
		if blockers := s.processes[0].ListRecoveryBlockers(); s.decidedTerms != nil || !slices.Equal(blockers, []int{3}) {
			t.Fatalf("after the status %+v the terms are %v and the blockers %v, expected no terms and member 3",
				status, s.decidedTerms, blockers)
		}
	}
	aboveHead := evidence.Loss{Epoch: 1, Sender: "node-0", LastHeight: evidence.MaxSequence}
	for _, p := range s.processes {
		p.Step(s.getNow(), 3, &Status{Reason: ReasonRecovery, MissingLinks: []evidence.Loss{aboveHead}})
	}
	s.requireRecoveryWithoutLinks()
}

// Member 1 has needed a recovery, and has rejoined since. The liar keeps its statement.
func TestExpiredLossStatementCausesNoRecovery(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 4, 0)
	s.processes = s.processes[1:]
	own, kept := s.signLossStatement(0), s.signLossStatement(1)
	for _, p := range s.processes {
		p.locks = s.links[:2]
		p.Step(s.getNow(), 1, &kept)
	}
	s.now += lossStatementLifetimes * s.epoch.Limits.BlockLifetime
	successor, err := s.epoch.File.NewSelfSuccessor(evidence.Recovery{})
	if err != nil {
		t.Fatal(err)
	}
	report := &Report{Successor: successor, Statements: []Statement{Statement(own), Statement(kept)}}
	for deadline := s.now + 15*time.Second; s.decidedTerms == nil && s.now < deadline; s.runTick() {
		for _, p := range s.processes {
			for _, message := range []Message{&own, &kept, report} {
				p.Step(s.getNow(), 0, message)
			}
		}
	}
	adopted, err := s.epoch.File.ParseSuccessor(s.runUntilDecided(s.now + time.Second).EncodeLastEpoch())
	if err != nil || adopted.Roster.IsRecovery() || s.decidedTerms.Heads[0].Height != 2 {
		t.Fatalf("the terms are %v with the error %v, expected both locks and no sequence floor", s.decidedTerms, err)
	}
}

// A report stands for the seal of an earlier release too.
func TestSealHasNoRecoveryThatNoQuorumHasPrepared(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 4, 0)
	encodeMessage := func(lossCount uint64, isProposal bool) []byte {
		var recovery evidence.Recovery
		for height := range lossCount {
			after := evidence.Position{Height: height}
			recovery.Losses = append(recovery.Losses, evidence.Loss{Epoch: 1, Sender: "node-0", After: after, LastHeight: height + 1})
		}
		successor, err := s.epoch.File.NewSelfSuccessor(recovery)
		if err != nil {
			t.Fatal(err)
		}
		statements := []Statement{Statement(s.signLossStatement(0)), Statement(s.signLossStatement(1))}
		report := Report{Successor: successor, Statements: statements}
		if !isProposal {
			return report.Append(nil)
		}
		report.Terms = &evidence.ClosingTerms{Successor: successor.Roster.GetDigest(), Heads: make([]evidence.Position, 4)}
		return (&Proposal{Report: report}).Append(nil)
	}
	for member, data := range [][]byte{encodeMessage(5000, false), encodeMessage(100, true)} {
		message, err := s.decoder.Decode(3, data)
		if err != nil {
			t.Fatal(err)
		}
		s.processes[member].Step(s.getNow(), 3, message)
		if seal, expected := s.processes[member].GetReport().Append(nil), encodeMessage(0, false); !slices.Equal(seal, expected) {
			t.Errorf("the seal after a %T has %d bytes, expected the %d of a report without losses", message, len(seal), len(expected))
		}
	}
	if _, err := s.decoder.Decode(3, encodeMessage(5000, true)); err == nil || !strings.Contains(err.Error(), "has 5000 losses") {
		t.Errorf("the error of a proposal is %v, expected one that names its 5000 losses", err)
	}
}

func TestFloorExceedsTheSequencesAboveAPostdatedFloor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		floorOffset       time.Duration
		hasPostdatedLinks bool
		minDistance       uint64
	}{
		"a past floor":                      {-time.Second, false, 1},
		"a floor in the future":             {5 * time.Second, false, chain.PostdatedSequenceCount},
		"a past floor with postdated links": {-time.Second, true, chain.PostdatedSequenceCount},
	} {
		first, lastFloor := testroster.NewFirstEpoch(4), evidence.ComputeSequenceLimit(startTime.Add(test.floorOffset))
		s := newSimulationOf(t, 0, first.Recover(evidence.Recovery{SequenceFloor: lastFloor}, first.GetStartHeads(), startTime), 0)
		for _, p := range s.processes {
			p.hasPostdatedLinks = test.hasPostdatedLinks
		}
		s.restoreAll()
		for s.now < 20*time.Second && s.decidedTerms == nil {
			s.runTick()
		}
		if test.minDistance > 1 && s.decidedTerms == nil {
			s.now += chain.PostdatedSequenceCount * time.Microsecond
		}
		if floor := s.runUntilDecided(s.now + 15*time.Second).Roster.SequenceFloor; floor < lastFloor+test.minDistance {
			t.Errorf("%s: the next floor is %d above it, expected at least %d", name, floor-lastFloor, test.minDistance)
		}
	}
}

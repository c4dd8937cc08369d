package epoch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// listCommonLosses is a Config.IntersectLosses for ranges that are equal or disjoint.
func listCommonLosses(lists ...[]evidence.Loss) []evidence.Loss {
	return slices.DeleteFunc(slices.Clone(lists[0]), func(loss evidence.Loss) bool {
		return slices.ContainsFunc(lists, func(list []evidence.Loss) bool { return !slices.Contains(list, loss) })
	})
}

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
		if err != nil || voter.acceptsSuccessor(&Report{Successor: successor}) != expected {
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
	if voter.acceptsSuccessor(&Report{Successor: s.successors[0]}) {
		t.Error("a signed successor is accepted, expected only a recovery")
	}
}

package epoch

import (
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const laterProtocol = evidence.DefaultProtocol + 1

func (s *simulation) signUpgrade(protocol uint64) (statements []Statement) {
	for member, key := range s.epoch.NodeKeys[:ComputeUpgradeThreshold(s.epoch.Roster)] {
		statements = append(statements, Statement{Member: member, Signature: key.Sign(BuildUpgradeMessage(s.epoch.Roster, protocol))})
	}
	return statements
}

func TestOnlyTheThresholdOfStatementsSealsForAnUpgrade(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 7, 2)
	successor, err := s.epoch.File.NewUpgradeSuccessor(laterProtocol)
	if err != nil {
		t.Fatal(err)
	}
	valid := s.signUpgrade(laterProtocol)
	var losses []Statement
	for member := range valid {
		losses = append(losses, Statement(s.signLossStatement(member)))
	}
	for _, test := range []struct {
		statements []Statement
		expected   string
	}{
		{nil, "expected 6"},
		{valid[:5], "expected 6"},
		{append(valid[:5:5], valid[4]), "ascending order"},
		{s.signUpgrade(laterProtocol + 1), "signature"},
		{losses, "signature"},
	} {
		_, err := s.decoder.DecodeReport((&Report{Successor: successor, Statements: test.statements}).Append(nil))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v, expected %q", err, test.expected)
		}
	}
	report, err := s.decoder.DecodeReport((&Report{Successor: successor, Statements: valid}).Append(nil))
	if err != nil || report.getReason() != ReasonUpgrade || report.Successor.Roster.GetDigest() != successor.Roster.GetDigest() {
		t.Errorf("the valid report is %+v with the error %v, expected the upgrade", report, err)
	}
}

// Two members propose different protocols. With faults, others also propose signed successors, and restart.
func TestRivalUpgradesEndInOneClosing(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 2 {
		s := newSimulation(t, seed, 7, 2)
		for index, p := range s.processes[5:7] {
			protocol := laterProtocol + uint64(index)
			if err := p.ProposeUpgrade(s.getNow(), protocol, s.signUpgrade(protocol)); err != nil {
				t.Fatal(err)
			}
			s.finishInput(p)
		}
		for s.faultsEndAt = time.Duration(seed%2) * 4 * time.Second; s.hasFaults(); {
			s.runTick()
		}
		adopted, err := s.epoch.File.ParseSuccessor(s.runUntilDecided(s.now + 15*time.Second).EncodeLastEpoch())
		if err != nil || adopted.ChangesProtocol() != adopted.Roster.IsSelfSuccessor || seed%2 == 0 && !adopted.ChangesProtocol() {
			t.Fatalf("seed %d: the decision is %+v with the error %v, expected an upgrade or, with faults, a signed successor",
				seed, adopted, err)
		}
	}
}

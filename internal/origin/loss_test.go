package origin

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestOnlyALossInTheVotedEpochMarksTheDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		votedEpoch, lostEpoch uint64
		isDamaged             bool
		expected              wire.VoterState
	}{
		"damaged store":               {2, 2, true, wire.VoterRestored},
		"missing store":               {2, 2, false, wire.VoterRestored},
		"damaged closed epoch":        {2, 1, true, wire.VoterIntact},
		"new epoch":                   {2, 3, false, wire.VoterIntact},
		"new epoch after an upgrade":  {0, 2, false, wire.VoterIntact},
		"damaged store at an upgrade": {0, 2, true, wire.VoterRestored},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			record := ReadRecord(nil, directory, true)
			record.SetEpoch(test.votedEpoch)
			requireNoError(t, record.StoreState(true))
			record.RecordChange()
			requireNoError(t, record.RenewFile())
			requireNoError(t, requireState(t, directory, wire.VoterIntact).RecordLoss(test.lostEpoch, test.isDamaged))
			requireState(t, directory, test.expected)
		})
	}
}

func TestLossAtRunTimeLastsUntilARejoinInItsEpoch(t *testing.T) {
	directory := t.TempDir()
	record := ReadRecord(nil, directory, true)
	record.SetEpoch(2)
	requireNoError(t, record.StoreState(true))
	record.RecordChange()
	requireNoError(t, record.RecordLoss(2, true))
	requireNoError(t, record.RenewFile())
	for index, expected := range []wire.VoterState{wire.VoterRestored, wire.VoterIntact} {
		record.SetEpoch(uint64(index + 1))
		requireNoError(t, record.StoreState(true))
		requireState(t, directory, expected)
	}
}

func TestDirectoryIsNotIntactBeforeItsVotedEpoch(t *testing.T) {
	directory := t.TempDir()
	record := ReadRecord(nil, directory, true)
	record.SetEpoch(2)
	requireNoError(t, record.StoreState(true))
	for index, expected := range []wire.VoterState{wire.VoterRestored, wire.VoterIntact, wire.VoterIntact} {
		record = ReadRecord(nil, directory, false)
		record.SetEpoch(uint64(index + 1))
		if state := record.GetState(); state != expected {
			t.Errorf("state in epoch %d is %v, expected %v", index+1, state, expected)
		}
		requireNoError(t, record.StoreState(true))
	}
}

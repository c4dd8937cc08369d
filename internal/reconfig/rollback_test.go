package reconfig

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestOnlyALaterRecoveryOfCurrentKeysRollsAnEpochBack(t *testing.T) {
	t.Parallel()
	recoverAt := func(closed testroster.Epoch, floor uint64) testroster.Epoch {
		return closed.Recover(evidence.Recovery{SequenceFloor: floor}, closed.GetStartHeads(), 0)
	}
	first := testroster.NewFirstEpoch(4)
	earlier, later := recoverAt(first, 100), recoverAt(first, 200)
	unchanged := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), 0)
	replaced := first.Adopt(first.NewSuccessor([]string{"node-0"}, []string{"elm"}), first.GetStartHeads(), 0)
	recoverWithNewKeys := func(closed testroster.Epoch, floor uint64) testroster.Epoch {
		return recoverAt(closed.Adopt(closed.NewSuccessor(nil, []string{"node-0", "node-1"}), closed.GetStartHeads(), 0), floor)
	}
	for name, test := range map[string]struct {
		own, rival    testroster.Epoch
		expectedFloor uint64
	}{
		"a later recovery":                            {earlier, later, 200},
		"an earlier recovery":                         {later, earlier, 0},
		"an earlier one, recovered again":             {later, recoverAt(earlier, 300), 300},
		"a later one, recovered again":                {earlier, recoverAt(later, 300), 300},
		"a recovery of the own epoch":                 {earlier, recoverAt(earlier, 300), 0},
		"a recovery before a roster change":           {unchanged, later, 200},
		"a recovery by a retired key":                 {replaced, later, 0},
		"a later one, recovered again by new keys":    {earlier, recoverWithNewKeys(later, 300), 200},
		"an earlier one, recovered again by new keys": {later, recoverWithNewKeys(earlier, 300), 0},
	} {
		floor, isRolledBack := test.own.File.FindRollbackFloor(test.rival.File), test.own.File.IsRolledBackBy(test.rival.File)
		if floor != test.expectedFloor || isRolledBack != (test.expectedFloor > 0) {
			t.Errorf("%s: floor is %d and IsRolledBackBy is %t, expected floor %d", name, floor, isRolledBack, test.expectedFloor)
		}
	}
}

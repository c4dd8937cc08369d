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
	for name, test := range map[string]struct {
		own, rival testroster.Epoch
		expected   bool
	}{
		"a later recovery":                  {earlier, later, true},
		"an earlier recovery":               {later, earlier, false},
		"an earlier one, recovered again":   {later, recoverAt(earlier, 300), true},
		"a recovery of the own epoch":       {earlier, recoverAt(earlier, 300), false},
		"a recovery before a roster change": {unchanged, later, true},
		"a recovery by a retired key":       {replaced, later, false},
	} {
		if actual := test.own.File.IsRolledBackBy(test.rival.File); actual != test.expected {
			t.Errorf("%s: IsRolledBackBy is %t, expected %t", name, actual, test.expected)
		}
	}
}

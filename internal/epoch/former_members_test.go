package epoch

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// node-4 is a member of epoch 1, and elm of epoch 2. node-0 gets a new key, and node-5 leaves and returns.
func TestFormerHoldersAreTheRemovedMembersSinceTheFirstLoss(t *testing.T) {
	t.Parallel()
	epoch := testroster.NewFirstEpoch(6)
	for _, change := range []struct{ removed, renewed []string }{
		{[]string{"node-4", "node-5"}, []string{"elm"}}, {[]string{"elm"}, []string{"node-5"}}, {nil, []string{"node-0"}},
	} {
		epoch = epoch.Adopt(epoch.NewSuccessor(change.removed, change.renewed), epoch.GetStartHeads(), startTime)
	}
	for _, test := range []struct {
		losses                 []evidence.Loss
		skippedNames, expected []string
	}{
		{nil, nil, nil},
		{[]evidence.Loss{{Epoch: 1, After: evidence.Position{Height: 5, LastSequence: 4}, LastHeight: 6, LastSequence: 4}}, nil, nil},
		{[]evidence.Loss{{Epoch: 1, LastSequence: 1}, {Epoch: 4, LastSequence: 1}}, nil, []string{"elm", "node-4"}},
		{[]evidence.Loss{{Epoch: 1, LastSequence: 1}}, []string{"elm"}, []string{"node-4"}},
		{[]evidence.Loss{{Epoch: 1, LastSequence: 1}}, []string{"node-4", "elm"}, nil},
		{[]evidence.Loss{{Epoch: 2, LastSequence: 1}}, nil, []string{"elm"}},
		{[]evidence.Loss{{Epoch: 3, LastSequence: 1}, {Epoch: 4, LastSequence: 1}}, nil, nil},
	} {
		closer := Closer{Config: Config{RosterFile: epoch.File, SkippedNames: test.skippedNames}}
		if actual := closer.listFormerHolders(test.losses); !slices.Equal(actual, test.expected) {
			t.Errorf("with the losses %v and SkippedNames %v, the holders are %v, expected %v",
				test.losses, test.skippedNames, actual, test.expected)
		}
	}
}

//go:build !race

package stamps

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/model/search"
)

func TestOnlyMutationsViolateTheProperties(t *testing.T) {
	for _, test := range []struct {
		explore  func(Mutation) (int, error)
		mutation Mutation
		violated search.Property
	}{
		{ExploreEchoes, "", ""},
		{ExploreEchoes, CountFewTimelyVotes, NoBackdating},
		{ExploreEchoes, StateEarliestTime, NoBackdating},
		{ExploreEchoes, EchoUnlockedOldLink, NoBackdating},
		{ExploreEchoes, EchoWithoutParent, NoBackdating},
		{ExploreEchoes, SignBeforeRound, NoPostdating},
		{ExploreReadies, "", ""},
		{ExploreReadies, ReleaseAtLowTime, TrueRelease},
		{ExploreReadies, ReadyAfterExpiry, TrueRelease},
		{ExploreReadies, KeepFirstArrival, TrueRelease},
		{ExploreReadies, DateLockAtLatest, TrueRelease},
		{ExploreReadies, AnswerBeforeTime, TrueRelease},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			stateCount, err := test.explore(test.mutation)
			if search.GetViolatedProperty(err) != test.violated {
				t.Fatalf("result is %v, expected the violation %q", err, test.violated)
			}
			t.Logf("%d states: %v", stateCount, err)
		})
	}
}

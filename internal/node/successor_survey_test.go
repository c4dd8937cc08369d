package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The holders of retired keys have q-2 addresses, and answer first. Of the other members, only one runs.
func TestSurveyAwaitsAnHonestAnswerUnlessAQuorumOfAddressesLies(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 7, 61} {
		synctest.Test(t, func(t *testing.T) {
			roster := testroster.NewGroup(memberCount).Roster
			var hasHonestAnswer atomic.Bool
			surveyPeers(t.Context(), roster, 0, func(ctx context.Context, peer int) bool {
				if peer == memberCount-1 {
					hasHonestAnswer.Store(wait.ForDuration(ctx, time.Second))
				}
				return peer <= roster.GetQuorumSize()-2
			})
			if !hasHonestAnswer.Load() {
				t.Errorf("the survey of %d members ends before the honest answer", memberCount)
			}
		})
	}
}

package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The holders of retired keys have q-2 addresses, and answer first. Of the other members, only one runs.
func TestSurveyAwaitsAnHonestAnswerUnlessAQuorumOfAddressesLies(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 7, 61, 301} {
		synctest.Test(t, func(t *testing.T) {
			roster := testroster.NewGroup(memberCount).Roster
			var hasHonestAnswer atomic.Bool
			surveyPeers(t.Context(), roster, 0, func(ctx context.Context, peer int) bool {
				if peer == memberCount-1 {
					hasHonestAnswer.Store(wait.ForDuration(ctx, time.Second))
				}
				return peer <= roster.GetQuorumSize()-2
			})
			var violation error
			if !hasHonestAnswer.Load() {
				violation = fmt.Errorf("the survey of %d members ends before the honest answer", memberCount)
			}
			if roster.GetQuorumSize()-1 > maxSurveyCount {
				knownbug.ExpectFailure(t, "K8", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}

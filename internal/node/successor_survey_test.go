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
	for _, memberCount := range []int{4, 7, 61, 301, 1000} {
		roster := testroster.NewGroup(memberCount).Roster
		for _, honest := range []int{1, memberCount - 1} {
			synctest.Test(t, func(t *testing.T) {
				var hasHonestAnswer atomic.Bool
				survey := newAddressSurvey(roster, 0)
				survey.recordAnswer(2) // The dial and the request of one address count once.
				survey.recordAnswer(2)
				survey.collectQuorum(t.Context(), func(ctx context.Context, peer int) bool {
					if peer == honest {
						hasHonestAnswer.Store(wait.ForDuration(ctx, time.Second))
					}
					return 2 <= peer && peer < roster.GetQuorumSize()
				})
				if !hasHonestAnswer.Load() {
					t.Errorf("the survey of %d members ends before the answer of member %d", memberCount, honest)
				}
			})
		}
	}
}

func TestSurveyAsksEachAddressUntilItHasAnsweredOnce(t *testing.T) {
	t.Parallel()
	const memberCount, dialedCount = 301, 150
	roster := testroster.NewGroup(memberCount).Roster
	synctest.Test(t, func(t *testing.T) {
		survey, startTime := newAddressSurvey(roster, 0), time.Now()
		for peer := 1; peer <= dialedCount; peer++ {
			survey.recordAnswer(peer)
		}
		var answerCount atomic.Int64
		ask := func(_ context.Context, peer int) bool {
			hasAnswered := time.Since(startTime) > time.Duration(peer)*time.Minute
			if hasAnswered {
				answerCount.Add(1)
			}
			return hasAnswered
		}
		survey.collectQuorum(t.Context(), ask)
		survey.collectRemaining(t.Context(), ask, func() time.Duration { return time.Minute })
		if count, expected := answerCount.Load(), int64(memberCount-1-dialedCount); count != expected {
			t.Errorf("%d requests have an answer, expected %d", count, expected)
		}
	})
}

// The holders of the retired keys connect as every other member, from other addresses, so no handshake of the wiped node fails.
func TestAddressThatAnswersLateEndsAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	wiped, honest := c.hosts[3], c.hosts[0]
	wiped.settings.RosterFile, wiped.settings.Roster = c.first, c.Roster
	c.startNode(wiped)
	for _, host := range c.hosts[:3] {
		impostor := newSecondProcess(t, host)
		impostor.settings.RosterFile, impostor.settings.Roster = c.first, c.Roster
		impostor.settings.PeerAddresses = []string{"", "", "", wiped.settings.PeerListen}
		c.startNode(impostor)
	}
	c.waitUntil("an engine of epoch 1 with all connections", func() bool {
		isConnected := wiped.network.IsReachable(0) && wiped.network.IsReachable(1) && wiped.network.IsReachable(2)
		return isConnected && wiped.driver.state.Load().generation > 0
	})
	c.restoreDisk(honest, len(c.links))
	honest.settings.PeerAddresses = make([]string, len(c.hosts))
	c.startNode(honest)
	c.waitUntil("epoch 2", func() bool { return wiped.service.GetNode().roster.Epoch == 2 })
}

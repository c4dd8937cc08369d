package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxSurveyCount bounds the concurrent requests of a survey, and the answers that it awaits. It is q-1 for 61 members.
const maxSurveyCount = 40

// confirmEpoch reports whether the node may run an engine. A process first surveys the members, because its disk may be old.
func (f *successorFetcher) confirmEpoch(ctx context.Context) bool {
	previous := f.node.service.previous.Load()
	if f.isConfirmed = previous != nil && previous.successors.isConfirmed || f.surveyMembers(ctx); !f.isConfirmed {
		return false
	}
	if err := f.node.settings.CheckPeerNames(); err != nil {
		f.node.logger.Warn("a setting has no effect in this epoch", "error", err)
	}
	return true
}

// surveyMembers asks the addresses of the members whether the node's epoch has closed, and reports whether none has proved that.
// The keys of a closed epoch may all have leaked, and their holders could connect as every member, so that no handshake would fail.
// They could also announce addresses, so only those of the roster count.
func (f *successorFetcher) surveyMembers(ctx context.Context) (isCurrent bool) {
	node := f.node
	answerCount := surveyPeers(ctx, node.roster, node.self, func(ctx context.Context, peer int) bool {
		return f.fetchEpochs(ctx, node.settings.PeerAddresses[peer])
	})
	f.hasFewAnswers.Store(answerCount <= min(node.roster.GetFaultBound(), maxSurveyCount-1))
	return node.service.getAdopted().Roster.Epoch == node.getAdoptedEpoch()
}

// surveyPeers calls ask until each peer has answered or failed, or as many have answered as a rejoin needs. It returns their number.
func surveyPeers(ctx context.Context, roster *evidence.Roster, self int, ask func(ctx context.Context, peer int) (hasAnswered bool)) int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests errgroup.Group
	var answerCount atomic.Int64
	requiredCount := int64(min(roster.GetQuorumSize()-1, maxSurveyCount))
	requests.SetLimit(maxSurveyCount)
	for _, peer := range rand.Perm(roster.GetMemberCount()) {
		requests.Go(func() error {
			if peer != self && ctx.Err() == nil && ask(ctx, peer) && answerCount.Add(1) >= requiredCount {
				cancel()
			}
			return nil
		})
	}
	_ = requests.Wait() // No request returns an error.
	return int(answerCount.Load())
}

package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// maxSurveyCount bounds the concurrent requests of a survey, and the answers that it awaits.
const maxSurveyCount = 21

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
func (f *successorFetcher) surveyMembers(ctx context.Context) (isCurrent bool) {
	node := f.node
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests errgroup.Group
	var answerCount atomic.Int64
	requests.SetLimit(maxSurveyCount)
	for _, peer := range rand.Perm(node.roster.GetMemberCount()) {
		requests.Go(func() error {
			if peer == node.self || ctx.Err() != nil || !f.fetchEpochs(ctx, node.settings.PeerAddresses[peer]) {
				return nil
			}
			if count := int(answerCount.Add(1)); count > node.roster.GetFaultBound() || count == maxSurveyCount {
				cancel()
			}
			return nil
		})
	}
	_ = requests.Wait() // No request returns an error.
	f.hasFewAnswers.Store(ctx.Err() == nil)
	return node.service.getAdopted().Roster.Epoch == node.getAdoptedEpoch()
}

package repair

import (
	"context"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestLinkIsDeniedByAQuorumAfterEachReachablePeerWasAsked(t *testing.T) {
	t.Parallel()
	var reachablePeers []int
	denials := newDenialLog(testroster.NewFirstEpoch(4).Roster, func(peer int) bool { return slices.Contains(reachablePeers, peer) })
	for index, step := range []struct {
		epoch, height                        uint64
		reachable, denying, silent, expected []int
	}{
		{epoch: 1, height: 5, reachable: []int{1}, denying: []int{1, 1}},
		{epoch: 1, height: 5, reachable: []int{1, 2, 3}, denying: []int{2}},
		{epoch: 1, height: 5, reachable: []int{1, 2}, expected: []int{1}},
		{epoch: 2, height: 5, reachable: []int{1, 2}, denying: []int{1}},
		{epoch: 2, height: 5, reachable: []int{1, 2, 3}, silent: []int{2, 3}},
		{epoch: 1, height: 5, reachable: []int{1, 2, 3}, silent: []int{3}, expected: []int{1}},
		{epoch: 1, height: 6, reachable: []int{1, 2, 3}, denying: []int{3}},
	} {
		reachablePeers = step.reachable
		_, err := denials.wrapFetch(step.epoch, func(context.Context, []uint64) ([]evidence.Delivery, error) {
			return nil, &store.UnsuppliedError{AskedPeers: slices.Concat(step.denying, step.silent), DenyingPeers: step.denying}
		})(t.Context(), []uint64{store.SkipSender, step.height, store.SkipSender, store.SkipSender})
		if senders := store.ListDeniedSenders(err); !slices.Equal(senders, step.expected) {
			t.Errorf("step %d has the denied senders %v, expected %v", index, senders, step.expected)
		}
	}
}

package node

import (
	"context"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stoppedCounter never advances, so no budget is repaid.
type stoppedCounter struct{}

func (stoppedCounter) Read() time.Duration   { return time.Hour }
func (stoppedCounter) CountSuspends() uint64 { return 0 }

func newStoppedNode(group *testroster.Group) *Node {
	node := newIdleNode(group)
	node.counter = stoppedCounter{}
	return node
}

func TestRepeatedFetchGetsOnlyAnEqualShare(t *testing.T) {
	node := newStoppedNode(testroster.NewGroup(301))
	supplier := newSupplier(node)
	now := node.counter.Read()
	supplier.chargeReply(1, wire.MaxSupplyBytes, false)
	if delay := supplier.budgets[1].GetDelay(now, supplyBurst); delay <= 0 {
		t.Errorf("a peer that has not advanced waits %s, expected a positive delay", delay)
	}
}

// fullReplyFetch has the progress of a storeFetch, and is charged for a full reply that is never sent.
type fullReplyFetch struct{ peerFetch }

func (fullReplyFetch) buildReply(context.Context) ([]byte, error) { return nil, store.ErrNotStored }
func (fullReplyFetch) computeMinCharge(time.Duration) int         { return wire.MaxSupplyBytes }

// The peer expects no delay within supplyBurst. Each delay costs it a timeout, and then it cannot catch up under load.
func TestCatchUpKeepsItsShareAfterOtherRequestsAndWithSkippedSenders(t *testing.T) {
	buildFetch := func(heights ...uint64) peerFetch {
		return fullReplyFetch{storeFetch{Fetch: &wire.Fetch{Heights: heights}}}
	}
	ctx := timeslice.WithTask(t.Context(), &timeslice.Task{})
	for name, previous := range map[string]peerFetch{
		"a fetch that skips no sender": buildFetch(500, 3),
		"a comparison of branches":     fullReplyFetch{proofRequest{receivedAt: time.Hour}},
	} {
		node := newStoppedNode(testroster.NewGroup(301))
		supplier := newSupplier(node)
		supplier.sendReply(ctx, 1, previous)
		supplier.sendReply(ctx, 1, buildFetch(wire.SkipSender, 4))
		if delay := supplier.budgets[1].GetDelay(node.counter.Read(), supplyBurst); delay > 0 {
			t.Errorf("after %s and one further reply, the peer waits %s, expected no delay", name, delay)
		}
	}
}

func TestSupplyShareShrinksOnlyWhenManyPeersFetch(t *testing.T) {
	const memberCount = 301
	node := newStoppedNode(testroster.NewGroup(memberCount))
	supplier := newSupplier(node)
	for peer := range memberCount {
		supplier.chargeReply(peer, wire.MaxSupplyBytes, true)
	}
	now := node.counter.Read()
	first := supplier.budgets[0].GetDelay(now, supplyBurst)
	last := supplier.budgets[memberCount-1].GetDelay(now, supplyBurst)
	if first > 0 || last <= 0 {
		t.Errorf("the first and the last peer wait %s and %s, expected that only the last waits", first, last)
	}
}

package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// errEpochClosed ends a request whose undelivered contents will never be delivered in the node's epoch.
var errEpochClosed = errors.New("the epoch has closed")

// handover makes publishes wait from the seal of one epoch until the node of the next one can publish.
type handover struct {
	// isClosed is true once the node is about to be replaced, and replaced is closed once it has been.
	isClosed atomic.Bool
	replaced chan struct{}
	// resumed is closed by endPause.
	resumed  chan struct{}
	endPause func()
}

func newHandover() *handover {
	created := &handover{replaced: make(chan struct{}), resumed: make(chan struct{})}
	created.endPause = sync.OnceFunc(func() { close(created.resumed) })
	return created
}

// endPauseWhenReady gives up after three block lifetimes, from when on a publish gets the reason for its refusal.
func (n *Node) endPauseWhenReady(ctx context.Context) {
	const pollInterval = 5 * time.Millisecond
	defer n.handover.endPause()
	ctx, cancel := context.WithTimeout(ctx, 3*n.roster.Limits.BlockLifetime)
	defer cancel()
	wait.ForCondition(ctx, pollInterval, func() bool { return n.handover.hasResumed() || n.settings.IsIdle || n.GetHealth().CanPublish })
}

func (h *handover) hasResumed() bool {
	select {
	case <-h.resumed:
		return true
	default:
		return false
	}
}

// waitOutPause returns n or a later node that is not changing its epoch. It returns nil after half of the time that ctx has left.
func (n *Node) waitOutPause(ctx context.Context) *Node {
	if n.handover.hasResumed() && !n.driver.isSealed.Load() {
		return n
	}
	ctx, cancel := context.WithTimeout(ctx, computeSendTimeout(ctx))
	defer cancel()
	for ; ; n = n.service.GetNode() {
		if _, ok := wait.ForValue(ctx, n.handover.resumed); ok && !n.driver.isSealed.Load() {
			return n
		}
		if _, ok := wait.ForValue(ctx, n.handover.replaced); !ok {
			return nil
		}
	}
}

// Publish broadcasts contents, which the caller has validated, in order. It returns once all
// are delivered and on this node's disk. A content with a known id gets its first record.
// What an epoch's closing leaves out is published in the next epoch. Publish may replace the bodies in contents by equal ones.
//
// notAfters is empty, or has a deadline or NoDeadline for each content. A content that misses its deadline is dropped alone.
func (n *Node) Publish(ctx context.Context, contents []evidence.Content, notAfters ...evidence.Time) ([]PublishResult, error) {
	firstIndexes, err := indexIDs(contents, notAfters)
	if err != nil {
		return nil, err
	}
	call, calls := &publishCall{contents: contents, deadlines: notAfters, firstIndexes: firstIndexes}, &n.service.calls
	ctx, endArrival := n.BeginPublish(ctx)
	defer endArrival()
	call.ownedAtArrival = getOwnedAtArrival(ctx)
	var droppedIDs []string
	defer func() { calls.removeCall(call, droppedIDs) }()
	if err := calls.admitCall(ctx, call); err != nil {
		return nil, err
	}
	results, err := n.service.GetNode().publishAcrossEpochs(ctx, call)
	if err != nil {
		return nil, err
	}
	if err := n.service.confirmDrops(ctx, call, results); err != nil {
		return nil, err
	}
	droppedIDs = slices.Collect(maps.Keys(call.indexDroppedIDs(results)))
	return results, nil
}

func (n *Node) publishAcrossEpochs(ctx context.Context, call *publishCall) ([]PublishResult, error) {
	for {
		if n = n.waitOutPause(ctx); n == nil {
			return nil, ErrEpochClosing
		}
		results, err := n.publishInEpoch(ctx, call)
		switch {
		case err == nil || !n.driver.isSealed.Load() || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrIDConflict):
			return results, err
		case hasNewRecord(results):
			return n.publishRemainder(ctx, call, results)
		}
	}
}

// publishRemainder fills the results that have no outcome yet.
func (n *Node) publishRemainder(ctx context.Context, call *publishCall, results []PublishResult) ([]PublishResult, error) {
	var indexes []int
	var remainder []evidence.Content
	var notAfters []evidence.Time
	for index := range results {
		if results[index].Sequence == 0 && !results[index].IsDropped {
			indexes, remainder = append(indexes, index), append(remainder, call.contents[index])
			notAfters = append(notAfters, call.deadlines.getNotAfter(index))
		}
	}
	// The contents of call have no conflict, so neither has a part of them.
	firstIndexes, _ := indexIDs(remainder, notAfters)
	remainingResults, err := n.publishAcrossEpochs(ctx, &publishCall{
		contents: remainder, deadlines: notAfters, firstIndexes: firstIndexes, ownedAtArrival: call.ownedAtArrival,
	})
	if err != nil {
		return nil, ErrOutcomeUnknown
	}
	for position, index := range indexes {
		results[index] = remainingResults[position]
	}
	return results, nil
}

package publish

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// ErrEpochClosed ends a request whose undelivered contents will never be delivered in the node's epoch.
var ErrEpochClosed = errors.New("the epoch has closed")

// handover makes publishes wait from the seal of one epoch until the node of the next one can publish.
type handover struct {
	// replaced is closed once another publisher is current.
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

// EndPauseWhenReady gives up after three block lifetimes, from when on a publish gets the reason for its refusal.
func (p *Publisher) EndPauseWhenReady(ctx context.Context) {
	const pollInterval = 5 * time.Millisecond
	defer p.handover.endPause()
	ctx, cancel := context.WithTimeout(ctx, 3*p.config.Roster.Limits.BlockLifetime)
	defer cancel()
	wait.ForCondition(ctx, pollInterval, func() bool { return p.handover.hasResumed() || p.config.IsIdle || p.config.Member.CanPublish() })
}

func (h *handover) hasResumed() bool {
	select {
	case <-h.resumed:
		return true
	default:
		return false
	}
}

// waitOutPause returns p or a later publisher that is not changing its epoch. It returns nil after half of the time that ctx has left.
func (p *Publisher) waitOutPause(ctx context.Context) *Publisher {
	if p.handover.hasResumed() && !p.getState().IsSealed {
		return p
	}
	ctx, cancel := context.WithTimeout(ctx, ComputeSendTimeout(ctx))
	defer cancel()
	for ; ; p = p.process.current.Load() {
		if _, ok := wait.ForValue(ctx, p.handover.resumed); ok && !p.getState().IsSealed {
			return p
		}
		if _, ok := wait.ForValue(ctx, p.handover.replaced); !ok {
			return nil
		}
	}
}

// Publish broadcasts contents, which the caller has validated, in order. It returns once all
// are delivered and on this node's disk. A content with a known id gets its first record.
// What an epoch's closing leaves out is published in the next epoch. Publish may replace the bodies in contents by equal ones.
//
// notAfters is empty, or has a deadline or NoDeadline for each content. A content that misses its deadline is dropped alone.
func (s *Process) Publish(ctx context.Context, contents []evidence.Content, notAfters ...evidence.Time) ([]Result, error) {
	firstIndexes, err := indexIDs(contents, notAfters)
	if err != nil {
		return nil, err
	}
	call, calls := &publishCall{contents: contents, deadlines: notAfters, firstIndexes: firstIndexes}, &s.calls
	ctx, endArrival := s.BeginPublish(ctx, "")
	defer endArrival()
	call.ownedAtArrival = getOwnedAtArrival(ctx)
	var droppedIDs []string
	defer func() { calls.removeCall(call, droppedIDs) }()
	if err := calls.admitCall(ctx, call); err != nil {
		return nil, err
	}
	results, err := s.current.Load().publishAcrossEpochs(ctx, call)
	if err != nil {
		return nil, err
	}
	if err := s.confirmDrops(ctx, call, results); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(results, s.current.Load().isLost) {
		return nil, nodeerror.ErrOutcomeUnknown
	}
	droppedIDs = slices.Collect(maps.Keys(call.indexDroppedIDs(results)))
	return results, nil
}

func (p *Publisher) publishAcrossEpochs(ctx context.Context, call *publishCall) ([]Result, error) {
	for {
		if p = p.waitOutPause(ctx); p == nil {
			return nil, nodeerror.ErrEpochClosing
		}
		results, err := p.publishInEpoch(ctx, call)
		switch {
		case err == nil || !p.getState().IsSealed || errors.Is(err, nodeerror.ErrOutcomeUnknown) || errors.Is(err, nodeerror.ErrIDConflict):
			return results, err
		case hasNewRecord(results):
			return p.publishRemainder(ctx, call, results)
		}
	}
}

// isLost reports whether a recovery has given up the record of result.
func (p *Publisher) isLost(result Result) bool { return p.config.History.IsLost(&result.Record) }

// publishRemainder fills the results that have no outcome yet, or whose record the next epoch has given up.
func (p *Publisher) publishRemainder(ctx context.Context, call *publishCall, results []Result) ([]Result, error) {
	if p = p.waitOutPause(ctx); p == nil {
		return nil, nodeerror.ErrOutcomeUnknown
	}
	var indexes []int
	var remainder []evidence.Content
	var notAfters []evidence.Time
	for index := range results {
		if results[index].Sequence == 0 && !results[index].IsDropped || p.isLost(results[index]) {
			indexes, remainder = append(indexes, index), append(remainder, call.contents[index])
			notAfters = append(notAfters, call.deadlines.getNotAfter(index))
		}
	}
	// The contents of call have no conflict, so neither has a part of them.
	firstIndexes, _ := indexIDs(remainder, notAfters)
	remainingResults, err := p.publishAcrossEpochs(ctx, &publishCall{
		contents: remainder, deadlines: notAfters, firstIndexes: firstIndexes, ownedAtArrival: call.ownedAtArrival,
	})
	if err != nil {
		return nil, nodeerror.ErrOutcomeUnknown
	}
	for position, index := range indexes {
		results[index] = remainingResults[position]
	}
	return results, nil
}

// EndPause lets publishes proceed, or get the reason for their refusal.
func (p *Publisher) EndPause() { p.handover.endPause() }

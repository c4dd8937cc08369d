package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// errWithdrawn ends a request of which nothing is delivered or ever will be. Its caller, if it still waits, starts again.
var errWithdrawn = errors.New("the request needs another lookup of its ids, or a later time of acceptance")

// recheckIDs reports whether the ids of segments are new in incarnation. Between two incarnations, another
// process with the member's key may have published them. Otherwise it withdraws the first request concerned.
func (p *Publisher) recheckIDs(ctx context.Context, segments []segment, incarnation uint64) bool {
	for _, peeked := range segments {
		request, isKnown := peeked.request, false
		if request.incarnation.Load() == incarnation {
			continue
		}
		err := p.config.Store.FindOwnIDs(ctx, p.listQueuedIDs(request), func(*evidence.Record) { isKnown = true })
		if isKnown || err != nil || p.isSuperseded(request) {
			p.withdrawRequest(request)
			return false
		}
		request.incarnation.Store(incarnation)
	}
	return true
}

// isSuperseded reports whether request has an id, and another process with the member's key has owned the stream since
// its arrival. That process may have reported the id as dropped, so this one must not publish it any more.
func (p *Publisher) isSuperseded(request *request) bool {
	return len(request.firstIndexes) > 0 && p.process.ownership.hasTakeoverAfter(p.config.History, request.ownedAtArrival)
}

func (p *Publisher) listQueuedIDs(request *request) (ids []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queued := range p.queue {
		for index := queued.from; queued.request == request && index < queued.to; index++ {
			if id := request.items[index].id; id != "" {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// withdrawRequest removes what is queued of request. If that is all of it, Publish starts again.
func (p *Publisher) withdrawRequest(request *request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.withdrawLocked(request)
}

func (p *Publisher) withdrawLocked(request *request) {
	if withdrawnCount := p.removeSegments(request); withdrawnCount > 0 && withdrawnCount+request.droppedCount == len(request.items) {
		p.finishLocked(request, errWithdrawn)
	} else if withdrawnCount > 0 {
		p.settleSegment(segment{request: request, to: withdrawnCount}, nodeerror.ErrOutcomeUnknown)
	}
	wait.SendSignal(p.signal)
}

// findDuplicates fills results for the contents whose id is delivered. firstIndexes is a result of indexIDs.
func (p *Publisher) findDuplicates(ctx context.Context, contents []evidence.Content, firstIndexes map[string]int, results []Result) error {
	if len(firstIndexes) == 0 {
		return nil
	}
	return p.config.Member.FindOwnIDs(ctx, slices.Collect(maps.Keys(firstIndexes)), func(stored *evidence.Record) error {
		index := firstIndexes[stored.ID]
		// The stored body would retain its whole batch, and a peer's answer has none.
		if stored.Content = contents[index]; stored.ComputeDigest(p.config.Roster.ClusterID) != stored.Digest {
			return fmt.Errorf("%w: id %q belongs to sequence %d", nodeerror.ErrIDConflict, stored.ID, stored.Sequence)
		}
		results[index] = Result{Record: *stored, IsDuplicate: true}
		return nil
	})
}

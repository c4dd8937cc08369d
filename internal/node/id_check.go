package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// errWithdrawn ends a request of which nothing is delivered or ever will be. Its caller, if it still waits, starts again.
var errWithdrawn = errors.New("the request needs another lookup of its ids, or a later time of acceptance")

// findDuplicates fills results for the contents whose id is delivered. firstIndexes is a result of indexIDs.
func (n *Node) findDuplicates(
	ctx context.Context, contents []evidence.Content, firstIndexes map[string]int, results []PublishResult,
) error {
	const repairTimeout, repairPollInterval = 2 * time.Second, 20 * time.Millisecond
	if len(firstIndexes) == 0 {
		return nil
	}
	var conflict error
	recordDuplicate := func(stored *evidence.Record) {
		index := firstIndexes[stored.ID]
		// The stored body would retain its whole batch, and a peer's answer has none.
		if stored.Content = contents[index]; stored.ComputeDigest(n.roster.ClusterID) == stored.Digest {
			results[index] = PublishResult{Record: *stored, IsDuplicate: true}
		} else if conflict == nil {
			conflict = fmt.Errorf("%w: id %q belongs to sequence %d", ErrIDConflict, stored.ID, stored.Sequence)
		}
	}
	ids, repairDeadline := slices.Collect(maps.Keys(firstIndexes)), n.counter.Read()+repairTimeout
	err := n.history.FindOwnIDs(ctx, ids, recordDuplicate)
	// A damaged index is rebuilt, and a damaged link fetched, usually well within a second.
	for errors.Is(err, store.ErrDamaged) && n.counter.Read() < repairDeadline && wait.ForDuration(ctx, repairPollInterval) {
		err = n.history.FindOwnIDs(ctx, ids, recordDuplicate)
	}
	switch {
	case conflict != nil:
		return conflict
	case err == nil:
		ids = slices.DeleteFunc(ids, func(id string) bool { return results[firstIndexes[id]].IsDuplicate })
		err = n.findSkippedIDs(ctx, ids, func(_ *history.Part, match idlookup.Match) {
			recordDuplicate(&evidence.Record{
				Sender: n.roster.Members[n.self].Name, Sequence: match.Sequence,
				Content: evidence.Content{ID: match.ID}, Interval: match.Interval, Digest: match.Digest,
			})
		})
		return cmp.Or(conflict, err)
	case errors.Is(err, ctx.Err()):
		return ErrOutcomeUnknown
	}
	return fmt.Errorf("%w: look up the ids: %w", ErrStorageUnavailable, err)
}

// recheckIDs reports whether the ids of segments are new in incarnation. Between two incarnations, another
// process with the member's key may have published them. Otherwise it withdraws the first request concerned.
func (p *publisher) recheckIDs(ctx context.Context, segments []segment, incarnation uint64) bool {
	for _, peeked := range segments {
		request, isKnown := peeked.request, false
		if request.incarnation.Load() == incarnation {
			continue
		}
		err := p.node.store.FindOwnIDs(ctx, p.listQueuedIDs(request), func(*evidence.Record) { isKnown = true })
		if isKnown || err != nil || p.node.isSuperseded(request) {
			p.withdrawRequest(request)
			return false
		}
		request.incarnation.Store(incarnation)
	}
	return true
}

// isSuperseded reports whether request has an id, and another process with the member's key has owned the stream since
// its arrival. That process may have reported the id as dropped, so this one must not publish it any more.
func (n *Node) isSuperseded(request *request) bool {
	return len(request.firstIndexes) > 0 && n.service.ownership.hasTakeoverAfter(n.history, request.ownedAtArrival)
}

func (p *publisher) listQueuedIDs(request *request) (ids []string) {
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
func (p *publisher) withdrawRequest(request *request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.withdrawLocked(request)
}

func (p *publisher) withdrawLocked(request *request) {
	if withdrawnCount := p.removeSegments(request); withdrawnCount > 0 && withdrawnCount+request.droppedCount == len(request.items) {
		p.finishLocked(request, errWithdrawn)
	} else if withdrawnCount > 0 {
		p.settleSegment(segment{request: request, to: withdrawnCount}, ErrOutcomeUnknown)
	}
	wait.SendSignal(p.signal)
}

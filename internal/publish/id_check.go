package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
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
	hasMatch := false
	err := p.config.Member.FindOwnIDs(ctx, slices.Collect(maps.Keys(firstIndexes)), func(stored *evidence.Record) error {
		index := firstIndexes[stored.ID]
		hasMatch = true
		// The stored body would retain its whole batch, and a peer's answer has none.
		if stored.Content = contents[index]; stored.ComputeDigest(p.config.Roster.ClusterID) != stored.Digest {
			return fmt.Errorf("%w: id %q belongs to sequence %d", nodeerror.ErrIDConflict, stored.ID, stored.Sequence)
		}
		results[index] = Result{Record: *stored, IsDuplicate: true}
		return nil
	})
	if hasMatch && (err == nil || errors.Is(err, nodeerror.ErrIDConflict)) {
		return cmp.Or(p.confirmEpoch(ctx), err)
	}
	return err
}

// confirmEpoch returns nil once a quorum has replied in p's epoch after the call, or the reason for a refusal.
// Until then a recovery that this node has missed may have given up any record of its history.
func (p *Publisher) confirmEpoch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ComputeSendTimeout(ctx))
	defer cancel()
	if err := p.demandPoll(math.MaxInt64); err != nil { // No poll is due yet, so this only checks that one can succeed.
		return err
	}
	now, err := p.config.Member.ConfirmTime(ctx)
	if err != nil {
		return nodeerror.ErrTimeUnavailable
	}
	for p.getState().CompleteThrough < now {
		if p.getState().IsSealed {
			return nodeerror.ErrEpochClosing
		} else if err := p.demandPoll(now); err != nil && !errors.Is(err, nodeerror.ErrFenced) {
			return err
		} else if !wait.ForDuration(ctx, dropPollInterval) {
			return nodeerror.ErrCatchingUp
		}
	}
	return nil
}

package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

// Result is the outcome for one published content.
type Result struct {
	evidence.Record
	// IsDuplicate is true if an earlier request published the same id and content.
	IsDuplicate bool
	// IsDropped is true, and Record empty, if the content got no stamp by its not_after.
	IsDropped bool
}

// publishCall is the arguments of one call of Publish.
type publishCall struct {
	contents  []evidence.Content
	deadlines deadlines
	// firstIndexes is a result of indexIDs.
	firstIndexes map[string]int
	// accepted was the earliest trusted time when the counter was at most acceptedAt, at the call's last admission.
	accepted   evidence.Time
	acceptedAt time.Duration
	// admittedBy was the latest trusted time at that admission.
	admittedBy evidence.Time
	// ownedAtArrival is the service's owned incarnation when the request arrived.
	ownedAtArrival history.Incarnation
	// arrival and done belong to publishCalls.
	arrival uint64
	done    chan struct{}
}

// publishInEpoch is Publish without a change of epoch. With ErrEpochClosed it returns the results so far.
func (p *Publisher) publishInEpoch(ctx context.Context, call *publishCall) (results []Result, err error) {
	results = make([]Result, len(call.contents))
	for err = errWithdrawn; errors.Is(err, errWithdrawn); {
		err = p.publishOnce(ctx, call, results)
	}
	if err != nil && !errors.Is(err, ErrEpochClosed) {
		return nil, err
	}
	call.copyRepeatedResults(results)
	return results, err
}

// copyRepeatedResults gives each repetition of an id the result of its first use.
func (c *publishCall) copyRepeatedResults(results []Result) {
	for index := range c.contents {
		if first, hasID := c.firstIndexes[c.contents[index].ID]; hasID && first != index {
			results[index] = Result{Record: results[first].Record, IsDuplicate: true, IsDropped: results[first].IsDropped}
		}
	}
}

// hasNewRecord reports whether the call with results has delivered a bulletin.
func hasNewRecord(results []Result) bool {
	return slices.ContainsFunc(results, func(result Result) bool { return result.Sequence > 0 && !result.IsDuplicate })
}

// publishOnce fills results for the first use of each id, and for the contents without one.
func (p *Publisher) publishOnce(ctx context.Context, call *publishCall, results []Result) error {
	contents := call.contents
	request := &request{
		firstIndexes: call.firstIndexes, deadlines: call.deadlines, sendTimeout: ComputeSendTimeout(ctx), done: make(chan struct{}),
		ownedAtArrival: call.ownedAtArrival, client: getClient(ctx),
	}
	if err := p.reserveIDs(ctx, request); err != nil {
		return err
	}
	if err := p.admitRequest(ctx, request, contents, results); err != nil || len(request.items) == 0 {
		p.finishRequest(request, err)
		return err
	}
	call.accepted, call.acceptedAt, call.admittedBy = request.accepted, request.queuedAt, request.admittedBy
	select {
	case <-request.done:
	case <-ctx.Done():
		return nodeerror.ErrOutcomeUnknown
	}
	if request.err != nil && !errors.Is(request.err, ErrEpochClosed) {
		return request.err
	}
	for _, item := range request.items {
		if results[item.contentIndex].IsDropped = item.isDropped; item.link == nil {
			continue
		}
		bulletin := evidence.Bulletin{Content: contents[item.contentIndex], Accepted: request.accepted}
		results[item.contentIndex].Record = p.config.Roster.BuildRecord(item.link, item.batchIndex, &bulletin)
	}
	return request.err
}

// indexIDs maps each id in contents to the index of its first use.
func indexIDs(contents []evidence.Content, notAfters deadlines) (map[string]int, error) {
	firstIndexes := make(map[string]int, len(contents))
	for index := range contents {
		id := contents[index].ID
		first, isRepeated := firstIndexes[id]
		if isRepeated && !contents[first].Equal(&contents[index]) {
			return nil, fmt.Errorf("%w: bulletins[%d] and bulletins[%d] both have id %q",
				nodeerror.ErrIDConflict, first, index, id)
		}
		if isRepeated && notAfters.getNotAfter(first) != notAfters.getNotAfter(index) {
			return nil, fmt.Errorf("%w: bulletins[%d] and bulletins[%d] both have id %q, and differ in not_after",
				nodeerror.ErrIDConflict, first, index, id)
		}
		if !isRepeated && id != "" {
			firstIndexes[id] = index
		}
	}
	return firstIndexes, nil
}

// admitRequest fills results for the contents that are delivered already, and queues the others.
//
// An absent id is new only in the incarnation that was open before the lookup, whose opening
// entry settles every bulletin that the member signed earlier. So state is read first.
func (p *Publisher) admitRequest(
	ctx context.Context, request *request, contents []evidence.Content, results []Result,
) error {
	state, hasEarlierIDs := p.getState(), p.config.History.HasOwnClosedChains()
	if err := p.findDuplicates(ctx, contents, request.firstIndexes, results); err != nil {
		return err
	}
	request.incarnation.Store(state.Incarnation)
	request.items = make([]item, 0, len(contents))
	for index := range contents {
		if id := contents[index].ID; id == "" || request.firstIndexes[id] == index && !results[index].IsDuplicate {
			request.items = append(request.items, item{contentIndex: index, id: id})
		}
	}
	if len(request.items) == 0 {
		return nil
	}
	if GetAdmission(ctx) != nil { // It can block, so the checks follow it too. The freeze check can take a poll period, and only follows.
		if now, err := p.checkAdmission(request, state, hasEarlierIDs, true); err != nil {
			return err
		} else if p.IsQueueFull(request.client) {
			return nodeerror.ErrOverloaded
		} else if err := runAdmission(ctx, request, now.Earliest); err != nil {
			return err
		}
	}
	now, err := p.checkAdmission(request, state, hasEarlierIDs, state.HasQuorum && p.config.Member.ConfirmVoteTime(ctx) == nil)
	if err != nil {
		return err
	} else if err := runAdmission(ctx, request, now.Earliest); err != nil { // Earliest can decrease, so that a deadline is open again.
		return err
	}
	p.process.hasAdmittedRequest.Store(true)
	request.admittedBy = now.Latest
	request.encodeItems(contents, now.Earliest)
	return p.enqueueRequest(request, state.Generation)
}

// runAdmission calls the function of WithAdmission, unless each not_after of request is before accepted. No stamp ends that early.
func runAdmission(ctx context.Context, request *request, accepted evidence.Time) error {
	isDeliverable := func(queued item) bool { return request.deadlines.getNotAfter(queued.contentIndex) >= accepted }
	if admit := GetAdmission(ctx); admit != nil && slices.ContainsFunc(request.items, isDeliverable) {
		return admit()
	}
	return nil
}

// checkAdmission returns the present time, or why the node takes no new bulletin of request. isConfirmed is the freeze check's result.
func (p *Publisher) checkAdmission(request *request, state State, hasEarlierIDs, isConfirmed bool) (evidence.Interval, error) {
	now, hasTime := p.config.Member.GetInterval()
	switch {
	case p.config.IsIdle:
		return now, nodeerror.ErrIdle
	case p.getState().HasStorageFailed:
		return now, nodeerror.ErrStorageUnavailable
	case !state.HasQuorum:
		return now, nodeerror.ErrNoQuorum
	case !hasTime || !isConfirmed:
		return now, nodeerror.ErrTimeUnavailable
	case state.IsFenced:
		return now, nodeerror.ErrFenced
	case !state.HasOpened || !hasEarlierIDs:
		return now, nodeerror.ErrCatchingUp
	case p.isSuperseded(request):
		return now, nodeerror.ErrSuperseded
	}
	return now, nil
}

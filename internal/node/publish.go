package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// PublishResult is the outcome for one published content.
type PublishResult struct {
	evidence.Record
	// IsDuplicate is true if an earlier request published the same id and content.
	IsDuplicate bool
	// IsDropped is true, and Record empty, if the node could not commit to the content by its not_after.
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

// publishInEpoch is Publish without a change of epoch. With errEpochClosed it returns the results so far.
func (n *Node) publishInEpoch(ctx context.Context, call *publishCall) (results []PublishResult, err error) {
	results = make([]PublishResult, len(call.contents))
	for err = errWithdrawn; errors.Is(err, errWithdrawn); {
		err = n.publishOnce(ctx, call, results)
	}
	if err != nil && !errors.Is(err, errEpochClosed) {
		return nil, err
	}
	call.copyRepeatedResults(results)
	return results, err
}

// copyRepeatedResults gives each repetition of an id the result of its first use.
func (c *publishCall) copyRepeatedResults(results []PublishResult) {
	for index := range c.contents {
		if first, hasID := c.firstIndexes[c.contents[index].ID]; hasID && first != index {
			results[index] = PublishResult{Record: results[first].Record, IsDuplicate: true, IsDropped: results[first].IsDropped}
		}
	}
}

// hasNewRecord reports whether the call with results has delivered a bulletin.
func hasNewRecord(results []PublishResult) bool {
	return slices.ContainsFunc(results, func(result PublishResult) bool { return result.Sequence > 0 && !result.IsDuplicate })
}

// publishOnce fills results for the first use of each id, and for the contents without one.
func (n *Node) publishOnce(ctx context.Context, call *publishCall, results []PublishResult) error {
	contents := call.contents
	request := &request{
		firstIndexes: call.firstIndexes, deadlines: call.deadlines, sendTimeout: computeSendTimeout(ctx), done: make(chan struct{}),
		ownedAtArrival: call.ownedAtArrival,
	}
	if err := n.publisher.reserveIDs(ctx, request); err != nil {
		return err
	}
	if err := n.admitRequest(ctx, request, contents, results); err != nil || len(request.items) == 0 {
		n.publisher.finishRequest(request, err)
		return err
	}
	call.accepted, call.acceptedAt, call.admittedBy = request.accepted, request.queuedAt, request.admittedBy
	select {
	case <-request.done:
	case <-ctx.Done():
		return ErrOutcomeUnknown
	}
	if request.err != nil && !errors.Is(request.err, errEpochClosed) {
		return request.err
	}
	for _, item := range request.items {
		if results[item.contentIndex].IsDropped = item.isDropped; item.link == nil {
			continue
		}
		bulletin := evidence.Bulletin{Content: contents[item.contentIndex], Accepted: request.accepted}
		results[item.contentIndex].Record = n.roster.BuildRecord(item.link, item.batchIndex, &bulletin)
	}
	return request.err
}

// IsOverloaded reports whether Publish would now return ErrOverloaded for any new content.
func (n *Node) IsOverloaded() bool { return n.publisher.isOverloaded() && n.GetHealth().CanPublish }

// indexIDs maps each id in contents to the index of its first use.
func indexIDs(contents []evidence.Content, notAfters deadlines) (map[string]int, error) {
	firstIndexes := make(map[string]int, len(contents))
	for index := range contents {
		id := contents[index].ID
		first, isRepeated := firstIndexes[id]
		if isRepeated && !contents[first].Equal(&contents[index]) {
			return nil, fmt.Errorf("%w: bulletins[%d] and bulletins[%d] both have id %q",
				ErrIDConflict, first, index, id)
		}
		if isRepeated && notAfters.getNotAfter(first) != notAfters.getNotAfter(index) {
			return nil, fmt.Errorf("%w: bulletins[%d] and bulletins[%d] both have id %q, and differ in not_after",
				ErrIDConflict, first, index, id)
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
func (n *Node) admitRequest(
	ctx context.Context, request *request, contents []evidence.Content, results []PublishResult,
) error {
	state, hasEarlierIDs := n.driver.state.Load(), n.history.HasOwnClosedChains()
	if err := n.findDuplicates(ctx, contents, request.firstIndexes, results); err != nil {
		return err
	}
	request.incarnation.Store(state.incarnation)
	request.items = make([]item, 0, len(contents))
	for index := range contents {
		if id := contents[index].ID; id == "" || request.firstIndexes[id] == index && !results[index].IsDuplicate {
			request.items = append(request.items, item{contentIndex: index, id: id})
		}
	}
	if len(request.items) == 0 {
		return nil
	}
	now, hasTime := n.timekeeper.GetInterval()
	switch {
	case n.settings.IsIdle:
		return ErrIdle
	case n.driver.hasStorageFailed.Load():
		return ErrStorageUnavailable
	case !state.hasQuorum:
		return ErrNoQuorum
	case !hasTime:
		return ErrTimeUnavailable
	case state.isFenced:
		return ErrFenced
	case !state.hasOpened || !hasEarlierIDs:
		return ErrCatchingUp
	case n.isSuperseded(request):
		return errSuperseded
	}
	n.service.hasAdmittedRequest.Store(true)
	request.admittedBy = now.Latest
	request.encodeItems(contents, now.Earliest)
	return n.publisher.enqueueRequest(request, state.generation)
}

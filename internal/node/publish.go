package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// PublishResult is the outcome for one published content.
type PublishResult struct {
	evidence.Record
	// IsDuplicate is true if an earlier request published the same id and content.
	IsDuplicate bool
}

// Publish broadcasts contents, which the caller has validated, in order. It returns once all
// are delivered and on this node's disk. A content with a known id gets its first record.
// Publish may replace the bodies in contents by equal ones.
func (n *Node) Publish(ctx context.Context, contents []evidence.Content) ([]PublishResult, error) {
	firstIndexes, err := indexIDs(contents)
	if err != nil {
		return nil, err
	}
	request := &request{firstIndexes: firstIndexes, sendTimeout: computeSendTimeout(ctx), done: make(chan struct{})}
	if err := n.publisher.reserveIDs(ctx, request); err != nil {
		return nil, err
	}
	results := make([]PublishResult, len(contents))
	if err := n.admitRequest(ctx, request, contents, results); err != nil || len(request.items) == 0 {
		n.publisher.finishRequest(request, err)
	}
	select {
	case <-request.done:
	case <-ctx.Done():
		return nil, ErrOutcomeUnknown
	}
	if request.err != nil {
		return nil, request.err
	}
	for _, item := range request.items {
		bulletin := evidence.Bulletin{Content: contents[item.contentIndex], Accepted: request.accepted}
		results[item.contentIndex].Record = n.roster.BuildRecord(item.link, item.batchIndex, &bulletin)
	}
	for index := range contents {
		if first, hasID := firstIndexes[contents[index].ID]; hasID && first != index {
			results[index] = PublishResult{Record: results[first].Record, IsDuplicate: true}
		}
	}
	return results, nil
}

// IsOverloaded reports whether Publish would now return ErrOverloaded for any new content.
func (n *Node) IsOverloaded() bool { return n.publisher.isOverloaded() && n.GetHealth().CanPublish }

// indexIDs maps each id in contents to the index of its first use.
func indexIDs(contents []evidence.Content) (map[string]int, error) {
	firstIndexes := make(map[string]int, len(contents))
	for index := range contents {
		id := contents[index].ID
		first, isRepeated := firstIndexes[id]
		if isRepeated && !contents[first].Equal(&contents[index]) {
			return nil, fmt.Errorf("%w: bulletins[%d] and bulletins[%d] both have id %q",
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
// An absent id is new only if the lookup follows the delivery of this engine's opening entry,
// which settles every bulletin that the member signed before. So state is read first.
func (n *Node) admitRequest(
	ctx context.Context, request *request, contents []evidence.Content, results []PublishResult,
) error {
	const repairTimeout, repairPollInterval = 2 * time.Second, 20 * time.Millisecond
	state, repairDeadline := n.driver.state.Load(), n.counter.Read()+repairTimeout
	for index := range contents {
		content := &contents[index]
		if content.ID != "" {
			if request.firstIndexes[content.ID] != index {
				continue
			}
			stored, err := n.store.FindByID(n.self, content.ID)
			// A damaged index is rebuilt, and a damaged link fetched, usually well within a second.
			for errors.Is(err, store.ErrDamaged) && ctx.Err() == nil && n.counter.Read() < repairDeadline {
				wait.ForDuration(ctx, repairPollInterval)
				stored, err = n.store.FindByID(n.self, content.ID)
			}
			switch {
			case err == nil && stored.Equal(content):
				results[index] = PublishResult{Record: stored.Record, IsDuplicate: true}
				continue
			case err == nil:
				return fmt.Errorf("%w: id %q belongs to sequence %d", ErrIDConflict, content.ID, stored.Sequence)
			case !errors.Is(err, store.ErrNotFound):
				return fmt.Errorf("%w: look up id %q: %w", ErrStorageUnavailable, content.ID, err)
			}
		}
		request.items = append(request.items, item{contentIndex: index})
	}
	if len(request.items) == 0 {
		return nil
	}
	now, hasTime := n.timekeeper.GetInterval()
	switch {
	case n.driver.hasStorageFailed.Load():
		return ErrStorageUnavailable
	case !state.hasQuorum:
		return ErrNoQuorum
	case !hasTime:
		return ErrTimeUnavailable
	case !state.hasOpened:
		return ErrCatchingUp
	}
	request.encodeItems(contents, now.Earliest)
	return n.publisher.enqueueRequest(request, state.generation)
}

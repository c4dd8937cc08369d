package node

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// newIdleNode returns member 0 of group without an engine, a store or a network.
func newIdleNode(group *testroster.Group) *Node {
	node := &Node{roster: group.Roster, counter: counter.NewRaw()}
	node.driver, node.publisher, node.inboxes = newDriver(node, group.NodeKeys[0]), newPublisher(node), newInboxes(node)
	return node
}

// queueRequest reserves ids and queues one bulletin for each.
func queueRequest(t *testing.T, queue *publisher, ids ...string) *request {
	t.Helper()
	contents := buildContents(ids...)
	queued := &request{sendTimeout: computeSendTimeout(t.Context()), done: make(chan struct{})}
	queued.firstIndexes, _ = indexIDs(contents, nil)
	for index := range contents {
		queued.items = append(queued.items, item{contentIndex: index})
	}
	queued.encodeItems(contents, 0)
	requireError(t, queue.reserveIDs(t.Context(), queued), nil)
	requireError(t, queue.enqueueRequest(queued, 0), nil)
	return queued
}

// proposeFirstItem moves the first queued bulletin to a batch of its own.
func proposeFirstItem(queue *publisher) *evidence.Batch {
	first := queue.queue[0]
	first.to = first.from + 1
	batch := &evidence.Batch{Header: evidence.Header{Digest: evidence.Digest{byte(len(queue.batches))}}}
	queue.recordBatch(batch, []segment{first})
	return batch
}

func TestDroppedBatchesReturnToTheFrontInOrder(t *testing.T) {
	queue := newIdleNode(testroster.NewGroup(4)).publisher
	queued := queueRequest(t, queue, "first", "second", "third")
	queue.requeueBatches([]*evidence.Batch{proposeFirstItem(queue), proposeFirstItem(queue)})
	if expected := []segment{{queued, 0, 1}, {queued, 1, 2}, {queued, 2, 3}}; !slices.Equal(queue.queue, expected) {
		t.Errorf("queue is %v, expected %v", queue.queue, expected)
	}
	if actual := queue.queuedBytes.Load(); actual != int64(len(queued.encoded)) || len(queue.batches) != 0 {
		t.Errorf("publisher has %d bytes and %d batches, expected %d and 0",
			actual, len(queue.batches), len(queued.encoded))
	}
}

func TestIDsAreReservedUntilTheLastBulletinIsDelivered(t *testing.T) {
	queue := newIdleNode(testroster.NewGroup(4)).publisher
	queued := queueRequest(t, queue, "first", "second")
	retry := &request{firstIndexes: map[string]int{"new": 0, "first": 1}}
	for _, batch := range []*evidence.Batch{proposeFirstItem(queue), proposeFirstItem(queue)} {
		if holder := queue.tryReserveIDs(retry); holder != queued || len(queue.reservedIDs) != 2 {
			t.Fatalf("holder is %p and %d ids are reserved, expected %p and 2", holder, len(queue.reservedIDs), queued)
		}
		link := &evidence.Link{Ready: &evidence.Ready{Subject: batch.Digest}}
		queue.settleDeliveries([]evidence.Delivery{{Link: link}})
	}
	<-queued.done
	if holder := queue.tryReserveIDs(retry); holder != nil || queued.err != nil {
		t.Errorf("holder is %p and its error %v, expected neither", holder, queued.err)
	}
}

func TestFailedWriteRefusesOnlyUnsentRequests(t *testing.T) {
	queue := newIdleNode(testroster.NewGroup(4)).publisher
	partlySent, unsent := queueRequest(t, queue, "first", "second"), queueRequest(t, queue, "third")
	proposeFirstItem(queue)
	queue.failRequests(ErrStorageUnavailable)
	requireError(t, partlySent.err, ErrOutcomeUnknown)
	requireError(t, unsent.err, ErrStorageUnavailable)
	itemCount := len(queue.reservedIDs) + len(queue.requests) + len(queue.queue) + len(queue.batches)
	if itemCount != 0 || queue.queuedBytes.Load() != 0 {
		t.Errorf("publisher is %+v, expected it to be empty", queue)
	}
}

func TestRequestOfDiscardedEngineIsRefused(t *testing.T) {
	queue := newIdleNode(testroster.NewGroup(4)).publisher
	requireError(t, queue.enqueueRequest(&request{}, 1), ErrStorageUnavailable)
}

package publish

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

// queueRequest reserves ids and queues one bulletin for each.
func queueRequest(t *testing.T, queue *Publisher, ids ...string) *request {
	t.Helper()
	return queueClientRequest(t, queue, anonymousClient, ids...)
}

func queueClientRequest(t *testing.T, queue *Publisher, client *Client, ids ...string) *request {
	t.Helper()
	contents := buildContents(ids...)
	queued := &request{client: client, sendTimeout: ComputeSendTimeout(t.Context()), done: make(chan struct{})}
	queued.firstIndexes, _ = indexIDs(contents, nil)
	for index := range contents {
		queued.items = append(queued.items, item{contentIndex: index, id: ids[index]})
	}
	queued.encodeItems(contents, 0)
	requireError(t, queue.reserveIDs(t.Context(), queued), nil)
	requireError(t, queue.enqueueRequest(queued, 0), nil)
	return queued
}

// proposeFirstItem moves the first queued bulletin to a batch of its own.
func proposeFirstItem(queue *Publisher) *evidence.Batch {
	first := queue.queue[0]
	first.to = first.from + 1
	batch := &evidence.Batch{Header: evidence.Header{Digest: evidence.Digest{byte(len(queue.batches))}}}
	queue.recordBatch(batch, []segment{first})
	return batch
}

func TestDroppedBatchesReturnToTheFrontInOrder(t *testing.T) {
	queue := newTestedPublisher()
	queued := queueRequest(t, queue, "first", "second", "third")
	queue.RequeueBatches([]*evidence.Batch{proposeFirstItem(queue), proposeFirstItem(queue)})
	if expected := []segment{{queued, 0, 1}, {queued, 1, 2}, {queued, 2, 3}}; !slices.Equal(queue.queue, expected) {
		t.Errorf("queue is %v, expected %v", queue.queue, expected)
	}
	if actual := queue.queuedBytes.Load(); actual != int64(len(queued.encoded)) || len(queue.batches) != 0 {
		t.Errorf("publisher has %d bytes and %d batches, expected %d and 0",
			actual, len(queue.batches), len(queued.encoded))
	}
}

func TestIDsAreReservedUntilTheLastBulletinIsDelivered(t *testing.T) {
	queue := newTestedPublisher()
	queued := queueRequest(t, queue, "first", "second")
	retry := &request{firstIndexes: map[string]int{"new": 0, "first": 1}}
	for _, batch := range []*evidence.Batch{proposeFirstItem(queue), proposeFirstItem(queue)} {
		if holder := queue.tryReserveIDs(retry); holder != queued || len(queue.reservedIDs) != 2 {
			t.Fatalf("holder is %p and %d ids are reserved, expected %p and 2", holder, len(queue.reservedIDs), queued)
		}
		link := &evidence.Link{Ready: &evidence.Ready{Subject: batch.Digest}, Subject: batch}
		queue.SettleDeliveries([]evidence.Delivery{{Link: link}})
	}
	<-queued.done
	if holder := queue.tryReserveIDs(retry); holder != nil || queued.err != nil {
		t.Errorf("holder is %p and its error %v, expected neither", holder, queued.err)
	}
}

func TestFailedWriteRefusesOnlyUnsentRequests(t *testing.T) {
	queue := newTestedPublisher()
	partlySent, unsent := queueRequest(t, queue, "first", "second"), queueRequest(t, queue, "third")
	proposeFirstItem(queue)
	queue.FailRequests(nodeerror.ErrStorageUnavailable)
	requireError(t, partlySent.err, nodeerror.ErrOutcomeUnknown)
	requireError(t, unsent.err, nodeerror.ErrStorageUnavailable)
	itemCount := len(queue.reservedIDs) + len(queue.requests) + len(queue.queue) + len(queue.batches)
	if itemCount != 0 || queue.queuedBytes.Load() != 0 {
		t.Errorf("publisher is %+v, expected it to be empty", queue)
	}
}

func TestRequestOfDiscardedEngineIsRefused(t *testing.T) {
	queue := newTestedPublisher()
	requireError(t, queue.enqueueRequest(&request{}, 1), nodeerror.ErrStorageUnavailable)
}

func TestDropExpiredSplitsSegments(t *testing.T) {
	queue := newTestedPublisher()
	queued := queueRequest(t, queue, "a", "b", "c", "d", "e")
	queued.deadlines, queue.firstDeadline = deadlines{NoDeadline, 10, 30, 20, 20}, 10
	peeked := slices.Clone(queue.queue)
	queue.dropExpired(20)
	if expected := []segment{{queued, 0, 1}, {queued, 2, 3}}; !slices.Equal(queue.queue, expected) || queue.firstDeadline != 30 {
		t.Errorf("queue is %v with the first deadline %d, expected %v and 30", queue.queue, queue.firstDeadline, expected)
	}
	if queue.hasPrefix(peeked) {
		t.Error("hasPrefix accepts a segment with dropped items")
	}
	queue.refuseUnsent(queued)
	requireError(t, queued.err, nodeerror.ErrOverloaded)
	if state := fmt.Sprint(len(queue.queue), queue.queuedBytes.Load(), len(queue.reservedIDs)); state != "0 0 0" {
		t.Errorf("segment count, queued bytes and reserved id count are %s, expected zeros", state)
	}
}

func TestStaleRequestStartsAgainUnlessAPartIsSent(t *testing.T) {
	queue := newTestedPublisher()
	partlySent, unsent := queueRequest(t, queue, "a", "b"), queueRequest(t, queue, "c")
	proposeFirstItem(queue)
	queue.withdrawStaleRequests(evidence.Interval{Earliest: evidence.Time(time.Hour)})
	requireError(t, partlySent.err, nodeerror.ErrOutcomeUnknown)
	requireError(t, unsent.err, errWithdrawn)
}

func TestDroppedIDsAreBoundedWhileARequestStalls(t *testing.T) {
	var calls publishCalls
	ctx, endArrival := calls.beginArrival(t.Context(), "")
	defer endArrival()
	sameCtx, endSame := calls.beginArrival(t.Context(), "1")
	defer endSame()
	otherCtx, endOther := calls.beginArrival(t.Context(), "1-")
	defer endOther()
	for index := range 3 * maxDroppedIDCount {
		if calls.hasCall(strconv.Itoa(index), true) || len(calls.droppedBefore) > maxDroppedIDCount {
			t.Fatalf("%d ids are kept after %d, expected at most %d", len(calls.droppedBefore), index, maxDroppedIDCount)
		}
	}
	requireError(t, calls.admitCall(ctx, &publishCall{firstIndexes: map[string]int{"0": 0}}), nodeerror.ErrReportedDropped)
	requireError(t, calls.admitCall(sameCtx, &publishCall{firstIndexes: map[string]int{"10": 0}}), nodeerror.ErrReportedDropped)
	requireError(t, calls.admitCall(otherCtx, &publishCall{firstIndexes: map[string]int{"1-halt": 0}}), nil)
}

func TestPartlyDeliveredRequestIsWithdrawnWithUnknownOutcome(t *testing.T) {
	queue := newTestedPublisher()
	queued := queueRequest(t, queue, "first", "second", "third")
	delivered, dropped := proposeFirstItem(queue), proposeFirstItem(queue)
	queue.RequeueBatches([]*evidence.Batch{dropped})
	queue.withdrawRequest(queued)
	link := &evidence.Link{Ready: &evidence.Ready{Subject: delivered.Digest}, Subject: delivered}
	queue.SettleDeliveries([]evidence.Delivery{{Link: link}})
	<-queued.done
	requireError(t, queued.err, nodeerror.ErrOutcomeUnknown)
	if len(queue.queue) != 0 || queue.queuedBytes.Load() != 0 {
		t.Errorf("queue is %v with %d bytes, expected it to be empty", queue.queue, queue.queuedBytes.Load())
	}
}

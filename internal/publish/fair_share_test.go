package publish

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

// proposeItems proposes a batch with room for count bulletins of the size of "a0", and returns their ids.
func proposeItems(t *testing.T, queue *Publisher, count int, firstSequence uint64) (*evidence.Batch, string) {
	t.Helper()
	size := count * len(queueRequest(t, newTestedPublisher(), "a0").encoded)
	segments := queue.selectSegments(broadcast.Window{TargetSize: size, MaxSize: size})
	if !queue.hasPrefix(segments) {
		t.Fatalf("hasPrefix refuses %v, a result of selectSegments", segments)
	}
	batch := &evidence.Batch{Header: evidence.Header{Digest: evidence.Digest{byte(firstSequence)}}, FirstSequence: firstSequence}
	queue.recordBatch(batch, segments)
	var ids []string
	for _, sent := range segments {
		for _, item := range sent.request.items[sent.from:sent.to] {
			ids = append(ids, item.id)
		}
	}
	return batch, strings.Join(ids, " ")
}

func TestClientsAlternateAndKeepTheirOrder(t *testing.T) {
	queue := newTestedPublisher()
	var ranges []string
	newClient := func(name string) *Client {
		return &Client{Name: name, RecordSequences: func(first, last uint64) {
			ranges = append(ranges, fmt.Sprint(name, first, "-", last))
		}}
	}
	a, b, c := newClient("a"), newClient("b"), newClient("c")
	queueClientRequest(t, queue, a, "a0", "a1", "a2", "a3", "a4")
	queueClientRequest(t, queue, a, "a5")
	queueClientRequest(t, queue, b, "b0", "b1", "b2", "b3")
	var batches []string
	var deliveries []evidence.Delivery
	for index := range 6 {
		if index == 2 {
			queueClientRequest(t, queue, c, "c0")
		}
		batch, ids := proposeItems(t, queue, 2, uint64(2*index+1))
		link := &evidence.Link{Subject: batch, Ready: &evidence.Ready{Subject: batch.Digest}}
		batches, deliveries = append(batches, ids), append(deliveries, evidence.Delivery{Link: link})
	}
	if len(ranges) > 0 {
		t.Errorf("recorded sequences are %q before their delivery, expected none", ranges)
	}
	queue.SettleDeliveries(deliveries)
	if expected := []string{"a0 a1", "b0 b1", "c0 a2", "b2 b3", "a3 a4", "a5"}; !slices.Equal(batches, expected) {
		t.Errorf("batches are %q, expected %q", batches, expected)
	}
	if expected := []string{"a1-2", "b3-4", "c5-5", "a6-6", "b7-8", "a9-10", "a11-11"}; !slices.Equal(ranges, expected) {
		t.Errorf("recorded sequences are %q, expected %q", ranges, expected)
	}
	if state := fmt.Sprint(len(queue.queue), queue.queuedBytes.Load(), queue.shares.activeCount); state != "0 0 0" {
		t.Errorf("segment count, queued bytes and active flow count are %s, expected zeros", state)
	}
}

func TestRequeuedBatchInvalidatesASelectionOfItsFlow(t *testing.T) {
	queue := newTestedPublisher()
	queueClientRequest(t, queue, &Client{Name: "a"}, "a0", "a1")
	queueClientRequest(t, queue, &Client{Name: "b"}, "b0")
	dropped, _ := proposeItems(t, queue, 1, 1)
	selected := queue.selectSegments(broadcast.Window{TargetSize: 1 << 10, MaxSize: 1 << 10})
	if queue.RequeueBatches([]*evidence.Batch{dropped}); queue.hasPrefix(selected) {
		t.Error("hasPrefix accepts a selection that passes a requeued bulletin of its flow")
	}
	if _, ids := proposeItems(t, queue, 3, 1); ids != "b0 a0 a1" {
		t.Errorf("batch is %q, expected b0 a0 a1", ids)
	}
}

func TestFullQueueRefusesOnlyAClientAboveItsShare(t *testing.T) {
	queue, heavy, light := newTestedPublisher(), &Client{Name: "heavy"}, &Client{Name: "light"}
	queueClientRequest(t, queue, heavy, "a0", "a1", "a2", "a3").queuedAt -= 2 * maxQueueDelay
	queueClientRequest(t, queue, light, "b0")
	if !queue.IsQueueFull(heavy) || queue.IsQueueFull(light) {
		t.Errorf("IsQueueFull is %t for heavy and %t for light, expected true and false",
			queue.IsQueueFull(heavy), queue.IsQueueFull(light))
	}
}

func TestUploadLeavesTheWindowToAnInteractiveClient(t *testing.T) {
	queue, ids := newTestedPublisher(), make([]string, 10_000)
	for index := range ids {
		ids[index] = fmt.Sprint("a", index)
	}
	upload := queueClientRequest(t, queue, &Client{Name: "heavy"}, ids...).flow
	interactive := queueClientRequest(t, queue, &Client{Name: "light"}, "b0").flow
	interactive.interactiveUntil += time.Hour
	first, _ := proposeItems(t, queue, 2*len(ids), 1)
	if upload.flightBytes > sharedFlightBytes || upload.flightBytes < sharedFlightBytes/2 || interactive.queuedBytes > 0 {
		t.Errorf("flows are %+v and %+v, expected about %d bytes in flight and nothing queued", upload, interactive, sharedFlightBytes)
	}
	<-queue.signal
	if queue.RequeueBatches([]*evidence.Batch{first}); upload.flightBytes != 0 || len(queue.signal) == 0 {
		t.Errorf("%d bytes are in flight with %d signals, expected 0 and 1", upload.flightBytes, len(queue.signal))
	}
	interactive.interactiveUntil = 0
	if proposeItems(t, queue, 2*len(ids), 1); len(queue.queue) > 0 {
		t.Errorf("%d bytes are queued without an interactive client, expected none", upload.queuedBytes)
	}
}

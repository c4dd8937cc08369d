package transport

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestSendToAFullSocketReturnsAndKeepsTheOrder(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	sender := startNode(t, group, 0, withoutLiveness)
	stream := dialAsMember(t, group, 1, sender)
	sizes := []int{1, 200, maxRecordSize, 50_000, maxFlushSize - queueEntryOverhead - frameHeaderSize - heartbeatBodySize}
	for range 3 {
		waitUntil(t, "the queue is empty", func() bool { return sender.GetQueuedBytes(1) == 0 })
		var expected []byte
		for index := 0; sender.GetQueuedBytes(1) < 4*maxBufferedSize; index++ {
			message := generateMessage(byte(index), sizes[index%len(sizes)])
			time.Sleep(directWriteInterval) // Each write may then be direct, including the one that fills the socket.
			if !sender.Send(1, message) {
				t.Fatalf("Send dropped the message at index %d", index)
			}
			expected = append(appendMessageHeader(expected, len(message)), message...)
		}
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(stream, actual)
		requireNoError(t, err)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("the %d received bytes differ from the sent frames", len(actual))
		}
	}
}

func TestRecordsThatNobodyFlushesAreBounded(t *testing.T) {
	t.Parallel()
	buffered, record := &socket{isBuffered: true}, make([]byte, 32)
	for range maxBufferedSize / len(record) {
		_, err := buffered.Write(record)
		requireNoError(t, err)
	}
	if _, err := buffered.Write(record); err == nil {
		t.Errorf("Write buffered more than %d bytes, expected an error", maxBufferedSize)
	}
}

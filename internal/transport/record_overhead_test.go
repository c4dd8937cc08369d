package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestShortRecordsArePaced(t *testing.T) {
	const tickInterval, excessTickCount = 20 * time.Millisecond, 100
	group := testroster.NewGroup(4)
	node := startNode(t, group, 0, withTickInterval(tickInterval))
	// The reader does not wait after its last read, which can hold several records of the largest size.
	messageSize := (excessByteBurst + excessTickCount*excessBytesPerTick + 4*maxRecordSize) / recordOverhead
	message := bytes.Repeat([]byte{1}, messageSize)
	stream, startedAt := dialAsMember(t, group, 1, node), time.Now()
	for record := range slices.Chunk(append(appendMessageHeader(nil, messageSize), message...), 1) {
		_, err := stream.Write(record)
		requireNoError(t, err)
	}
	waitUntil(t, "the message arrives", func() bool { return len(node.getMessages(1)) == 1 })
	if elapsed, minimum := time.Since(startedAt), excessTickCount*tickInterval; elapsed < minimum {
		t.Errorf("the node read the records in %s, expected at least %s", elapsed, minimum)
	}
}

// With a tick of one hour, time repays nothing.
func TestRecordsOfHonestWriterCauseNoDebt(t *testing.T) {
	nodes := startMesh(t, testroster.NewGroup(2), withoutLiveness)
	sentCount := 0
	for _, size := range []int{1, 511, maxRecordSize - frameHeaderSize + 1, 3 * maxRecordSize, 4 << 20, 1} {
		for range min(200, (32<<20)/size) {
			waitUntil(t, "Send accepts the message", func() bool { return nodes[0].Send(1, make([]byte, size)) })
			sentCount++
			waitUntil(t, "the message arrives", func() bool { return len(nodes[1].getMessages(0)) == sentCount })
		}
		peer := nodes[1].peers[0]
		waitUntil(t, "the debt is repaid", func() bool {
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			return peer.excessBytes.GetDebt(time.Since(peer.createdAt)) <= messageAllowance*time.Hour/excessBytesPerTick
		})
	}
}

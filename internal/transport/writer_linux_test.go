package transport

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestSendWritesToAnIdleConnectionBeforeItReturns(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	sender := startNode(t, group, 0, withoutLiveness)
	dialAsMember(t, group, 1, sender)
	sender.waitForLink(t, 1, true)
	queue := &sender.peers[1].getConnections()[0].queue
	waitUntil(t, "the first writer has ended", func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return !queue.hasWriter
	})
	for index := range 20 {
		time.Sleep(directWriteInterval)
		if !sender.Send(1, []byte{1}) || sender.GetQueuedBytes(1) != 0 {
			t.Fatalf("the message at index %d is dropped or queued, expected it to be written", index)
		}
	}
}

func TestPeerThatReadsNothingHoldsLittleKernelMemory(t *testing.T) {
	t.Parallel()
	const maxKernelBytes = 8 * minUnsentBytes // This includes the peer's receive buffer.
	group := testroster.NewGroup(2)
	sender := startNode(t, group, 0, withoutLiveness, withLimits(func(limits *limits) { limits.peerAllowance = 64 << 10 }))
	dialAsMember(t, group, 1, sender)
	sender.waitForLink(t, 1, true)
	message, writtenBytes := make([]byte, 64<<10), 0
	for ; sender.GetQueuedBytes(1) < 16*len(message) && writtenBytes <= maxKernelBytes; time.Sleep(time.Millisecond) {
		if sender.Send(1, message) && sender.GetQueuedBytes(1) == 0 {
			writtenBytes += len(message)
		}
	}
	if writtenBytes > maxKernelBytes {
		t.Errorf("the kernel has taken %d bytes, expected at most %d", writtenBytes, maxKernelBytes)
	}
}

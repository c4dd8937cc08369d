package transport

import (
	"bytes"
	"testing"
)

func TestMessagesSentTogetherWaitForEachOther(t *testing.T) {
	t.Parallel()
	listener, dialer, _ := startProxiedPair(t, withIdleProbes(neverIdleTickCount))
	requireDelivery(t, dialer, listener, []byte{0})
	queue := &dialer.peers[0].getConnections()[0].queue
	waitUntil(t, "that the writer is idle", func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return !queue.hasWriter
	})
	dialer.SendTogether(0, func() {
		dialer.Send(0, []byte{1})
		dialer.Send(0, []byte{2})
		if queuedBytes := dialer.GetQueuedBytes(0); queuedBytes != 2*(1+queueEntryOverhead) {
			t.Errorf("%d bytes wait, expected both messages", queuedBytes)
		}
	})
	waitUntil(t, "that both messages arrive in order", func() bool {
		return bytes.Equal(bytes.Join(listener.getMessages(1), nil), []byte{0, 1, 2})
	})
}

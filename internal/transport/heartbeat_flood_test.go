package transport

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestFloodOfHeartbeatsIsPaced(t *testing.T) {
	const tickInterval, excessCount = 20 * time.Millisecond, 100
	group := testroster.NewGroup(4)
	node := startNode(t, group, 0, withTickInterval(tickInterval))
	var frames []byte
	for index := range heartbeatBurst + excessCount {
		frames = appendHeartbeat(frames, heartbeat{isSilent: index%2 == 0})
	}
	stream, startedAt := dialAsMember(t, group, 1, node), time.Now()
	_, err := stream.Write(append(frames, 0, 0, 0, 1, 1))
	requireNoError(t, err)
	waitUntil(t, "the message behind the heartbeats", func() bool { return len(node.getMessages(1)) == 1 })
	if elapsed, minimum := time.Since(startedAt), excessCount*tickInterval/heartbeatsPerTick; elapsed < minimum {
		t.Errorf("the node read the heartbeats in %s, expected at least %s", elapsed, minimum)
	}
}

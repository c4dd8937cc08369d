package transport

import "math/rand/v2"

// idleTracker lets an unused connection of a large group stay without heartbeats, which would be n² messages a period.
// A side expects input after a probe, or after a message that is no reply. It probes if such a message gets none, so a
// request and its reply need no further packet. Its fields belong to the caller of checkLiveness, except for the transitions of messages.
type idleTracker struct {
	// messages is in progress while a message is read or handled.
	messages activity
	// If isInputExpected, the current read had lasted excusedTickCount ticks when that became so.
	isInputExpected, hasProbed bool
	excusedTickCount           int
	// probeTickCount is the length of a read at which the peer is probed, or 0 if it is not drawn yet.
	probeTickCount int
	// unacknowledgedTickCount is the number of consecutive ticks in which this side has received messages and sent none.
	unacknowledgedTickCount int
	// unusedTickCount is the number of whole ticks since a message was queued. Only small groups use it.
	unusedTickCount int
}

// advanceAcknowledgement runs once a tick, and reports whether a heartbeat must acknowledge the received messages,
// because the peer's probe may be queued behind them.
func (t *idleTracker) advanceAcknowledgement(hasSent bool) bool {
	if t.unacknowledgedTickCount++; !t.messages.takeActivity() || hasSent {
		t.unacknowledgedTickCount = 0
	}
	if t.unacknowledgedTickCount < acknowledgementTickCount {
		return false
	}
	t.unacknowledgedTickCount = 0
	return true
}

// maintainHeartbeats runs once a tick, and sends the heartbeat or probe that is due. The current read has
// lasted readTickCount ticks. It returns for how many of them input was expected.
func (c *connection) maintainHeartbeats(readTickCount int) int {
	meanIdleTickCount, idle := c.peer.network.limits.meanIdleTickCount, &c.idle
	wasActive := c.queue.takeActivity()
	if meanIdleTickCount == 0 {
		if idle.unusedTickCount++; wasActive {
			idle.unusedTickCount = 0
		}
		if excess := idle.unusedTickCount - firstHeartbeatTickCount; excess >= 0 && excess%heartbeatTickCount == 0 {
			c.queue.requestHeartbeat()
		}
		return readTickCount
	}
	if idle.advanceAcknowledgement(wasActive) {
		c.queue.requestHeartbeat()
	}
	if readTickCount == 0 || idle.probeTickCount == 0 {
		// The random length keeps the connections that were last used together from probing together.
		idle.isInputExpected, idle.hasProbed, idle.probeTickCount = false, false, meanIdleTickCount/2+rand.N(meanIdleTickCount+1)
	}
	isProbeDue := readTickCount >= idle.probeTickCount || c.peer.network.suspicionTickCount > 0 && readTickCount >= silentTickCount
	if !idle.isInputExpected && (isProbeDue || wasActive && readTickCount > replyTickCount) {
		idle.isInputExpected, idle.excusedTickCount = true, readTickCount-1
	}
	if !idle.isInputExpected {
		return 0
	}
	expectedTickCount := readTickCount - idle.excusedTickCount
	if !idle.hasProbed && (isProbeDue || expectedTickCount > acknowledgementTickCount) {
		idle.hasProbed = true
		c.sendProbe()
	}
	return expectedTickCount
}

package publish

import (
	"math"
	"time"
)

const (
	maxQueuedBytes = 32 << 20
	// maxQueueDelay is longer than a change of relay takes, so that one causes no refusal.
	maxQueueDelay = 2 * time.Second
	// targetQueueDelay is the queueing delay that the node maintains during an overload.
	targetQueueDelay = 500 * time.Millisecond
	// freshQueueBytes is the allowance of a queue that has hardly waited, since light load drains little too.
	freshQueueBytes = 128 << 10
)

// queueLimit decides whether the publish queue takes another request. An overload starts when the queue
// exceeds maxQueuedBytes or maxQueueDelay, and ends maxQueueDelay after the last refusal. Meanwhile the
// queue holds only what it drains in targetQueueDelay, however high the offered rate is.
type queueLimit struct {
	// extraDelay extends maxQueueDelay in a group with a long block lifetime, whose relays take longer to replace.
	extraDelay      time.Duration
	overloadedUntil time.Duration
	// drainedBytes is the sum of the dequeued sizes at drainedAt. It decays with the time constant targetQueueDelay.
	drainedBytes float64
	drainedAt    time.Duration
}

func newQueueLimit(blockLifetime time.Duration) queueLimit {
	return queueLimit{extraDelay: max(0, blockLifetime/2-maxQueueDelay)}
}

func (l *queueLimit) getDrainedBytes(now time.Duration) float64 {
	return l.drainedBytes * math.Exp(-float64(now-l.drainedAt)/float64(targetQueueDelay))
}

func (l *queueLimit) recordDrain(now time.Duration, size int) {
	l.drainedBytes = l.getDrainedBytes(now) + float64(size)
	l.drainedAt = now
}

// admitRequest reports whether a request of size bytes may join a non-empty queue of queuedBytes,
// whose oldest request was queued at oldestAt.
func (l *queueLimit) admitRequest(now, oldestAt time.Duration, queuedBytes int64, size int) bool {
	delay, overloadLimit := now-oldestAt, l.getDrainedBytes(now)
	if delay < targetQueueDelay/4 {
		overloadLimit += freshQueueBytes
	}
	exceedsOverloadLimit := now < l.overloadedUntil && float64(queuedBytes) > overloadLimit
	if queuedBytes+int64(size) > maxQueuedBytes || delay > maxQueueDelay+l.extraDelay || exceedsOverloadLimit {
		l.overloadedUntil = now + maxQueueDelay
		return false
	}
	return true
}

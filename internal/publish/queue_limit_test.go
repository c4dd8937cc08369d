package publish

import (
	"testing"
	"time"
)

func TestAdmissionToleratesShortStall(t *testing.T) {
	var state queueLimit
	if !state.admitRequest(time.Minute+maxQueueDelay, time.Minute, maxQueuedBytes/2, maxQueuedBytes/2) {
		t.Error("a queue at its limits refuses a request, expected admission")
	}
	if state.admitRequest(time.Minute, time.Minute, maxQueuedBytes, 1) {
		t.Error("a queue above maxQueuedBytes admits a request, expected a refusal")
	}
}

func TestAdmissionResumesOnceTheQueueHasDrained(t *testing.T) {
	var state queueLimit
	now := time.Minute
	if state.admitRequest(now, now-2*maxQueueDelay, 1000, 1000) {
		t.Error("a stalled queue admits a request, expected a refusal")
	}
	if now += time.Second; !state.admitRequest(now, now-time.Millisecond, 64<<10, 1000) {
		t.Error("a fresh queue refuses a request 1 s after a stall, expected admission")
	}
}

// Each tick offers 20 requests and drains one.
func TestAdmissionHoldsTargetDelayDuringOverload(t *testing.T) {
	const tick, requestSize, offeredCount, sendTimeout = 10 * time.Millisecond, 1000, 20, 5 * time.Second
	var state queueLimit
	var queue []time.Duration
	now := time.Minute
	for end := now + 20*time.Second; now < end; now += tick {
		for range offeredCount {
			if len(queue) == 0 || state.admitRequest(now, queue[0], int64(len(queue)*requestSize), requestSize) {
				queue = append(queue, now)
			}
		}
		for len(queue) > 0 && now-queue[0] > sendTimeout {
			queue = queue[1:]
		}
		if len(queue) > 0 {
			queue = queue[1:]
			state.recordDrain(now, requestSize)
		}
	}
	if delay := time.Duration(len(queue)) * tick; delay < targetQueueDelay/2 || delay > 2*targetQueueDelay {
		t.Errorf("queueing delay is %s, expected about %s", delay, targetQueueDelay)
	}
	if now += maxQueueDelay; !state.admitRequest(now, now-time.Second, maxQueuedBytes/2, requestSize) {
		t.Error("a burst after the overload is refused, expected admission")
	}
}

func TestLongBlockLifetimeExtendsTheQueueDelay(t *testing.T) {
	state := newQueueLimit(10 * time.Second)
	if !state.admitRequest(time.Minute+5*time.Second, time.Minute, 1000, 1000) ||
		state.admitRequest(time.Minute+6*time.Second, time.Minute, 1000, 1000) {
		t.Error("the queue's delay limit is not between 5 s and 6 s, expected half of the block lifetime")
	}
}

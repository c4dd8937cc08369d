package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The faulty peers end each transfer just before it would count as slow. The time is simulated.
func TestPeersThatKeepTheSharedBufferBusyDelayNoOtherPeer(t *testing.T) {
	roster := testroster.NewGroup(61).Roster
	synctest.Test(t, func(t *testing.T) {
		limits := computeLimits(roster)
		budget := newReceiveBudget(limits)
		ctx, cancel := context.WithCancel(t.Context())
		transferMessage := func(history *transferHistory, duration time.Duration) {
			if reserved, err := budget.reserveBytes(ctx, history, MaxMessageSize, func(error) {}); err == nil {
				time.Sleep(duration)
				reserved.stopTimers()
				reserved.releaseBytes()
			}
		}
		for range roster.GetFaultBound() {
			go func() {
				for history := new(transferHistory); ctx.Err() == nil; {
					transferMessage(history, limits.slowFrameThreshold-time.Millisecond)
				}
			}()
		}
		time.Sleep(limits.slowPeerPeriod / 4)
		const messageCount = 100
		var totalWait time.Duration
		for range messageCount {
			startedAt := time.Now()
			transferMessage(new(transferHistory), 0)
			totalWait += time.Since(startedAt)
			time.Sleep(time.Second)
		}
		if meanWait := totalWait / messageCount; meanWait > limits.slowFrameThreshold {
			t.Errorf("a large message waits %s on average, expected at most %s", meanWait, limits.slowFrameThreshold)
		}
		cancel()
		time.Sleep(limits.slowFrameThreshold)
	})
}

package ratelimit

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestBucketAgreesWithTokenCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string) time.Duration { return time.Duration(rapid.IntRange(0, 100).Draw(t, label)) }
		var bucket Bucket
		now, burst := drawDuration("start"), drawDuration("burst")
		tokenCount := burst
		for range 50 {
			elapsed, cost := drawDuration("elapsed"), drawDuration("cost")
			now, tokenCount = now+elapsed, min(tokenCount+elapsed, burst)
			switch rapid.IntRange(0, 2).Draw(t, "operation") {
			case 0:
				bucket.Charge(now, cost)
				tokenCount -= cost
			case 1:
				bucket.Charge(now, -cost)
				tokenCount = min(tokenCount+cost, burst)
			default:
				if isCharged := bucket.TryCharge(now, cost, burst); isCharged != (cost <= tokenCount) {
					t.Fatalf("TryCharge(%d) is %t with %d tokens", cost, isCharged, tokenCount)
				} else if isCharged {
					tokenCount -= cost
				}
			}
			available, delay := bucket.GetAvailable(now, burst), bucket.GetDelay(now, burst)
			if available != tokenCount || delay != max(0, -tokenCount) {
				t.Fatalf("available is %d and delay is %d, with %d tokens", available, delay, tokenCount)
			}
		}
	})
}

func TestHugeCostsDoNotOverflow(t *testing.T) {
	if cost := ComputeCost(30<<30, 1<<30); cost != 30*time.Second {
		t.Errorf("cost is %s, expected 30s", cost)
	}
	var bucket Bucket
	for range 100 {
		if bucket.Charge(time.Hour, ComputeCost(math.MaxInt64, 1)); bucket.GetDebt(time.Hour) != maxCost {
			t.Fatalf("debt is %s, expected %s", bucket.GetDebt(time.Hour), time.Duration(maxCost))
		}
	}
}

func TestLimiterWaitsBeyondItsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart))
		limiter, start := &Limiter{}, time.Now()
		for range 5 {
			limiter.ChargeAndWait(t.Context(), time.Second, 2*time.Second)
		}
		if elapsed := time.Since(start); elapsed != 3*time.Second || limiter.TryCharge(1, 2*time.Second) {
			t.Errorf("five charges take %s, expected 3s and an empty bucket", elapsed)
		}
		ctx, cancel := context.WithCancel(t.Context())
		if cancel(); limiter.ChargeAndWait(ctx, 0, time.Hour) {
			t.Error("ChargeAndWait is true after its context has ended")
		}
	})
}

func TestFairShareIsMaxMinFair(t *testing.T) {
	share := NewFairShare(4, 4, 2)
	share.Charge(time.Hour, 0, -time.Minute)
	for user, cost := range []time.Duration{1, 10, 10} {
		share.Charge(time.Hour, user, cost*time.Second)
	}
	// In 10 s all are repaid 5 s, and then a sole debtor a quarter of the time.
	for user, expected := range []time.Duration{0, 8 * time.Second, 8 * time.Second} {
		if debt := share.GetDebt(time.Hour+10*time.Second, user); debt != expected {
			t.Errorf("debt of user %d is %s, expected %s", user, debt, expected)
		}
	}
	share.Charge(time.Hour+10*time.Second, 1, -time.Minute)
	if debt := share.GetDebt(time.Hour+14*time.Second, 2); debt != 7*time.Second {
		t.Errorf("debt of the sole debtor is %s, expected 7s", debt)
	}
	share.SetMinShare(2, 0.5)
	if debt := share.GetDebt(time.Hour+18*time.Second, 2); debt != 5*time.Second {
		t.Errorf("debt with a guaranteed half is %s, expected 5s", debt)
	}
}

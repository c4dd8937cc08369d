package timekeeper

import (
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func computeLogBinomial(total, chosen int) float64 {
	logFactorial := func(value int) float64 {
		result, _ := math.Lgamma(float64(value + 1))
		return result
	}
	return logFactorial(total) - logFactorial(chosen) - logFactorial(total-chosen)
}

// The reference is the exact hypergeometric distribution, summed over all sizes of the sample.
func TestSampleExceedsItsFaultBoundWithNegligibleProbability(t *testing.T) {
	for _, memberCount := range []int{2, 4, 61, 96, 97, 130, 301, 1000} {
		peerCount, faultBound := memberCount-1, (memberCount-1)/3
		sample, probability := newPeerSample(memberCount, 1, faultBound), 0.0
		for size := 1; size <= peerCount; size++ {
			sample.getPeer(size - 1)
			for count := sample.faultBound + 1; count <= min(size, faultBound); count++ {
				probability += math.Exp(computeLogBinomial(faultBound, count) +
					computeLogBinomial(peerCount-faultBound, size-count) - computeLogBinomial(peerCount, size))
			}
		}
		if probability > 0x1p-40 || memberCount <= 96 && probability > 0 {
			t.Errorf("%d members: the probability is %g, expected at most 2^-40, and 0 up to 96 members", memberCount, probability)
		}
		if peers := slices.Compact(slices.Sorted(slices.Values(sample.peers))); len(peers) != peerCount || slices.Contains(peers, 1) {
			t.Errorf("%d members: the whole sample is %v, expected each member but 1", memberCount, peers)
		}
	}
}

// startSamplingMember returns a member of 1,000 with the time of the machine, whose peers answer with replyToQuery.
func startSamplingMember(t *testing.T, timeSource *machine, replyToQuery func(keeper *Keeper, peer int, nonce uint64)) *Keeper {
	t.Helper()
	config := newTestConfig(t, testroster.NewGroup(1000), 0, nil)
	var keeper *Keeper
	config.Counter, config.Send = timeSource, func(peer int, data []byte) bool {
		timeSource.queryCount.Add(1)
		time.AfterFunc(messageDelay, func() { replyToQuery(keeper, peer, binary.BigEndian.Uint64(data[1:])) })
		return true
	}
	keeper = New(config)
	keeper.snapshot.Store(timeSource.keeper.snapshot.Load())
	return keeper
}

func TestCheckOfALargeGroupQueriesFewPeersUnlessManyAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startMachines(t, 4)[0]
		var silentCount atomic.Int64
		keeper := startSamplingMember(t, source, func(keeper *Keeper, peer int, nonce uint64) {
			if now := readBubbleTime(); int64(peer) > silentCount.Load() {
				keeper.recordTimeReply(peer, nonce, evidence.Interval{Earliest: now, Latest: now})
			}
		})
		measureCheck := func() (queryCount int64, duration time.Duration) {
			time.Sleep(time.Second)
			keeper.snapshot.Store(source.keeper.snapshot.Load())
			source.queryCount.Store(0)
			startedAt := time.Now()
			if _, err := keeper.ConfirmTime(t.Context()); err != nil {
				t.Fatal(err)
			}
			return source.queryCount.Load(), time.Since(startedAt)
		}
		if queryCount, _ := measureCheck(); queryCount > 64 {
			t.Errorf("the check sent %d queries, expected at most 64", queryCount)
		}
		silentCount.Store(333)
		for range 10 {
			measureCheck()
		}
		if queryCount, duration := measureCheck(); queryCount > 667 || duration > messageDelay {
			t.Errorf("with f silent peers it took %d queries and %s, expected at most 667 and %s", queryCount, duration, messageDelay)
		}
	})
}

// The faulty members share the nonce, and all confirm the stale time before an honest one replies.
func TestFaultyMembersOutsideTheSampleConfirmNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startMachines(t, 4)[0]
		keeper := startSamplingMember(t, source, func(keeper *Keeper, _ int, nonce uint64) {
			stale, _ := keeper.GetInterval()
			for liar := 1; liar <= 333; liar++ {
				keeper.recordTimeReply(liar, nonce, stale)
			}
		})
		if answer, err := keeper.ConfirmTime(t.Context()); err == nil {
			t.Errorf("interval is %v, expected a refusal", answer.Interval)
		}
	})
}

// No earlier check has shown the faults, as with members that are faulty only at times.
func TestFaultyThirdDelaysNoCheckOfALargeGroupByATimeout(t *testing.T) {
	const maxDuration = 20 * messageDelay
	for name, faultyReply := range map[string]*evidence.Interval{"silent": nil, "wide": {Latest: evidence.MaxReadingTime}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				keeper := startSamplingMember(t, startMachines(t, 4)[0], func(keeper *Keeper, peer int, nonce uint64) {
					if now := readBubbleTime(); peer > 333 {
						keeper.recordTimeReply(peer, nonce, evidence.Interval{Earliest: now, Latest: now})
					} else if faultyReply != nil {
						keeper.recordTimeReply(peer, nonce, *faultyReply)
					}
				})
				startedAt := time.Now()
				answer, err := keeper.ConfirmTime(t.Context())
				if duration, width := time.Since(startedAt), answer.Interval.GetWidth(); err != nil || max(duration, width) > maxDuration {
					t.Errorf("duration %s, width %s, error %v, expected at most %s for both", duration, width, err, maxDuration)
				}
			})
		})
	}
}

// Many peers are slow, as on a shared host, so each check ends before all have replied.
func TestSlowRepliesDoNotMultiplyTheQueriesOfChecksInARow(t *testing.T) {
	const checkCount, maxQueryCount = 5, 64
	for name, test := range map[string]struct {
		slowPeerDivisor       int
		delay, processorDelay time.Duration
	}{
		"idle host": {2, messageDelay, 0},
		"busy host": {3, 50 * time.Millisecond, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := startMachines(t, 4)[0]
				keeper := startSamplingMember(t, source, func(keeper *Keeper, peer int, nonce uint64) {
					if peer%test.slowPeerDivisor == 0 {
						time.Sleep(test.delay + time.Duration(peer))
					}
					now := readBubbleTime()
					keeper.recordTimeReply(peer, nonce, evidence.Interval{Earliest: now, Latest: now})
				})
				if keeper.SetProcessorDelay(test.processorDelay); test.processorDelay > 0 {
					keeper.busyUntil.Store(int64(evidence.MaxCounter))
				}
				source.queryCount.Store(0)
				for range checkCount {
					if _, err := keeper.ConfirmTime(t.Context()); err != nil {
						t.Fatal(err)
					}
				}
				if count := source.queryCount.Load(); count > checkCount*maxQueryCount {
					t.Errorf("%d checks sent %d queries, expected at most %d each", checkCount, count, maxQueryCount)
				}
				time.Sleep(2 * test.delay)
			})
		})
	}
}

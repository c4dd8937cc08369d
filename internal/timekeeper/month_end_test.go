package timekeeper

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

var monthEnd = evidence.Time(time.Date(2031, 7, 1, 0, 0, 0, 0, time.UTC).UnixNano())

// monthEndHost is a counter and a correct source in the virtual time of synctest.
type monthEndHost struct {
	startedAt time.Time
	// The counter starts leadTime before monthEnd, at which UTC moves by leapStep.
	leadTime, leapStep time.Duration
	// The source answers RATE to a request that follows its last answer by less than minInterval.
	minInterval, nextAnswerAt time.Duration
	rateCount                 atomic.Int64
	// The source answers no request for outageLength, from outageLeadTime before monthEnd on.
	outageLeadTime, outageLength time.Duration
	unansweredCount              atomic.Int64
}

func (h *monthEndHost) Read() time.Duration { return time.Since(h.startedAt) }

func (h *monthEndHost) CountSuspends() uint64 { return 0 }

func (h *monthEndHost) readTime() evidence.Time {
	now := monthEnd.Add(h.Read() - h.leadTime)
	if now >= monthEnd.Add(-max(h.leapStep, 0)) {
		return now.Add(h.leapStep)
	}
	return now
}

func (h *monthEndHost) ReadSample(ctx context.Context) (clock.Sample, error) {
	now := h.Read()
	if elapsed := now - h.leadTime + h.outageLeadTime; elapsed >= 0 && elapsed < h.outageLength {
		h.unansweredCount.Add(1)
		<-ctx.Done()
		return clock.Sample{}, ctx.Err()
	}
	if now < h.nextAnswerAt {
		h.rateCount.Add(1)
		return clock.Sample{}, timesource.ErrRateLimited
	}
	h.nextAnswerAt = now + h.minInterval
	interval := evidence.Interval{Earliest: h.readTime().Add(-time.Millisecond), Latest: h.readTime().Add(time.Millisecond)}
	isAnnounced := h.leapStep != 0 && now < h.leadTime-max(h.leapStep, 0) && now >= h.leadTime-59*time.Second
	return clock.Sample{Estimate: clock.NewEstimate(interval, now, now), AnnouncesLeap: isAnnounced, IsLeapDeleted: h.leapStep > 0}, nil
}

// measureRefusalTime runs one member from its first answer until 2 minutes after monthEnd, and checks each answer.
func (h *monthEndHost) measureRefusalTime(t *testing.T, pollInterval time.Duration) (refusalTime time.Duration) {
	t.Helper()
	const checkPeriod = 250 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		h.startedAt = time.Now()
		config := newTestConfig(t, testroster.NewGroup(1), 0, nil)
		config.Counter, config.Source, config.PollInterval, config.MaxRoundAge = h, h, pollInterval, 6*time.Second
		config.Send = func(int, []byte) bool { return false }
		keeper := New(config)
		go func() { _ = keeper.Run(t.Context()) }()
		for time.Sleep(time.Second); h.Read() < h.leadTime+2*time.Minute; time.Sleep(checkPeriod) {
			if interval, hasTime := keeper.GetInterval(); !hasTime {
				refusalTime += checkPeriod
			} else if now := h.readTime(); now < interval.Earliest || now > interval.Latest {
				t.Fatalf("the member serves %v, expected it to contain %s", interval, now)
			}
		}
	})
	return refusalTime
}

func TestPollsAtMonthEnd(t *testing.T) {
	t.Parallel()
	const second, minute = time.Second, time.Minute
	for _, test := range []struct {
		name                                          string
		pollInterval, minInterval, leadTime, leapStep time.Duration
		maxRefusalTime                                time.Duration
		maxRateCount                                  int64
	}{
		{"rate limit", 16 * second, 16 * second, 130 * second, 0, 0, 0},
		{"rate limit", 64 * second, 64 * second, 200 * second, 0, 0, 0},
		{"rate limit", 5 * minute, 5 * minute, 11 * minute, 0, 0, 0},
		{"start too late to align", time.Hour, 0, 2 * minute, 0, 0, 0},
		{"leap second", time.Hour, 0, 2 * minute, -second, 5 * second, 0},
		{"deleted leap second", time.Hour, 0, 2 * minute, second, 5 * second, 0},
		// The regular poll is due 8 s after midnight, and RATE to the early one does not delay it.
		{"start too late to align, with a rate limit", 128 * second, 128 * second, 2 * minute, 0, 40 * second, 1},
	} {
		t.Run(fmt.Sprintf("%s/time_poll_interval %s", test.name, test.pollInterval), func(t *testing.T) {
			t.Parallel()
			host := &monthEndHost{leadTime: test.leadTime, leapStep: test.leapStep, minInterval: test.minInterval}
			refusalTime := host.measureRefusalTime(t, test.pollInterval)
			if rateCount := host.rateCount.Load(); refusalTime > test.maxRefusalTime || rateCount > test.maxRateCount {
				t.Errorf("refusals for %s and %d RATE replies, expected at most %s and %d",
					refusalTime, rateCount, test.maxRefusalTime, test.maxRateCount)
			}
		})
	}
}

func TestUnansweredPollsAtMonthEnd(t *testing.T) {
	t.Parallel()
	const second, minute = time.Second, time.Minute
	for _, test := range []struct {
		name                                                 string
		pollInterval, leadTime, outageLeadTime, outageLength time.Duration
		maxRefusalTime                                       time.Duration
		maxUnansweredCount                                   int64
	}{
		{"aligned poll", 64 * second, 200 * second, 52 * second, 12 * second, 0, 1},
		{"one early poll", time.Hour, 2 * minute, 40 * second, 5 * second, 0, 1},
		{"four early polls", time.Hour, 2 * minute, 50 * second, 32 * second, 20 * second, 4},
		{"outage past midnight", time.Hour, 2 * minute, 50 * second, 70 * second, 80 * second, 6},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			host := &monthEndHost{leadTime: test.leadTime, outageLeadTime: test.outageLeadTime, outageLength: test.outageLength}
			refusalTime := host.measureRefusalTime(t, test.pollInterval)
			if count := host.unansweredCount.Load(); refusalTime > test.maxRefusalTime || count < 1 || count > test.maxUnansweredCount {
				t.Errorf("refusals for %s and %d unanswered polls, expected at most %s and 1 to %d",
					refusalTime, count, test.maxRefusalTime, test.maxUnansweredCount)
			}
		})
	}
}

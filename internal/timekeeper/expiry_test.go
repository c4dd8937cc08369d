package timekeeper

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// An interval that is carried forward to its expiry crosses no leap second, and an ordinary month's end shortens none.
func TestExpiryPrecedesLeapSecond(t *testing.T) {
	t.Parallel()
	const maxRoundAge = 6 * time.Second
	for _, leapStep := range []time.Duration{0, -time.Second, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			host := &monthEndHost{startedAt: time.Now(), leadTime: 2 * time.Minute, leapStep: leapStep}
			config := newTestConfig(t, testroster.NewGroup(1), 0, nil)
			config.Counter, config.Source, config.PollInterval, config.MaxRoundAge = host, host, 250*time.Millisecond, maxRoundAge
			config.Send = func(int, []byte) bool { return false }
			keeper := New(config)
			go func() { _ = keeper.Run(t.Context()) }()
			for time.Sleep(time.Second); host.Read() < host.leadTime+time.Minute; time.Sleep(100 * time.Millisecond) {
				interval, expiry := keeper.ConfirmTimeWithExpiry(t.Context())
				now, leapStart := host.readTime(), monthEnd.Add(-time.Second)
				isNearLeap := leapStep != 0 && time.Duration(now-monthEnd).Abs() < maxRoundAge
				if expiry > now.Add(maxRoundAge) || !isNearLeap && expiry < now.Add(maxRoundAge/4) ||
					leapStep != 0 && interval.Earliest < leapStart && expiry > leapStart {
					t.Fatalf("expiry is %s at %s with leapStep %s, expected one within max_round_age and before a leap second",
						expiry, now, leapStep)
				}
			}
		})
	}
}

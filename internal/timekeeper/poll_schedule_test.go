package timekeeper

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

const defaultPollInterval = 250 * time.Millisecond

func TestPollDelayAfterEachResult(t *testing.T) {
	rate, denied, other := timesource.ErrRateLimited, timesource.ErrDenied, errors.New("not synchronized")
	for _, test := range []struct {
		name            string
		results         []error
		expectedSeconds []float64
	}{
		{"other failures", []error{other, other, other, nil}, []float64{0.25, 0.25, 0.25, 0.25}},
		{"one RATE", append([]error{rate}, make([]error, 8)...), []float64{2, 2, 2, 2, 2, 2, 2, 2, 0.25}},
		{"repeated RATE", []error{rate, rate, rate, rate, rate, nil}, []float64{2, 4, 8, 16, 16, 2}},
		{"repeated DENY", append(slices.Repeat([]error{denied}, 8), nil), []float64{16, 32, 64, 128, 256, 512, 1024, 1024, 0.25}},
		{"second DENY after a sample", []error{denied, nil, denied}, []float64{16, 0.25, 16}},
	} {
		schedule, now := pollSchedule{interval: defaultPollInterval}, time.Hour
		var seconds []float64
		for _, err := range test.results {
			delay := schedule.recordPoll(err, now)
			now, seconds = now+delay, append(seconds, delay.Seconds())
		}
		if !slices.Equal(seconds, test.expectedSeconds) {
			t.Errorf("%s: delays are %v seconds, expected %v", test.name, seconds, test.expectedSeconds)
		}
	}
}

// The server follows ntp.conf(5) of ntpsec with its defaults: each request adds 1/20 to
// a score that decays in 20 s. From a score of 1 the server answers RATE, and from 1.5 nothing.
func TestSampleNeverExpiresUnderDefaultLimitOfNTPsec(t *testing.T) {
	for _, interval := range []time.Duration{50 * time.Millisecond, defaultPollInterval, time.Second} {
		schedule, score, rateCount := pollSchedule{interval: interval}, 0.0, 0
		for now, sampledAt := time.Duration(0), time.Duration(0); now < 24*time.Hour; {
			var err error
			if score += 1.0 / 20; score >= 1 {
				err, rateCount = timesource.ErrRateLimited, rateCount+1
			} else {
				sampledAt = now
			}
			delay := schedule.recordPoll(err, now)
			if age, lifetime := now+delay-sampledAt, 2*schedule.getPeriod(now); age > lifetime {
				t.Fatalf("interval %s: at %s the sample reaches the age %s, expected at most %s", interval, now, age, lifetime)
			}
			now, score = now+delay, score*math.Exp(-delay.Seconds()/20)
		}
		if rateCount > 100 {
			t.Errorf("interval %s: %d RATE replies in a day, expected at most 100", interval, rateCount)
		}
	}
}

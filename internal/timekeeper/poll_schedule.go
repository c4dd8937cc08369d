package timekeeper

import (
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

const (
	// limitedPollPeriod is the period while the server limits the rate. ntpsec's default limit
	// is an average of one request a second, and it answers again 1.8 s after the first RATE.
	limitedPollPeriod = 2 * time.Second
	// minHoldTime and maxHoldTime bound how long a kiss-of-death stays in effect.
	minHoldTime, maxHoldTime = 16 * time.Second, 1024 * time.Second
)

// pollSchedule obeys the kiss-of-death replies of RFC 5905, section 7.4.
type pollSchedule struct {
	// interval is the setting time_poll_interval.
	interval time.Duration
	// nextAt is the counter value at which the next poll is due.
	nextAt time.Duration
	// backoff is the delay after the last kiss-of-death, or 0 if a sample followed that.
	backoff time.Duration
	// The period is limitedPollPeriod or more until limitedUntil, which is holdTime after the last RATE.
	limitedUntil, holdTime time.Duration
}

// getPeriod returns the period of the polls while the source gives samples.
func (s *pollSchedule) getPeriod(now time.Duration) time.Duration {
	if now < s.limitedUntil {
		return max(s.interval, limitedPollPeriod)
	}
	return s.interval
}

// recordPoll takes the result of the poll that began at startedAt, and returns the delay from then to the next.
func (s *pollSchedule) recordPoll(err error, startedAt time.Duration) time.Duration {
	switch {
	case errors.Is(err, timesource.ErrDenied):
		// The association ends. The next request starts another, so that the repair needs no restart.
		s.backoff = min(max(2*s.backoff, minHoldTime), maxHoldTime)
		return max(s.backoff, s.interval)
	case errors.Is(err, timesource.ErrRateLimited):
		if startedAt > s.limitedUntil+maxHoldTime {
			s.holdTime = 0
		}
		s.holdTime = min(max(2*s.holdTime, minHoldTime), maxHoldTime)
		s.limitedUntil = startedAt + s.holdTime
		s.backoff = max(min(2*s.backoff, minHoldTime), 2*s.interval, limitedPollPeriod)
		return s.backoff
	case err == nil:
		s.backoff = 0
	}
	return s.getPeriod(startedAt)
}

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
	// A sample that a month's end voids is replaced before nextAt, by polls that are earlyPollDelay apart.
	// At most maxEarlyPolls give a sample. From maxEarlyPolls failures in a row on, each doubles the delay.
	maxEarlyPolls, earlyPollDelay = 4, 5 * time.Second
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
	// earlyPollCount is the number of early polls that remain, the first from the counter value earlyPollAt on.
	earlyPollCount int
	earlyPollAt    time.Duration
	// earlyFailureCount is the number of early polls in a row that have failed since the last regular poll.
	earlyFailureCount int
}

// recordEarlyPoll takes the result of a poll that began before nextAt, and reports whether it replaces the poll at nextAt.
// A failure does not, since the server may allow no more than interval. Only a denial always counts.
func (s *pollSchedule) recordEarlyPoll(err error, startedAt time.Duration) bool {
	if s.earlyFailureCount++; err == nil {
		s.earlyPollCount, s.earlyFailureCount = s.earlyPollCount-1, 0
	}
	s.earlyPollAt = startedAt + earlyPollDelay<<max(0, s.earlyFailureCount+1-maxEarlyPolls)
	if errors.Is(err, timesource.ErrRateLimited) {
		s.earlyPollCount, s.nextAt = 0, max(s.nextAt, startedAt+limitedPollPeriod)
	}
	return err == nil || errors.Is(err, timesource.ErrDenied)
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
	if startedAt >= s.nextAt {
		s.earlyPollCount, s.earlyFailureCount, s.earlyPollAt = maxEarlyPolls, 0, startedAt+earlyPollDelay
	}
	switch {
	case errors.Is(err, timesource.ErrDenied):
		// The association ends. The next request starts another, so that the repair needs no restart.
		s.backoff, s.earlyPollCount = min(max(2*s.backoff, minHoldTime), maxHoldTime), 0
		return max(s.backoff, s.interval)
	case errors.Is(err, timesource.ErrRateLimited):
		if startedAt > s.limitedUntil+maxHoldTime {
			s.holdTime = 0
		}
		s.holdTime = min(max(2*s.holdTime, minHoldTime), maxHoldTime)
		s.limitedUntil, s.earlyPollCount = startedAt+s.holdTime, 0
		s.backoff = max(min(2*s.backoff, minHoldTime), 2*s.interval, limitedPollPeriod)
		return s.backoff
	case err == nil:
		s.backoff = 0
	}
	return s.getPeriod(startedAt)
}

// Package timeline measures the instants of a run. An instant is a duration since
// the run's origin, on the CLOCK_MONOTONIC_RAW counter of one reference machine.
package timeline

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Forever is later than every instant of a run, and is the latency of a lost bulletin.
const Forever = time.Duration(math.MaxInt64)

// Span is the closed range of instants [Start, End].
type Span struct{ Start, End time.Duration }

// GetLength returns End - Start.
func (s Span) GetLength() time.Duration { return s.End - s.Start }

// Overlaps reports whether s and other share an instant.
func (s Span) Overlaps(other Span) bool { return s.Start <= other.End && other.Start <= s.End }

// Contains reports whether every instant of other is in s.
func (s Span) Contains(other Span) bool { return s.Start <= other.Start && other.End <= s.End }

// Clock bounds the current instant. It is safe for concurrent use.
type Clock interface {
	// GetNow returns a span that contains the current instant.
	GetNow() Span
}

// LocalClock is the Clock of the reference machine. Its spans have length 0.
type LocalClock struct {
	counter counter.Counter
	origin  time.Duration
}

// NewLocalClock returns a clock whose current instant is now.
func NewLocalClock(now time.Duration) *LocalClock {
	raw := counter.NewRaw()
	return &LocalClock{counter: raw, origin: raw.Read() - now}
}

// GetNow implements Clock.
func (c *LocalClock) GetNow() Span {
	now := c.counter.Read() - c.origin
	return Span{Start: now, End: now}
}

// SleepUntil returns once instant has certainly passed, or with the error of ctx.
// Go's timers are up to 1 ms late, so the last milliseconds use nanosleep.
func SleepUntil(ctx context.Context, clock Clock, instant time.Duration) error {
	const nanosleepLimit = 3 * time.Millisecond
	for ctx.Err() == nil {
		remaining := instant - clock.GetNow().Start
		switch {
		case remaining <= 0:
			return nil
		case remaining > nanosleepLimit:
			wait.ForDuration(ctx, remaining*9/10-nanosleepLimit/2) // the runtime's clock may be slewed
		default:
			timeout := unix.NsecToTimespec(int64(remaining))
			_ = unix.Nanosleep(&timeout, nil) // the loop repeats after EINTR
		}
	}
	return ctx.Err()
}

package sender

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

// NoDeadline is the notAfter of a bulletin or a batch that has none.
const NoDeadline = evidence.Time(math.MaxInt64)

// leadTime is how far ahead a deadline must be for its bulletin to enter a batch. A batch that misses its deadline delays
// all later bulletins by an opening entry, so each miss doubles the lead time, and each period without one halves it.
// Whatever deadlines clients choose, misses therefore stop once it exceeds the real delay, and recur once a period at most.
type leadTime struct {
	member        *local.Member
	doublingCount int
	changedAt     time.Duration
}

func (l *leadTime) getDuration() time.Duration {
	return local.ComputeBackoff(l.member.Timing.TickInterval+2*l.member.Distance, l.doublingCount, l.member.Roster.Limits.MaxStampWidth)
}

func (l *leadTime) recordMiss() {
	l.doublingCount, l.changedAt = l.doublingCount+1, l.member.Now.Counter
}

func (l *leadTime) tick() {
	const lifetimesPerPeriod = 5
	if now := l.member.Now.Counter; l.doublingCount > 0 && now-l.changedAt >= lifetimesPerPeriod*l.member.Roster.Limits.BlockLifetime {
		l.doublingCount, l.changedAt = l.doublingCount-1, now
	}
}

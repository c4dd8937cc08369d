package local

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Never is a deadline that does not pass.
const Never = time.Duration(math.MaxInt64)

// SpreadCopyCount is the number of copies that leave one after another on a block's path through the tree.
const SpreadCopyCount = 16

// Timing holds the durations that depend on the roster. Safety rests on trusted time, and on none of them.
type Timing struct {
	// RejoinWait is at least BlockLifetime, and AnswerWindow at most BlockLifetime,
	// in true time on a counter whose rate is within 1%.
	RejoinWait, AnswerWindow time.Duration
	// TickInterval is the period of the timers that need no deadline of their own.
	TickInterval time.Duration
	// MinCycleTime bounds the signature checks per second that one relay causes.
	MinCycleTime time.Duration
	// MinTimeout is the least time after which a reply counts as late.
	MinTimeout time.Duration
	// SizeDelay is the part of MinTimeout that is due to the size of a large group.
	SizeDelay time.Duration
	// MinSpreadTime is the Member.SpreadTime above which the links are slow.
	MinSpreadTime time.Duration
}

// ComputeTiming returns the durations that derive from roster.
func ComputeTiming(roster *evidence.Roster) Timing {
	lifetime, memberCount := roster.Limits.BlockLifetime, time.Duration(roster.GetMemberCount())
	// The work of a step grows with the member count, and above baseMemberCount so do the timers.
	const baseMemberCount, baseTickInterval = 64, 20 * time.Millisecond
	tickInterval := max(memberCount, baseMemberCount) * baseTickInterval / baseMemberCount
	return Timing{
		RejoinWait:    lifetime + lifetime/64,
		AnswerWindow:  lifetime - lifetime/64,
		TickInterval:  tickInterval,
		MinCycleTime:  memberCount * 50 * time.Microsecond,
		MinTimeout:    3 * tickInterval,
		SizeDelay:     3 * (tickInterval - baseTickInterval),
		MinSpreadTime: SpreadCopyCount * 3 * tickInterval / 2,
	}
}

// Smooth returns the exponentially weighted mean that follows mean after sample. A mean of 0 has no samples.
func Smooth(mean, sample time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/8
}

// ComputeBackoff returns base * 2^attemptCount, at most limit.
func ComputeBackoff(base time.Duration, attemptCount int, limit time.Duration) time.Duration {
	return min(base<<min(attemptCount, 16), limit)
}

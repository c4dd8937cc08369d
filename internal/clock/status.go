package clock

import (
	"errors"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ErrUnavailable matches every refusal to serve time.
var ErrUnavailable = errors.New("trusted time is unavailable")

// The reasons for a refusal. Each wraps ErrUnavailable.
var (
	ErrNoQuorum = fmt.Errorf("%w: fewer than n-f members are reachable; check the peers and the network", ErrUnavailable)
	ErrNoRound  = fmt.Errorf("%w: no round within max_round_age had n-f agreeing time sources; check the source verdicts in the status",
		ErrUnavailable)
	ErrBadCounter = fmt.Errorf("%w: this host's counter stopped or ran outside max_drift_ppm; "+
		"check the hypervisor and the kernel's clocksource", ErrUnavailable)
	ErrBeforeArchive = fmt.Errorf("%w: the time sources report a time before a stamp in the archive, or before the stored time; "+
		"repair the sources, or if they are right, run `quorate time reset` and set ignore_archived_time", ErrUnavailable)
	ErrDisputed = fmt.Errorf("%w: the group's time contradicts this node's earlier time, "+
		"and its own source does not confirm the change or had jumped before it; "+
		"repair the sources that are wrong, or run `quorate time reset` if the group is right", ErrUnavailable)
	ErrLeapSecond = fmt.Errorf("%w: a leap second is announced, or not ruled out, for this midnight; retry in a few seconds",
		ErrUnavailable)
)

// Verdict is the assessment of one member's time source.
type Verdict string

// The verdicts. Each but VerdictUnknown rests on a reading that the member signed.
const (
	// VerdictUnknown: no recent reading of the member could be compared with an agreed time.
	VerdictUnknown Verdict = "unknown"
	// VerdictAgrees: the reading overlaps the agreed interval.
	VerdictAgrees Verdict = "agrees"
	// VerdictHoldover: the member's source and counter contradicted each other. Its reading covers both, and counts.
	VerdictHoldover Verdict = "holdover"
	// VerdictDisagrees: the reading does not overlap the agreed interval.
	VerdictDisagrees Verdict = "disagrees"
	// VerdictSuspect: the member reports that its source contradicts its trusted time or its archive.
	VerdictSuspect Verdict = "suspect"
	// VerdictUnavailable: the member reports that its source gives no samples.
	VerdictUnavailable Verdict = "unavailable"
	// VerdictTooWide: the source's own error bound exceeds max_reading_width.
	VerdictTooWide Verdict = "too_wide"
	// VerdictBadCounter: the member reports that its counter is outside its drift bound.
	VerdictBadCounter Verdict = "bad_counter"
)

// IsFaulty reports whether the verdict names a fault of the member or its source.
func (v Verdict) IsFaulty() bool { return v != VerdictUnknown && !v.IsCounted() }

// IsCounted reports whether the member's reading counts towards the n-f that time needs.
func (v Verdict) IsCounted() bool { return v == VerdictAgrees || v == VerdictHoldover }

// SourceStatus is the newest assessment of one member's time source.
type SourceStatus struct {
	Verdict Verdict
	// HasOffset is true if the fields below are set.
	HasOffset bool
	// Offset is how far the source is ahead of the agreed time, within plus or minus Uncertainty.
	Offset, Uncertainty time.Duration
}

// Answer is the trusted time and the newest round that it rests on.
type Answer struct {
	Interval evidence.Interval
	Round    *evidence.Round
}

// Counters are totals since the start of the process.
type Counters struct {
	// DeliveredRounds counts the rounds of all openers, OpenedRounds and FailedRounds this node's own.
	DeliveredRounds, OpenedRounds, FailedRounds uint64
	// CounterFaults counts the rounds that contradicted this node's counter.
	CounterFaults uint64
}

// Status is a snapshot of the time state.
type Status struct {
	// Err is nil if the node serves time, and otherwise wraps ErrUnavailable.
	Err error
	// Answer and RoundAge are set if Err is nil.
	Answer
	RoundAge time.Duration
	// Sources is indexed by member.
	Sources []SourceStatus
	// AgreeingCount is the number of sources whose verdict has IsCounted. Time needs n-f.
	AgreeingCount int
	// HasBadCounter is true from a contradiction of this node's counter until it has followed the source for max_round_age.
	HasBadCounter bool
	Counters
}

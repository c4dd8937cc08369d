package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// Condition is a fault of one member, as the harness injected it.
type Condition int

// The conditions.
const (
	// Impaired lasts from a fault until the member has recovered. The member gets no load and is not measured.
	Impaired Condition = iota
	// Recovering is the end of Impaired: the fault is repaired and the member is catching up.
	Recovering
	// Isolated means that the member certainly cannot exchange messages with a quorum.
	Isolated
	// DiskReplaced lasts from a wipe or a restore until the member has recovered.
	DiskReplaced
	// Backfilling follows DiskReplaced until the member has fetched the records that a start from a checkpoint skipped.
	Backfilling
	// DiskDamaged lasts from damage to a file of the data directory until a wait_for_recovery.
	DiskDamaged
	// SourceFaulty means that the member's time source is wrong or unusable.
	SourceFaulty
	// CounterFaulty means that the member's counter is outside max_drift_ppm. Its time may be wrong.
	CounterFaulty
	// Byzantine means that the member breaks the protocol. No promise covers the member meanwhile, or its bulletins ever.
	Byzantine
	// Removed means that the member stays down, so that totality does not cover it.
	Removed
	// ClientLost holds for the whole run if the harness process on the member's machine was killed.
	// The history lacks that process's last observations.
	ClientLost
	// KeyRetired lasts from the adoption of a roster without the key of the member's process until it starts with a new key.
	KeyRetired
	// Frozen lasts from a stop of the member's process and counter until the member has recovered.
	Frozen
	// Wiped lasts from a wipe until the next replacement of the disk. The member has fetched all its earlier records.
	Wiped
	// StartedReadOnly lasts from a start on a full disk after a power loss until the member has recovered.
	// The node omits its last log frame, which may not be synced.
	StartedReadOnly
	// ArchiveUnavailable lasts from a fault of archive_dir until the member has recovered.
	ArchiveUnavailable
	// ConditionCount is the number of conditions.
	ConditionCount
)

// Change starts or ends a condition.
type Change struct {
	Member    int
	At        time.Duration
	Condition Condition
	IsActive  bool
}

// Spans is a list of disjoint spans in ascending order.
type Spans []timeline.Span

// MergeSpans returns the union of spans.
func MergeSpans(spans []timeline.Span) (merged Spans) {
	for _, span := range slices.SortedFunc(slices.Values(spans), func(a, b timeline.Span) int { return cmp.Compare(a.Start, b.Start) }) {
		if last := len(merged) - 1; last >= 0 && merged[last].Overlaps(span) {
			merged[last].End = max(merged[last].End, span.End)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// Overlaps reports whether any span overlaps other.
func (s Spans) Overlaps(other timeline.Span) bool { return slices.ContainsFunc(s, other.Overlaps) }

// FollowerMember is the Member of the observations at a follower. It has no condition, so no fault excuses its answers.
const FollowerMember = -2

// VerifierMember is likewise the Member of what a client has verified with the roster.
const VerifierMember = -3

// Conditions holds, by member and condition, when the condition was active.
type Conditions [][ConditionCount]Spans

// ComputeConditions pairs the changes of h. A condition that never ended lasts until timeline.Forever.
func (h *History) ComputeConditions() Conditions {
	conditions := make(Conditions, h.Setup.MemberCount)
	for _, change := range h.Changes {
		spans := &conditions[change.Member][change.Condition]
		wasActive := len(*spans) > 0 && (*spans)[len(*spans)-1].End == timeline.Forever
		if change.IsActive && !wasActive {
			*spans = append(*spans, timeline.Span{Start: change.At, End: timeline.Forever})
		} else if !change.IsActive && wasActive {
			(*spans)[len(*spans)-1].End = change.At
		}
	}
	return conditions
}

// HasAny reports whether member had one of the conditions at any instant of span.
func (c Conditions) HasAny(member int, span timeline.Span, conditions ...Condition) bool {
	return slices.ContainsFunc(conditions, func(condition Condition) bool { return c.GetSpans(member, condition).Overlaps(span) })
}

// GetSpans returns when member, which may be FollowerMember or VerifierMember, had condition.
func (c Conditions) GetSpans(member int, condition Condition) Spans {
	if member == FollowerMember || member == VerifierMember {
		return nil
	}
	return c[member][condition]
}

// IsHonest reports whether member was never Byzantine.
func (c Conditions) IsHonest(member int) bool { return len(c[member][Byzantine]) == 0 }

// IsHonestAt reports whether member was not Byzantine at instant.
func (c Conditions) IsHonestAt(member int, instant time.Duration) bool {
	return !c.HasAny(member, timeline.Span{Start: instant, End: instant}, Byzantine)
}

// ComputeOutages returns when more than faultBound members were faulty, so that the group may refuse.
func (c Conditions) ComputeOutages(faultBound int) Spans {
	faults := []Condition{Impaired, SourceFaulty}
	var boundaries []time.Duration
	for member := range c {
		for _, condition := range faults {
			for _, span := range c[member][condition] {
				boundaries = append(boundaries, span.Start, span.End)
			}
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	var outages Spans
	for index := 1; index < len(boundaries); index++ {
		interior, faultyCount := timeline.Span{Start: boundaries[index-1] + 1, End: boundaries[index] - 1}, 0
		for member := range c {
			if c.HasAny(member, interior, faults...) {
				faultyCount++
			}
		}
		if faultyCount > faultBound {
			outages = append(outages, timeline.Span{Start: boundaries[index-1], End: boundaries[index]})
		}
	}
	return MergeSpans(outages)
}

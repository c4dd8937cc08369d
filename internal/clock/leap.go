package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Any month can end with a leap second. A node expects one until a round in the month's last leapCheckWindow rules it out.
const (
	// leapMargin is half the length of the refusal around a leap second. Counted from before
	// it, a deleted second takes effect 1 s before midnight, and an inserted one ends 1 s after.
	leapMargin = 1250 * time.Millisecond
	// minLeapNotice is how long before a leap second every correct source announces it. IEEE 1344 time codes give 59 s.
	minLeapNotice = 55 * time.Second
	// leapCheckWindow is below minLeapNotice, so that each node can poll its source in between.
	leapCheckWindow = 30 * time.Second
)

// leapState is what the adopted rounds say about leap seconds.
type leapState struct {
	// leapAt is the next midnight at which a leap second is not ruled out, or 0 without a reference.
	leapAt evidence.Time
	// isLeapAnnounced is true if f+1 sources announced one for leapAt.
	isLeapAnnounced bool
	// leapRange is 1 s for each month's end since the last adopted round. The reference is widened by it on both sides.
	leapRange time.Duration
}

// roundToLeapShift returns the whole number of seconds in [-leapRange, leapRange] that is nearest to offset.
func roundToLeapShift(offset, leapRange time.Duration) time.Duration {
	return min(max(offset.Round(time.Second), -leapRange), leapRange)
}

// resolveReference returns the reference under the leap seconds that bring it nearest to interval, a time at now.
func (n *Node) resolveReference(interval evidence.Interval, now time.Duration) Estimate {
	reference, leapRange := n.trusted.reference, n.trusted.leapRange
	shift := roundToLeapShift(time.Duration(getMidpoint(interval)-getMidpoint(reference.Project(now, n.config.Drift))), leapRange)
	reference.Earliest, reference.Latest = reference.Earliest.Add(shift+leapRange), reference.Latest.Add(shift-leapRange)
	return reference
}

// isLeapDenied reports whether the rounds allow a leap second that the local source has neither announced nor applied.
func (n *Node) isLeapDenied() bool { return n.source.deniesLeap && n.trusted.leapRange > 0 }

// updateLeapDenial takes a sample that claims actual, where earlier samples give expected. Only a step can show an unannounced
// leap second: one of whole seconds, or one of at least half a second that ends within minGap of a shifted reference.
func (n *Node) updateLeapDenial(expected, actual evidence.Interval, minGap, now time.Duration) {
	if !n.isLeapDenied() {
		return
	}
	shift := roundToLeapShift(time.Duration(getMidpoint(actual)-getMidpoint(expected)), n.trusted.leapRange)
	isOnShiftedReference := n.computeReferenceGap(actual, now) < min(max(minGap, 1), n.computeSourceGap(now))
	n.source.latch.leapRange = 0
	if shift != 0 && (isOnShiftedReference || shiftInterval(expected, shift).Overlaps(actual)) {
		n.source.deniesLeap, n.source.latch.leapRange = false, 2*n.trusted.leapRange
	}
}

// findMonthEnd returns the first midnight at the end of a month whose leap second would not be over at instant.
func findMonthEnd(instant evidence.Time) evidence.Time {
	year, month, _ := instant.Add(-leapMargin).ToTime().UTC().Date()
	return evidence.Time(time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC).UnixNano())
}

// findLeapMidnight returns the midnight that an announcement at the time announcedAt
// refers to, or 0 if that is not on the last day of a month, the only day that can have a leap second.
func findLeapMidnight(announcedAt evidence.Time) evidence.Time {
	if midnight := findMonthEnd(announcedAt); announcedAt.Add(24*time.Hour-leapMargin) >= midnight {
		return midnight
	}
	return 0
}

// reachesLeap reports whether a leap second at the midnight leapAt, if that is not 0, may have begun in interval.
func reachesLeap(interval evidence.Interval, leapAt evidence.Time) bool {
	return leapAt != 0 && interval.Latest >= leapAt.Add(-leapMargin)
}

// getLeapStep returns how the leap second that s announces moves UTC against the counter.
func (s Sample) getLeapStep() time.Duration {
	if s.IsLeapDeleted {
		return time.Second
	}
	return -time.Second
}

// isVoidedByLeap reports whether s cannot be carried forward to interval: a leap second
// that it announces may have begun, or it is too old to say whether this month has one.
func (s Sample) isVoidedByLeap(interval evidence.Interval) bool {
	if midnight := findMonthEnd(s.Earliest); s.Latest < midnight.Add(-minLeapNotice) {
		return interval.Earliest >= midnight.Add(-leapCheckWindow)
	}
	return s.AnnouncesLeap && reachesLeap(interval, findLeapMidnight(s.Earliest))
}

// recordLeapAnnouncements expects a leap second if f+1 sources announce one. An opener cannot
// hide a real one in leapCheckWindow, since any n-f readings include f+1 honest ones.
func (n *Node) recordLeapAnnouncements(round *evidence.Round) {
	announcementCount := 0
	for index := range round.Readings {
		if round.Readings[index].AnnouncesLeap {
			announcementCount++
		}
	}
	state, instant := &n.trusted.leapState, round.Interval.Earliest
	switch {
	case state.isLeapAnnounced:
	case announcementCount > n.config.Roster.GetFaultBound() && findLeapMidnight(instant) != 0:
		*state = leapState{leapAt: findMonthEnd(instant), isLeapAnnounced: true}
	default:
		state.leapAt = max(state.leapAt, findMonthEnd(instant.Add(leapCheckWindow+leapMargin)))
	}
}

// getLeapCheckStart returns the counter value, not before now, at which a round is due to rule out a leap second.
func (n *Node) getLeapCheckStart(now time.Duration) time.Duration {
	if n.trusted.leapAt == 0 || n.trusted.isLeapAnnounced {
		return evidence.MaxCounter
	}
	remaining := time.Duration(n.trusted.leapAt-n.trusted.reference.Project(now, n.config.Drift).Latest) - leapCheckWindow/2
	return now + max(0, remaining-n.config.Drift.computeError(remaining))
}

func (n *Node) isInLeap(now time.Duration) bool {
	return reachesLeap(n.trusted.reference.Project(now, n.config.Drift), n.trusted.leapAt)
}

// allowLeapSecond moves edge by 1 s against the drift, so that no leap second looks like the end of the drift.
// If the source makes no such step, its next sample becomes the edge.
func (c *driftCheck) allowLeapSecond() {
	shift := time.Second
	if c.isAhead {
		shift = -time.Second
	}
	c.edge.Earliest, c.edge.Latest = c.edge.Earliest.Add(shift), c.edge.Latest.Add(shift)
}

// finishLeap restarts the node's time once an expected leap second is certainly over. Trusted time remains
// as the reference for suspect sources, so the leap legitimizes only a jump of one whole second.
func (n *Node) finishLeap(now time.Duration) {
	for n.trusted.leapAt != 0 && n.trusted.reference.Project(now, n.config.Drift).Earliest >= n.trusted.leapAt.Add(leapMargin) {
		known, history := n.trusted.knownTime, n.source.sourceHistory
		history.latch.leapRange += time.Second
		history.latch.expectsLeapStep = known.isLeapAnnounced || n.source.newest.AnnouncesLeap
		history.deniesLeap = (history.deniesLeap || known.leapRange == 0) && !history.latch.expectsLeapStep &&
			n.source.hasEstimate && now-n.source.newest.LatestAt <= minLeapNotice
		n.dropTimeState(now)
		n.counterCheck.concededDrift.allowLeapSecond()
		known.reference.Earliest = known.reference.Earliest.Add(-time.Second)
		known.reference.Latest = known.reference.Latest.Add(time.Second)
		known.leapState = leapState{leapAt: findMonthEnd(known.leapAt.Add(leapMargin)), leapRange: known.leapRange + time.Second}
		n.trusted.knownTime, n.source.sourceHistory = known, history
	}
}

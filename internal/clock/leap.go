package clock

import (
	"slices"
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
	// leapAt is the next midnight at which a leap second is not ruled out, or 0 without an envelope.
	leapAt evidence.Time
	// isLeapAnnounced is true if f+1 sources announced one for leapAt.
	isLeapAnnounced bool
	// leapRange is 1 s for each month's end since the last adopted round. The envelope may be off by that many whole seconds.
	leapRange time.Duration
}

// findLeapShift returns the whole number of seconds in [-leapRange, leapRange] that brings expected nearest to actual.
func findLeapShift(expected, actual evidence.Interval, leapRange time.Duration) time.Duration {
	return min(max(time.Duration(getMidpoint(actual)-getMidpoint(expected)).Round(time.Second), -leapRange), leapRange)
}

// isLeapAmbiguous reports whether actual overlaps expected under more than one whole number of seconds in [-leapRange, leapRange].
func isLeapAmbiguous(expected, actual evidence.Interval, leapRange time.Duration) bool {
	nearest := findLeapShift(expected, actual, leapRange)
	return slices.ContainsFunc([]time.Duration{nearest - time.Second, nearest + time.Second}, func(shift time.Duration) bool {
		return shift.Abs() <= leapRange && shiftInterval(expected, shift).Overlaps(actual)
	})
}

// resolveEnvelope returns the envelope under the leap seconds that bring it nearest to interval, a time at now.
func (n *Node) resolveEnvelope(interval evidence.Interval, now time.Duration) envelope {
	expected := n.trusted.envelope.getEstimate().Project(now, n.config.Drift)
	return n.trusted.envelope.shiftTime(findLeapShift(expected, interval, n.trusted.leapRange))
}

// getLeapEnvelope returns the envelope, widened by all leap seconds that may have passed.
func (n *Node) getLeapEnvelope() Estimate {
	return offsetRange{low: -n.trusted.leapRange, high: n.trusted.leapRange}.subtractFrom(n.trusted.envelope.getEstimate())
}

// computeLeapRangeSinceSample returns 1 s if a month has ended since the track's last sample, and otherwise 0.
func (n *Node) computeLeapRangeSinceSample(now time.Duration) time.Duration {
	if last := n.track.last; reachesLeap(last.Project(now, n.config.Drift), findMonthEnd(last.Earliest)) {
		return time.Second
	}
	return 0
}

// followLeapSecond shifts the track if the source has applied a leap second before sample. The envelope exposes a false one.
// If sample is too wide to tell, the track drops the earlier samples, whose time scale is then unknown.
func (n *Node) followLeapSecond(sample Sample, now time.Duration) {
	expected, actual := n.track.run.getEstimate().Project(now, n.config.Drift), sample.Project(now, n.config.Drift)
	leapRange := n.computeLeapRangeSinceSample(now)
	switch shift := findLeapShift(expected, actual, leapRange); {
	case isLeapAmbiguous(expected, actual, leapRange):
		n.track = sourceTrack{run: newEnvelope(sample.Estimate), last: sample, precise: sample.Estimate}
	case expected.Overlaps(actual):
	case shift != 0 && (shift == n.track.last.getLeapStep() || shiftInterval(expected, shift).Overlaps(actual)):
		n.track.shiftTime(shift)
	}
}

// applyAdoptedLeap moves the holdover time to the time scale of the rounds, once they have decided
// each month's end. From then on, no step of the source counts as a leap second.
func (n *Node) applyAdoptedLeap(now time.Duration) {
	holdover, drift := &n.holdover, n.config.Drift
	if holdover.leapRange == 0 || !n.trusted.envelope.isSet() || n.trusted.leapRange > 0 {
		return
	}
	expected, adopted := n.getHoldoverTime(now).Project(now, drift), n.trusted.envelope.getEstimate().Project(now, drift)
	if isLeapAmbiguous(expected, adopted, holdover.leapRange) {
		return
	}
	if shift := findLeapShift(expected, adopted, holdover.leapRange); shiftInterval(expected, shift).Overlaps(adopted) {
		holdover.shiftTime(shift)
		holdover.offset = offsetRange{low: holdover.offset.low - shift, high: holdover.offset.high - shift}
	}
	holdover.leapRange = 0
}

// shiftTime follows a leap second.
func (h *holdover) shiftTime(shift time.Duration) {
	h.base, h.origin.interval = h.base.shiftTime(shift), shiftInterval(h.origin.interval, shift)
}

// resolveHoldoverLeap shifts the holdover time if a single step has ended a possible leap second from it.
func (n *Node) resolveHoldoverLeap(actual evidence.Interval, now time.Duration) {
	expected := n.holdover.base.Project(now, n.config.Drift)
	shift := findLeapShift(expected, actual, n.holdover.leapRange)
	if n.holdover.isSingleStep && shiftInterval(expected, shift).Overlaps(actual) {
		n.holdover.base = n.holdover.base.shiftTime(shift)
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

// getLeapStep returns how the leap second that s announces moves UTC against the counter, or 0 without one.
func (s Sample) getLeapStep() time.Duration {
	switch {
	case !s.AnnouncesLeap:
		return 0
	case s.IsLeapDeleted:
		return time.Second
	default:
		return -time.Second
	}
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
	remaining := time.Duration(n.trusted.leapAt-n.getLeapEnvelope().Project(now, n.config.Drift).Latest) - leapCheckWindow/2
	return now + max(0, remaining-n.config.Drift.computeError(remaining))
}

func (n *Node) isInLeap(now time.Duration) bool {
	return reachesLeap(n.getLeapEnvelope().Project(now, n.config.Drift), n.trusted.leapAt)
}

// finishLeap restarts the node's time once an expected leap second is certainly over. The envelope remains,
// so the leap legitimizes only a jump of one whole second. A holdover applies the leap second that its source announced.
func (n *Node) finishLeap(now time.Duration) {
	for n.trusted.leapAt != 0 && n.getLeapEnvelope().Project(now, n.config.Drift).Earliest >= n.trusted.leapAt.Add(leapMargin) {
		known, isSuspect := n.trusted.knownTime, n.source.isSuspect
		if holdover := &n.holdover; holdover.isActive {
			step := n.source.newest.getLeapStep()
			n.track.shiftTime(step)
			holdover.shiftTime(step)
			holdover.leapRange += time.Second
			if step != 0 {
				known.checkpoints = nil
			}
		}
		n.dropTimeState(now)
		known.leapState = leapState{leapAt: findMonthEnd(known.leapAt.Add(leapMargin)), leapRange: known.leapRange + time.Second}
		n.trusted.knownTime, n.source.isSuspect = known, isSuspect
	}
}

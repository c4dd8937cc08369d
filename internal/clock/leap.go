package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// leapMargin is half the length of the refusal around a leap second. Counted from before
// it, a deleted second takes effect 1 s before midnight, and an inserted one ends 1 s after.
const leapMargin = 1250 * time.Millisecond

// findLeapMidnight returns the midnight that an announcement at the time announcedAt
// refers to, or 0 if that is not on the last day of a month, the only day that can have a leap second.
func findLeapMidnight(announcedAt evidence.Time) evidence.Time {
	midnight := announcedAt.Add(-leapMargin).ToTime().Truncate(24 * time.Hour).Add(24 * time.Hour)
	if midnight.Day() != 1 {
		return 0
	}
	return evidence.Time(midnight.UnixNano())
}

// reachesLeap reports whether a leap second at the midnight leapAt, if that is not 0, may have begun in interval.
func reachesLeap(interval evidence.Interval, leapAt evidence.Time) bool {
	return leapAt != 0 && interval.Latest >= leapAt.Add(-leapMargin)
}

// recordLeapAnnouncements expects a leap second if f+1 sources announce one. An opener cannot
// hide a real one, since any n-f readings include f+1 honest ones.
func (n *Node) recordLeapAnnouncements(round *evidence.Round) {
	announcementCount := 0
	for index := range round.Readings {
		if round.Readings[index].AnnouncesLeap {
			announcementCount++
		}
	}
	if announcementCount > n.config.Roster.GetFaultBound() && n.trusted.leapAt == 0 {
		n.trusted.leapAt = findLeapMidnight(round.Interval.Earliest)
	}
}

func (n *Node) isInLeap(now time.Duration) bool {
	return reachesLeap(n.trusted.reference.Project(now, n.config.Drift), n.trusted.leapAt)
}

// finishLeap restarts the node's time once an expected leap second is certainly over. Trusted time, widened
// by one second each way, remains as the reference for suspect sources, so the leap legitimizes no larger jump.
func (n *Node) finishLeap(now time.Duration) {
	estimate := n.trusted.reference
	if n.trusted.leapAt == 0 || estimate.Project(now, n.config.Drift).Earliest < n.trusted.leapAt.Add(leapMargin) {
		return
	}
	n.dropTimeState(now)
	estimate.Earliest, estimate.Latest = estimate.Earliest.Add(-time.Second), estimate.Latest.Add(time.Second)
	n.trusted.reference, n.trusted.hasReference = estimate, true
}

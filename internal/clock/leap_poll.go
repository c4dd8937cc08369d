package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The round that rules out a leap second needs a sample from the month's last minLeapNotice.
const (
	// alignedPollLead is how long before a month's end an aligned poll begins, less up to alignmentTolerance.
	alignedPollLead, alignmentTolerance = 45 * time.Second, 5 * time.Second
	// earlyPollLead is how long before a month's end a node stops waiting for that poll.
	earlyPollLead = 38 * time.Second
	// maxStretchedPolls is the number of periods that share the alignment.
	maxStretchedPolls = 8
)

// AlignPollDelay returns the delay to the poll after one at now. It is at least period and less than twice
// that, for which a sample counts. The last periods of a month are stretched so that one ends at alignedPollLead.
func (n *Node) AlignPollDelay(period, now time.Duration) time.Duration {
	if !n.source.hasEstimate {
		return period
	}
	return alignPollDelay(period, n.getSourceInterval(now).Earliest)
}

func alignPollDelay(period time.Duration, instant evidence.Time) time.Duration {
	if period <= minLeapNotice-alignedPollLead+alignmentTolerance {
		return period
	}
	remaining := time.Duration(findMonthEnd(instant)-instant) - alignedPollLead
	// The added second shrinks the tolerance for each earlier poll, so that a late timer does not lose a whole period.
	pollCount := (remaining + alignmentTolerance) / (period + time.Second)
	if pollCount < 1 || pollCount > maxStretchedPolls {
		return period
	}
	return max(period, remaining/pollCount)
}

// NeedsEarlyPoll reports whether a month's end has voided the newest sample, or is about to.
func (n *Node) NeedsEarlyPoll(now time.Duration) bool {
	switch {
	case !n.track.run.isSet() || n.isInLeap(now):
		return false
	case !n.source.hasEstimate:
		return true
	}
	sample := n.source.newest
	interval, midnight := sample.Project(now, n.config.Drift), findMonthEnd(sample.Earliest)
	return sample.isVoidedByLeap(interval) ||
		sample.Latest < midnight.Add(-minLeapNotice) && interval.Latest >= midnight.Add(-earlyPollLead)
}

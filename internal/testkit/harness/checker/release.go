package checker

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

const (
	// maxReleaseLead is how long after its release time a bulletin may first be delivered: the default timeout of a publish.
	maxReleaseLead = 10 * time.Second
	// minStallDuration is the shortest time without any new record that counts as a stall of the group.
	minStallDuration = time.Second
)

// checkReleases compares the release time of each proof with the true time of the first honest delivery.
// It can be later at a member that got the record later, but not later than the proof itself.
// An outage excuses a late delivery only if the group did stall, since a scenario can declare one for its whole run.
func (c *checker) checkReleases(outages history.Spans) {
	stalls := c.listStalls()
	for _, read := range c.Reads {
		record := c.findDelivered(read.Sender, read.Sequence)
		if read.Release == nil || !read.IsSuccess() || record == nil {
			continue
		}
		name := formatRecordName(read.Sender, read.Sequence)
		isRestored := record.decoded != nil && c.findOrigin(record.decoded) < c.getGeneration()
		delivery := timeline.Span{Start: record.firstSeen - maxReleaseLead, End: record.firstSeen}
		isExcused := isRestored || outages.Overlaps(delivery) && stalls.Overlaps(delivery)
		if read.Release.Earliest > c.Setup.TrueTime.ComputeInterval(read.Span).Latest {
			c.failf(Release, read.Member, read.Span.End, "the proof of %s has the future release time %v", name, *read.Release)
		} else if !isExcused && read.Release.Latest < c.Setup.TrueTime.ComputeInterval(delivery).Earliest {
			c.failf(Release, read.Member, read.Span.End, "the proof of %s has the release time %s, but its first honest delivery was at %s",
				name, read.Release.Latest, c.Setup.TrueTime.ComputeInterval(delivery).Latest)
		}
	}
}

// listStalls returns the spans of at least minStallDuration that precede a first delivery and have none.
func (c *checker) listStalls() (stalls history.Spans) {
	instants := []time.Duration{-timeline.Forever}
	for _, records := range c.delivered {
		for _, record := range records {
			instants = append(instants, record.firstSeen)
		}
	}
	slices.Sort(instants)
	for index := 1; index < len(instants); index++ {
		if instants[index-1] <= instants[index]-minStallDuration {
			stalls = append(stalls, timeline.Span{Start: instants[index-1], End: instants[index]})
		}
	}
	return stalls
}

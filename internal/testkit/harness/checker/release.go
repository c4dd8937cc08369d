package checker

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// maxReleaseLead is how long after its release time a bulletin may first be delivered: the default timeout of a publish.
const maxReleaseLead = 10 * time.Second

// checkReleases compares the release time of each proof with the true time of the first honest delivery.
// It can be later at a member that got the record later, but not later than the proof itself.
func (c *checker) checkReleases(outages history.Spans) {
	for _, read := range c.Reads {
		record := c.findDelivered(read.Sender, read.Sequence)
		if read.Release == nil || !read.IsSuccess() || record == nil {
			continue
		}
		name := formatRecordName(read.Sender, read.Sequence)
		isRestored := record.decoded != nil && c.findOrigin(record.decoded) < c.getGeneration()
		delivery := timeline.Span{Start: record.firstSeen - maxReleaseLead, End: record.firstSeen}
		if read.Release.Earliest > c.Setup.TrueTime.ComputeInterval(read.Span).Latest {
			c.failf(Release, read.Member, read.Span.End, "the proof of %s has the future release time %v", name, *read.Release)
		} else if !isRestored && !outages.Overlaps(delivery) &&
			read.Release.Latest < c.Setup.TrueTime.ComputeInterval(delivery).Earliest {
			c.failf(Release, read.Member, read.Span.End, "the proof of %s has the release time %s, but its first honest delivery was at %s",
				name, read.Release.Latest, c.Setup.TrueTime.ComputeInterval(delivery).Latest)
		}
	}
}

package checker

import (
	"net/http"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// checkRetirements requires that a process whose key the adopted roster lacks gets no new bulletin
// delivered, and that no member of that epoch has a connection with it.
func (c *checker) checkRetirements() {
	isRetired := func(member int, span timeline.Span) bool {
		retirements := c.conditions[member][history.KeyRetired]
		return slices.ContainsFunc(retirements, func(retired timeline.Span) bool { return retired.Contains(span) })
	}
	// isForbidden is true for an id of which each attempt went to such a process.
	isForbidden := map[bulletinKey]bool{}
	for _, publish := range c.Publishes {
		if len(c.conditions[publish.Member][history.KeyRetired]) == 0 {
			continue
		}
		key := bulletinKey{publish.Member, publish.ID}
		wasForbidden, wasSent := isForbidden[key]
		isForbidden[key] = (wasForbidden || !wasSent) && isRetired(publish.Member, publish.Span)
		if publish.StatusCode == http.StatusCreated && isRetired(publish.Member, publish.Span) {
			c.violations.Addf(Retirement, "%s: confirmed %s with a retired key",
				FormatLocation(c.Setup, publish.Member, publish.Span.End), formatRecordName(publish.Member, publish.Sequence))
		}
	}
	for _, record := range c.Records {
		if isForbidden[bulletinKey{record.Sender, record.ID}] {
			c.violations.Addf(Retirement, "%s was published with a retired key", formatRecordName(record.Sender, record.Sequence))
		}
	}
	for _, status := range c.Statuses {
		isOutdated := slices.ContainsFunc(c.RosterChanges, func(change history.RosterChange) bool {
			return change.Epoch > status.Epoch && change.Span.Start <= status.Span.End
		})
		for _, peer := range status.Reachable {
			if !isOutdated && isRetired(peer, status.Span) {
				c.failf(Retirement, status.Member, status.Span.End, "is connected to the retired key of %s",
					localcluster.FormatMemberName(peer))
			}
		}
	}
}

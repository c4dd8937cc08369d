package checker

import (
	"net/http"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// minAbandonedLength is the shortest request that a client gives up. The node may read such a request later.
const minAbandonedLength = 10 * time.Second

// checkOutcomes compares each answer to /v1/outcome, and each 410 of a publish, with the record of its id.
func (c *checker) checkOutcomes(attempts map[bulletinKey][]*history.Publish, records map[bulletinKey]*history.Record) {
	checkDrop := func(answer history.Exchange, id uint64) {
		key := bulletinKey{answer.Member, id}
		if record := records[key]; record != nil && !slices.ContainsFunc(attempts[key], func(attempt *history.Publish) bool {
			isAbandoned := attempt.StatusCode == 0 && attempt.Span.GetLength() >= minAbandonedLength
			return !attempt.IsRefusal() && attempt.StatusCode != http.StatusOK && (attempt.Span.End >= answer.Span.Start || isAbandoned)
		}) {
			c.failf(Outcome, answer.Member, answer.Span.End, "reported id %d as dropped, but an earlier request delivered it as %s",
				id, formatRecordName(record.Sender, record.Sequence))
		}
	}
	for _, publish := range c.Publishes {
		if publish.StatusCode == http.StatusGone && publish.ProblemCode == "expired" {
			checkDrop(publish.Exchange, publish.ID)
		}
	}
	for _, outcome := range c.Outcomes {
		switch {
		case c.conditions.HasAny(outcome.Member, outcome.Span, history.Byzantine):
		case outcome.IsDropped:
			checkDrop(outcome.Exchange, outcome.ID)
		case outcome.Sequence != 0:
			c.checkResponse(outcome.Exchange, outcome.Member, outcome.Sequence, outcome.RecordHash)
		}
	}
}

// checkDeadline requires that the interval of record ends by the not_after of an attempt that can have delivered it.
func (c *checker) checkDeadline(record deliveredRecord, name string, attempts []*history.Publish) {
	var missed *history.Publish
	for _, attempt := range attempts {
		if !attempt.IsRefusal() {
			if attempt.NotAfter == 0 || record.decoded.Interval.Latest <= attempt.NotAfter {
				return
			}
			missed = attempt
		}
	}
	if missed != nil {
		c.failf(Deadline, missed.Member, missed.Span.Start, "%s has latest %s, expected at most not_after %s",
			name, record.decoded.Interval.Latest, missed.NotAfter)
	}
}

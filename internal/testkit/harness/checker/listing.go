package checker

import (
	"net/http"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

type recordKey struct {
	sender   int
	sequence uint64
}

// checkListings judges the searches, the exports and the streams from earlier positions.
func (c *checker) checkListings() {
	for index := range c.Listings {
		switch listing := &c.Listings[index]; {
		case c.conditions.HasAny(listing.Member, listing.Span, history.Byzantine):
		case listing.IsSuccess():
			c.checkListing(listing)
		case !c.isListingExcused(listing):
			c.failf(Contract, listing.Member, listing.Span.End, "answered %s with %d %s",
				listing.Path, listing.StatusCode, listing.ProblemCode)
		}
	}
}

// isListingExcused reports whether the failure of listing is temporary, or follows from a loss of data.
func (c *checker) isListingExcused(listing *history.Listing) bool {
	if listing.StatusCode != http.StatusGone {
		return listing.StatusCode/100 != 4 || listing.StatusCode == http.StatusTooManyRequests
	}
	if listing.ProblemCode == "cursor_invalid" {
		cursorLifetime := timeline.Span{Start: listing.CursorAt, End: listing.Span.End}
		return listing.CursorAt != 0 && c.conditions.HasAny(listing.Member, cursorLifetime, history.DiskReplaced)
	}
	return c.getGeneration() > 0
}

func (c *checker) checkListing(listing *history.Listing) {
	member, at := listing.Member, listing.Span.End
	// Nobody signs a follower's export, so it states no time.
	hasStatement := listing.Kind != history.Replay && member != history.VerifierMember &&
		(listing.Kind != history.Export || member != history.FollowerMember)
	if hasStatement && !listing.AllowsStale && listing.CompleteThrough == nil && c.getGeneration() == 0 {
		c.failf(Completeness, member, at, "%s has no complete_through", listing.Path)
	}
	if listing.Kind == history.TimeOrder {
		c.checkTimeOrder(listing)
		return
	}
	if listing.Kind == history.VerifiedFeed {
		c.checkPassedGaps(listing)
	}
	heads, isListed := make([]uint64, c.Setup.MemberCount), make(map[recordKey]bool, len(listing.Records))
	for _, item := range listing.Records {
		sender := int(item.Sender)
		if item.Sequence <= heads[sender] {
			c.failf(Order, member, at, "%s has %s after sequence %d", listing.Path, formatRecordName(sender, item.Sequence), heads[sender])
		}
		heads[sender], isListed[recordKey{sender, item.Sequence}] = item.Sequence, true
		c.checkResponse(listing.Exchange, sender, item.Sequence, item.RecordHash)
		// An export may include the neighbors of its selection.
		if record := c.findDelivered(sender, item.Sequence); listing.Kind != history.Export &&
			record != nil && record.decoded != nil && !listing.SelectsRecord(record.decoded) {
			c.failf(Completeness, member, at, "%s has %s, which it does not select", listing.Path, formatRecordName(sender, item.Sequence))
		}
	}
	for sender, records := range c.delivered {
		for index := range records {
			record := &records[index]
			if record.decoded != nil && c.isRecordDue(listing, record, heads[sender]) && !isListed[recordKey{sender, record.sequence}] {
				c.failf(Completeness, member, at, "%s omits %s, which a client had from %s",
					listing.Path, formatRecordName(sender, record.sequence), FormatLocation(c.Setup, record.member, record.firstSeen))
				break
			}
		}
	}
}

// isRecordDue reports whether listing must have record. head is the last sequence of the record's sender in listing.
func (c *checker) isRecordDue(listing *history.Listing, record *deliveredRecord, head uint64) bool {
	seenBy := c.computeTrueTime(record.firstSeen).Latest
	if period := listing.ProvenPeriod; period != nil && record.decoded.Interval.Earliest > period.Earliest &&
		seenBy < period.Latest {
		return true
	}
	if !listing.SelectsRecord(record.decoded) {
		return false
	}
	switch listing.Kind {
	case history.Replay:
		return record.sequence < head
	case history.VerifiedFeed:
		return record.sequence <= listing.Position[record.decoded.Sender] ||
			record.firstSeen < listing.LiveAt-computeMaxLag(c.Setup.MemberCount)
	case history.Period:
		return false
	default:
		return !listing.AllowsStale && record.firstSeen < listing.Span.Start ||
			listing.CompleteThrough != nil && seenBy < *listing.CompleteThrough &&
				!c.conditions.HasAny(listing.Member, listing.Span, history.CounterFaulty)
	}
}

// checkPassedGaps requires that a verified feed passes a gap only by reporting the loss, unless its time filter excludes the gap.
// It also requires that the position covers the listed records, since the next listing would otherwise be allowed to repeat them.
func (c *checker) checkPassedGaps(listing *history.Listing) {
	for _, item := range listing.Records {
		if item.Sequence > listing.Position[item.Sender] {
			c.failf(Order, listing.Member, listing.Span.End, "%s ends at a position before its %s",
				listing.Path, formatRecordName(int(item.Sender), item.Sequence))
		}
	}
	if listing.AcceptsLoss || listing.TimeRange != nil {
		return
	}
	for sender, last := range listing.Position {
		for sequence := listing.After[sender] + 1; sequence <= min(last, c.getHead(sender)); sequence++ {
			if c.isInGap(sender, sequence) {
				c.failf(Recovery, listing.Member, listing.Span.End, "%s passes the gap at %s, and reports no loss",
					listing.Path, formatRecordName(sender, sequence))
				break
			}
		}
	}
}

// checkAbsences requires that a 404 is for a record that no client held before the request, and not for a sequence in a gap.
func (c *checker) checkAbsences() {
	for _, read := range c.Reads {
		if !read.IsUnconfirmed || c.conditions.HasAny(read.Member, read.Span, history.Byzantine) {
			continue
		}
		record, name := c.findDelivered(read.Sender, read.Sequence), formatRecordName(read.Sender, read.Sequence)
		switch isAbsent, isGone := read.StatusCode == http.StatusNotFound, read.StatusCode == http.StatusGone; {
		case record != nil && (isGone || isAbsent && record.firstSeen < read.Span.Start):
			c.failf(Completeness, read.Member, read.Span.Start, "answered %d %s for %s, which a client had from %s",
				read.StatusCode, read.ProblemCode, name, FormatLocation(c.Setup, record.member, record.firstSeen))
		case isGone && c.getGeneration() == 0:
			c.failf(Completeness, read.Member, read.Span.Start, "answered 410 for %s, with no restore of the group", name)
		case isAbsent && c.isInGap(read.Sender, read.Sequence):
			c.failf(Recovery, read.Member, read.Span.Start, "answered 404 for %s, expected 410 for a sequence in a gap", name)
		}
	}
}

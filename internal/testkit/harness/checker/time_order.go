package checker

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/searchmodel"
)

// checkTimeOrder compares listing with brute force over the records that it must have considered: its own, those that are due,
// and those before its position. Any further record that the node had would have changed nothing but the overlapping keys.
func (c *checker) checkTimeOrder(listing *history.Listing) {
	member, at, isListed := listing.Member, listing.Span.End, map[recordKey]bool{}
	var actual []string
	for _, item := range listing.Records {
		c.checkResponse(listing.Exchange, int(item.Sender), item.Sequence, item.RecordHash)
		if record := c.findDelivered(int(item.Sender), item.Sequence); record == nil || record.decoded == nil {
			return
		}
		isListed[recordKey{int(item.Sender), item.Sequence}] = true
		actual = append(actual, formatRecordName(int(item.Sender), item.Sequence))
	}
	considered, isExact := c.listConsideredRecords(listing, isListed)
	query := &client.Query{Order: listing.Order, LatestPerKey: listing.IsLatestPerKey, AsOf: listing.AsOf}
	result, expectedKeys := searchmodel.ComputeAnswer(query, considered)
	var expected []string
	for _, record := range result {
		expected = append(expected, record.ID)
	}
	isMissing := func(key string) bool { return !slices.Contains(listing.OverlappingKeys, key) }
	if !slices.Equal(actual, expected) {
		c.failf(Completeness, member, at, "%s has %.30q, expected %.30q", listing.Path, actual, expected)
	} else if slices.ContainsFunc(expectedKeys, isMissing) || isExact && len(expectedKeys) != len(listing.OverlappingKeys) {
		c.failf(Completeness, member, at, "%s has the overlapping keys %q, expected %q",
			listing.Path, listing.OverlappingKeys, expectedKeys)
	}
}

// listConsideredRecords names each record in its ID. isExact is true if the node has considered no other.
func (c *checker) listConsideredRecords(listing *history.Listing, isListed map[recordKey]bool) (records []evidence.Record, isExact bool) {
	isCurrent := !listing.AllowsStale || listing.CompleteThrough != nil
	isExact = isCurrent && listing.Position != nil
	for sender, delivered := range c.delivered {
		isExact = isExact && listing.Position[sender] <= c.getHead(sender)
		for index := range delivered {
			record := &delivered[index]
			if isExact = isExact && record.decoded != nil; record.decoded == nil || !listing.SelectsRecord(record.decoded) {
				continue
			}
			name := formatRecordName(sender, record.sequence)
			isConsidered := isListed[recordKey{sender, record.sequence}] || c.isRecordDue(listing, record, 0)
			if isConsidered && listing.Position != nil && record.sequence > listing.Position[sender] {
				c.failf(Completeness, listing.Member, listing.Span.End, "%s covers %s, but has a position before it", listing.Path, name)
			}
			if isConsidered || isCurrent && listing.Position != nil && record.sequence <= listing.Position[sender] {
				records = append(records, evidence.Record{
					Sender: localcluster.FormatMemberName(sender), Sequence: record.sequence, Interval: record.decoded.Interval,
					Content: evidence.Content{ID: name, Headers: map[string]string{evidence.KeyHeader: record.decoded.Key}},
				})
			}
		}
	}
	return records, isExact
}

package checker

import (
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// checkChronology requires that no stream or search has a record before one that n-q+1 members had streamed when it was published.
// A live node may do so within the maximal lag. firstCopies is indexed by member and sender.
func (c *checker) checkChronology(firstCopies [][]history.Deliveries) {
	replicationTimes := c.computeReplicationTimes(firstCopies)
	type subscriptionKey struct {
		member int
		start  time.Duration
	}
	subscriptions := map[subscriptionKey]history.Deliveries{}
	for _, stream := range c.Streams {
		key := subscriptionKey{stream.Member, stream.Subscription}
		subscriptions[key] = append(subscriptions[key], stream.Deliveries...)
	}
	for key, deliveries := range subscriptions {
		c.checkInversions(key.member, key.start, deliveries, replicationTimes)
	}
	for _, listing := range c.Listings {
		if listing.Kind == history.Search || listing.Kind == history.Replay || listing.Kind == history.VerifiedFeed {
			c.checkInversions(listing.Member, listing.Span.Start, listing.Records, replicationTimes)
		}
	}
}

// computeReplicationTimes returns, for each record that n-q+1 members have streamed, a true time after that and after its interval.
func (c *checker) computeReplicationTimes(firstCopies [][]history.Deliveries) map[*history.Record]evidence.Time {
	replicationTimes, rank := map[*history.Record]evidence.Time{}, c.Setup.MemberCount-c.Setup.GetQuorumSize()
	for sender, records := range c.delivered {
		for _, record := range records {
			var instants []time.Duration
			for _, copies := range firstCopies {
				if delivery := copies[sender].FindSuccessor(record.sequence - 1); delivery != nil {
					instants = append(instants, delivery.At)
				}
			}
			if slices.Sort(instants); rank < len(instants) && record.decoded != nil {
				replicationTimes[record.decoded] = max(c.computeTrueTime(instants[rank]).Latest, record.decoded.Interval.Latest)
			}
		}
	}
	return replicationTimes
}

// checkInversions judges the order of the records that member served for a request at start.
func (c *checker) checkInversions(
	member int, start time.Duration, deliveries history.Deliveries, replicationTimes map[*history.Record]evidence.Time,
) {
	// oldest has the earliest replication time among the records that follow.
	var oldest *history.Record
	oldestTime := evidence.Time(math.MaxInt64)
	for _, delivery := range slices.Backward(deliveries) {
		record := c.findDelivered(int(delivery.Sender), delivery.Sequence)
		if record == nil || record.decoded == nil {
			continue
		}
		publishedAfter := record.decoded.Interval.Earliest
		storedAfter := publishedAfter
		for _, wipe := range c.conditions.GetSpans(member, history.Wiped) {
			if wipe.Contains(timeline.Span{Start: start, End: delivery.At}) {
				storedAfter = max(storedAfter, c.computeTrueTime(wipe.Start).Earliest)
			}
		}
		if oldestTime < publishedAfter && oldestTime.Add(computeMaxLag(c.Setup.MemberCount)) < storedAfter {
			c.failf(Chronology, member, delivery.At, "served %s before %s, which n-q+1 members had streamed %s before its publication",
				formatRecordName(record.decoded.Sender, record.sequence), formatRecordName(oldest.Sender, oldest.Sequence),
				time.Duration(publishedAfter-oldestTime))
			return
		}
		if replicationTime, isReplicated := replicationTimes[record.decoded]; isReplicated && replicationTime < oldestTime {
			oldest, oldestTime = record.decoded, replicationTime
		}
	}
}

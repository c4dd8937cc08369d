package checker

import (
	"net/http"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// subscription is the state of one subscription after the deliveries checked so far.
type subscription struct {
	start time.Duration
	// heads holds each sender's last sequence.
	heads []uint64
}

// checkStreams checks Order and Agreement on every stream, fills c.delivered, and
// returns each member's last subscription.
func (c *checker) checkStreams() []subscription {
	subscriptions := make([]subscription, c.Setup.MemberCount)
	for _, stream := range c.Streams {
		current := &subscriptions[stream.Member]
		if current.heads == nil || current.start != stream.Subscription {
			*current = subscription{start: stream.Subscription, heads: make([]uint64, c.Setup.MemberCount)}
		}
		for _, delivery := range stream.Deliveries {
			if !c.conditions.IsHonestAt(stream.Member, delivery.At) {
				continue
			}
			sender := int(delivery.Sender)
			// checkRecovery judges the gaps after a restore of the group.
			if head := c.getHead(sender); delivery.Sequence == head+1 || delivery.Sequence > head && c.getGeneration() > 0 {
				c.delivered[sender] = append(c.delivered[sender],
					deliveredRecord{sequence: delivery.Sequence, hash: delivery.RecordHash, member: stream.Member, firstSeen: delivery.At})
			}
			expected := current.heads[sender] + 1
			if successor := c.findSuccessor(sender, current.heads[sender]); successor != nil {
				expected = successor.sequence
			}
			if delivery.Sequence != expected {
				c.failf(Order, stream.Member, delivery.At, "streamed %s, expected sequence %d",
					formatRecordName(sender, delivery.Sequence), expected)
			}
			current.heads[sender] = max(current.heads[sender], delivery.Sequence)
			c.checkCopy(stream.Member, sender, delivery.Sequence, delivery.RecordHash, delivery.At)
		}
	}
	return subscriptions
}

// checkCopy compares a record that member served with the first streamed copy. It returns false if there is none.
func (c *checker) checkCopy(member, sender int, sequence uint64, hash history.Hash, at time.Duration) bool {
	c.issuedHeads[sender] = max(c.issuedHeads[sender], sequence)
	record := c.findDelivered(sender, sequence)
	if len(c.GroupRestores) > 0 {
		c.checkUniqueness(Recovery, member, sender, sequence, hash, at)
	} else if record == nil { // c.delivered lacks a record that was streamed out of order.
		c.checkUniqueness(Agreement, member, sender, sequence, hash, at)
	}
	if record == nil {
		return false
	}
	if record.hash != hash {
		c.failf(Agreement, member, at, "%s differs from the copy that %s streamed",
			formatRecordName(sender, sequence), localcluster.FormatMemberName(record.member))
	}
	record.firstSeen = min(record.firstSeen, at)
	return true
}

// checkUniqueness compares a record with the first copy in any stream, response or backup, of any generation.
func (c *checker) checkUniqueness(rule Rule, member, sender int, sequence uint64, hash history.Hash, at time.Duration) {
	if first, exists := c.firstHashes[recordKey{sender, sequence}]; !exists {
		c.firstHashes[recordKey{sender, sequence}] = hash
	} else if first != hash {
		c.failf(rule, member, at, "%s differs from an earlier stream, response or backup", formatRecordName(sender, sequence))
	}
}

// checkTotality requires that each honest member's last subscription has every record
// seen before the cutoff, also by a member that was wiped or removed since. That subscription began after the member's last restart.
func (c *checker) checkTotality(subscriptions []subscription) {
	for sender, records := range c.delivered {
		confirmedCount := len(records)
		for confirmedCount > 0 && records[confirmedCount-1].firstSeen > c.Cutoff {
			confirmedCount--
		}
		for member, last := range subscriptions {
			head := uint64(0)
			if last.heads != nil {
				head = last.heads[sender]
			}
			if confirmedCount > 0 && head < records[confirmedCount-1].sequence && len(c.conditions[member][history.Removed]) == 0 {
				c.failf(Totality, member, c.Cutoff, "never streamed %s, which %s did; it reached sequence %d",
					formatRecordName(sender, records[confirmedCount-1].sequence),
					localcluster.FormatMemberName(records[confirmedCount-1].member), head)
			}
		}
	}
}

// checkResponses compares the records in publish and read responses with the streams.
func (c *checker) checkResponses() {
	for _, publish := range c.Publishes {
		if !c.conditions.HasAny(publish.Member, publish.Span, history.Byzantine) {
			c.checkResponse(publish.Exchange, publish.Member, publish.Sequence, publish.RecordHash)
		}
	}
	for _, read := range c.Reads {
		if !c.conditions.HasAny(read.Member, read.Span, history.Byzantine) {
			c.checkResponse(read.Exchange, read.Sender, read.Sequence, read.RecordHash)
		}
	}
}

// checkResponse requires that the streams have the record of a successful response.
// A node with an outdated disk may serve a record in a gap until it has learned of the restore.
func (c *checker) checkResponse(exchange history.Exchange, sender int, sequence uint64, hash history.Hash) {
	switch member, at := exchange.Member, exchange.Span.End; {
	case !exchange.IsSuccess() || c.checkCopy(member, sender, sequence, hash, at):
	case !c.isInGap(sender, sequence):
		if at <= c.Cutoff {
			c.failf(Totality, member, at, "confirmed %s, which no member streamed", formatRecordName(sender, sequence))
		}
	case exchange.StatusCode == http.StatusCreated || !c.conditions.HasAny(member, exchange.Span, history.DiskReplaced):
		c.failf(Recovery, member, at, "confirmed %s, which is in a gap of the streams", formatRecordName(sender, sequence))
	}
}

// checkDurability judges the failed reads of records that the same member
// confirmed earlier. The member must serve them, with or without a quorum.
func (c *checker) checkDurability() {
	for _, refusal := range c.CursorRefusals {
		if !c.conditions.HasAny(refusal.Member, refusal.Span, history.DiskReplaced) {
			c.failf(Durability, refusal.Member, refusal.Span.End, "refused its own cursor although its disk was not replaced")
		}
	}
	for _, read := range c.Reads {
		if !read.IsUnconfirmed && !read.IsSuccess() && read.StatusCode != 0 && !c.isReadExcused(read) {
			c.failf(Durability, read.Member, read.Span.End, "answered %d %s for %s, which it had confirmed",
				read.StatusCode, read.ProblemCode, formatRecordName(read.Sender, read.Sequence))
		}
	}
}

// isReadExcused reports whether a fault of the member's disk explains the failure of read. None explains a 404.
func (c *checker) isReadExcused(read history.Read) bool {
	past := timeline.Span{Start: -timeline.Forever, End: read.Span.End}
	if read.StatusCode != http.StatusNotFound && c.conditions.HasAny(read.Member, past, history.DiskDamaged) {
		return true
	}
	record := c.findDelivered(read.Sender, read.Sequence)
	isSkipped := slices.ContainsFunc(c.conditions[read.Member][history.Backfilling], func(backfill timeline.Span) bool {
		return backfill.Overlaps(read.Span) && record != nil && record.firstSeen < backfill.Start
	})
	needsArchive := c.conditions.HasAny(read.Member, read.Span, history.ArchiveUnavailable) &&
		c.exceedsLocalRetention(record, read.Span.End)
	isLost := isSkipped || needsArchive || c.conditions.HasAny(read.Member, read.Span, history.DiskReplaced, history.StartedReadOnly)
	return isLost && read.StatusCode == http.StatusServiceUnavailable
}

// exceedsLocalRetention reports whether a node may have removed record, which can be nil, from its data_dir by instant.
func (c *checker) exceedsLocalRetention(record *deliveredRecord, instant time.Duration) bool {
	return c.Setup.LocalRetention > 0 && (record == nil || record.decoded == nil ||
		record.decoded.Interval.Earliest.Add(c.Setup.LocalRetention) <= c.computeTrueTime(instant).Latest)
}

// checkIsolation requires that a member without a quorum confirms no new bulletin, serves
// no time after its last round has expired, and stops calling its stream live.
func (c *checker) checkIsolation() {
	isIsolated := func(member int, span timeline.Span) bool {
		for _, isolation := range c.conditions[member][history.Isolated] {
			if isolation.Contains(span) {
				return true
			}
		}
		return false
	}
	for _, publish := range c.Publishes {
		if publish.StatusCode == http.StatusCreated && isIsolated(publish.Member, publish.Span) {
			c.failf(Isolation, publish.Member, publish.Span.End, "confirmed %s without a quorum",
				formatRecordName(publish.Member, publish.Sequence))
		}
	}
	for _, stream := range c.Streams {
		// The API sets no bound for this; twice that for time leaves room for the line's own delay.
		span := timeline.Span{Start: stream.LiveAt - 2*c.Setup.MaxRoundAge, End: stream.LiveAt}
		if stream.LiveAt != 0 && isIsolated(stream.Member, span) {
			c.failf(Isolation, stream.Member, span.End,
				"called its stream live although it had no quorum for the last %s", span.GetLength())
		}
	}
	for _, answer := range c.TimeAnswers {
		roundSpan := c.computeRoundSpan(answer)
		if answer.IsSuccess() && isIsolated(answer.Member, roundSpan) &&
			!c.conditions.HasAny(answer.Member, roundSpan, history.CounterFaulty) {
			c.failf(Isolation, answer.Member, answer.Span.End, "served time although it had no quorum for the last %s",
				roundSpan.GetLength())
		}
	}
}

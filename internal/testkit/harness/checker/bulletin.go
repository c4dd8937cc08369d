package checker

import (
	"net/http"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

type bulletinKey struct {
	sender int
	id     uint64
}

// checkBulletins compares each delivered record with the attempts to publish it.
func (c *checker) checkBulletins() {
	for index := range c.Records {
		decoded := &c.Records[index]
		if record := c.findDelivered(decoded.Sender, decoded.Sequence); record != nil && record.hash == decoded.RecordHash {
			record.decoded = decoded
		}
	}
	attempts, recordsByID := c.collectAttempts(), make(map[bulletinKey]*history.Record, len(c.Publishes))
	for sender, records := range c.delivered {
		for _, record := range records {
			name := formatRecordName(sender, record.sequence)
			if record.decoded == nil {
				if record.firstSeen <= c.Cutoff {
					c.failf(Coverage, record.member, record.firstSeen, "no subscriber decoded this copy of %s", name)
				}
				continue
			}
			c.checkStamp(record, name)
			key := bulletinKey{sender, record.decoded.ID}
			if !c.wasHandledHonestly(sender, attempts[key]) {
				continue
			}
			if first := recordsByID[key]; first != nil && key.id != 0 {
				c.failf(Idempotency, sender, record.firstSeen, "%s repeats the id of sequence %d", name, first.Sequence)
			}
			recordsByID[key] = record.decoded
			c.checkOrigin(record, name, attempts[key])
			c.checkDeadline(record, name, attempts[key])
		}
	}
	for index := range c.Publishes {
		publish := &c.Publishes[index]
		key := bulletinKey{publish.Member, publish.ID}
		// The next restore can interrupt the streams before they show whether the last one has kept the id.
		isUncertain := recordsByID[key] == nil && slices.ContainsFunc(c.earlier, func(earlier *checker) bool {
			return earlier.attempts[key] != nil
		})
		if !isUncertain && c.wasHandledHonestly(publish.Member, attempts[key]) {
			c.checkAttempt(publish, attempts[key])
		}
	}
	c.checkOutcomes(attempts, recordsByID)
}

// collectAttempts returns the attempts of the generation, and the earlier ones that led to its records. The id of a lost record is new.
func (c *checker) collectAttempts() map[bulletinKey][]*history.Publish {
	c.attempts = make(map[bulletinKey][]*history.Publish, len(c.Publishes))
	for sender, records := range c.delivered {
		for _, record := range records {
			if record.decoded == nil {
				continue
			}
			if key, origin := (bulletinKey{sender, record.decoded.ID}), c.findOrigin(record.decoded); origin < c.getGeneration() {
				c.attempts[key] = slices.Clone(c.earlier[origin].attempts[key])
			}
		}
	}
	for index := range c.Publishes {
		publish := &c.Publishes[index]
		key := bulletinKey{publish.Member, publish.ID}
		c.attempts[key] = append(c.attempts[key], publish)
	}
	return c.attempts
}

// wasHandledHonestly reports whether sender was honest while it worked on the attempts for one id.
func (c *checker) wasHandledHonestly(sender int, attempts []*history.Publish) bool {
	return c.conditions.IsHonest(sender) || len(attempts) > 0 && !slices.ContainsFunc(attempts, func(attempt *history.Publish) bool {
		span := attempt.Span
		if !attempt.IsSuccess() && !attempt.IsRefusal() {
			span.End = timeline.Forever
		}
		return c.conditions.HasAny(sender, span, history.Byzantine)
	})
}

// checkStamp checks what holds for a bulletin's interval whatever its sender does.
func (c *checker) checkStamp(record deliveredRecord, name string) {
	interval := record.decoded.Interval
	if width := interval.GetWidth(); width < 0 || width > c.Setup.MaxStampWidth {
		c.failf(BulletinInterval, record.member, record.firstSeen, "%s has an interval of width %s, expected 0 to %s",
			name, width, c.Setup.MaxStampWidth)
	}
	seen := c.Setup.TrueTime.ComputeInterval(timeline.Span{Start: record.firstSeen - c.Setup.MaxStampWidth, End: record.firstSeen})
	if interval.Earliest > seen.Latest {
		c.failf(BulletinInterval, record.member, record.firstSeen,
			"%s has earliest %s, but a client held it at true time %s", name, interval.Earliest, seen.Latest)
	}
}

// checkOrigin requires that a record of an honest sender comes from an attempt that was
// not refused, and that its interval does not end before that attempt began.
func (c *checker) checkOrigin(record deliveredRecord, name string, attempts []*history.Publish) {
	sender, wasSent, firstSent := record.decoded.Sender, false, timeline.Forever
	for _, attempt := range attempts {
		if attempt.ContentHash == record.decoded.ContentHash {
			wasSent = true
			if !attempt.IsRefusal() {
				firstSent = min(firstSent, attempt.Span.Start)
			}
		}
	}
	wasCreated := slices.ContainsFunc(attempts, func(attempt *history.Publish) bool { return attempt.StatusCode == http.StatusCreated })
	if firstSent != timeline.Forever && !wasCreated && c.mayRepeatLostAttempt(sender, record.decoded.ID, firstSent) {
		firstSent = min(firstSent, c.findLastLoadStart(sender))
	}
	switch {
	case firstSent != timeline.Forever:
		sent := c.Setup.TrueTime.ComputeInterval(timeline.Span{Start: firstSent, End: record.firstSeen})
		if latest := record.decoded.Interval.Latest; latest < sent.Earliest {
			c.failf(BulletinInterval, sender, firstSent, "%s has latest %s, but was sent at true time %s", name, latest, sent.Earliest)
		}
	case wasSent:
		c.failf(Refusal, sender, record.firstSeen, "%s was delivered although its publish was refused with %d %s",
			name, attempts[0].StatusCode, attempts[0].ProblemCode)
	case len(attempts) > 0 || !c.hasLostAttempts(sender, record.firstSeen):
		c.failf(Integrity, sender, record.firstSeen, "%s has an id or content that no client sent", name)
	}
}

// hasLostAttempts reports whether a client of member died before instant, with attempts that it had not recorded.
func (c *checker) hasLostAttempts(member int, instant time.Duration) bool {
	return c.conditions.HasAny(member, timeline.Span{Start: -timeline.Forever, End: instant}, history.ClientLost)
}

// mayRepeatLostAttempt reports whether an attempt of member for id at instant can follow one that is not recorded.
func (c *checker) mayRepeatLostAttempt(member int, id uint64, instant time.Duration) bool {
	return id == history.FinalID && c.hasLostAttempts(member, instant)
}

// findLastLoadStart returns an instant before every attempt of member for history.FinalID.
func (c *checker) findLastLoadStart(member int) time.Duration {
	start := c.Setup.LoadStart
	for index := range c.Publishes {
		if publish := &c.Publishes[index]; publish.Member == member && publish.IsLoad {
			start = max(start, publish.Span.Start)
		}
	}
	return start
}

// checkAttempt compares one response with the record and with the other attempts for its id.
func (c *checker) checkAttempt(publish *history.Publish, attempts []*history.Publish) {
	member, at := publish.Member, publish.Span.End
	if publish.StatusCode == http.StatusConflict && !slices.ContainsFunc(attempts, func(other *history.Publish) bool {
		return other.ContentHash != publish.ContentHash && !other.IsRefusal()
	}) {
		c.failf(Idempotency, member, at, "answered 409 for id %d, which it never accepted with other content", publish.ID)
	}
	if !publish.IsSuccess() {
		return
	}
	name := formatRecordName(member, publish.Sequence)
	if record := c.findDelivered(member, publish.Sequence); record != nil && record.decoded != nil &&
		(record.decoded.ID != publish.ID || record.decoded.ContentHash != publish.ContentHash) {
		c.failf(Integrity, member, at, "answered the publish of id %d with %s, which has another id or content", publish.ID, name)
	}
	wasConfirmed := slices.ContainsFunc(attempts, func(other *history.Publish) bool {
		return other.IsSuccess() && other.Span.End < publish.Span.Start
	})
	mayBeAccepted := c.mayRepeatLostAttempt(member, publish.ID, at) ||
		slices.ContainsFunc(attempts, func(other *history.Publish) bool { return other != publish && !other.IsRefusal() })
	if publish.StatusCode == http.StatusCreated && wasConfirmed {
		c.failf(Idempotency, member, at, "answered 201 for the known id %d, expected 200", publish.ID)
	} else if publish.StatusCode == http.StatusOK && !mayBeAccepted {
		c.failf(Idempotency, member, at, "answered 200 for the new id %d, expected 201", publish.ID)
	}
}

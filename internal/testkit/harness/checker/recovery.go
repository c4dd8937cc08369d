package checker

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// getGeneration returns the generation that c judges.
func (c *checker) getGeneration() int { return len(c.earlier) }

// findOrigin returns the generation in which record was stamped. A restored group stamps nothing for a block lifetime.
func (c *checker) findOrigin(record *history.Record) (generation int) {
	for _, restore := range c.GroupRestores[:c.getGeneration()] {
		if c.computeTrueTime(restore.At+c.Setup.MaxRoundAge/2).Latest < record.Interval.Latest {
			generation++
		}
	}
	return generation
}

// checkRecovery requires that a restored group keeps what its backups have, has a gap only
// where it was restored, and issues only sequences above those of all earlier generations.
func (c *checker) checkRecovery() {
	if c.getGeneration() == 0 {
		return
	}
	for sender, records := range c.delivered {
		var issuedHead uint64
		for _, earlier := range c.earlier {
			issuedHead = max(issuedHead, earlier.issuedHeads[sender])
		}
		previousSequence, previousOrigin := uint64(0), 0
		for _, record := range records {
			if record.decoded == nil {
				break
			}
			name, origin := formatRecordName(sender, record.sequence), c.findOrigin(record.decoded)
			if origin == c.getGeneration() && record.sequence <= issuedHead {
				c.failf(Recovery, record.member, record.firstSeen, "streamed the new %s, expected a sequence above %d, "+
					"which was issued before the restore", name, issuedHead)
			}
			if record.sequence != previousSequence+1 && origin <= previousOrigin {
				c.failf(Order, record.member, record.firstSeen, "streamed %s after sequence %d, with no restore of the group between them",
					name, previousSequence)
			}
			previousSequence, previousOrigin = record.sequence, origin
		}
	}
	for _, backup := range c.GroupRestores[c.getGeneration()-1].Backups {
		c.checkBackup(backup)
	}
	c.checkDeclaredLoss()
}

// checkDeclaredLoss requires that no complete answer denies a record that the group has lost.
func (c *checker) checkDeclaredLoss() {
	lostRecords := map[bulletinKey]*history.Record{}
	for _, earlier := range c.earlier {
		for _, record := range slices.Concat(earlier.delivered...) {
			if decoded := record.decoded; decoded != nil && c.isInGap(decoded.Sender, decoded.Sequence) {
				lostRecords[bulletinKey{decoded.Sender, decoded.ID}] = decoded
				c.checkPeriodsOfLostRecord(&record)
			}
		}
	}
	for _, outcome := range c.Outcomes {
		if record := lostRecords[bulletinKey{outcome.Member, outcome.ID}]; record != nil && outcome.IsDropped && outcome.ID != 0 {
			c.failf(Recovery, outcome.Member, outcome.Span.End, "reported id %d as dropped, but it is that of the lost %s",
				outcome.ID, formatRecordName(record.Sender, record.Sequence))
		}
	}
	for _, listing := range c.Listings {
		// A lost record that precedes the latest of a key does not matter.
		isSearch := listing.Kind == history.Search || listing.Kind == history.TimeOrder && (!listing.IsLatestPerKey || listing.Key == "")
		if !isSearch || !listing.IsSuccess() || listing.AllowsStale || listing.CompleteThrough == nil {
			continue
		}
		for _, record := range lostRecords {
			if listing.SelectsRecord(record) && (listing.AsOf == nil || record.Interval.Latest <= *listing.AsOf) {
				c.failf(Recovery, listing.Member, listing.Span.End, "%s has complete_through, but selects the lost %s",
					listing.Path, formatRecordName(record.Sender, record.Sequence))
				break
			}
		}
	}
}

// checkPeriodsOfLostRecord requires that no period in which record was delivered verifies as complete.
func (c *checker) checkPeriodsOfLostRecord(record *deliveredRecord) {
	for index := range c.Listings {
		if listing := &c.Listings[index]; listing.Kind == history.Period && c.isRecordDue(listing, record, 0) {
			c.failf(Recovery, listing.Member, listing.Span.End, "%s verifies, but has the lost %s",
				listing.Path, formatRecordName(record.decoded.Sender, record.sequence))
		}
	}
}

// checkBackup requires that the streams of the generation skip no record of backup.
// A gap that an earlier restore has declared may be final.
func (c *checker) checkBackup(backup history.Backup) {
	hasWholeStreams := c.getGeneration() == len(c.GroupRestores) && len(c.Stalls) == 0
	restoredAt, backupGeneration := c.GroupRestores[c.getGeneration()-1].At, c.GetGeneration(backup.At)
	requireRecord := func(sender int, sequence uint64, wasLost bool) {
		if (hasWholeStreams || sequence < c.getHead(sender)) && !wasLost && c.findDelivered(sender, sequence) == nil {
			c.violations.Addf(Recovery, "the restore at %.3fs lost %s, which the backup or the archive of %s has",
				(restoredAt - c.Setup.LoadStart).Seconds(), formatRecordName(sender, sequence),
				localcluster.FormatMemberName(backup.Member))
		}
	}
	for sender, head := range backup.Heads {
		for _, record := range c.earlier[backupGeneration].delivered[sender] {
			if record.sequence <= head {
				requireRecord(sender, record.sequence, slices.ContainsFunc(c.earlier[backupGeneration:], func(earlier *checker) bool {
					return earlier.isInGap(sender, record.sequence)
				}))
			}
		}
	}
	for _, record := range backup.Records {
		c.checkUniqueness(Recovery, backup.Member, int(record.Sender), record.Sequence, record.RecordHash, restoredAt)
		requireRecord(int(record.Sender), record.Sequence, c.wasDeclaredLost(int(record.Sender), record.Sequence))
	}
}

// wasDeclaredLost reports whether the last earlier generation whose streams have reached sequence has skipped it.
func (c *checker) wasDeclaredLost(sender int, sequence uint64) bool {
	for _, earlier := range slices.Backward(c.earlier) {
		if sequence <= earlier.getHead(sender) {
			return earlier.isInGap(sender, sequence)
		}
	}
	return false
}

// isInGap reports whether the streams of the generation have skipped sequence.
func (c *checker) isInGap(sender int, sequence uint64) bool {
	return sequence < c.getHead(sender) && c.findDelivered(sender, sequence) == nil
}

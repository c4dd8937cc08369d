package client

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// recordBuilder turns verified links into the lines that a node's stream has for them.
type recordBuilder struct {
	// filter has Topic among its Topics.
	filter SubscribeOptions
	// position is after lines and passed. Its Checksums and Links are those of the start.
	position Position
	lines    []streamLine
	// passed has the last omitted record of each sender since the last progress line. That may be the one at the position of the start.
	passed map[string]RecordChecksum
	// passedLinks has each sender's last link since then, unless the line of a record has it.
	passedLinks map[string]LinkPosition
}

func newRecordBuilder(filter SubscribeOptions) recordBuilder {
	filter.Topics = slices.DeleteFunc(slices.Concat(filter.Topics, []string{filter.Topic}), func(topic string) bool { return topic == "" })
	return recordBuilder{filter: filter}
}

func (b *recordBuilder) resetPosition(position Position) {
	b.position, b.lines, b.passed, b.passedLinks = position, nil, map[string]RecordChecksum{}, map[string]LinkPosition{}
}

func (b *recordBuilder) selectsSender(name string) bool {
	return b.filter.Sender == "" || b.filter.Sender == name
}

func (b *recordBuilder) selectsRecord(record *evidence.Record) bool {
	filter := &b.filter
	hasTopic := len(filter.Topics) == 0 && filter.TopicPrefix == "" || slices.Contains(filter.Topics, record.Topic) ||
		filter.TopicPrefix != "" && strings.HasPrefix(record.Topic, filter.TopicPrefix)
	return hasTopic && (filter.Key == "" || filter.Key == record.GetKey()) &&
		(filter.FromTime == nil || record.Interval.Latest >= *filter.FromTime)
}

// findChecksum returns that of the record of sender at the position, if it is known.
func (b *recordBuilder) findChecksum(sender string) (checksum uint64, isKnown bool) {
	last := b.position.Checksums[sender]
	return last.Checksum, last.Sequence == b.position.After[sender] && last.Checksum != 0
}

// addBatch adds the selected records of link that follow the position.
func (b *recordBuilder) addBatch(roster *evidence.Roster, link *evidence.Link) (mismatch error) {
	batch := link.GetBatch()
	sender := roster.Members[batch.Sender].Name
	after := b.position.After[sender]
	checksum, hasChecksum := b.findChecksum(sender)
	err := evidence.ScanPayload(batch.Payload, func(index int, bulletin evidence.Bulletin) bool {
		switch record := roster.BuildRecord(link, index, &bulletin); {
		case record.Sequence == after && hasChecksum && ComputeChecksum(&record) != checksum:
			mismatch = newInvalidPositionError("the position names another record than %s sequence %d of the group", sender, after)
		case record.Sequence < after || record.Sequence == after && hasChecksum:
		case record.Sequence > after && b.selectsRecord(&record):
			record.Body = bytes.Clone(record.Body) // A record that the consumer keeps must not keep its frame.
			b.lines = append(b.lines, streamLine{Event: Event{Record: &record}})
		default:
			b.passed[sender] = RecordChecksum{Sequence: record.Sequence, Checksum: ComputeChecksum(&record)}
		}
		return mismatch == nil
	})
	if err != nil || mismatch != nil {
		return cmp.Or(err, mismatch)
	}
	b.position.After[sender] = max(after, batch.GetLastSequence())
	return nil
}

// addLink follows the records of the link of sender that has head.
func (b *recordBuilder) addLink(sender string, head evidence.Position) {
	link := LinkPosition{Height: head.Height, Sequence: head.LastSequence, Digest: head.Digest}
	if count := len(b.lines); count > 0 {
		if last := &b.lines[count-1]; last.Record != nil && last.Record.Sender == sender && last.Record.Sequence == link.Sequence {
			last.link = link
			delete(b.passedLinks, sender)
			return
		}
	}
	b.passedLinks[sender] = link
}

// addGaps reports those of gaps that follow the position. No interval in them ends after end.
func (b *recordBuilder) addGaps(end evidence.Time, gaps ...evidence.Gap) {
	lost, hasNewGap := Sequences{}, false
	for _, gap := range gaps {
		isLoss := gap.IsLossFor(b.filter.Sender != "", b.position.After[gap.Sender])
		if !b.selectsSender(gap.Sender) || gap.Last <= b.position.After[gap.Sender] || gap.IsOfFormerMember && !isLoss {
			continue
		}
		b.position.After[gap.Sender], hasNewGap = gap.Last, true
		if !isLoss || b.filter.FromTime != nil && end < *b.filter.FromTime {
			b.passed[gap.Sender] = RecordChecksum{Sequence: gap.Last}
		} else {
			lost[gap.Sender] = gap.Last
		}
	}
	if hasNewGap {
		b.addProgress()
	}
	if len(lost) > 0 {
		b.lines = append(b.lines, streamLine{lost: lost})
	}
}

func (b *recordBuilder) addProgress() {
	b.lines = append(b.lines, streamLine{passed: b.passed, passedLinks: b.passedLinks})
	b.passed, b.passedLinks = map[string]RecordChecksum{}, map[string]LinkPosition{}
}

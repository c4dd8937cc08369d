package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
)

const (
	nodeCount = 4
	// A block of 12 bulletins every 4 ms is the reference rate of 3,000 a second.
	blockSize     = 12
	blockInterval = 4 * time.Millisecond
	// stampWidth is the default stamp_window. A stamp starts at its block's time.
	stampWidth = 8 * time.Millisecond

	minBulletinCount = 1000
	maxBodySize      = 64 << 10

	idPrefix = "bulletin-"
	// rareTopicCount bulletins, evenly spaced, have topicRare. The others have topicBusy if
	// sender 0 published them, and otherwise topicCommon.
	rareTopicCount                    = 100
	topicRare, topicBusy, topicCommon = "rare", "busy", "common"
)

var (
	// batchStarts[sender] is the offset of sender's batch in each block. The sizes follow a Zipf distribution.
	batchStarts = [nodeCount + 1]int{0, 6, 9, 11, blockSize}
	startTime   = evidence.Time(time.Date(2025, time.January, 6, 9, 0, 0, 0, time.UTC).UnixNano())
)

// dataset is a history in which everything about a bulletin follows from its index in delivery order.
type dataset struct{ blockCount, bodySize int }

func (d dataset) getBulletinCount() int { return d.blockCount * blockSize }

func getBatchSize(sender int) int { return batchStarts[sender+1] - batchStarts[sender] }

func getBlockTime(block int) evidence.Time {
	return startTime.Add(time.Duration(block) * blockInterval)
}

func locateBulletin(index int) (sender int, sequence uint64) {
	block, offset := index/blockSize, index%blockSize
	for offset >= batchStarts[sender+1] {
		sender++
	}
	return sender, uint64(block*getBatchSize(sender) + offset - batchStarts[sender] + 1)
}

func formatID(index int) string { return idPrefix + strconv.Itoa(index) }

func (d dataset) getTopic(index int) string {
	switch sender, _ := locateBulletin(index); {
	case index%(d.getBulletinCount()/rareTopicCount) == 0:
		return topicRare
	case sender == 0:
		return topicBusy
	}
	return topicCommon
}

func (d dataset) buildContent(index int) evidence.Content {
	return evidence.Content{
		ID: formatID(index), Topic: d.getTopic(index), Headers: map[string]string{evidence.KeyHeader: formatKey(d.getKey(index))},
		Body: load.AppendBody(nil, 1, uint64(index), d.bodySize),
	}
}

// checkRecord fails unless record is the bulletin at index.
func (d dataset) checkRecord(record *evidence.Record, index int) error {
	sender, sequence := locateBulletin(index)
	name, content, acceptedAt := localcluster.FormatMemberName(sender), d.buildContent(index), getBlockTime(index/blockSize)
	if record.Sender != name || record.Sequence != sequence || !record.Equal(&content) ||
		!record.Interval.Overlaps(evidence.Interval{Earliest: acceptedAt, Latest: acceptedAt}) {
		return fmt.Errorf("record is %s %d with id %q, expected %s %d with the content and time of %q",
			record.Sender, record.Sequence, record.ID, name, sequence, content.ID)
	}
	return nil
}

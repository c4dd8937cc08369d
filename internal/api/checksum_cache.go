package api

import (
	"context"
	"strings"
	"sync"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// checksumGenerationSize entries take about 1 MiB, plus their topics.
const checksumGenerationSize = 8192

// recordSummary is what the comparison of a position needs of a record.
type recordSummary struct {
	checksum uint64
	topic    string
}

func summarizeRecord(record *evidence.Record) recordSummary {
	return recordSummary{checksum: client.ComputeChecksum(record), topic: strings.Clone(record.Topic)}
}

type summaryKey struct {
	part               *history.Part
	revision, sequence uint64
	sender             int
}

// checksumCache keeps the records that positions have named. A subscriber leaves a node whose comparisons
// take seconds, since its stream is not live meanwhile, and its next connection must not repeat the same reads.
type checksumCache struct {
	mutex sync.Mutex
	// current replaces previous once it has checksumGenerationSize entries.
	current, previous map[summaryKey]recordSummary
}

// readSummary fails as History.GetRecord does.
func (c *checksumCache) readSummary(ctx context.Context, source *history.History, sender int, sequence uint64) (recordSummary, error) {
	part, _, err := source.FindBulletin(sender, sequence)
	if err != nil {
		return recordSummary{}, err
	}
	key := summaryKey{part: part, revision: part.GetRevision(), sequence: sequence, sender: sender}
	summary, isCached := c.findSummary(key)
	if !isCached {
		record, err := readRecordInSlice(ctx, source, sender, sequence)
		if err != nil {
			return recordSummary{}, err
		}
		summary = summarizeRecord(&record)
	}
	c.insertSummary(key, summary)
	return summary, nil
}

func (c *checksumCache) findSummary(key summaryKey) (summary recordSummary, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if summary, isCached = c.current[key]; !isCached {
		summary, isCached = c.previous[key]
	}
	return summary, isCached
}

func (c *checksumCache) insertSummary(key summaryKey, summary recordSummary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) >= checksumGenerationSize {
		c.current, c.previous = map[summaryKey]recordSummary{}, c.current
	}
	c.current[key] = summary
}

package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// searchIndexVersion is that of the entries from index.KindKey on. A later version must use new kinds.
// A manifest with another one, or none, makes all its links outdated: searches read them until updateSearchIndex has passed them.
const searchIndexVersion = 1

const (
	// A topic's entry of index.KindTopicName has its first topicNameSize bytes.
	topicNameSize = 10
	// seriesTopicBits of a topic's hash are in an entry of index.KindSeries. A collision costs only needless reads.
	seriesTopicBits = 24
	seriesTopicMask = 1<<seriesTopicBits - 1
	// seriesSenderBits end the value of an entry of index.KindSeriesTime.
	seriesSenderBits = 16
)

// keyDigest is 96 bits of a key's SHA-256. It stands for the key in all stores, so a collision would hide one of two keys.
type keyDigest struct {
	// high is the suffix of a term. The last seriesTopicBits of low are 0.
	high index.Term
	low  uint64
}

func computeKeyDigest(key string) keyDigest {
	digest := sha256.Sum256([]byte(key))
	return keyDigest{
		high: index.Term(binary.BigEndian.Uint64(digest[:])) & index.MaxSuffix, low: binary.BigEndian.Uint64(digest[8:]) &^ seriesTopicMask,
	}
}

func (d keyDigest) getSeriesTerm(topicBits uint64) index.Term {
	return index.KindSeriesTime | d.high ^ index.Term(topicBits)
}

// encodeTime preserves the order of times.
func encodeTime(time evidence.Time) uint64 { return uint64(time) ^ 1<<63 }

func decodeTime(encoded uint64) evidence.Time { return evidence.Time(encoded ^ 1<<63) }

func (a *archive) hashRef(ref evidence.Ref) index.Term {
	return a.hashLabel(ref.Sender + ":" + strconv.FormatUint(ref.Sequence, 10))
}

// encodeTopicName returns the term and the high bits of the key for the first bytes of topic, with padding after them.
func encodeTopicName(topic string, padding byte) (term index.Term, key uint64) {
	var name [16]byte
	for position := copy(name[1:1+topicNameSize], topic); position < topicNameSize; position++ {
		name[1+position] = padding
	}
	return index.KindTopicName | index.Term(binary.BigEndian.Uint64(name[:])), binary.BigEndian.Uint64(name[8:])
}

func indexTopicName(table *index.Memtable, topic string, hash index.Term) {
	term, key := encodeTopicName(topic, 0)
	table.InsertEntry(term, key|uint64(hash), 0)
}

// indexKeyAndRefs adds the entries of one bulletin of record. One without a key or a reference has none.
func (a *archive) indexKeyAndRefs(table *index.Memtable, record *linkRecord, bulletin *evidence.Bulletin) {
	sender := uint64(record.sender)
	for _, ref := range bulletin.Refs {
		table.InsertEntry(index.KindRef|a.hashRef(ref), record.ordinal, sender)
	}
	if key := bulletin.GetKey(); key != "" {
		digest, latest := computeKeyDigest(key), encodeTime(record.stamp.Latest)
		topicBits := uint64(a.hashLabel(bulletin.Topic)) & seriesTopicMask
		table.InsertEntry(index.KindKey|a.hashLabel(key), record.ordinal, sender)
		table.InsertEntry(index.KindSeries|digest.high, digest.low|topicBits, latest)
		table.InsertEntry(digest.getSeriesTerm(topicBits), ^latest, record.ordinal<<seriesSenderBits|sender)
	}
}

// listAppended returns the entries of kind in each of memtables.
func (a *archive) listAppended(memtables []*index.Memtable, kind index.Term) (lists []index.Entries) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	for _, table := range memtables {
		lists = append(lists, table.GetAppended(kind))
	}
	return lists
}

func (a *archive) getOutdated() periodfile.Span {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.outdated
}

// limitToIndexVersion reports whether the link at first is not outdated, and lowers end so that the same holds for all links up to it.
func (a *archive) limitToIndexVersion(first, end uint64) (isCurrent bool, limit uint64) {
	switch outdated := a.getOutdated(); {
	case first >= outdated.End || outdated.First == outdated.End:
		return true, end
	case first < outdated.First:
		return true, min(end, outdated.First)
	default:
		return false, min(end, outdated.End)
	}
}

// updateSearchIndex indexes a bounded number of outdated links, also those in period files. Its checkpoint schedules the next call.
func (w *writer) updateSearchIndex(ctx context.Context) (err error) {
	a := w.archive
	before := a.getOutdated()
	if before.First == before.End || a.checkTrust(before.First) != nil {
		return nil
	}
	end := min(before.End, before.First+uint64(a.tuning.maxMemtableCount))
	records := &readAhead{file: a.records}
	for ordinal := before.First; ordinal < end && err == nil && ctx.Err() == nil; ordinal++ {
		if err = a.updateLinkEntries(records, ordinal); a.getMemtableCount() >= a.tuning.maxMemtableCount {
			break
		}
	}
	if err != nil {
		err = fmt.Errorf("index the keys, references and topics of an earlier release: %w", err)
	}
	if after := a.getOutdated(); after == before {
		return err
	} else if after.First == after.End {
		a.logger.Info("indexed the keys, references and topics of an earlier release", "directory", a.directory.path)
	}
	return errors.Join(err, w.writeCheckpoint(nil))
}

// updateLinkEntries indexes the first outdated link.
func (a *archive) updateLinkEntries(records *readAhead, ordinal uint64) error {
	record := &linkRecord{}
	if unindexed, err := a.findUnindexed(ordinal, ordinal+1); err != nil {
		return err
	} else if unindexed > ordinal { // Every search reads an unindexed link.
		found, err := a.readRow(ordinal)
		if err == nil && found.hasSequenceAbove(0) {
			record, err = a.readLinkRecord(records, found)
		}
		if err != nil {
			return err
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	table := a.memtables[len(a.memtables)-1]
	// The payload was validated before its delivery, so the scan does not fail.
	_ = evidence.ScanPackedPayload(record.content, func(_ int, bulletin evidence.Bulletin) bool {
		if bulletin.Topic != "" {
			indexTopicName(table, bulletin.Topic, a.hashLabel(bulletin.Topic))
		}
		a.indexKeyAndRefs(table, record, &bulletin)
		return true
	})
	a.progress.outdated.First++
	return nil
}

package store

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// IDLifetime is how long an id must be found: a day, and a margin for the delay from a stamp to its delivery.
const IDLifetime = 25 * time.Hour

// IDScope selects the links of Sender up to MaxHeight whose stamps end at Since or later. They are the same in every store.
type IDScope struct {
	Sender    int
	MaxHeight uint64
	Since     evidence.Time
}

// idSearch is one search for the first bulletin of each of missingIDs.
type idSearch struct {
	IDScope
	missingIDs map[string]bool
	visit      func(record *evidence.Record, height uint64)
}

func newIDSearch(scope IDScope, ids []string, visit func(*evidence.Record, uint64)) *idSearch {
	search := &idSearch{IDScope: scope, missingIDs: make(map[string]bool, len(ids)), visit: visit}
	for _, id := range ids {
		search.missingIDs[id] = true
	}
	return search
}

// FindOwnIDs calls visit with this member's first bulletin above the base for each of ids that it has used. It returns
// ErrDamaged if it cannot tell for one of them. It reads each link once, however many of ids are in it.
// The record's Body aliases its whole batch. visit must not call the store.
func (s *Store) FindOwnIDs(ctx context.Context, ids []string, visit func(*evidence.Record)) error {
	scope := IDScope{Sender: s.self, MaxHeight: math.MaxUint64, Since: math.MinInt64}
	search := newIDSearch(scope, ids, func(record *evidence.Record, _ uint64) { visit(record) })
	_, err := readArchive(s, func(a *archive) (struct{}, error) { return struct{}{}, search.searchArchive(ctx, a) })
	return err
}

// GetSkippedScope returns this member's links that FindOwnIDs does not search, if one of them may end at since or later.
func (s *Store) GetSkippedScope(since evidence.Time) (scope IDScope, exists bool) {
	skipped, _ := readArchive(s, func(a *archive) (base, error) { return a.progress.base, nil }) // A closed store has none.
	if s.self == NoMember || skipped.latest < since {
		return scope, false
	}
	scope = IDScope{Sender: s.self, MaxHeight: skipped.getLength(s.self).Height, Since: since}
	return scope, scope.MaxHeight > 0
}

// FindIDs is FindOwnIDs for scope, in order of sequence. It returns ErrNotFetched or ErrNotStored unless the store has all of scope.
func (s *Store) FindIDs(ctx context.Context, scope IDScope, ids []string, visit func(record *evidence.Record, height uint64)) error {
	search := newIDSearch(scope, ids, visit)
	_, err := readArchive(s, func(a *archive) (none struct{}, err error) {
		if a.getHead(scope.Sender).Height < scope.MaxHeight {
			return none, ErrNotFetched
		}
		baseHeight := a.progress.base.getLength(scope.Sender).Height
		if baseHeight > 0 && a.progress.base.latest >= scope.Since {
			_, err = readOlder(a, hasHeight(scope.Sender, min(baseHeight, scope.MaxHeight)), func(older *archive) (struct{}, error) {
				return none, search.searchArchive(ctx, older)
			})
		}
		if err != nil || scope.MaxHeight <= baseHeight {
			return none, err
		}
		return none, search.searchArchive(ctx, a)
	})
	return err
}

func (s *idSearch) searchArchive(ctx context.Context, a *archive) error {
	for {
		indexVersion := a.getIndexVersion()
		if err := s.searchIndex(ctx, a); err != nil || a.getIndexVersion() == indexVersion {
			return err
		}
	}
}

func (s *idSearch) searchIndex(ctx context.Context, a *archive) error {
	isIndexed, err := s.findOrdinals(a)
	ordinals := slices.Sorted(maps.Keys(isIndexed))
	for index := 0; index < len(ordinals) && len(s.missingIDs) > 0 && err == nil; index++ {
		if err = ctx.Err(); err == nil {
			err = s.readLink(a, ordinals[index], isIndexed[ordinals[index]])
		}
	}
	return err
}

// findOrdinals returns the links that may hold one of missingIDs, and for each whether the index names Sender for it.
func (s *idSearch) findOrdinals(a *archive) (isIndexed map[uint64]bool, err error) {
	isIndexed = map[uint64]bool{}
	kind, scan := index.KindOwnID, indexScan{term: index.KindUnindexed, lastKey: math.MaxUint64}
	if _, hasUnindexed := a.getRuns(); hasUnindexed && len(s.missingIDs) > 0 {
		err = a.scanIndex(scan, func(ordinal, _ uint64) bool {
			isIndexed[ordinal] = false
			return true
		})
	}
	if s.Sender != a.self && err == nil {
		// These entries have no Bloom filter, so the scans skip the runs from before Since.
		kind, scan.firstOrdinal = index.KindID, math.MaxUint64
		recent := indexScan{term: index.KindTime, firstKey: computeTimeBucket(s.Since), lastKey: math.MaxUint64}
		err = a.scanIndex(recent, func(_, zone uint64) bool {
			scan.firstOrdinal = zone * zoneLinkCount
			return false
		})
	}
	for id := range s.missingIDs {
		if scan.term = kind | a.hashLabel(id); err != nil {
			return nil, err
		}
		err = a.scanIndex(scan, func(ordinal, sender uint64) bool {
			if sender == uint64(s.Sender) {
				isIndexed[ordinal] = true
			}
			return true
		})
	}
	return isIndexed, err
}

// readLink visits the bulletins with missingIDs in the link at ordinal, and removes their ids from missingIDs.
func (s *idSearch) readLink(a *archive, ordinal uint64, isIndexed bool) error {
	row, err := a.readRow(ordinal)
	if err == nil && isIndexed {
		err = a.checkSender(row, s.Sender)
	}
	if err != nil || row.sender != s.Sender || !row.hasSequenceAbove(0) || row.height > s.MaxHeight || row.interval.Latest < s.Since {
		return err
	}
	record, err := a.readLinkRecord(a.records, row)
	if err != nil {
		return err
	}
	err = evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		if s.missingIDs[bulletin.ID] {
			delete(s.missingIDs, bulletin.ID)
			s.visit(new(a.buildRecord(row, record, index, &bulletin).Record), row.height)
		}
		return len(s.missingIDs) > 0
	})
	if err != nil {
		return a.reportLinkDamage(row, err)
	}
	return nil
}

package store

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// IDScope selects the links of Sender above MinHeight and up to MaxHeight. They are the same in every store.
type IDScope struct {
	Sender               int
	MinHeight, MaxHeight uint64
}

func (s *IDScope) hasHeight(height uint64) bool { return s.MinHeight < height && height <= s.MaxHeight }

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
	scope := IDScope{Sender: s.self, MaxHeight: math.MaxUint64}
	search := newIDSearch(scope, ids, func(record *evidence.Record, _ uint64) { visit(record) })
	_, err := readArchive(s, func(a *archive) (struct{}, error) { return struct{}{}, search.searchArchive(ctx, a) })
	return err
}

// GetSkippedScope returns this member's links that FindOwnIDs does not search, if there are any.
func (s *Store) GetSkippedScope() (scope IDScope, exists bool, err error) {
	skipped, err := readArchive(s, func(a *archive) (base, error) { return a.progress.base, nil })
	if err != nil || s.self == NoMember {
		return scope, false, err
	}
	scope = IDScope{Sender: s.self, MaxHeight: skipped.getLength(s.self).Height}
	return scope, scope.MaxHeight > 0, nil
}

// FindIDs is FindOwnIDs for the stored links of scope, in order of sequence. It has searched every link of scope up to
// searchedHeight, and lacks the next one unless that is MaxHeight. It returns ErrNotFetched if scope ends above the head.
func (s *Store) FindIDs(
	ctx context.Context, scope IDScope, ids []string, visit func(record *evidence.Record, height uint64),
) (searchedHeight uint64, err error) {
	search := newIDSearch(scope, ids, visit)
	return readArchive(s, func(a *archive) (searchedHeight uint64, err error) {
		if a.getHead(scope.Sender).Height < scope.MaxHeight {
			return 0, ErrNotFetched
		}
		searchedHeight, baseHeight := scope.MaxHeight, a.progress.base.getLength(scope.Sender).Height
		if scope.MinHeight < baseHeight {
			fetchedHeight, err := search.searchOlderStore(ctx, a)
			if err != nil {
				return 0, err
			} else if fetchedHeight < baseHeight {
				searchedHeight = min(max(fetchedHeight, scope.MinHeight), scope.MaxHeight)
			}
		}
		if baseHeight < scope.MaxHeight {
			err = search.searchArchive(ctx, a)
		}
		return searchedHeight, err
	})
}

// searchOlderStore searches the fetched links below the base of a, and returns the height up to which it has those of Sender.
func (s *idSearch) searchOlderStore(ctx context.Context, a *archive) (uint64, error) {
	older := a.older.Load()
	if older == nil {
		return 0, a.getAbsenceError()
	}
	return readArchive(older, func(stored *archive) (uint64, error) {
		height := stored.getHead(s.Sender).Height
		err := s.searchArchive(ctx, stored)
		for _, link := range *cmp.Or(older.backfill.published.Load(), new([]evidence.Delivery)) {
			if err != nil || link.Ready.Sender != s.Sender || link.Ready.Height != height+1 {
				continue
			}
			if height++; s.hasHeight(height) && link.GetBatch() != nil {
				err = s.visitBulletins(stored, newLinkRecord(0, link))
			}
		}
		return height, err
	})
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
	if s.Sender != a.self {
		kind = index.KindID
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

// readLink calls visitBulletins with the link at ordinal, if that is a batch of the scope.
func (s *idSearch) readLink(a *archive, ordinal uint64, isIndexed bool) error {
	row, err := a.readRow(ordinal)
	if err == nil && isIndexed {
		err = a.checkSender(row, s.Sender)
	}
	if err != nil || row.sender != s.Sender || !row.hasSequenceAbove(0) || !s.hasHeight(row.height) {
		return err
	}
	record, err := a.readLinkRecord(a.records, row)
	if err != nil {
		return err
	}
	if err := s.visitBulletins(a, record); err != nil {
		return a.reportLinkDamage(row, err)
	}
	return nil
}

// visitBulletins visits the bulletins of a batch that have missingIDs, and removes their ids from missingIDs.
func (s *idSearch) visitBulletins(a *archive, record *linkRecord) error {
	return evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		if s.missingIDs[bulletin.ID] {
			delete(s.missingIDs, bulletin.ID)
			s.visit(new(a.buildRecord(&row{}, record, index, &bulletin).Record), record.height) // Only a cursor needs the row.
		}
		return len(s.missingIDs) > 0
	})
}

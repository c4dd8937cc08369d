package store

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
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
	_, err := search.searchStore(ctx, s)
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

// FindIDs is FindOwnIDs for the stored links of scope, in order of sequence. It has searched every retained link of scope up to
// searchedHeight, and lacks the next one unless that is MaxHeight. It returns ErrNotFetched if scope ends above the head.
func (s *Store) FindIDs(
	ctx context.Context, scope IDScope, ids []string, visit func(record *evidence.Record, height uint64),
) (searchedHeight uint64, err error) {
	search := newIDSearch(scope, ids, visit)
	baseHeight, err := readArchive(s, func(a *archive) (uint64, error) {
		if a.getHead(scope.Sender).Height < scope.MaxHeight {
			return 0, ErrNotFetched
		}
		return a.progress.base.getLength(scope.Sender).Height, nil
	})
	if searchedHeight = scope.MaxHeight; err == nil && scope.MinHeight < baseHeight {
		var fetchedHeight uint64
		fetchedHeight, err = search.searchOlderStore(ctx, s)
		searched := s.skipLostLinks(scope.Sender, evidence.ChainLength{Height: max(fetchedHeight, scope.MinHeight)})
		if searched.Height < baseHeight {
			searchedHeight = min(searched.Height, scope.MaxHeight)
		}
	}
	if err == nil && baseHeight < scope.MaxHeight {
		var height uint64
		if height, err = search.searchStore(ctx, s); err == nil && height < scope.MaxHeight {
			err = ErrNotFetched // A recovery has lost links.
		}
	}
	return searchedHeight, err
}

// searchOlderStore is searchStore for the fetched links below the base of parent.
func (s *idSearch) searchOlderStore(ctx context.Context, parent *Store) (uint64, error) {
	older := parent.findOlderHolder(s.Sender)
	if older == nil {
		return 0, parent.getAbsenceError()
	}
	return s.searchStore(ctx, older)
}

// searchStore searches the links above the base of store, in time slices of the task of ctx. It returns the height up to which it
// has searched those of Sender. It starts again if a recovery or a rebuild replaces the index.
func (s *idSearch) searchStore(ctx context.Context, store *Store) (uint64, error) {
	var pass *idPass
	for {
		if err := timeslice.GetTask(ctx).AcquireSlice(ctx); err != nil {
			return 0, err
		}
		isComplete, err := readArchive(store, func(a *archive) (bool, error) {
			if pass == nil || pass.archive != a || !pass.isCurrent() {
				pass = s.newPass(a)
			}
			isComplete, err := pass.runStep(ctx)
			return isComplete && pass.isCurrent(), err
		})
		if err != nil {
			return 0, err
		} else if isComplete {
			return pass.height, nil
		}
	}
}

// idPass is the part of an idSearch that depends on one version of the index of one archive.
type idPass struct {
	*idSearch
	archive      *archive
	indexVersion uint64
	// height is that of Sender at the start.
	height uint64
	// scans are the remaining ones, whose keys are ordinals.
	scans []indexScan
	// isIndexed has the links that may hold one of missingIDs, and for each whether the index names Sender for it.
	isIndexed map[uint64]bool
	// ordinals has the unread keys of isIndexed in ascending order, once scans is empty.
	ordinals []uint64
}

func (s *idSearch) newPass(a *archive) *idPass {
	pass := &idPass{idSearch: s, archive: a, indexVersion: a.getIndexVersion(), isIndexed: map[uint64]bool{}}
	pass.height = a.getHead(s.Sender).Height
	if _, hasUnindexed := a.getRuns(); hasUnindexed {
		pass.scans = append(pass.scans, indexScan{term: index.KindUnindexed, lastKey: math.MaxUint64})
	}
	kind := index.KindID
	if s.Sender == a.self {
		kind = index.KindOwnID
	}
	for id := range s.missingIDs {
		pass.scans = append(pass.scans, indexScan{term: kind | a.hashLabel(id), lastKey: math.MaxUint64})
	}
	return pass
}

func (p *idPass) isCurrent() bool { return p.archive.getIndexVersion() == p.indexVersion }

// runStep scans a bounded number of entries, or reads one link.
func (p *idPass) runStep(ctx context.Context) (isComplete bool, err error) {
	switch {
	case len(p.missingIDs) == 0 || len(p.scans)+len(p.ordinals) == 0:
		return true, nil
	case len(p.scans) > 0:
		if err = p.continueScan(); len(p.scans) == 0 {
			p.ordinals = slices.Sorted(maps.Keys(p.isIndexed))
		}
	case ctx.Err() != nil:
		return false, ctx.Err()
	default:
		err = p.readLink(p.ordinals[0])
		p.ordinals = p.ordinals[1:]
	}
	return false, err
}

func (p *idPass) continueScan() error {
	if err := p.archive.checkTrust(0); err != nil {
		return err
	}
	scan, remainingCount := &p.scans[0], skippedEntryFactor*p.archive.tuning.roundLinkCount
	err := p.archive.scanIndex(*scan, func(ordinal, sender uint64) bool {
		if scan.term == index.KindUnindexed || sender == uint64(p.Sender) {
			p.isIndexed[ordinal] = scan.term != index.KindUnindexed
		}
		scan.firstKey, scan.firstOrdinal, remainingCount = ordinal+1, ordinal+1, remainingCount-1
		return remainingCount > 0
	})
	if remainingCount > 0 {
		p.scans = p.scans[1:]
	}
	return err
}

// readLink calls visitBulletins with the link at ordinal, if that is a batch of the scope.
func (p *idPass) readLink(ordinal uint64) error {
	a := p.archive
	row, err := a.readRow(ordinal)
	if !p.isCurrent() {
		return nil // The pass may have omitted an earlier link with the same id.
	} else if err == nil && p.isIndexed[ordinal] {
		err = a.checkSender(row, p.Sender)
	}
	if err != nil || row.sender != p.Sender || !row.hasSequenceAbove(0) || !p.hasHeight(row.height) {
		return err
	}
	record, err := a.readLinkRecord(a.records, row)
	if err != nil || record.count == 0 {
		return err
	}
	if err := p.visitBulletins(a, record); err != nil {
		return a.reportLinkDamage(row, err)
	}
	return nil
}

// visitBulletins visits the bulletins of a batch that have missingIDs, and removes their ids from missingIDs.
func (s *idSearch) visitBulletins(a *archive, record *linkRecord) error {
	return evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		if s.missingIDs[bulletin.ID] {
			delete(s.missingIDs, bulletin.ID)
			s.visit(new(a.buildRecord(record, index, &bulletin)), record.height)
		}
		return len(s.missingIDs) > 0
	})
}

package store

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// IDLifetime is how long FindOwnIDs must find an id: a day, and a margin for the delay from a stamp to its delivery.
// It does not search below the base, so the caller of StartAt skips only own links that are older.
const IDLifetime = 25 * time.Hour

// FindOwnIDs calls visit with this member's first bulletin for each of ids that it has used. It returns
// ErrDamaged if it cannot tell for one of them. It reads each link once, however many of ids are in it.
// The record's Body aliases its whole batch. visit must not call the store.
func (s *Store) FindOwnIDs(ctx context.Context, ids []string, visit func(*evidence.Record)) error {
	_, err := readArchive(s, func(a *archive) (struct{}, error) { return struct{}{}, a.findOwnIDs(ctx, ids, visit) })
	return err
}

func (a *archive) findOwnIDs(ctx context.Context, ids []string, visit func(*evidence.Record)) error {
	ordinals, err := a.findOwnIDOrdinals(ids)
	if err != nil || len(ordinals) == 0 {
		return err
	}
	missingIDs := make(map[string]bool, len(ids))
	for _, id := range ids {
		missingIDs[id] = true
	}
	for index := 0; index < len(ordinals) && len(missingIDs) > 0 && err == nil; index++ {
		if err = ctx.Err(); err == nil {
			err = a.readOwnIDs(ordinals[index], missingIDs, visit)
		}
	}
	return err
}

// findOwnIDOrdinals returns, in ascending order, the links that may hold one of ids.
func (a *archive) findOwnIDOrdinals(ids []string) (ordinals []uint64, err error) {
	collectOrdinals := func(term index.Term) error {
		return a.scanIndex(indexScan{term: term, lastKey: math.MaxUint64}, func(ordinal, _ uint64) bool {
			ordinals = append(ordinals, ordinal)
			return true
		})
	}
	if _, hasUnindexed := a.getRuns(); hasUnindexed && len(ids) > 0 {
		err = collectOrdinals(index.KindUnindexed)
	}
	for position := 0; position < len(ids) && err == nil; position++ {
		err = collectOrdinals(index.KindOwnID | a.hashLabel(ids[position]))
	}
	slices.Sort(ordinals)
	return slices.Compact(ordinals), err
}

// readOwnIDs visits the bulletins with missingIDs in the link at ordinal, and removes their ids from missingIDs.
func (a *archive) readOwnIDs(ordinal uint64, missingIDs map[string]bool, visit func(*evidence.Record)) error {
	row, err := a.readRow(ordinal)
	if err != nil || row.sender != a.self {
		return err
	}
	record, err := a.readLinkRecord(a.records, row)
	if err != nil && a.isRemoved(ordinal) && row.interval.Latest < a.getTimeFloor().Add(-IDLifetime) {
		return nil // A collision of hashes must not make a new id depend on the archive directory.
	} else if err != nil {
		return err
	}
	err = evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		if missingIDs[bulletin.ID] {
			delete(missingIDs, bulletin.ID)
			visit(new(a.buildRecord(row, record, index, &bulletin).Record))
		}
		return len(missingIDs) > 0
	})
	if err != nil {
		return a.reportLinkDamage(row, err)
	}
	return nil
}

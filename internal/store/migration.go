package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

var errUnchecked = fmt.Errorf("%w: after an upgrade, the node checks the files that the second release has moved to archive_dir: "+
	"ask another member, or retry later", ErrDamaged)

// migration is the remaining work on the links that were stored in format 3 or 4. It is done in the background, and each
// checkpoint stores what remains.
type migration struct {
	// unindexedOpenings has the links whose opening entries the time index may lack.
	unindexedOpenings periodfile.Span
	// uncheckedEnd is 0, or above each removed link whose row and index entries may be derived from a discarded branch.
	// The second release rebuilt them from any period file with their ordinal.
	uncheckedEnd uint64
}

// planMigration returns the migration of a manifest of format 3 to 5. Format 5 gave its own links a salt.
func planMigration(loaded *progress) (planned migration) {
	first, end := loaded.base.linkCount, loaded.linkCount
	if len(loaded.salts) > 0 {
		end = min(end, loaded.salts[0].firstOrdinal)
	}
	if first < end {
		planned.unindexedOpenings = periodfile.Span{First: first, End: end}
	}
	if end = min(end, loaded.removed.linkCount); first < end {
		planned.uncheckedEnd = end
	}
	return planned
}

func (a *archive) getMigration() migration {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.migration
}

// checkTrust returns an error unless the rows and the index entries from ordinal on are of the store's own chains.
func (a *archive) checkTrust(ordinal uint64) error {
	if ordinal < a.getMigration().uncheckedEnd {
		return errUnchecked
	}
	return nil
}

// readTrustedLink is readRemovedLink for a link that will be served. If the migration had to pass it unread, that resumes above it.
func (a *archive) readTrustedLink(stored *row) (evidence.Delivery, *periodfile.Segment, error) {
	if err := a.checkTrust(stored.ordinal); err != nil {
		return evidence.Delivery{}, nil, err
	}
	if a.hasDiscardedRows.Load() { // The caller may have read stored before that.
		if current, err := a.readRow(stored.ordinal); err != nil || *current != *stored {
			return evidence.Delivery{}, nil, errUnchecked
		}
	}
	link, segment, err := a.readRemovedLink(stored.ordinal, stored)
	if err != nil || stored.offset != uncheckedOffset {
		return link, segment, err
	}
	end := stored.ordinal + 1
	for ; a.isRemoved(end); end++ {
		if next, err := a.readRow(end); err != nil || next.offset != uncheckedOffset {
			break
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.progress.migration.uncheckedEnd = max(a.progress.migration.uncheckedEnd, end)
	wait.SendSignal(a.compactionRequests)
	return evidence.Delivery{}, nil, errUnchecked
}

// continueMigration does a bounded part of the migration. Its checkpoint schedules the next call.
func (w *writer) continueMigration(ctx context.Context) error {
	a := w.archive
	before := a.getMigration()
	err := a.indexOpenings()
	if err == nil {
		err = w.checkChains(ctx)
	}
	if after := a.getMigration(); after == before {
		return err
	} else if after == (migration{}) {
		a.logger.Info("migrated the links of an earlier release", "directory", a.directory.path)
	}
	return errors.Join(err, w.writeCheckpoint(nil))
}

// indexOpenings adds the next opening entries of migration.unindexedOpenings to the time index. It reads only their rows.
func (a *archive) indexOpenings() error {
	rest := a.getMigration().unindexedOpenings
	if rest.End == 0 {
		return nil
	}
	rows, err := a.readRows(rest.First, min(rest.End, rest.First+uint64(a.tuning.maxMemtableCount)))
	if err != nil {
		return err
	}
	if rest.First += uint64(len(rows)); rest.First == rest.End {
		rest = periodfile.Span{}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range rows {
		if found := &rows[index]; found.count == 0 && !found.isLost() {
			indexOpening(a.memtables[len(a.memtables)-1], found)
		}
	}
	a.progress.migration.unindexedOpenings = rest
	return nil
}

// checkChains follows the predecessor digests from the heads through the next links below migration.uncheckedEnd.
func (w *writer) checkChains(ctx context.Context) error {
	a := w.archive
	check := chainCheck{archive: a, writer: w, expected: make([]evidence.Position, a.roster.GetMemberCount())}
	for range a.tuning.maxMemtableCount {
		end := a.getMigration().uncheckedEnd
		if end == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		if err := check.checkLink(end - 1); errors.Is(err, errContradicted) {
			a.damage.totalCount.Add(1)
			a.logger.Error("an earlier release has indexed a discarded branch: the node rebuilds its index", "ordinal", end-1)
			return w.discardRows(end)
		} else if err != nil {
			return fmt.Errorf("check the links of an earlier release: %w", err)
		}
		a.mutex.Lock()
		if current := &a.progress.migration.uncheckedEnd; *current == end { // readTrustedLink may have raised it.
			if *current--; *current == a.progress.base.linkCount {
				*current = 0
			}
		}
		a.mutex.Unlock()
	}
	return nil
}

// discardRows turns the rows below end into lost ones, which a rebuild completes only from proven ancestors of the heads.
// They keep their order, and so their cursors. The last row shows the contradiction again after a crash, until the others are durable.
func (w *writer) discardRows(end uint64) error {
	w.rowMutex.Lock()
	defer w.rowMutex.Unlock()
	a := w.archive
	a.hasDiscardedRows.Store(true)
	for ordinal := a.progress.base.linkCount; ordinal < end; ordinal++ {
		stored, err := a.readRow(ordinal)
		if err == nil && ordinal == end-1 {
			a.requireRebuild()
			err = w.writeCheckpoint(nil)
		}
		if err != nil {
			return err
		}
		lost := newLostRow(ordinal, stored.sender, stored.height)
		lost.history = stored.history
		if err := w.performWrite("discard a row", func() error { return a.overwriteRow(&lost) }); err != nil {
			return err
		}
	}
	return nil
}

package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// indexScan selects the entries of term with keys from firstKey to lastKey.
type indexScan struct {
	term              index.Term
	firstKey, lastKey uint64
	// firstOrdinal lets the scan skip the runs that describe only earlier links.
	firstOrdinal uint64
}

// scanIndex visits the selected entries of each run and memtable, oldest first, until visit
// returns false. It covers at least the links that were visible before the call. visit must not block.
func (a *archive) scanIndex(scan indexScan, visit func(key, value uint64) bool) error {
	return a.visitIndexParts(scan.firstOrdinal, func(scanEntries scanFunc) (bool, error) {
		return scanEntries(scan.term, scan.firstKey, scan.lastKey, visit)
	})
}

// scanFunc is the ScanEntries of a run or a memtable.
type scanFunc func(term index.Term, firstKey, lastKey uint64, visit func(key, value uint64) bool) (isComplete bool, err error)

// visitIndexParts visits the parts that acquireRuns returns, oldest first, until visit returns false. visit must not block.
func (a *archive) visitIndexParts(firstOrdinal uint64, visit func(scanFunc) (bool, error)) error {
	runs, memtables := a.acquireRuns(firstOrdinal)
	defer releaseRuns(runs)
	for _, run := range runs {
		if continues, err := visit(run.ScanEntries); err != nil {
			return a.reportIndexDamage(err)
		} else if !continues {
			return nil
		}
	}
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	for _, table := range memtables {
		continues, err := visit(func(term index.Term, firstKey, lastKey uint64, visitEntry func(key, value uint64) bool) (bool, error) {
			return table.ScanEntries(term, firstKey, lastKey, visitEntry), nil
		})
		if !continues {
			return err
		}
	}
	return nil
}

// acquireRuns returns the parts of the index that may describe a link from firstOrdinal on.
// The caller must call releaseRuns before it leaves readArchive, and must hold mutex to read the memtables.
func (a *archive) acquireRuns(firstOrdinal uint64) ([]*index.Run, []*index.Memtable) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	runs := a.runs
	for len(runs) > 0 && runs[0].EndOrdinal <= firstOrdinal {
		runs = runs[1:]
	}
	for _, run := range runs {
		run.Acquire()
	}
	return runs, a.memtables
}

func releaseRuns(runs []*index.Run) {
	for _, run := range runs {
		run.Release()
	}
}

// findOrdinals returns 1 to maxCount ordinals of sender's links, from height on. The link at height must be delivered.
func (a *archive) findOrdinals(sender int, height uint64, maxCount int) ([]uint64, error) {
	if baseHeight := a.progress.base.getLength(sender).Height; height <= baseHeight {
		return readOlder(a, hasHeight(sender, height), func(older *archive) ([]uint64, error) {
			return older.findOrdinals(sender, height, int(min(uint64(maxCount), baseHeight-height+1)))
		})
	}
	var ordinals []uint64
	scan := indexScan{term: index.KindHeight | index.Term(sender), firstKey: height, lastKey: math.MaxUint64}
	err := a.scanIndex(scan, func(key, ordinal uint64) bool {
		if key != height+uint64(len(ordinals)) {
			return false
		}
		ordinals = append(ordinals, ordinal)
		return len(ordinals) < maxCount
	})
	if err == nil && len(ordinals) == 0 {
		err = a.reportIndexDamage(fmt.Errorf("height %d of sender %d has no entry", height, sender))
	}
	return ordinals, err
}

// findRowByHeight returns the row of a delivered link.
func (a *archive) findRowByHeight(sender int, height uint64) (*row, error) {
	ordinals, err := a.findOrdinals(sender, height, 1)
	if err != nil {
		return nil, err
	}
	return a.readListedRow(ordinals[0], sender, height)
}

// readListedRow returns the row at ordinal, where the index lists sender's link at height.
func (a *archive) readListedRow(ordinal uint64, sender int, height uint64) (*row, error) {
	if ordinal < a.progress.base.linkCount {
		return readOlder(a, hasOrdinal(ordinal), func(older *archive) (*row, error) { return older.readListedRow(ordinal, sender, height) })
	}
	found, err := a.readRow(ordinal)
	if err != nil {
		return nil, err
	} else if found.height != height {
		return nil, a.reportIndexDamage(fmt.Errorf("row %d has height %d, expected %d", ordinal, found.height, height))
	}
	return found, a.checkSender(found, sender)
}

// checkSender reports the index as damaged unless row is of sender, whom the index names for its ordinal.
func (a *archive) checkSender(row *row, sender int) error {
	if row.sender != sender {
		return a.reportIndexDamage(fmt.Errorf("row %d has sender %d, expected %d", row.ordinal, row.sender, sender))
	}
	return nil
}

// findRowBySequence returns the row of the link that holds a bulletin. That row is lost only if its link is declared lost.
func (a *archive) findRowBySequence(sender int, sequence uint64) (*row, error) {
	if sender < 0 || sender >= a.roster.GetMemberCount() ||
		sequence <= a.starts.getSequence(sender) || sequence > a.getHead(sender).LastSequence {
		return nil, ErrNotFound
	}
	if sequence <= a.progress.base.getLength(sender).LastSequence {
		isHeld := func(older *archive) bool { return sequence <= older.getHead(sender).LastSequence }
		return readOlder(a, isHeld, func(older *archive) (*row, error) { return older.findRowBySequence(sender, sequence) })
	}
	ordinal, exists := uint64(0), false
	scan := indexScan{term: index.KindSequence | index.Term(sender), firstKey: sequence, lastKey: math.MaxUint64}
	err := a.scanIndex(scan, func(_, value uint64) bool {
		ordinal, exists = value, true
		return false
	})
	if err != nil {
		return nil, err
	} else if !exists {
		return nil, a.reportIndexDamage(fmt.Errorf("sequence %d of sender %d has no entry", sequence, sender))
	}
	// The key of a link that was lost during a rebuild is only an upper bound.
	found, err := a.readRow(ordinal)
	if err == nil {
		err = a.checkSender(found, sender)
	}
	for err == nil && !found.hasSequenceAbove(sequence-1) {
		found, err = a.findRowByHeight(sender, found.height+1)
	}
	switch {
	case err != nil:
		return nil, err
	case found.isLost() && !a.isDeclaredLost(found):
		return nil, a.reportLostRow(found)
	case found.firstSequence > sequence:
		return nil, a.reportIndexDamage(
			fmt.Errorf("row %d starts at sequence %d, expected at most %d", found.ordinal, found.firstSequence, sequence))
	}
	return found, nil
}

// findUnindexed returns the first ordinal in [first, end) whose labels and times the index lacks, or else end.
func (a *archive) findUnindexed(first, end uint64) (uint64, error) {
	if _, hasUnindexed := a.getRuns(); !hasUnindexed {
		return end, nil
	}
	err := a.scanIndex(
		indexScan{term: index.KindUnindexed, firstKey: first, lastKey: end, firstOrdinal: first},
		func(ordinal, _ uint64) bool {
			end = ordinal
			return false
		},
	)
	return end, err
}

func (a *archive) getRuns() (runs []*index.Run, hasUnindexed bool) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.runs, a.hasUnindexed
}

func (a *archive) getMemtableCount() int {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.memtables[len(a.memtables)-1].CountEntries()
}

// flushMemtable writes the index entries of all visible links to a run, and returns the progress that the runs then cover.
func (a *archive) flushMemtable() (progress, error) {
	a.mutex.Lock()
	covered, frozen := a.copyProgress(), a.memtables[0]
	if frozen.CountEntries() == 0 {
		a.mutex.Unlock()
		return covered, nil
	}
	a.memtables = []*index.Memtable{frozen, index.NewMemtable()}
	a.mutex.Unlock()

	created, err := a.runFiles.WriteRun(covered.linkCount, frozen)
	if err != nil {
		return progress{}, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runs, a.memtables = append(slices.Clip(a.runs), created), []*index.Memtable{a.memtables[1]}
	return covered, nil
}

// runChange substitutes created for replaced, which the index has from start on.
type runChange struct {
	start             int
	replaced, created []*index.Run
	hasUnindexed      bool
	// changesEntries is false for a merge.
	changesEntries bool
}

func (a *archive) replaceRuns(change runChange) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runs = slices.Concat(a.runs[:change.start], change.created, a.runs[change.start+len(change.replaced):])
	if a.hasUnindexed = change.hasUnindexed; change.changesEntries {
		a.damage.indexVersion.Add(1)
	}
}

// getIndexVersion changes when a rebuild replaces the runs of the store or of its older one. A read that concludes
// from several scans that it has every match compares the version before and after them.
func (e *environment) getIndexVersion() uint64 {
	version := e.damage.indexVersion.Load()
	if older := e.older.Load(); older != nil {
		version += older.getIndexVersion()
	}
	return version
}

// mergeRuns writes one run with the entries of runs, which are consecutive, or reports the index as damaged.
func (a *archive) mergeRuns(ctx context.Context, runs []*index.Run) (*index.Run, error) {
	merged, err := a.runFiles.MergeRuns(ctx, runs)
	if errors.Is(err, index.ErrUnreadable) {
		err = a.reportIndexDamage(err)
	}
	return merged, err
}

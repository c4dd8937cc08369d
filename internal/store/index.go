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
	a.mutex.RLock()
	runs, memtables := a.runs, a.memtables
	for len(runs) > 0 && runs[0].EndOrdinal <= scan.firstOrdinal {
		runs = runs[1:]
	}
	for _, run := range runs {
		run.Acquire()
		defer run.Release()
	}
	a.mutex.RUnlock()

	for _, run := range runs {
		if isComplete, err := run.ScanEntries(scan.term, scan.firstKey, scan.lastKey, visit); err != nil {
			return a.reportIndexDamage(err)
		} else if !isComplete {
			return nil
		}
	}
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	for _, table := range memtables {
		if !table.ScanEntries(scan.term, scan.firstKey, scan.lastKey, visit) {
			break
		}
	}
	return nil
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
	return a.readRow(ordinals[0])
}

// findRowBySequence returns the row of the link that holds a bulletin, or that of a lost link before it.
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
	for err == nil && !found.hasSequenceAbove(sequence-1) {
		found, err = a.findRowByHeight(sender, found.height+1)
	}
	return found, err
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

// replaceRuns substitutes created for the runs from index start up to end.
func (a *archive) replaceRuns(start, end int, created []*index.Run, hasUnindexed bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runs, a.hasUnindexed = slices.Concat(a.runs[:start], created, a.runs[end:]), hasUnindexed
}

// mergeRuns writes one run with the entries of runs, which are consecutive, or reports the index as damaged.
func (a *archive) mergeRuns(ctx context.Context, runs []*index.Run) (*index.Run, error) {
	merged, err := a.runFiles.MergeRuns(ctx, runs)
	if errors.Is(err, index.ErrUnreadable) {
		err = a.reportIndexDamage(err)
	}
	return merged, err
}

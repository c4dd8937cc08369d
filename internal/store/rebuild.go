package store

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// rebuild derives the rows and runs of a checkpoint from the archive.
type rebuild struct {
	*writer
	table *index.Memtable
	runs  []*index.Run
	// history and heights are as of the last added link.
	history      uint64
	heights      []uint64
	hasUnindexed bool
	// findGaps costs a second pass over the archive, so it runs only once a link is lost.
	findGaps func() ([][]gap, error)
}

// rebuildIndex replaces the runs and corrects the rows, while commits and reads continue.
func (w *writer) rebuildIndex(ctx context.Context) error {
	w.rowMutex.Lock()
	defer w.rowMutex.Unlock()
	if err := w.writeCheckpoint(nil); err != nil {
		return err
	}
	w.manifestMutex.Lock()
	covered := w.manifest.progress
	replaced, _ := w.archive.getRuns()
	w.manifestMutex.Unlock()

	r := &rebuild{
		writer:  w,
		table:   index.NewMemtable(),
		history: w.archive.getBaseHistory(),
		heights: covered.base.listHeights(len(covered.heads)),
	}
	r.findGaps = sync.OnceValues(func() ([][]gap, error) { return w.archive.findGaps(ctx, &covered) })
	err := w.archive.scanSurvivors(ctx, &covered, func(found survivor) error {
		if err := r.addLink(found); err != nil {
			return err
		}
		if r.table.CountEntries() < w.archive.tuning.maxMemtableCount && found.ordinal+1 < covered.linkCount {
			return nil
		}
		return r.flushTable(ctx, found.ordinal+1)
	})
	if err == nil {
		err = w.writeCheckpoint(nil) // syncs the rows
	}
	if err != nil {
		return fmt.Errorf("rebuild index: %w", errors.Join(err, w.archive.runFiles.DeleteRuns(r.runs...)))
	}
	if err := w.installRuns(0, replaced, r.runs, r.hasUnindexed); err != nil {
		return err
	}
	w.archive.damage.isIndexDamaged.Store(false)
	w.archive.logger.Info("rebuilt the index", "link_count", covered.linkCount)
	return nil
}

func (r *rebuild) addLink(found survivor) error {
	rebuilt, err := r.indexSurvivor(found)
	if err != nil {
		return err
	}
	rebuilt.extendHistory(r.history, r.archive.progress.salts)
	r.history, r.heights[rebuilt.sender] = rebuilt.history, rebuilt.height
	if found.stored != nil && *found.stored == rebuilt {
		return nil
	}
	return r.overwriteRow(&rebuilt)
}

// indexSurvivor adds the link's entries, and returns its row without the history.
func (r *rebuild) indexSurvivor(found survivor) (rebuilt row, err error) {
	var lastSequence uint64
	switch {
	case found.record != nil:
		return r.archive.indexLink(r.table, found.record, found.offset), nil
	case found.stored != nil && !found.stored.isLost():
		rebuilt, lastSequence = *found.stored, found.stored.getLastSequence()
	default:
		gaps, err := r.findGaps()
		if err != nil {
			return row{}, err
		}
		if rebuilt, lastSequence, err = takeLostLink(gaps, r.heights, found.ordinal); err != nil {
			return row{}, err
		}
	}
	r.table.InsertEntry(index.KindHeight|index.Term(rebuilt.sender), rebuilt.height, rebuilt.ordinal)
	r.table.InsertEntry(index.KindSequence|index.Term(rebuilt.sender), lastSequence, rebuilt.ordinal)
	r.table.InsertEntry(index.KindUnindexed, rebuilt.ordinal, 0)
	r.hasUnindexed = true
	if !r.archive.isRemoved(rebuilt.ordinal) {
		_ = r.archive.reportLinkDamage(&rebuilt, framing.ErrChecksum) // Reads of the link return the error.
	}
	return rebuilt, nil
}

func (r *rebuild) flushTable(ctx context.Context, endOrdinal uint64) error {
	created, err := r.archive.runFiles.WriteRun(endOrdinal, r.table)
	if err != nil {
		return err
	}
	r.table, r.runs = index.NewMemtable(), append(r.runs, created)
	start := index.FindMergeStart(r.runs)
	if start == len(r.runs)-1 {
		return nil
	}
	merged, err := r.archive.mergeRuns(ctx, r.runs[start:])
	if err != nil {
		return err
	}
	err = r.archive.runFiles.DeleteRuns(r.runs[start:]...)
	r.runs = append(r.runs[:start], merged)
	return err
}

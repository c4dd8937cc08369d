package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// rebuild derives the rows and runs of a checkpoint from the archive.
//
// Invariant, also on disk: the runs that reads use list each link at the ordinal of its row. A row that is
// intact keeps its sender and height, even if it is lost, and a damaged one takes those that the old runs
// list. Where they list none, a placeholder durably replaces them before any row is written.
type rebuild struct {
	*writer
	covered progress
	// replaced are the old runs, or their placeholder.
	replaced []*index.Run
	listed   listedOrder
	// plan is nil until the old runs fail to list the link of a damaged row.
	plan *orderPlan
	// reorderedEnd is above each link whose set of predecessors may have changed. The others keep their history, and so their cursors.
	reorderedEnd uint64

	table *index.Memtable
	runs  []*index.Run
	// history and heights are as of the last added link.
	history      uint64
	heights      []uint64
	hasUnindexed bool
	// firstLostOrdinals has, for each sender whose last added link is lost, the first of those consecutive lost links.
	firstLostOrdinals map[int]uint64
}

// rebuildIndex replaces the runs and corrects the rows, while commits and reads continue.
func (w *writer) rebuildIndex(ctx context.Context) error {
	w.rowMutex.Lock()
	defer w.rowMutex.Unlock()
	w.archive.damage.beginRebuild()
	if err := w.writeCheckpoint(nil); err != nil {
		return err
	}
	r := w.newRebuild()
	if err := r.addLinks(ctx); err != nil {
		return fmt.Errorf("rebuild index: %w", errors.Join(err, w.archive.runFiles.DeleteRuns(r.runs...)))
	}
	err := w.installRuns(runChange{replaced: r.replaced, created: r.runs, hasUnindexed: r.hasUnindexed, changesEntries: true})
	if err != nil {
		return err
	}
	w.archive.damage.finishRebuild()
	w.archive.logger.Info("rebuilt the index", "link_count", r.covered.linkCount)
	return nil
}

// newRebuild returns the rebuild of the last checkpoint.
func (w *writer) newRebuild() *rebuild {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	r := &rebuild{
		writer: w, covered: w.manifest.progress, table: index.NewMemtable(), history: w.archive.getBaseHistory(),
		firstLostOrdinals: map[int]uint64{},
	}
	r.heights = r.covered.base.listHeights(len(r.covered.heads))
	for sender, head := range r.covered.heads {
		r.listed = append(r.listed, chainSpan{sender: sender, lastHeight: head.Height})
	}
	if r.replaced, _ = w.archive.getRuns(); len(r.replaced) > 0 && r.replaced[0].IsPlaceholder() {
		r.reorderedEnd = r.replaced[0].EndOrdinal // An interrupted rebuild may have written any of those rows.
	}
	return r
}

// addLinks creates the runs, and makes the rows durable.
func (r *rebuild) addLinks(ctx context.Context) error {
	err := r.archive.scanSurvivors(ctx, &r.covered, r.covered.base.linkCount, func(found survivor) error {
		if err := r.addLink(ctx, found); err != nil {
			return err
		}
		if found.ordinal+1 == r.covered.linkCount {
			for sender := range r.firstLostOrdinals {
				r.indexLostLinks(sender, r.covered.heads[sender].LastSequence)
			}
		} else if r.table.CountEntries() < r.archive.tuning.maxMemtableCount {
			return nil
		}
		return r.flushTable(ctx, found.ordinal+1)
	})
	if err != nil {
		return err
	}
	r.archive.mutex.Lock()
	if r.archive.progress.linkCount == r.covered.linkCount { // The last row and the progress have the same history.
		r.archive.progress.history = r.history
	}
	r.archive.mutex.Unlock()
	return r.writeCheckpoint(nil)
}

func (r *rebuild) addLink(ctx context.Context, found survivor) error {
	stored := found.stored
	if stored == nil {
		identified, err := r.identifyLink(ctx, found)
		if err != nil {
			return err
		}
		found.setRow(&identified)
		r.archive.repeatReview(found.ordinal)
	}
	if known, expected := found.stored, r.heights[found.stored.sender]+1; known.height != expected {
		return fmt.Errorf("%w: if this lasts, stop the node and delete its rows files",
			newOrderConflict(found.ordinal, known.sender, known.height, expected))
	}
	rebuilt := r.indexSurvivor(found)
	if stored != nil && found.ordinal >= r.reorderedEnd {
		rebuilt.history = stored.history
	} else {
		rebuilt.extendHistory(r.history, r.covered.salts)
	}
	r.history, r.heights[rebuilt.sender] = rebuilt.history, rebuilt.height
	if stored != nil && *stored == rebuilt {
		return nil
	}
	return r.overwriteRow(&rebuilt)
}

// identifyLink returns a lost row for found, whose row is damaged.
func (r *rebuild) identifyLink(ctx context.Context, found survivor) (_ row, err error) {
	if r.plan != nil {
		return r.plan.takeLink(found)
	}
	if listed, isFound := r.listed.findLink(r.archive, found.ordinal, r.heights); isFound {
		return listed, nil
	}
	if r.plan, err = r.archive.planOrder(ctx, &r.covered, found.ordinal, r.heights); err != nil {
		return row{}, err
	}
	if err := r.markGuessedLinks(); err != nil {
		return row{}, err
	}
	placeholder := []*index.Run{r.archive.runFiles.NewPlaceholder(r.covered.linkCount)}
	if err := r.installRuns(runChange{replaced: r.replaced, created: placeholder, hasUnindexed: true, changesEntries: true}); err != nil {
		return row{}, err
	}
	r.replaced, r.reorderedEnd = placeholder, max(r.reorderedEnd, r.plan.endOrdinal)
	return r.plan.takeLink(found)
}

// markGuessedLinks durably raises unsortedEnd above the ordinals that the plan guesses, so that scans order their links by stamp.
func (r *rebuild) markGuessedLinks() error {
	if len(r.plan.guessed) == 0 {
		return nil
	}
	r.archive.mutex.Lock()
	r.archive.progress.unsortedEnd = max(r.archive.progress.unsortedEnd, r.plan.guessed[len(r.plan.guessed)-1].End)
	r.archive.mutex.Unlock()
	return r.writeCheckpoint(nil)
}

// indexSurvivor adds the entries of found, which has a row, and returns its new row without the history.
func (r *rebuild) indexSurvivor(found survivor) row {
	rebuilt := *found.stored
	if found.record != nil && !found.isUnproven {
		r.indexLostLinks(rebuilt.sender, found.record.firstSequence-1)
		return r.archive.indexLink(r.table, found.record, found.offset)
	}
	if !rebuilt.isLost() {
		r.indexLostLinks(rebuilt.sender, rebuilt.firstSequence-1)
		r.table.InsertEntry(index.KindSequence|index.Term(rebuilt.sender), rebuilt.getLastSequence(), rebuilt.ordinal)
	} else if _, exists := r.firstLostOrdinals[rebuilt.sender]; !exists {
		r.firstLostOrdinals[rebuilt.sender] = rebuilt.ordinal
	}
	r.hasUnindexed = r.archive.indexUnreadLink(r.table, &rebuilt) || r.hasUnindexed
	if !r.archive.isRemoved(rebuilt.ordinal) {
		_ = r.archive.reportLinkDamage(&rebuilt, framing.ErrChecksum) // Reads of the link return the error.
	}
	return rebuilt
}

// indexLostLinks adds one entry for the lost links that precede sender's next link, if there are any. They end at lastSequence.
func (r *rebuild) indexLostLinks(sender int, lastSequence uint64) {
	if ordinal, exists := r.firstLostOrdinals[sender]; exists {
		r.table.InsertEntry(index.KindSequence|index.Term(sender), lastSequence, ordinal)
		delete(r.firstLostOrdinals, sender)
	}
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

package index

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// runWriter builds a run from entries in order. Write errors surface when output is flushed.
type runWriter struct {
	run      *Run
	output   *bufio.Writer
	pageSize int
	// pages has the unfinished page of each level.
	pages      []pageBuilder
	ownIDs     idFilter
	ownIDCount int
	// held is the last entry if its term is combined, and otherwise zero. It is in no page yet.
	held indexEntry
}

type pageBuilder struct {
	// frame is empty if the page has no entry.
	frame []byte
	last  indexEntry
}

// WriteRun creates and syncs a run of table, which is not empty, and describes the links below endOrdinal.
func (f *Files) WriteRun(endOrdinal uint64, table *Memtable) (*Run, error) {
	return f.writeRun(endOrdinal, table.entryCount, table.writeEntries)
}

// writeRun creates and syncs a run of the entries, at least one, that addEntries supplies.
// maxEntryCount sizes its filter.
func (f *Files) writeRun(endOrdinal uint64, maxEntryCount int, addEntries func(*runWriter) error) (*Run, error) {
	created := f.newRun(RunInfo{Number: f.lastNumber.Add(1), EndOrdinal: endOrdinal})
	file, err := f.FS.Create(created.path)
	if err != nil {
		return nil, err
	}
	created.file = file
	writer := &runWriter{run: created, output: bufio.NewWriterSize(file, 64<<10), pageSize: f.PageSize, ownIDs: newIDFilter(maxEntryCount)}
	if err = addEntries(writer); err == nil {
		err = writer.finishRun()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", created.path, err), f.DeleteRuns(created))
	}
	return created, nil
}

// DeleteRuns removes runs that neither the index nor the manifest has.
func (f *Files) DeleteRuns(runs ...*Run) (err error) {
	for _, run := range runs {
		err = errors.Join(err, run.Close())
		if run.file != nil {
			err = errors.Join(err, f.FS.Remove(run.path))
		}
	}
	return err
}

func (w *runWriter) addEntry(entry indexEntry) {
	if w.held.term != 0 && compareEntries(&w.held, &entry) == 0 {
		w.held.value = max(w.held.value, entry.value)
		return
	}
	if w.releaseHeldEntry(); entry.term.isCombined() {
		w.held = entry
		return
	}
	if entry.term.isOwnID() {
		w.ownIDs.addTerm(entry.term)
		w.ownIDCount++
	}
	w.addToLevel(0, entry)
}

func (w *runWriter) releaseHeldEntry() {
	if w.held.term != 0 {
		w.addToLevel(0, w.held)
		w.held = indexEntry{}
	}
}

func (w *runWriter) addToLevel(level int, entry indexEntry) {
	if level == len(w.pages) {
		w.pages = append(w.pages, pageBuilder{})
	}
	if len(w.pages[level].frame) >= w.pageSize {
		w.addToLevel(level+1, w.writePage(level))
	}
	page := &w.pages[level]
	if len(page.frame) == 0 {
		page.frame = append(framing.BeginFrame(page.frame), uint8(level))
	}
	page.frame = binary.AppendUvarint(page.frame, uint64(entry.term-page.last.term))
	page.frame = framing.AppendDelta(framing.AppendDelta(page.frame, entry.key, page.last.key), entry.value, page.last.value)
	page.last = entry
}

// writePage ends the page of level and returns the entry for its parent.
func (w *runWriter) writePage(level int) indexEntry {
	page := &w.pages[level]
	parentEntry := indexEntry{term: page.last.term, key: page.last.key, value: uint64(w.run.Size)}
	w.run.seed.SealFrame(page.frame, w.run.Size)
	w.run.Size += int64(len(page.frame))
	_, _ = w.output.Write(page.frame) // Flush returns the error again.
	*page = pageBuilder{frame: page.frame[:0]}
	return parentEntry
}

func (w *runWriter) finishRun() error {
	w.releaseHeldEntry()
	for level := 0; level+1 < len(w.pages); level++ { // The loop can add a level.
		w.addToLevel(level+1, w.writePage(level))
	}
	w.run.ownIDs.Store(new(w.ownIDs.shrinkToFit(w.ownIDCount)))
	w.run.RootOffset = int64(w.writePage(len(w.pages) - 1).value)
	if err := w.output.Flush(); err != nil {
		return err
	}
	return w.run.file.SyncData()
}

// FindMergeStart returns the index from which runs should be merged into one. The
// last index means no merge. Afterwards each run is more than twice as large as
// the next, so their number is logarithmic in the size of the index.
func FindMergeStart(runs []*Run) int {
	start, newerSize := len(runs)-1, int64(0)
	for index, run := range slices.Backward(runs) {
		if run.Size <= 2*newerSize {
			start = index
		}
		newerSize += run.Size
	}
	return start
}

// MergeRuns writes one run with the entries of runs, which are consecutive.
func (f *Files) MergeRuns(ctx context.Context, runs []*Run) (*Run, error) {
	const minEntrySize = 3
	maxEntryCount := 0
	for _, run := range runs {
		maxEntryCount += int(run.Size / minEntrySize)
	}
	return f.writeRun(runs[len(runs)-1].EndOrdinal, maxEntryCount, func(writer *runWriter) error {
		const contextCheckInterval = 4096
		var cursors []*runCursor
		for _, run := range runs {
			if cursor := run.newCursor(indexEntry{}); cursor.advanceEntry() {
				cursors = append(cursors, cursor)
			} else if cursor.err != nil {
				return cursor.err
			}
		}
		for count := 0; len(cursors) > 0; count++ {
			if count%contextCheckInterval == 0 && ctx.Err() != nil {
				return ctx.Err()
			}
			lowest := 0
			for index := 1; index < len(cursors); index++ {
				if compareEntries(&cursors[index].entry, &cursors[lowest].entry) < 0 {
					lowest = index
				}
			}
			cursor := cursors[lowest]
			writer.addEntry(cursor.entry)
			if cursor.advanceEntry() {
				continue
			} else if cursor.err != nil {
				return cursor.err
			}
			cursors = slices.Delete(cursors, lowest, lowest+1)
		}
		return nil
	})
}

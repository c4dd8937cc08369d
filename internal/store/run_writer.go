package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// runWriter builds a run from entries in order. Write errors surface when output is flushed.
type runWriter struct {
	run      *run
	output   *bufio.Writer
	pageSize int
	// pages has the unfinished page of each level.
	pages      []pageBuilder
	ownIDCount int
}

type pageBuilder struct {
	// frame is empty if the page has no entry.
	frame []byte
	last  indexEntry
}

// writeRun creates and syncs a run of the entries, at least one, that addEntries supplies.
// maxEntryCount sizes its filter.
func (a *archive) writeRun(endOrdinal uint64, maxEntryCount int, addEntries func(*runWriter) error) (*run, error) {
	created := a.newRun(runInfo{number: a.lastRunNumber.Add(1), endOrdinal: endOrdinal})
	name := formatFileName(runPrefix, created.number)
	file, err := a.directory.fs.Create(a.directory.getPath(name))
	if err != nil {
		return nil, err
	}
	created.file, created.ownIDs = file, newIDFilter(maxEntryCount)
	writer := &runWriter{run: created, output: bufio.NewWriterSize(file, 64<<10), pageSize: a.tuning.pageSize}
	if err = addEntries(writer); err == nil {
		err = writer.finishRun()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", name, err), a.deleteRuns(created))
	}
	return created, nil
}

// deleteRuns removes runs that neither the index nor the manifest has.
func (a *archive) deleteRuns(runs ...*run) (err error) {
	for _, run := range runs {
		err = errors.Join(err, run.close())
		if run.file != nil {
			err = errors.Join(err, a.directory.fs.Remove(a.directory.getPath(formatFileName(runPrefix, run.number))))
		}
	}
	return err
}

func (w *runWriter) addEntry(entry indexEntry) {
	if entry.term.isOwnID() {
		w.run.ownIDs.addTerm(entry.term)
		w.ownIDCount++
	}
	w.addToLevel(0, entry)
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
		page.frame = append(beginFrame(page.frame), uint8(level))
	}
	page.frame = binary.AppendUvarint(page.frame, uint64(entry.term-page.last.term))
	page.frame = appendDelta(appendDelta(page.frame, entry.key, page.last.key), entry.value, page.last.value)
	page.last = entry
}

// writePage ends the page of level and returns the entry for its parent.
func (w *runWriter) writePage(level int) indexEntry {
	page := &w.pages[level]
	parentEntry := indexEntry{term: page.last.term, key: page.last.key, value: uint64(w.run.size)}
	w.run.seed.sealFrame(page.frame, w.run.size)
	w.run.size += int64(len(page.frame))
	_, _ = w.output.Write(page.frame) // Flush returns the error again.
	*page = pageBuilder{frame: page.frame[:0]}
	return parentEntry
}

func (w *runWriter) finishRun() error {
	for level := 0; level+1 < len(w.pages); level++ { // The loop can add a level.
		w.addToLevel(level+1, w.writePage(level))
	}
	w.run.ownIDs = w.run.ownIDs.shrinkToFit(w.ownIDCount)
	w.run.rootOffset = int64(w.writePage(len(w.pages) - 1).value)
	if err := w.output.Flush(); err != nil {
		return err
	}
	return w.run.file.SyncData()
}

// findMergeStart returns the index from which runs should be merged into one. The
// last index means no merge. Afterwards each run is more than twice as large as
// the next, so their number is logarithmic in the size of the index.
func findMergeStart(runs []*run) int {
	start, newerSize := len(runs)-1, int64(0)
	for index, run := range slices.Backward(runs) {
		if run.size <= 2*newerSize {
			start = index
		}
		newerSize += run.size
	}
	return start
}

// mergeRuns writes one run with the entries of runs, which are consecutive.
func (a *archive) mergeRuns(ctx context.Context, runs []*run) (*run, error) {
	const minEntrySize = 3
	maxEntryCount := 0
	for _, run := range runs {
		maxEntryCount += int(run.size / minEntrySize)
	}
	return a.writeRun(runs[len(runs)-1].endOrdinal, maxEntryCount, func(writer *runWriter) error {
		const contextCheckInterval = 4096
		var cursors []*runCursor
		for _, run := range runs {
			if cursor := run.newCursor(indexEntry{}); cursor.advanceEntry() {
				cursors = append(cursors, cursor)
			} else if cursor.err != nil {
				return a.reportIndexDamage(cursor.err)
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
				return a.reportIndexDamage(cursor.err)
			}
			cursors = slices.Delete(cursors, lowest, lowest+1)
		}
		return nil
	})
}

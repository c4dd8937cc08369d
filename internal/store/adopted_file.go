package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// adoptedFile is what a store derives from a period file without knowing its predecessors.
type adoptedFile struct {
	periodfile.File
	// invalidity is why the file is damaged or forged, and failure is that of the store's own disk. Either voids the other fields.
	invalidity, failure error
	// firstLinks and lastLinks are keyed by sender.
	firstLinks, lastLinks map[int]evidence.Delivery
	// rows have no history.
	rows []row
	runs []*index.Run
	// timeFloor is that of progress, and minLatest the lowest Stamp.Latest of a batch.
	timeFloor, minLatest evidence.Time
	// hasLateLink concerns only the order within the file. needsReview is true if a release time may not be prompt.
	hasLateLink, needsReview bool
}

// readLinks verifies the file and indexes its links, at once. It returns the error of the write of a run.
func (f *adoptedFile) readLinks(ctx context.Context, a *archive, waitForMemory func()) (writeError error) {
	const pacingSize, linkOverhead = 512 << 10, 512
	readSize := 0
	f.firstLinks, f.lastLinks, f.minLatest = map[int]evidence.Delivery{}, map[int]evidence.Delivery{}, math.MaxInt64
	var verification sync.WaitGroup
	var evidenceError error
	verification.Go(func() { evidenceError = a.periodFiles.VerifyPacedFile(ctx, f.File, waitForMemory) })
	table, unreviewed := index.NewMemtable(), []evidence.Delivery{}
	f.invalidity = a.periodFiles.CheckFile(f.File, func(ordinal uint64, link evidence.Delivery) error {
		if err := f.addLink(link); err != nil {
			return periodfile.MarkInvalid(err)
		}
		record := newLinkRecord(ordinal, link)
		if readSize += linkOverhead + len(record.content); readSize >= pacingSize {
			readSize = 0
			waitForMemory()
		}
		f.rows = append(f.rows, a.indexLink(table, record, removedOffset))
		if table.CountEntries() >= a.tuning.maxMemtableCount || ordinal+1 == f.End {
			var run *index.Run
			if run, writeError = a.runFiles.WriteRun(ordinal+1, table); writeError != nil {
				return writeError
			}
			f.runs, table = append(f.runs, run), index.NewMemtable()
		}
		// A part that ends within a run only causes a needless review.
		unreviewed = append(unreviewed, link)
		if len(unreviewed) >= a.tuning.roundLinkCount && link.Certificate != nil || ordinal+1 == f.End {
			f.needsReview = f.needsReview || !a.roster.IsTwoPhase() || releasetime.HasSuspectLink(a.roster, unreviewed)
			unreviewed = unreviewed[:0]
		}
		return ctx.Err()
	})
	if f.invalidity == nil && len(f.runs) > 1 { // The one goroutine that merges the index is slower than the readers of the files.
		var merged *index.Run
		if merged, writeError = a.runFiles.MergeRuns(ctx, f.runs); writeError == nil {
			f.runs, writeError = []*index.Run{merged}, a.runFiles.DeleteRuns(f.runs...)
		}
	}
	verification.Wait()
	f.invalidity = cmp.Or(evidenceError, f.invalidity)
	return writeError
}

func (f *adoptedFile) addLink(link evidence.Delivery) error {
	sender := link.Ready.Sender
	if last, exists := f.lastLinks[sender]; lacksPayload(link.Link) || exists && !link.Extends(last.GetHead()) {
		return fmt.Errorf("link at height %d of sender %d lacks its payload or its predecessor", link.Ready.Height, sender)
	} else if !exists {
		f.firstLinks[sender] = link
	}
	if f.lastLinks[sender] = link; link.GetBatch() != nil {
		f.hasLateLink, f.minLatest = f.hasLateLink || link.Stamp.Latest < f.timeFloor, min(f.minLatest, link.Stamp.Latest)
	}
	f.timeFloor = max(f.timeFloor, link.Stamp.Earliest)
	return nil
}

func (f *adoptedFile) listLastLinks() []evidence.Delivery {
	return slices.Collect(maps.Values(f.lastLinks))
}

// advanceProgress adds the links of f, whose rows are complete, to p.
func (f *adoptedFile) advanceProgress(p *progress, keepsLinks bool) {
	if f.hasLateLink || f.minLatest < p.timeFloor {
		p.unsortedEnd = f.End
	}
	for sender, link := range f.lastLinks {
		p.heads[sender] = link.GetHead()
	}
	p.linkCount, p.copiedCount, p.history, p.timeFloor = f.End, f.End, f.rows[len(f.rows)-1].history, max(p.timeFloor, f.timeFloor)
	if !keepsLinks {
		p.removed.linkCount, p.removed.timeFloor = f.End, p.timeFloor
	} else if f.needsReview {
		includeOrdinals(&p.unreviewed, f.First, f.End)
	}
	if f.needsReview {
		includeOrdinals(&p.unreviewedCopies, f.First, f.End)
	}
}

// appendFile durably adds the links of file, with local records if keepsLinks, and only then shows them to reads.
// It bypasses the log. The caller has paused the commits, and holds repairMutex.
func (w *writer) appendFile(file *adoptedFile, keepsLinks bool) error {
	a := w.archive
	if a.getMemtableCount() > 0 { // The runs are in ascending order.
		if err := w.writeCheckpoint(nil); err != nil {
			return err
		}
	}
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	return w.performWrite("adopt an archive file", func() error {
		if keepsLinks {
			if err := a.appendRecords(file); err != nil {
				return err
			}
		}
		next := a.getProgress()
		for index := range file.rows {
			a.writeRow(&file.rows[index], next.history)
			next.history = file.rows[index].history
		}
		if err := errors.Join(a.records.syncSegments(), a.rows.syncSegments()); err != nil {
			return err
		}
		file.advanceProgress(&next, keepsLinks)
		next.archiveSize, _ = a.records.getSizes()
		w.manifest.progress = next
		if err := w.saveManifest(file.runs...); err != nil {
			return err
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if file.advanceProgress(&a.progress, keepsLinks); !keepsLinks {
			a.localStart.Store(file.End)
		}
		a.progress.archiveSize, a.runs, w.heads = next.archiveSize, slices.Concat(a.runs, file.runs), slices.Clone(next.heads)
		wait.SendSignal(a.compactionRequests)
		return nil
	})
}

// appendRecords reads file again, appends the records of its links, and sets their offsets in its rows.
func (a *archive) appendRecords(file *adoptedFile) error {
	encoder, tracker := a.newEncoder(), newHeadTracker(a.getProgress().heads)
	err := a.periodFiles.CheckFile(file.File, func(ordinal uint64, link evidence.Delivery) error {
		if !tracker.advanceHead(link) {
			return errOtherLinks
		}
		_, file.rows[ordinal-file.First].offset = encoder.appendLink(recordLink, ordinal, link)
		if _, bufferSize := a.records.getSizes(); bufferSize >= a.tuning.flushSize {
			return a.records.flushBuffer()
		}
		return nil
	})
	for sender, verified := range file.lastLinks {
		if last := tracker.last[sender]; err == nil && (last.Link == nil || last.Ready.Digest != verified.Ready.Digest) {
			err = errOtherLinks
		}
	}
	return err
}

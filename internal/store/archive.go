package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// The values from which the files derive their checksum seeds. A run adds its number to runDomain.
const (
	logDomain = iota
	snapshotDomain
	archiveDomain
	rowsDomain
	offloadDomain
	runDomain
	// syncMarkDomain is above that of every run.
	syncMarkDomain = 1<<32 - 2
)

// archive is the delivered links and their indexes, from one recovery to the next.
type archive struct {
	peerProofs
	// hasDiscardedRows is true once the migration has found a row of a discarded branch.
	hasDiscardedRows atomic.Bool
	*environment
	seed           framing.Seed
	initialHistory uint64
	records, rows  *appendFile
	runFiles       *index.Files
	// periodFiles is nil without a Retention. Reads take the links below localStart from there.
	periodFiles *periodfile.Directory
	localStart  atomic.Uint64
	// isProvisional is true until initialHistory is on disk. The next recovery would draw another.
	isProvisional atomic.Bool
	// lacksLastFrame is true if the links of the last log frame are omitted, since it may not be synced.
	lacksLastFrame bool
	releases       releaseCache
	replayed       replayedArchives
	// loadFailure is nil until a stub could not be loaded. The archive then lacks committed links, so its reads and its writer fail.
	loadFailure atomic.Pointer[error]
	// writer is nil until the archive may write its buffer.
	writer atomic.Pointer[writer]

	// mutex guards the fields below. Only loadDelivery does I/O while holding it. progress.base and progress.salts need no lock.
	mutex    sync.RWMutex
	encoder  *archiveEncoder
	progress progress
	// runs, then memtables, cover all ordinals in ascending order. The last memtable
	// takes the inserts. Both slices are replaced, never modified.
	runs      []*index.Run
	memtables []*index.Memtable
	// hasUnindexed is true if runs has entries of index.KindUnindexed, or no rebuild has followed the padding of a file.
	hasUnindexed bool
	// isHeadConfirmed is indexed by sender. It is false until a link of that sender is appended.
	isHeadConfirmed []bool
	// hasCheckedRevisions is false while checkRevisions is due.
	hasCheckedRevisions atomic.Bool
	// hasCheckedOwnPrefix is true once markOwnPrefix has succeeded after the catch-up.
	hasCheckedOwnPrefix atomic.Bool
}

// openArchive returns the archive as of the checkpoint of m.
func (e *environment) openArchive(m *manifest) *archive {
	a := &archive{
		environment: e, seed: m.seed, initialHistory: m.initialHistory,
		records:  newAppendFile(e.directory, archivePrefix, e.tuning.segmentSize, m.archiveSize),
		rows:     newAppendFile(e.directory, rowsPrefix, e.tuning.segmentSize, m.locateRow(m.linkCount)),
		progress: m.progress, memtables: []*index.Memtable{index.NewMemtable()}, hasUnindexed: m.hasUnindexed,
		isHeadConfirmed: make([]bool, len(m.heads)),
	}
	if a.periodFiles = e.openPeriodFiles(m.initialHistory); a.periodFiles != nil {
		a.periodFiles.MustKeep = a.mustKeepFile
	}
	a.localStart.Store(m.removed.linkCount)
	a.isProvisional.Store(m.serial == 0 && e.parent == nil)
	a.encoder, a.progress.heads = a.newEncoder(), slices.Clone(m.heads)
	a.runFiles = &index.Files{
		FS: e.directory.fs, PageSize: e.tuning.pageSize,
		GetPath: func(number uint64) string { return e.directory.getPath(formatFileName(runPrefix, number)) },
		GetSeed: func(number uint64) framing.Seed { return a.seed.DeriveSeed(runDomain + number) },
	}
	for _, info := range m.runs {
		run, err := a.runFiles.OpenRun(info)
		if a.runs = append(a.runs, run); err != nil {
			_ = e.reportIndexDamage(err) // Scans of the run return the error.
		}
	}
	a.reportMissingFiles()
	if m.hasUnindexed {
		e.requestRebuild() // It finds the lost links again.
	}
	return a
}

// appendDeliveries makes committed deliveries visible to reads.
func (a *archive) appendDeliveries(deliveries []evidence.Delivery) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.markUnreviewed(deliveries)
	for _, delivery := range deliveries {
		delivery, isLoaded := a.loadDelivery(delivery)
		if !isLoaded {
			break
		}
		record, offset := a.encoder.appendLink(recordLink, a.progress.linkCount, delivery)
		row := a.indexLink(a.memtables[len(a.memtables)-1], record, offset)
		a.appendRow(&row)
		a.progress.heads[row.sender] = delivery.GetHead()
		a.progress.timeFloor = max(a.progress.timeFloor, delivery.Stamp.Earliest)
	}
	a.progress.archiveSize, _ = a.records.getSizes()
}

// loadDelivery returns delivery without stubs, or sets loadFailure. One commit can deliver
// all locks, and no read may see a part of a run, so it also keeps the buffer within its limit.
func (a *archive) loadDelivery(delivery evidence.Delivery) (_ evidence.Delivery, isLoaded bool) {
	if hasFailed := a.loadFailure.Load() != nil; hasFailed || !offload.HasStub(delivery) {
		return delivery, !hasFailed
	}
	delivery, err := a.pool.LoadLink(delivery)
	if err != nil {
		a.loadFailure.Store(new(fmt.Errorf("append an offloaded link in %s: %w", a.directory.path, err)))
	} else if _, bufferSize := a.records.getSizes(); a.writer.Load() != nil && bufferSize >= a.tuning.maxBufferSize/4 {
		_ = a.writer.Load().performWrite("write archive", a.records.flushBuffer) // The buffer keeps the links, and the next commit fails.
	}
	return delivery, err == nil
}

// appendRow adds next, the row of the next ordinal, to the file and the progress. The caller holds mutex.
func (a *archive) appendRow(next *row) {
	a.writeRow(next, a.progress.history)
	a.progress.linkCount, a.progress.history = a.progress.linkCount+1, next.history
}

// writeRow gives next its history, and appends it to the file.
func (a *archive) writeRow(next *row, previousHistory uint64) {
	next.extendHistory(previousHistory, a.progress.salts)
	a.rows.appendFrame(a.seed.DeriveSeed(rowsDomain), func(buffer []byte, _ int64) []byte { return appendRow(buffer, next) })
}

// getProgress returns a copy of the progress.
func (a *archive) getProgress() progress {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.copyProgress()
}

func (a *archive) copyProgress() progress {
	copied := a.progress
	copied.heads = slices.Clone(copied.heads)
	return copied
}

func (a *archive) getHead(sender int) evidence.Head {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.heads[sender]
}

func (a *archive) getLinkCount() uint64 {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.linkCount
}

func (a *archive) getTimeFloor() evidence.Time {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.timeFloor
}

func (a *archive) close() error {
	err := errors.Join(a.records.close(), a.rows.close(), a.replayed.closeArchives())
	for _, run := range a.runs {
		err = errors.Join(err, run.Close())
	}
	return err
}

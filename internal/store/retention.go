package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// Retention selects what happens to the links of closed periods. The zero value leaves them in the data directory.
// The rows and the index always stay there, so every read finds a link wherever it is.
type Retention struct {
	// Directory receives a verified copy of each closed period, in a subdirectory for this store.
	Directory string
	// OpenFS returns the file system of Directory. If it is nil, that is the one of the data directory.
	OpenFS func() disk.ArchiveFS
	// Period is the length of a period. It is positive if Directory is set.
	Period time.Duration
	// LocalDuration is the age from which copied links are removed from the data directory. 0 means never.
	LocalDuration time.Duration
	// WaitsForReview is true if the owner calls ReviewReleases. A period is then copied only with its final certificates.
	WaitsForReview bool
}

// computePeriodEnd returns the end of the period that has instant.
func (r *Retention) computePeriodEnd(instant evidence.Time) evidence.Time {
	return (instant/evidence.Time(r.Period) + 1) * evidence.Time(r.Period)
}

// FetchFunc returns a peer's verified links above heights, as ReadDeliveries does. It omits a sender whose height is SkipSender.
type FetchFunc func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error)

// SkipSender is above every height.
const SkipSender = 1<<64 - 1

// periodFileTimeout bounds each call to the file system of a Retention.Directory, and with that the delay of other reads and of
// Close if it stalls. periodFileSyncTimeout lets a file of periodFileSize reach its disk at 1 MiB a second.
const periodFileTimeout, periodFileSyncTimeout = 5 * time.Second, time.Minute

var errNoDirectory = errors.New("links were moved to an archive directory, and archive_dir is not set")

// retentionState is what ArchivePeriods and the reads of period files share across recoveries.
type retentionState struct {
	Retention
	// failure is the last result of ArchivePeriods.
	failure atomic.Pointer[error]
	// rewriteFailure is why Directory has refused the revision of the file that ReviewReleases has not finished, or nil.
	rewriteFailure atomic.Pointer[error]
	// Only ArchivePeriods uses these: the ordinal from which it lists files next, and the number of its calls.
	scrubOrdinal, callCount uint64
	splitSearch             splitSearch
	moved                   movedSize
	// restoreMissingFiles continues its pass at resumeOrdinal, or starts one if that is 0. passError is the result so far.
	resumeOrdinal uint64
	passError     error
	// recheckGaps continues at recheckOrdinal.
	recheckOrdinal uint64
	// hasProbedAll is true if such a pass has ended with a gap, and no file has been restored since.
	hasProbedAll atomic.Bool
	// hasUnprobedGap is true if a pass is paused or due while hasProbedAll is false.
	hasUnprobedGap atomic.Bool
	// isListed is true if a listing of all groups has found no gap, and no file has been found missing or damaged since.
	isListed atomic.Bool
	// discardedDigests is the set of the ready digests of archived links that a rebuild has found to be of another branch.
	discardedDigests sync.Map
	// hasSkippedLinks is true if this process has set the base, so no file of a skipped link can have been lost with a backup.
	hasSkippedLinks atomic.Bool
	// hasKeptFile is true from when mustKeepFile has kept a file until recheckKeptFiles.
	hasKeptFile atomic.Bool
	// isCutRequested is true if an import has stored links that are old enough for their removal. fileMutex guards it.
	isCutRequested bool
	// taskFailures is indexed by ArchiveTask.
	taskFailures [archiveTaskCount]atomic.Pointer[error]
	// refusedFiles is the set of each periodfile.File that AdoptFiles has refused.
	refusedFiles      sync.Map
	hasRefusedOwnFile atomic.Bool
	// importedFiles is nil, or the inventory of the last complete import. That is immutable.
	importedFiles atomic.Pointer[fileInventory]
	// searchedLinks has the damage that RepairFromFiles has looked for in all of searchedFiles. Only that uses them.
	searchedLinks holeSet
	searchedFiles fileInventory
	// isImportDue is true from the opening of a copy, or the start of an import, until an import has accounted for all files.
	isImportDue atomic.Bool
	// pendingImport is nil unless importFiles has more steps.
	pendingImport atomic.Pointer[fileImport]
	// offer is nil unless an import waits for a proof.
	offer atomic.Pointer[linkOffer]
	// tracedFiles is nil, or says whether all links of a file are traced. fileMutex guards it.
	tracedFiles map[periodfile.File]bool
	// fs is the file system of Directory.
	fs disk.ArchiveFS
	// fileMutex serializes ArchivePeriods, the steps of AdoptFiles, and the replacements of files by ReviewReleases.
	fileMutex sync.Mutex

	mutex sync.Mutex
	// unreadable is in the order of the reads, and of the failed attempts to restore the files.
	unreadable []unreadableFile
}

// hasAllFiles reports whether every period file is present, and none is known to be unreadable.
func (r *retentionState) hasAllFiles() bool {
	return r.isListed.Load() && r.getReadError() == nil
}

// getError returns why a period file is unreadable or unwritten, or nil.
func (r *retentionState) getError() error {
	return cmp.Or(loadError(&r.taskFailures[TaskAdoption]), loadError(&r.taskFailures[taskRepair]), r.getReadError(), r.getFailure(),
		loadError(&r.rewriteFailure), loadError(&r.taskFailures[TaskCheckpoints]))
}

func loadError(stored *atomic.Pointer[error]) error { return *cmp.Or(stored.Load(), new(error)) }

// ArchiveTask is a use of Retention.Directory beside ArchivePeriods.
type ArchiveTask int

// The values of ArchiveTask.
const (
	TaskAdoption ArchiveTask = iota
	TaskCheckpoints
	taskRepair
	archiveTaskCount
)

// ReportArchiveResult makes err a Stats.RetentionError until the next result of task.
func (s *Store) ReportArchiveResult(task ArchiveTask, err error) {
	s.retention.taskFailures[task].Store(&err)
}

func (r *retentionState) getFailure() error { return loadError(&r.failure) }

// openPeriodFiles returns nil if there is no Retention.Directory. A store that replaces a lost one has another
// delivery order, and so another subdirectory.
func (e *environment) openPeriodFiles(initialHistory uint64) *periodfile.Directory {
	if e.retention.Directory == "" {
		return nil
	}
	if e.retention.fs == nil && e.retention.OpenFS != nil {
		e.retention.fs = e.retention.OpenFS()
	} else if e.retention.fs == nil {
		e.retention.fs = disk.NewTimeoutFS(e.directory.fs, periodFileTimeout, periodFileSyncTimeout)
	}
	name := fmt.Sprintf("%s%d-%016x", periodfile.NamePrefix, e.roster.Epoch, initialHistory)
	if e.parent != nil {
		name += periodfile.OlderSuffix + e.parent.suffix
	}
	return periodfile.NewDirectory(e.retention.fs, filepath.Join(e.retention.Directory, name), e.rosters, e.tuning.periodGroupSize)
}

// isRemoved reports whether only a period file has the link at ordinal.
func (a *archive) isRemoved(ordinal uint64) bool {
	return a.progress.base.linkCount <= ordinal && ordinal < a.localStart.Load()
}

// matchesRow is matchesDelivery that, for a lost row, also rejects the links of discardedDigests.
func (a *archive) matchesRow(link evidence.Delivery, expected *row) bool {
	if expected.isLost() {
		if _, isDiscarded := a.retention.discardedDigests.Load(link.Ready.Digest); isDiscarded {
			return false
		}
	}
	return expected.matchesDelivery(link)
}

// readMatchingLink returns the link at ordinal, with its segment, from the first period file whose link satisfies isMatch.
func (a *archive) readMatchingLink(ordinal uint64, isMatch func(evidence.Delivery) bool) (evidence.Delivery, *periodfile.Segment, error) {
	if a.periodFiles == nil {
		return evidence.Delivery{}, nil, errNoDirectory
	}
	defer a.scheduler.BeginRemoteRead()()
	segment, err := a.periodFiles.ReadSegment(ordinal, func(link evidence.Delivery) error {
		if !isMatch(link) {
			return errOtherLinks
		}
		return nil
	})
	if err != nil {
		return evidence.Delivery{}, nil, err
	}
	return segment.GetDelivery(ordinal), segment, nil
}

// readRemovedLink returns the link at ordinal with its segment, or lists its file for a check. expected is its row, or nil.
func (a *archive) readRemovedLink(ordinal uint64, expected *row) (evidence.Delivery, *periodfile.Segment, error) {
	delivery, segment, err := a.readMatchingLink(ordinal, func(link evidence.Delivery) bool {
		return expected == nil || a.matchesRow(link, expected)
	})
	if err == nil {
		return delivery, segment, nil
	} else if expected != nil && a.isDeclaredLost(expected) {
		return evidence.Delivery{}, nil, errDeclaredLost
	}
	if a.retention.addUnreadable(ordinal, err) {
		a.damage.totalCount.Add(1)
		a.logger.Error("an archive file is unreadable: the node restores it from its peers", "error", err)
	}
	return evidence.Delivery{}, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

// ArchivePeriods does all that the Retention makes due at the trusted time now: it restores damaged files with
// fetch, copies closed periods, and removes old local copies. Call it about once a second, from one goroutine.
// After an error nothing is lost, and the next call continues. It may run beside all other methods.
func (s *Store) ArchivePeriods(ctx context.Context, now evidence.Time, fetch FetchFunc) error {
	err := s.archiveOwnPeriods(ctx, now, fetch)
	s.retention.recordResult(ctx, err)
	for _, older := range s.listOlderStores() {
		// FetchOlderLinks does not run while s has failed, and only a failed recovery lets retention free a full disk.
		_ = older.recoverFailedWriter()
		err = cmp.Or(err, older.ArchivePeriods(ctx, now, fetch))
	}
	return err
}

// recordResult ignores the result of canceled work, which says nothing about the directory.
func (r *retentionState) recordResult(ctx context.Context, err error) {
	if ctx.Err() == nil {
		r.failure.Store(&err)
	}
}

// archiveOwnPeriods is ArchivePeriods for the links above the base.
func (s *Store) archiveOwnPeriods(ctx context.Context, now evidence.Time, fetch FetchFunc) error {
	if s.retention.Directory != "" {
		s.retention.fs.SetSyncContext(ctx)
	}
	s.retention.fileMutex.Lock() // An import replaces the writer while it holds this.
	defer s.retention.fileMutex.Unlock()
	writer, err := s.getWriter()
	if err != nil { // Stats.WriteError reports it.
		return s.archiveWithoutWriter(ctx, now, fetch, nil)
	}
	err = s.archiveWithWriter(ctx, now, fetch, writer)
	// If each recovery succeeds and its writer soon fails, each call may start with a writer that does not outlast it.
	if failure := writer.getFailure(); s.retention.LocalDuration > 0 && isDiskFull(failure) && ctx.Err() == nil {
		return s.archiveWithoutWriter(ctx, now, fetch, failure)
	}
	return err
}

// archiveWithWriter is archiveOwnPeriods for a store that can write.
func (s *Store) archiveWithWriter(ctx context.Context, now evidence.Time, fetch FetchFunc, writer *writer) error {
	archiver := &archiver{store: s, writer: writer, files: writer.archive.periodFiles, fetch: fetch}
	if _ = archiver.cutSegment(now); s.retention.Directory == "" { // Its error is a Stats.WriteError too.
		if writer.archive.hasRemovedLinks() {
			return errNoDirectory
		}
		return nil
	}
	writer.archive.recheckKeptFiles()
	err := selectError(archiver.files.RecordRosters(), archiver.scrubFiles(ctx), archiver.restoreFiles(ctx), archiver.limitCutTimes(now))
	for hasAdvanced := true; hasAdvanced; {
		isCopied, copyError := archiver.copyNextFile(ctx, now)
		isRemoved, removeError := archiver.removeNextCut(ctx, now)
		isSplit := false
		if !isCopied && !isRemoved && copyError == nil && removeError == nil {
			isSplit, removeError = archiver.splitFirstCut(ctx, now, false)
		}
		err = cmp.Or(err, copyError, removeError)
		hasAdvanced = (isCopied || isRemoved || isSplit) && copyError == nil && removeError == nil
		if writer.getFailure() == nil { // Otherwise err may say nothing about the directory.
			s.retention.recordResult(ctx, err) // A backlog can take hours.
		}
	}
	archiver.measureMovedFiles()
	return err
}

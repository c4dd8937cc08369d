package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// Options are the parameters of Open.
type Options struct {
	Directory string
	Roster    *evidence.Roster
	// Rosters ends with Roster, and has every closing. It may be nil in epoch 1.
	Rosters *evidence.RosterFile
	// Self is the index of the member that owns Directory, or NoMember.
	Self int
	// StartSequences is each sender's last sequence of earlier epochs, or nil if all are 0.
	StartSequences []uint64
	// FS is the file system. nil selects the operating system's.
	FS disk.FS
	// Logger receives reports of damage and of failed background writes. nil discards them.
	Logger    *slog.Logger
	Retention Retention
	// OmitsOlderLinks limits FetchOlderLinks to the links of Self.
	OmitsOlderLinks bool
	// IsCopy is true if Directory is a restored backup. A replay then keeps the deliveries that follow a damaged log frame.
	IsCopy bool
	// PrepareWrites, if not nil, precedes the first write of each recovery. Its error is that of an unwritable disk.
	PrepareWrites func() error
	// Scheduler is that of the store's readers. nil selects a new one.
	Scheduler *timeslice.Scheduler

	// parent is not nil for an older store.
	parent *identity
}

// Locks is what a voter must remember across a restart.
type Locks = durable.Locks

// Write is the unit of Commit. The store keeps references to its entries and certificates, but not to its slices.
type Write = durable.Write

// State is what Recover finds on disk.
type State struct {
	// Heads is indexed by sender.
	Heads []evidence.Head
	// Locks has nothing at or below a sender's head. Certified has one chain for each sender. Links
	// has the complete ready locks that an earlier release left, which the store keeps across snapshots.
	Locks
}

// environment is what stays the same across recoveries.
type environment struct {
	roster    *evidence.Roster
	rosters   *evidence.RosterFile
	self      int
	starts    startSequences
	directory directory
	logger    *slog.Logger
	tuning    tuning
	scheduler *timeslice.Scheduler
	pool      *offload.Pool
	// scratchFS is the file system of directory with scratchTimeout.
	scratchFS *disk.TimeoutFS

	damage             damageTracker
	damageLogLimit     ratelimit.Limiter
	compactionRequests chan struct{}
	retention          retentionState
	// knownManifest is nil until this process has read or written a manifest that is durable.
	knownManifest atomic.Pointer[manifestVersion]

	// older has the links below the base. It is nil if there is none, or it could not be opened.
	older atomic.Pointer[Store]
	// own is nil unless there are both a sorted older store and an own store.
	own             atomic.Pointer[Store]
	omitsOlderLinks bool
	isCopy          bool
	parent          *identity
	// losses is nil before SetLosses, and in an older store.
	losses     atomic.Pointer[declaredLosses]
	isFinished atomic.Bool
}

// Store is an open data directory. It is safe for concurrent use.
type Store struct {
	environment
	// historySalt is the value of the historySalt of this process.
	historySalt   uint64
	prepareWrites func() error
	// directoryLock is nil while the file system refuses it. No writer starts without it. commitMutex guards it.
	directoryLock io.Closer

	// commitMutex serializes Commit, Recover and Close, and guards the next three fields.
	commitMutex sync.Mutex
	// confirmedFrameIndex is above the log frames that this process has reported as durable, and no others.
	confirmedFrameIndex uint64
	// openedState is what Open recovered, until the first Commit or Recover.
	openedState *State
	// detachedReview is zero unless the disk was full during the review.
	detachedReview detachedReview

	// repairMutex keeps Recover and Close from stopping the writer during a Repair.
	repairMutex sync.Mutex
	// writer is nil while recovery has not succeeded.
	writer          atomic.Pointer[writer]
	recoveryFailure atomic.Pointer[error]

	// archiveMutex is held for reading during a read, and for writing only to replace or close archive.
	archiveMutex sync.RWMutex
	archive      *archive
	isClosed     bool

	// pendingAppend appends the deliveries of the last commit, and of all before it, to archive. It runs once.
	pendingAppend atomic.Pointer[func()]

	// backfill belongs to the parent's FetchOlderLinks.
	backfill backfill
	suspects suspectLinks

	deliveries  changeSignal
	timeFloor   atomic.Int64
	commitCount atomic.Uint64
	version     atomic.Pointer[superblock.StoreVersion]
	growth      growthMeter
}

// Open locks options.Directory, creating it if necessary, and recovers it. It
// succeeds if the disk is full or read-only: then reads work, and Commit and Recover fail.
func Open(options Options) (*Store, error) {
	return openStore(options, computeTuning(options.Roster.GetMemberCount()))
}

func openStore(options Options, tuning tuning) (*Store, error) {
	s := &Store{confirmedFrameIndex: unknownFrameIndex, historySalt: rand.Uint64(), environment: environment{
		roster: options.Roster, self: options.Self, starts: options.StartSequences, tuning: tuning,
		rosters:            cmp.Or(options.Rosters, &evidence.RosterFile{Roster: options.Roster}),
		directory:          directory{fs: cmp.Or(options.FS, disk.OS), path: options.Directory},
		logger:             cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		compactionRequests: make(chan struct{}, 1),
		scheduler:          cmp.Or(options.Scheduler, new(timeslice.Scheduler)),
		isCopy:             options.IsCopy,
		retention:          retentionState{Retention: options.Retention}, omitsOlderLinks: options.OmitsOlderLinks, parent: options.parent,
	}}
	s.prepareWrites, s.pool = options.PrepareWrites, offload.NewPool(s.roster, s.self, s.createUnnamedFile)
	s.scratchFS = disk.NewTimeoutFS(s.directory.fs, scratchTimeout, scratchTimeout)
	s.retention.isImportDue.Store(options.IsCopy)
	s.pendingAppend.Store(new(func() {}))
	// The directory of a later epoch can wait for a writable disk, since that of epoch 1 has the lock and shows that the path is right.
	if err := s.directory.createDirectory(); err != nil && (s.roster.Epoch == 1 || !isUnwritable(err)) {
		return nil, fmt.Errorf("create data directory %s: %w", s.directory.path, err)
	}
	state, err := s.recoverState(nil)
	switch {
	case s.archive == nil:
		return nil, errors.Join(err, s.releaseLock())
	case err != nil:
		s.logger.Error("the data directory is not writable: the store is read-only until it recovers", "error", err)
	default:
		s.openedState = &state
	}
	s.GetStats() // takes the first sample of the growth rate
	return s, nil
}

// Recover returns the durable state and enables Commit. Call it after Open and after
// a failed Commit, whose writes it discards unless they were synced. It fails while the disk is not writable.
func (s *Store) Recover() (State, error) {
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	if s.isClosed {
		return State{}, ErrClosed
	}
	if state := s.openedState; state != nil && s.getWriteError() == nil {
		s.openedState = nil
		return *state, nil
	}
	s.openedState = nil
	return s.recoverState(nil)
}

// recoverState calls prepare, unless it is nil, with the replayed archive before its first checkpoint.
func (s *Store) recoverState(prepare func(*archive) error) (state State, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("recover data directory %s: %w", s.directory.path, err)
			s.recoveryFailure.Store(&err)
		}
	}()
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	s.discardWriter()
	// A full or read-only file system may refuse the lock. Its first recovery serves reads, and later ones wait for the lock.
	lockError := s.lockDirectory()
	if lockError != nil && (s.archive != nil || !isUnwritable(lockError)) {
		return State{}, lockError
	}
	loaded, err := s.readManifest()
	if err != nil {
		return State{}, err
	}
	archive := s.openArchive(&loaded)
	start, err := replayLog(archive, loaded.logStart, s.confirmedFrameIndex)
	if err == nil {
		err = s.checkFinishedLinks(archive)
	}
	if err != nil {
		return State{}, errors.Join(err, archive.close())
	}
	s.confirmedFrameIndex = start.FirstFrameIndex
	s.updateLineage(&loaded, start)
	archive.progress.salts = loaded.salts.addSalt(historySalt{firstOrdinal: archive.progress.linkCount, value: s.historySalt})
	archive.progress.unsortedEnd = min(archive.progress.unsortedEnd, archive.progress.linkCount)
	_ = archive.markOwnPrefix() // EndCatchUp repeats it.
	// No read sees links before they are durable.
	isDurable := !start.mayHaveUnsyncedLinks && (s.archive == nil || !s.archive.lacksLastFrame)
	if prepare != nil {
		if err := prepare(archive); err != nil {
			return State{}, errors.Join(err, archive.close())
		}
		start.Locks, isDurable = archive.dropSettledLocks(start.Locks), false
	}
	if isDurable {
		s.replaceArchive(archive)
	}
	var writer *writer
	if err = lockError; err == nil && s.prepareWrites != nil {
		err = s.prepareWrites()
	}
	if err == nil {
		writer, err = startWriter(archive, loaded, start)
	}
	switch {
	case !isDurable && err != nil:
		if s.archive == nil {
			s.serveSyncedFrames(&loaded, start.FirstFrameIndex-1)
		}
		return State{}, errors.Join(err, archive.close())
	case err != nil:
		return State{}, err
	case !isDurable:
		s.replaceArchive(archive)
	}
	s.writer.Store(writer)
	return State{Heads: archive.getProgress().heads, Locks: start.Locks}, nil
}

// discardWriter stops the writer, if there is one. The caller holds commitMutex and repairMutex.
func (s *Store) discardWriter() {
	if old := s.writer.Swap(nil); old != nil {
		_ = old.stopWriting() // No recovery relies on the old writer's files having closed cleanly.
	}
}

// lockDirectory creates and locks the directory, unless the store has its lock.
func (s *Store) lockDirectory() (err error) {
	if s.directoryLock != nil {
		return nil
	} else if err := s.directory.createDirectory(); err != nil {
		return fmt.Errorf("create data directory %s: %w", s.directory.path, err)
	}
	s.directoryLock, err = s.directory.acquireLock()
	return err
}

func (s *Store) releaseLock() error {
	if s.directoryLock == nil {
		return nil
	}
	return s.directoryLock.Close()
}

// replaceArchive waits for the reads of the old archive, whose unsynced bytes the new one overwrites.
func (s *Store) replaceArchive(archive *archive) {
	if err := s.openOlderStore(archive); err != nil {
		s.logger.Error("the bulletins before this node's checkpoint are unavailable", "error", err)
	}
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	if s.archive != nil {
		_ = s.archive.close() // as for the old writer
	}
	s.archive = archive
	s.timeFloor.Store(int64(archive.getTimeFloor()))
	s.deliveries.notifyWaiters()
}

// getWriter returns the writer, whose archive has all synced deliveries, or why there is none.
func (s *Store) getWriter() (*writer, error) {
	s.completeAppend()
	return s.loadWriter()
}

func (s *Store) loadWriter() (*writer, error) {
	if writer := s.writer.Load(); writer != nil {
		return writer, writer.getFailure()
	}
	if failure := s.recoveryFailure.Load(); failure != nil {
		return nil, *failure
	}
	return nil, errors.New("recovery is in progress")
}

func (s *Store) getWriteError() error {
	_, err := s.loadWriter()
	return err
}

// GetOffloadPool returns the pool whose stubs the locks of Recover can have, and the writes of Commit.
func (s *Store) GetOffloadPool() *offload.Pool { return s.pool }

// NeedsSnapshot reports whether the next write should have IsSnapshot, which lets the log rotate.
func (s *Store) NeedsSnapshot() bool {
	writer := s.writer.Load()
	return writer != nil && writer.log.NeedsSnapshot()
}

// GetHeads returns the delivered heads, indexed by sender.
func (s *Store) GetHeads() []evidence.Head {
	s.completeAppend()
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	return s.archive.getProgress().heads
}

// GetHead returns one element of GetHeads, without a copy of the others.
func (s *Store) GetHead(sender int) evidence.Head {
	s.completeAppend()
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	return s.archive.getHead(sender)
}

// GetTimeFloor returns the largest Stamp.Earliest of the delivered links, or 0. It takes no lock.
func (s *Store) GetTimeFloor() evidence.Time { return evidence.Time(s.timeFloor.Load()) }

// readArchive calls read while the archive is open. read must do bounded work, since it delays Recover and Close.
func readArchive[T any](s *Store, read func(*archive) (T, error)) (result T, err error) {
	s.completeAppend()
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	if s.isClosed {
		return result, ErrClosed
	} else if failure := s.archive.loadFailure.Load(); failure != nil {
		return result, *failure
	}
	return read(s.selectReadableArchive())
}

// Close writes a checkpoint if the disk is writable, ends all streams and releases the directory.
func (s *Store) Close() error {
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if s.isClosed {
		return nil
	}
	var err error
	s.recoveryFailure.Store(&ErrClosed)
	if writer := s.writer.Swap(nil); writer != nil {
		if writer.getFailure() == nil {
			s.saveSuspects()
			err = writer.performWrite("sync the sync mark", writer.syncMark.SyncData)
		}
		if err = errors.Join(err, writer.stopWriting()); writer.getFailure() == nil {
			err = errors.Join(err, writer.writeCheckpoint(nil))
		}
	}
	s.archiveMutex.Lock()
	s.isClosed = true
	s.deliveries.notifyWaiters()
	err = errors.Join(err, s.archive.close())
	s.archiveMutex.Unlock() // On a full disk, the older store calls readParentLink while it holds its commitMutex.
	s.pool.Close()
	return errors.Join(err, s.closeOlderStore(), s.releaseLock())
}

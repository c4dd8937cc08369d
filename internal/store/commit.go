package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

// Commit applies writes in order, atomically, with one sync. On success they are
// durable and visible to all reads. After a failed write it fails until Recover succeeds.
func (s *Store) Commit(writes []Write) error {
	if err := s.CommitAndNotify(writes, s.completeAppend); err != nil {
		return err
	} else if writer := s.writer.Load(); writer != nil && writer.archive.loadFailure.Load() != nil {
		return writer.getFailure()
	}
	return nil
}

// CommitAndNotify is Commit that calls onSync directly after a successful sync, and leaves the archive and the indexes to
// another goroutine, which works during the next commit. Every read that starts from onSync on sees writes, or fails.
// onSync must not commit.
func (s *Store) CommitAndNotify(writes []Write, onSync func()) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.openedState = nil
	writer, err := s.loadWriter()
	if err != nil {
		return err
	}
	if err := writer.archive.checkWrites(newHeadTracker(writer.heads), writes); err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	writes = writer.addReadyLocks(writes)
	if err := writer.logWrites(writes); err != nil {
		return err
	}
	// A restart that cannot write serves only the frames below the mark, so the mark precedes the confirmation.
	if err := writer.performWrite("write sync mark", writer.writeSyncMark); err != nil {
		return err
	}
	_, _, s.confirmedFrameIndex = writer.log.GetPosition()
	s.version.Store(&superblock.StoreVersion{Lineage: s.GetVersion().Lineage, CommitCount: s.confirmedFrameIndex, IsSynced: true})
	s.commitCount.Add(1)
	completePrevious := *s.pendingAppend.Load()
	hasDeliveries := s.queueAppend(writer, writes)
	onSync()
	if hasDeliveries {
		if hasWaiters := s.deliveries.notifyWaiters(); !hasWaiters { // A waiter reads, and so does the work without another wake-up.
			go s.completeAppend()
		}
		completePrevious() // At most two commits wait in memory for the archive.
	}
	if next := writer.log.RotateFiles(writes); next != nil {
		s.completeAppend() // The checkpoint replaces the log frames of these deliveries.
		writer.isIndexFull.Store(false)
		writer.rotations <- next
	} else if writer.isIndexFull.Load() {
		writer.log.RequestSnapshot()
	}
	return nil
}

// queueAppend makes the deliveries of the synced writes visible to reads.
func (s *Store) queueAppend(writer *writer, writes []Write) (hasDeliveries bool) {
	var lists [][]evidence.Delivery
	timeFloor := s.GetTimeFloor()
	for index := range writes {
		if deliveries := writes[index].Deliveries; len(deliveries) > 0 {
			lists = append(lists, slices.Clone(deliveries))
			for _, delivery := range deliveries {
				writer.heads[delivery.Ready.Sender], timeFloor = delivery.GetHead(), max(timeFloor, delivery.Stamp.Earliest)
			}
		}
	}
	if lists == nil {
		return false
	}
	completePrevious := *s.pendingAppend.Load()
	s.pendingAppend.Store(new(sync.OnceFunc(func() {
		completePrevious()
		for _, deliveries := range lists {
			writer.archive.appendDeliveries(deliveries)
		}
		writer.isIndexFull.Store(writer.archive.getMemtableCount() >= s.tuning.maxMemtableCount)
	})))
	s.timeFloor.Store(int64(timeFloor))
	return true
}

// completeAppend returns once the archive has all synced deliveries. It
// precedes every read, and does the work itself if nobody has started it.
func (s *Store) completeAppend() { (*s.pendingAppend.Load())() }

// pauseCommits locks commitMutex. Nothing is appended to the archive from its return until the caller unlocks it.
func (s *Store) pauseCommits() {
	s.commitMutex.Lock()
	s.completeAppend()
}

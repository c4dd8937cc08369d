package store

import (
	"fmt"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

// Commit applies writes in order, atomically, with one sync. On success they are
// durable and visible to all reads. After a failed write it fails until Recover succeeds.
func (s *Store) Commit(writes []Write) error { return s.CommitAndNotify(writes, func() {}) }

// CommitAndNotify is Commit that calls onSync directly after a successful sync, so that what waits for the sync need
// not wait for the archive and the indexes. Every read that starts from then on sees writes. onSync must not commit.
func (s *Store) CommitAndNotify(writes []Write, onSync func()) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.openedState = nil
	writer, err := s.getWriter()
	if err != nil {
		return err
	}
	if err := writer.archive.checkWrites(writes); err != nil {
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
	s.pendingAppend.Store(new(sync.OnceFunc(func() { s.appendWrites(writer.archive, writes) })))
	onSync()
	s.completeAppend()
	s.pendingAppend.Store(nil)
	writer.finishCommit(writes)
	return nil
}

// completeAppend returns once all synced deliveries are visible. It precedes every read, and does the work itself if nobody has started it.
func (s *Store) completeAppend() {
	if appendOnce := s.pendingAppend.Load(); appendOnce != nil {
		(*appendOnce)()
	}
}

func (s *Store) appendWrites(archive *archive, writes []Write) {
	hasDeliveries := false
	for _, write := range writes {
		if len(write.Deliveries) > 0 {
			archive.appendDeliveries(write.Deliveries)
			hasDeliveries = true
		}
	}
	if hasDeliveries {
		s.timeFloor.Store(int64(archive.getTimeFloor()))
		s.deliveries.notifyWaiters()
	}
}

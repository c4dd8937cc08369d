package store

import (
	"errors"
	"sync"
)

// replayedArchives serves the reads of an archive whose sync has failed, until the next recovery.
// The kernel may have dropped its unsynced pages, but the log has their links.
type replayedArchives struct {
	mutex sync.Mutex
	// opened stay open as long as the failed archive, since reads may use them. A commit in flight adds at most one.
	opened []*archive
	// current is nil, or serves the reads while the failed archive has linkCount links.
	current   *archive
	linkCount uint64
}

// selectReadableArchive returns s.archive, or a replay with the same links. The caller holds archiveMutex.
func (s *Store) selectReadableArchive() *archive {
	failed := s.archive
	if !failed.records.hasLostPages.Load() && !failed.rows.hasLostPages.Load() {
		return failed
	}
	r := &failed.replayed
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if expected := failed.getProgress(); r.current == nil || r.linkCount != expected.linkCount {
		r.current, r.linkCount = failed, expected.linkCount
		loaded, err := s.readManifest()
		if err != nil {
			return failed // Its reads report what is lost.
		}
		replayed := s.openArchive(&loaded)
		r.opened = append(r.opened, replayed)
		_, err = replayLog(replayed, loaded.logStart, s.GetVersion().CommitCount)
		if found := replayed.getProgress(); err == nil && found.linkCount == expected.linkCount && found.history == expected.history {
			r.current = replayed
		}
	}
	return r.current
}

// closeArchives requires that no read is in progress.
func (r *replayedArchives) closeArchives() (err error) {
	for _, replayed := range r.opened {
		err = errors.Join(err, replayed.close())
	}
	return err
}

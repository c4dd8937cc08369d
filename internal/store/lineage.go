package store

import (
	"cmp"
	"math/rand/v2"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"
)

// GetVersion returns the lineage that the last recovery has found, and the number of commits since the store was created.
// It takes no lock.
func (s *Store) GetVersion() superblock.StoreVersion { return *s.version.Load() }

// updateLineage gives a store that is new, or has lost commits, a new lineage. The first write
// of startWriter stores it, and only the later ones remove the signs of the loss.
func (s *Store) updateLineage(loaded *manifest, start *rotation) {
	if loaded.serial == 0 || start.hasLostWrites || s.lacksLogFiles(loaded) {
		loaded.lineage, loaded.hasSyncMark = max(rand.Uint64(), 1), true
	}
	s.version.Store(&superblock.StoreVersion{Lineage: loaded.lineage, CommitCount: start.FirstFrameIndex})
}

// lacksLogFiles reports the loss of a file that a writer creates before its first commit. No crash removes or empties one.
func (e *environment) lacksLogFiles(loaded *manifest) bool {
	logs, logError := e.directory.listFileNumbers(logPrefix)
	marks, markError := e.directory.listFileNumbers(syncMarkPrefix)
	if logError != nil || markError != nil {
		return false
	}
	emptyCount := 0
	for _, number := range logs {
		if info, err := e.directory.fs.Stat(e.directory.getPath(formatFileName(logPrefix, number))); err == nil && info.Size() == 0 {
			emptyCount++
		}
	}
	return len(logs) < wal.FileCount || emptyCount == wal.FileCount || loaded.hasSyncMark && len(marks) == 0
}

// HasQuarantinedFiles reports whether the directory has the files of an earlier store that lost its manifest.
func (s *Store) HasQuarantinedFiles() bool {
	names, err := s.directory.listFiles(quarantinePrefix)
	return err == nil && len(names) > 0
}

// HasManifest reports whether Open would find a store in options.Directory.
func HasManifest(options Options) bool {
	found := environment{directory: directory{fs: cmp.Or(options.FS, disk.OS), path: options.Directory}}
	return found.checkManifestFiles() == nil
}

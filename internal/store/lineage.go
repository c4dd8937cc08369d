package store

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"
)

// GetVersion returns the lineage that the last recovery has found, and the number of commits since the store was created.
// It takes no lock.
func (s *Store) GetVersion() superblock.StoreVersion { return *s.version.Load() }

// updateLineage gives a store that is new, or has lost commits, a new lineage. The first write
// of startWriter stores it, and only the later ones remove the signs of the loss.
func (s *Store) updateLineage(loaded *manifest, start *replayResult) {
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

// HasLaterArchiveFiles reports whether Retention.Directory has a link above the store's last one, or a link of a later epoch.
// A node copies only synced links there. So for the last store that is not empty, this proves a rollback of the data directory.
func (s *Store) HasLaterArchiveFiles() bool {
	hasLaterFile, _ := readArchive(s, func(a *archive) (bool, error) { // A closed store shows none.
		linkCount := a.getLinkCount()
		if a.lacksLastFrame { // A file can have the links of that frame.
			linkCount = math.MaxUint64
		}
		return a.periodFiles != nil && a.periodFiles.HasLaterFile(linkCount, a.getTimeFloor()), nil
	})
	return hasLaterFile
}

// ListLaterEpochs returns the epochs in Retention.Directory that descend from that of s. It fails if that is not mounted.
func (s *Store) ListLaterEpochs() ([]periodfile.LaterEpoch, error) {
	files, err := readArchive(s, func(a *archive) (*periodfile.Directory, error) { return a.periodFiles, nil })
	if files == nil {
		return nil, err
	} else if err := files.CheckMount(); err != nil {
		return nil, err
	}
	return files.ListLaterEpochs(s.GetTimeFloor())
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

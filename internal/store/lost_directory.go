package store

import (
	"errors"
	"fmt"
	"io/fs"
)

// errFilesLost refuses a recovery from files that are not those of the open store. The owner of the store relies on its
// locks and links, and only a start finds out again which of them it has. Reads continue from the open files.
var errFilesLost = errors.New("the files were removed or replaced while the node ran: " +
	"mount them or move them back, or else restart the node, which then fetches the history from its peers")

// manifestVersion identifies a store, and has a lower bound of the serial of its manifest on disk.
type manifestVersion struct {
	initialHistory, serial uint64
}

// recordWrittenManifest ignores the manifest with serial 0, whose directory entries are not synced yet.
func (e *environment) recordWrittenManifest(written *manifest) {
	if written.serial > 0 {
		e.knownManifest.Store(&manifestVersion{initialHistory: written.initialHistory, serial: written.serial})
	}
}

// checkLoadedManifest refuses the manifest of another store, and an earlier copy of this store's.
func (e *environment) checkLoadedManifest(loaded *manifest) error {
	switch known := e.knownManifest.Load(); {
	case known == nil && loaded.serial > 0: // loaded may be unsynced, but its predecessor is not.
		e.knownManifest.Store(&manifestVersion{initialHistory: loaded.initialHistory})
	case known != nil && (loaded.initialHistory != known.initialHistory || loaded.serial < known.serial):
		return fmt.Errorf("the manifest has serial %d of store %016x, expected at least %d of %016x: %w",
			loaded.serial, loaded.initialHistory, known.serial, known.initialHistory, errFilesLost)
	}
	return nil
}

// checkManifestFiles finds the loss of a directory whose links are all in the log, to which commits would still succeed.
func (e *environment) checkManifestFiles() error {
	for number := range uint64(manifestFileCount) {
		if _, err := e.directory.fs.Stat(e.directory.getPath(formatFileName(manifestPrefix, number))); !errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	return errors.New("the manifest files are missing")
}

// CheckDirectory returns an error if the directory has had the store's manifest, and no longer has it.
func (s *Store) CheckDirectory() error {
	if err := s.checkManifestFiles(); err != nil && s.knownManifest.Load() != nil {
		return fmt.Errorf("%w from %s: %w", err, s.directory.path, errFilesLost)
	}
	return nil
}

// checkFinishedLinks refuses a recovered archive that lacks links of a finished store, whose readers take a missing link for absent.
func (s *Store) checkFinishedLinks(recovered *archive) error {
	if !s.IsFinished() {
		return nil
	} else if count, expected := recovered.getLinkCount(), s.archive.getLinkCount(); count < expected {
		return fmt.Errorf("the files have %d links of a closed epoch, expected %d: %w", count, expected, errFilesLost)
	}
	return nil
}

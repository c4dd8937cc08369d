package node

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

// storePrefixes start the names of the subdirectories of data_dir that may hold a store: those of later epochs,
// skipped links, quarantined files, and the files that a restore has replaced.
var storePrefixes = []string{"epoch-", "older-", "damaged-", "previous"}

// checkNestedBackup refuses a marked restore whose backup was copied into a subdirectory.
// The node would ignore that, and a restored group would declare its bulletins lost.
func checkNestedBackup(directory string) error {
	if !superblock.IsMarked(directory) {
		return nil
	}
	// The trailing separator makes the walk follow a symbolic link at its root.
	root := directory + string(filepath.Separator)
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !entry.IsDir() || path == root:
			return nil //nolint:nilerr // An unreadable directory, such as lost+found, is no backup of this user.
		case slices.ContainsFunc(storePrefixes, func(prefix string) bool { return strings.HasPrefix(entry.Name(), prefix) }):
			return fs.SkipDir
		case slices.Contains(store.ForeignDirectoryNames, entry.Name()):
			return fs.SkipDir
		case store.HasManifest(store.Options{Directory: path}):
			return fmt.Errorf("%w: data_dir is marked as restored, and has another data directory at %s: if that is the backup, "+
				"restore it again so that its files are directly in %s, and otherwise move it out", store.ErrIncompatible, path, directory)
		}
		return nil
	})
}

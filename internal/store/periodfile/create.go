package periodfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// NamePrefix starts the name of each Directory.
const NamePrefix = "epoch-"

// MarkerName is the file that tells a root of Directories from the mount point of an absent file system.
const MarkerName = "QUORATE-ARCHIVE"

// MarkRoot durably creates root, its missing ancestors and its marker.
func MarkRoot(fileSystem disk.FS, root string) error {
	if err := disk.CreateDirectory(fileSystem, root); err != nil {
		return err
	}
	marker, err := fileSystem.OpenReadWrite(filepath.Join(root, MarkerName))
	if err != nil {
		return err
	}
	_, err = io.WriteString(marker, "A quorate node may use this directory as its archive_dir.\n")
	return errors.Join(err, marker.Sync(), marker.Close(), disk.SyncDirectory(fileSystem, root))
}

// CheckRoot returns an error unless root has the marker, or an archive file of the group of rosters.
func CheckRoot(fileSystem disk.FS, root string, rosters *evidence.RosterFile) error {
	names, err := fileSystem.List(root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.Contains(names, MarkerName) {
		return nil
	} else if isFound, _ := hasGroupFile(fileSystem, root, rosters); isFound { // An unreadable directory shows no file.
		return nil
	}
	return fmt.Errorf("%s has neither the file %s nor an archive file of this group: "+
		"mount or restore it, or run `quorate archive init` for a new one", root, MarkerName)
}

// hasGroupFile reports whether a Directory in root has an archive file of the group of rosters. If not, it returns the first failed access.
func hasGroupFile(fileSystem disk.FS, root string, rosters *evidence.RosterFile) (bool, error) {
	return hasMatchingFile(fileSystem, root, rosters.IsArchiveOfGroup, NamePrefix+"*", "[0-9]*", "*.export")
}

// hasMatchingFile applies isMatchingFile to the paths below path whose elements match patterns.
func hasMatchingFile(fileSystem disk.FS, path string, isMatchingFile func(io.Reader) bool, patterns ...string) (bool, error) {
	if len(patterns) == 0 {
		input, err := fileSystem.Open(path)
		if err != nil {
			return false, ignoreAbsence(err)
		}
		defer input.Close()
		return isMatchingFile(input), nil
	}
	names, failure := fileSystem.List(path)
	failure = ignoreAbsence(failure)
	for _, name := range names {
		if isMatch, _ := filepath.Match(patterns[0], name); isMatch { // The patterns are valid.
			isFound, err := hasMatchingFile(fileSystem, filepath.Join(path, name), isMatchingFile, patterns[1:]...)
			if failure = cmp.Or(failure, err); isFound {
				return true, nil
			}
		}
	}
	return false, failure
}

// CheckMount returns an error if the directory is missing, and its parent fails CheckRoot.
func (d *Directory) CheckMount() error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return CheckRoot(d.fs, filepath.Dir(d.path), d.rosters)
}

// Create durably creates the directory if it is missing and its parent passes CheckRoot.
func (d *Directory) Create() error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := CheckRoot(d.fs, filepath.Dir(d.path), d.rosters); err != nil {
		return err
	}
	d.hasRosters.Store(false)
	return disk.CreateDirectory(d.fs, d.path)
}

package periodfile

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// maxNestingDepth bounds the search of CheckNestedArchive. A tar file of /mnt/archive/quorate adds three levels.
const maxNestingDepth = 4

// searchedNamePattern omits the snapshots of a file server, such as .snapshot, ~snapshot and #snapshot, which nobody can move.
var searchedNamePattern = regexp.MustCompile(`^[\pL\pN]`)

// CheckNestedArchive returns an ErrMissing if a backup of the archive was copied into a subdirectory of d's parent.
// No import reads those files, so a restored group would declare their bulletins lost. It omits a bucket, which may permit no move.
func (d *Directory) CheckNestedArchive() error {
	if _, isBucket := d.fs.(disk.WriteOnceFS); isBucket {
		return nil
	}
	return d.checkSubdirectories(filepath.Dir(d.path), maxNestingDepth)
}

func (d *Directory) checkSubdirectories(parent string, remainingDepth int) error {
	if remainingDepth == 0 {
		return nil
	}
	names, _ := d.fs.List(parent) // A regular file or an unreadable directory, such as lost+found, shows no archive.
	for _, name := range names {
		path := filepath.Join(parent, name)
		if !searchedNamePattern.MatchString(name) || strings.HasPrefix(name, NamePrefix) || name == "checkpoints" {
			continue
		} else if hasGroupFile(d.fs, path, d.rosters) {
			return fmt.Errorf("%s has another archive of this group: if that is the backup, move its contents into %s, "+
				"and otherwise move it out%.0w", path, filepath.Dir(d.path), ErrMissing)
		} else if err := d.checkSubdirectories(path, remainingDepth-1); err != nil {
			return err
		}
	}
	return nil
}

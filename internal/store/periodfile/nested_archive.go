package periodfile

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// CheckNestedArchive searches breadth first. It reads the first fullSearchDepth levels of a file system completely: a tar file of
// /mnt/archive/quorate adds three. Below those, and in a bucket, it ends after maxSearchedPathCount paths.
const (
	fullSearchDepth      = 4
	maxSearchedPathCount = 256
)

// searchedNamePattern omits the snapshots of a file server, such as .snapshot, ~snapshot and #snapshot, which nobody can move.
var searchedNamePattern = regexp.MustCompile(`^[\pL\pN]`)

var omittedNames = []string{MarkerName, "checkpoints", "lost+found"}

// CheckNestedArchive returns an ErrMissing if a subdirectory of d's parent has a backup of the archive, or is unreadable.
// No import reads those files, so a restored group would declare their bulletins lost. A tombstone hides a subdirectory.
func (d *Directory) CheckNestedArchive() error {
	root := filepath.Dir(d.path)
	paths, err := d.listSearchedPaths(root)
	if err != nil {
		return err
	}
	_, isBucket := d.fs.(disk.WriteOnceFS)
	for depth, pathCount := 1, 0; len(paths) > 0; depth++ {
		var nextPaths []string
		for _, path := range paths {
			if pathCount++; pathCount > maxSearchedPathCount && (isBucket || depth > fullSearchDepth) {
				return nil
			}
			children, err := d.searchSubdirectory(path)
			if errors.Is(err, disk.ErrUnavailable) { // A policy can deny one prefix permanently.
				return fmt.Errorf("%w; if only %s fails and has no backup, create the empty file %s", err, path, path+disk.SupersededSuffix)
			} else if err != nil {
				return fmt.Errorf("%w: if %s has a backup, first copy its epoch-* directories into %s; "+
					"to continue, create the empty file %s%.0w", err, path, root, path+disk.SupersededSuffix, ErrMissing)
			}
			nextPaths = append(nextPaths, children...)
		}
		paths = nextPaths
	}
	return nil
}

// searchSubdirectory fails if path has an archive or is unreadable. Otherwise it returns the paths of the next level.
func (d *Directory) searchSubdirectory(path string) (children []string, _ error) {
	if _, err := d.fs.Stat(path + disk.SupersededSuffix); err == nil {
		return nil, nil
	} else if info, err := d.fs.Stat(path); errors.Is(err, syscall.ELOOP) || err == nil && !info.IsDir() {
		return nil, nil
	} else if err != nil {
		return nil, ignoreAbsence(err)
	} else if isFound, err := hasGroupFile(d.fs, path, d.rosters); isFound {
		return nil, errors.New("a subdirectory has another archive of this group")
	} else if strings.HasPrefix(filepath.Base(path), NamePrefix) { // ListInventory reports an unreadable Directory.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return d.listSearchedPaths(path)
}

// listSearchedPaths includes the Directories of d's epoch, since a copy onto an existing one is nested in it.
func (d *Directory) listSearchedPaths(parent string) (paths []string, _ error) {
	names, err := d.fs.List(parent)
	slices.Sort(names)
	for _, name := range names {
		isOfOtherEpoch := strings.HasPrefix(name, NamePrefix) && !strings.HasPrefix(name, fmt.Sprint(NamePrefix, d.roster.Epoch, "-"))
		if searchedNamePattern.MatchString(name) && !isOfOtherEpoch && !slices.Contains(omittedNames, name) {
			paths = append(paths, filepath.Join(parent, name))
		}
	}
	return paths, ignoreAbsence(err)
}

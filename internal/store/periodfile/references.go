package periodfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// A reference is an empty file NAME@DIRECTORY. It stands for the file NAME of the same group in a sibling directory, which an
// earlier store of the epoch has written. Nothing is written there: a repair or a revision supersedes the reference.
const referenceSeparator = "@"

// IsReference reports whether the content of f is in a sibling directory.
func (f File) IsReference() bool { return strings.Contains(f.Name, referenceSeparator) }

const (
	// OlderSuffix follows the name of a store's directory in that of its skipped links.
	OlderSuffix = "-older"
	// OwnSuffix follows OlderSuffix if the files have one member's links only. Their ordinals do not count the other links.
	OwnSuffix = "-own"
)

// IsOwnReference reports whether the content of f is in a sibling directory with OwnSuffix.
func (f File) IsOwnReference() bool { return strings.HasSuffix(f.Name, OwnSuffix) }

// IsOfSameStore reports whether the content of file is in d, or in a directory of the links that the store of d has skipped.
func (d *Directory) IsOfSameStore(file File) bool {
	return !file.IsReference() || strings.Contains(file.Name, referenceSeparator+filepath.Base(d.path)+OlderSuffix)
}

// getFilePath returns the path that has the content of file.
func (d *Directory) getFilePath(file File) string {
	if name, siblingName, isReference := strings.Cut(file.Name, referenceSeparator); isReference {
		return d.openSibling(siblingName).getGroupPath(file.First, name)
	}
	return d.getGroupPath(file.First, file.Name)
}

func (d *Directory) openSibling(name string) *Directory {
	return NewDirectory(d.fs, filepath.Join(filepath.Dir(d.path), name), d.rosters, d.groupSize)
}

// removeDanglingReferences returns files, which are of one group, without the references whose files do not exist.
func (d *Directory) removeDanglingReferences(files []File) (_ []File, failure error) {
	listings := map[string][]string{}
	return slices.DeleteFunc(files, func(file File) bool {
		name, siblingName, isReference := strings.Cut(file.Name, referenceSeparator)
		if _, isListed := listings[siblingName]; isReference && !isListed {
			names, err := d.fs.List(d.openSibling(siblingName).getGroupPath(file.First))
			if listings[siblingName] = names; !errors.Is(err, fs.ErrNotExist) {
				failure = cmp.Or(failure, err)
			}
		}
		return isReference && !slices.Contains(listings[siblingName], name)
	}), failure
}

// ListSiblingFiles returns references to the files of the epoch's other directories that start at first or later: of each
// directory, those of its lowest group that has one. They are in ascending order, the latest revision first.
func (d *Directory) ListSiblingFiles(first uint64) (references []File, failure error) {
	names, failure := d.listEpochDirectories()
	for _, name := range names {
		if name == filepath.Base(d.path) {
			continue
		}
		files, err := d.openSibling(name).ListLaterFiles(first)
		for _, file := range files {
			references = append(references, File{Span: file.Span, Name: file.Name + referenceSeparator + name})
		}
		failure = cmp.Or(failure, err)
	}
	slices.SortFunc(references, compareFiles)
	return references, failure
}

// listEpochDirectories returns the names of the directories of all stores of the epoch.
func (d *Directory) listEpochDirectories() ([]string, error) {
	names, err := d.fs.List(filepath.Dir(d.path))
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, fmt.Sprint(NamePrefix, d.roster.Epoch, "-")) || strings.Contains(name, referenceSeparator)
	}), ignoreAbsence(err)
}

// listGroups returns the first ordinal of each group that has a subdirectory, in ascending order.
func (d *Directory) listGroups() (firstOrdinals []uint64, _ error) {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if group, err := strconv.ParseUint(name, 10, 64); err == nil {
			firstOrdinals = append(firstOrdinals, group*d.groupSize)
		}
	}
	slices.Sort(firstOrdinals)
	return firstOrdinals, ignoreAbsence(err)
}

// ListLaterFiles returns the files with links that start at first or later, of the lowest group that has one. It omits references.
// It continues after an unreadable directory, and returns that error beside the files.
func (d *Directory) ListLaterFiles(first uint64) (_ []File, failure error) {
	groups, failure := d.listGroups()
	for _, groupFirst := range groups {
		if d.ComputeGroupEnd(groupFirst) <= first {
			continue
		}
		files, err := d.listFiles(groupFirst)
		failure = cmp.Or(failure, ignoreAbsence(err))
		if files = slices.DeleteFunc(files, func(file File) bool {
			return file.First < max(first, groupFirst) || file.End > d.ComputeGroupEnd(groupFirst) || file.IsLoss() || file.IsReference()
		}); len(files) > 0 {
			return files, failure
		}
	}
	return nil, failure
}

// ignoreAbsence returns the error of a listing, or nil if that shows that the path is no directory.
func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// AddReference durably makes file a file of d, if it is a result of ListSiblingFiles.
func (d *Directory) AddReference(file File) error {
	if !file.IsReference() {
		return nil
	} else if err := disk.CreateDirectory(d.fs, d.getGroupPath(file.First)); err != nil {
		return err
	}
	created, err := d.fs.Create(d.getGroupPath(file.First, file.Name))
	if err != nil {
		return err
	}
	return errors.Join(created.Close(), disk.SyncDirectory(d.fs, d.getGroupPath(file.First)))
}

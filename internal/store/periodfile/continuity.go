package periodfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// These show that a file is missing: an index, a reference or an incomplete file with its name, a later file, since a store leaves
// no gap, and the manifest of the store that has written it.

// locatedSpan is ordinals of directory. It has a Name if it is one file.
type locatedSpan struct {
	File
	directory *Directory
}

// Inventory is a listing of directories of one epoch whose ordinals count the same links.
type Inventory struct {
	// present has the files, in ascending order. absent has the indexes and references whose ordinals no one file beside them has.
	present, absent []locatedSpan
	// extents has, for each directory, the ordinals for which its store has written files.
	extents []locatedSpan
}

// ListInventory lists the epoch's directories with OwnSuffix if isOwn, and otherwise the others.
func (d *Directory) ListInventory(isOwn bool) (*Inventory, error) {
	names, err := d.listEpochDirectories()
	inventory := &Inventory{}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, OwnSuffix) != isOwn || err != nil {
			continue
		}
		var isUndone bool
		if isUndone, err = d.hasOtherRoster(name); !isUndone && err == nil {
			err = inventory.addDirectory(d.openSibling(name), slices.Contains(names, name+OlderSuffix+OwnSuffix))
		}
	}
	slices.SortFunc(inventory.present, compareSpans)
	return inventory, err
}

// hasOtherRoster reports whether the sibling with name is known to be of another epoch with the same number, which a restore has undone.
func (d *Directory) hasOtherRoster(name string) (bool, error) {
	if d.roster.Epoch == 1 || name == filepath.Base(d.path) {
		return false, nil
	}
	found, err := NewDirectory(d.fs, d.openSibling(name).path, d.rosters.FindEpoch(1), d.groupSize).readLaterEpoch()
	if errors.Is(err, ErrMissing) { // Its files may be of d's epoch.
		return false, nil
	}
	return found.Rosters != nil && found.Rosters.Roster.GetDigest() != d.roster.GetDigest(), err
}

func compareSpans(left, right locatedSpan) int { return cmp.Compare(left.First, right.First) }

// addDirectory starts the extent of directory at its first named file if its store omitsSkippedLinks, and otherwise at 0.
func (i *Inventory) addDirectory(directory *Directory, omitsSkippedLinks bool) error {
	groups, err := directory.listGroups()
	var named []File
	for _, groupFirst := range groups {
		namedFiles, nameError := directory.listNamedFiles(groupFirst) // An index is written after its file, so it is listed first.
		files, listError := directory.listFiles(groupFirst)
		for _, file := range files {
			i.present = append(i.present, locatedSpan{file, directory})
		}
		slices.SortFunc(namedFiles, compareFiles)
		for _, file := range namedFiles {
			if !slices.ContainsFunc(files, func(other File) bool { return other.ContainsSpan(file.Span) }) {
				i.absent = append(i.absent, locatedSpan{file, directory})
			}
		}
		named = append(named, namedFiles...)
		err = errors.Join(err, nameError, ignoreAbsence(listError))
	}
	if len(named) == 0 {
		return err
	}
	extent := locatedSpan{directory: directory}
	if omitsSkippedLinks {
		extent.First = named[0].First
	}
	for _, file := range named {
		extent.End = max(extent.End, file.End)
	}
	i.extents = append(i.extents, extent)
	return err
}

// listNamedFiles returns the files that ordinal's group has, refers to, or has an index of, in any order and with duplicates.
func (d *Directory) listNamedFiles(ordinal uint64) ([]File, error) {
	indexNames, indexError := d.fs.List(d.getGroupPath(ordinal, indexDirectoryName))
	names, err := d.fs.List(d.getGroupPath(ordinal))
	for _, indexName := range indexNames {
		// Any read of a sibling's file leaves the index of a reference.
		if name, isIndex := strings.CutSuffix(indexName, indexExtension); isIndex && !strings.Contains(name, referenceSeparator) {
			names = append(names, name)
		}
	}
	return parseFileNames(names), errors.Join(ignoreAbsence(indexError), ignoreAbsence(err))
}

// AddWrittenSpan adds ordinals for which the store of directory is known to have written files.
func (i *Inventory) AddWrittenSpan(directory *Directory, span Span) {
	i.extents = append(i.extents, locatedSpan{File{Span: span}, directory})
}

// OmitSkippedLinks expects no ordinal below skippedCount from the store whose skipped links older is for.
func (i *Inventory) OmitSkippedLinks(older *Directory, skippedCount uint64) {
	for index, extent := range i.extents {
		if extent.directory.path+OlderSuffix == strings.TrimSuffix(older.path, OwnSuffix) {
			i.extents[index].First = max(extent.First, skippedCount)
		}
	}
}

// CheckContinuity returns an ErrMissing that names a gap in span for which a store has written a file,
// and which no directory fills with a file or an empty replacement.
func (i *Inventory) CheckContinuity(span Span) error {
	if err := i.checkCoverage(i.extents, span); err != nil {
		return err
	}
	return i.CheckNamedFiles(span)
}

// CheckNamedFiles is CheckContinuity for ordinals that a store may have passed without a file.
func (i *Inventory) CheckNamedFiles(span Span) error {
	for _, absent := range i.absent {
		if err := i.checkAbsentFile(absent, span); err != nil {
			return err
		}
	}
	for _, file := range i.present {
		if !file.OverlapsSpan(span) {
			continue
		} else if isIncomplete, err := file.directory.isIncomplete(file.File); err != nil {
			return fmt.Errorf("%s: %w", file.directory.DescribeFile(file.File), err)
		} else if !isIncomplete {
			continue
		} else if err := i.checkAbsentFile(file, span); err != nil {
			return fmt.Errorf("%w, and %s is incomplete", err, file.directory.DescribeFile(file.File))
		}
	}
	return nil
}

// checkAbsentFile returns an ErrMissing unless other files stand for the ordinals of absent that are in span.
func (i *Inventory) checkAbsentFile(absent locatedSpan, span Span) error {
	if !absent.OverlapsSpan(span) {
		return nil
	}
	substitutes := &Inventory{}
	for _, other := range i.present {
		if !other.OverlapsSpan(absent.Span) {
			continue
		} else if err := other.checkSubstitute(absent); err == nil {
			substitutes.present = append(substitutes.present, other)
		} else if !errors.Is(err, ErrInvalid) {
			return fmt.Errorf("%s: %w", other.directory.DescribeFile(other.File), err)
		}
	}
	return substitutes.checkCoverage([]locatedSpan{absent}, span)
}

// checkSubstitute verifies a file of another directory than absent, unless it is empty. The absent file may be its repair.
func (s locatedSpan) checkSubstitute(absent locatedSpan) error {
	if isIncomplete, err := s.directory.isIncomplete(s.File); isIncomplete {
		return ErrInvalid
	} else if err != nil || s.directory == absent.directory {
		return err
	} else if size, err := s.directory.MeasureFile(s.File); err != nil || size == 0 {
		return err
	}
	return s.directory.VerifyFile(context.Background(), s.File)
}

func (i *Inventory) checkCoverage(expected []locatedSpan, span Span) error {
	for _, gap := range i.listGaps(span) {
		for _, written := range expected {
			missing := Span{First: max(gap.First, written.First), End: min(gap.End, written.End)}
			if err := written.directory.checkAbandoned(missing); err != nil {
				return err
			}
		}
	}
	return nil
}

// listGaps returns the ordinals of span that no present file has.
func (i *Inventory) listGaps(span Span) (gaps []Span) {
	for _, file := range i.present {
		if end := min(file.First, span.End); span.First < end {
			gaps = append(gaps, Span{First: span.First, End: end})
		}
		span.First = max(span.First, file.End)
	}
	return append(gaps, span)
}

// checkAbandoned returns an ErrMissing for the first ordinals of span, which has no listed file, that no operator has given up.
func (d *Directory) checkAbandoned(span Span) error {
	for span.First < span.End {
		abandoned, err := d.findAbandonedFile(span.First)
		if abandoned.Name == "" {
			span.End = min(span.End, d.ComputeGroupEnd(span.First))
			return fmt.Errorf("%s: %w", d.DescribeFile(File{Span: span}), cmp.Or(err, ErrMissing))
		}
		span.First = abandoned.End
	}
	return nil
}

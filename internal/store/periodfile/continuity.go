package periodfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Two things show that a file is missing: an index or a reference with its name, and a later file, since a store leaves no gap.

// locatedSpan is ordinals of directory.
type locatedSpan struct {
	Span
	directory *Directory
}

// Inventory is a listing of directories of one epoch whose ordinals count the same links.
type Inventory struct {
	// present has the spans of the files, in ascending order, and named those of the indexes and references too.
	present, named []locatedSpan
	// extents has, for each directory, the ordinals for which its store has written files.
	extents []locatedSpan
}

// ListInventory lists the epoch's directories with OwnSuffix if isOwn, and otherwise the others.
func (d *Directory) ListInventory(isOwn bool) (*Inventory, error) {
	names, err := d.listEpochDirectories()
	inventory := &Inventory{}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, OwnSuffix) == isOwn && err == nil {
			err = inventory.addDirectory(d.openSibling(name), slices.Contains(names, name+OlderSuffix+OwnSuffix))
		}
	}
	slices.SortFunc(inventory.present, compareSpans)
	return inventory, err
}

func compareSpans(left, right locatedSpan) int { return cmp.Compare(left.First, right.First) }

// addDirectory starts the extent of directory at its first named file if its store omitsSkippedLinks, and otherwise at 0.
func (i *Inventory) addDirectory(directory *Directory, omitsSkippedLinks bool) error {
	groups, err := directory.listGroups()
	var named []locatedSpan
	for _, groupFirst := range groups {
		namedFiles, nameError := directory.listNamedFiles(groupFirst) // An index is written after its file, so it is listed first.
		files, listError := directory.listFiles(groupFirst)
		for _, file := range files {
			i.present = append(i.present, locatedSpan{file.Span, directory})
		}
		for _, file := range namedFiles {
			named = append(named, locatedSpan{file.Span, directory})
		}
		err = errors.Join(err, nameError, ignoreAbsence(listError))
	}
	if len(named) == 0 {
		return err
	}
	slices.SortFunc(named, compareSpans)
	extent := locatedSpan{directory: directory}
	if omitsSkippedLinks {
		extent.First = named[0].First
	}
	for _, file := range named {
		extent.End = max(extent.End, file.End)
	}
	i.named, i.extents = append(i.named, named...), append(i.extents, extent)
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

// CheckContinuity returns an ErrMissing that names a gap in span for which a store has written a file,
// and which no directory fills with a file or an empty replacement.
func (i *Inventory) CheckContinuity(span Span) error { return i.checkCoverage(i.extents, span) }

// CheckNamedFiles is CheckContinuity for ordinals that a store may have passed without a file.
func (i *Inventory) CheckNamedFiles(span Span) error { return i.checkCoverage(i.named, span) }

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

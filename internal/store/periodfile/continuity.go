package periodfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A store writes its files without a gap, so the names show that a file below the last one is missing.

// locatedSpan is the ordinals of a file of directory.
type locatedSpan struct {
	Span
	directory *Directory
}

// CheckContinuity returns an ErrMissing that names the first gap in span which precedes a file,
// and which no directory of the epoch fills with a file or an empty replacement.
func (d *Directory) CheckContinuity(span Span) error {
	spans, err := d.listEpochSpans(span.First)
	for index := 0; index < len(spans) && span.First < span.End && err == nil; {
		next := spans[index]
		if next.First <= span.First {
			span.First, index = max(span.First, next.End), index+1
			continue
		}
		gap := File{Span: Span{First: span.First, End: min(next.First, d.ComputeGroupEnd(span.First))}}
		var abandoned File
		if abandoned, err = next.directory.findAbandonedFile(gap.First); abandoned.Name == "" {
			return fmt.Errorf("%s: %w", next.directory.DescribeFile(gap), cmp.Or(err, ErrMissing))
		}
		span.First = abandoned.End
	}
	return err
}

// listEpochSpans returns the spans of the files of all directories of the epoch from the group of first on, in ascending order.
// The first span of a store that has omitted its skipped links starts at 0, since no file has those.
func (d *Directory) listEpochSpans(first uint64) (spans []locatedSpan, _ error) {
	names, err := d.listEpochDirectories()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, OwnSuffix) {
			continue
		}
		directory, firstIndex := d.openSibling(name), len(spans)
		groups, err := directory.listGroups()
		for _, groupFirst := range groups {
			if d.ComputeGroupEnd(groupFirst) <= first {
				continue
			}
			files, listError := directory.listFiles(groupFirst)
			for _, file := range files {
				spans = append(spans, locatedSpan{file.Span, directory})
			}
			err = errors.Join(err, ignoreAbsence(listError))
		}
		if err != nil {
			return nil, err
		}
		hasOwnStore := slices.Contains(names, name+OlderSuffix+OwnSuffix)
		if hasOwnStore && firstIndex < len(spans) && d.ComputeGroupEnd(groups[0]) > first {
			spans[firstIndex].First = 0
		}
	}
	slices.SortFunc(spans, func(left, right locatedSpan) int { return cmp.Compare(left.First, right.First) })
	return spans, nil
}

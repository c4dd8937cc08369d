// Package periodfile keeps a store's links of closed periods in another directory, as exports that `quorate verify` checks.
//
// A file holds the links of a span of ordinals, in order, and then those that lead to each sender's next certificate:
//
//	GROUP/TIME-ID_FIRST-END.export     GROUP is FIRST / the group size, and TIME is the first link's stamp
//	GROUP/TIME-ID.rN_FIRST-END.export  revision N of that file or of a part of it, with earlier release times
//	GROUP/ID_FIRST-END.lost            an empty file for links that a recovery has declared lost
//	GROUP/NAME@DIRECTORY               a reference to a file of an earlier store
//	GROUP/.index/NAME.idx              a cache of the offsets of that file's segments, and the record that it exists
//	ROSTERS                            the rosters of a later epoch than the first
//	ROSTERS.rN                         their next copy on a disk.WriteOnceFS, after a tombstone of the previous one
//	superseded/NAME.ID                 files that were damaged or duplicates, lacked release times, or are of a discarded delivery order
//
// On a disk.WriteOnceFS, such a file stays in its group, and a tombstone hides it.
//
// ID is a write ID: see generateWriteID. The files of earlier releases have none.
package periodfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

const indexDirectoryName, supersededDirectoryName = ".index", "superseded"

// Span is the ordinals from First up to End.
type Span struct {
	First, End uint64
}

// Contains reports whether ordinal is in s.
func (s Span) Contains(ordinal uint64) bool { return s.First <= ordinal && ordinal < s.End }

// ContainsSpan reports whether each ordinal of other is in s.
func (s Span) ContainsSpan(other Span) bool { return s.First <= other.First && other.End <= s.End }

// OverlapsSpan reports whether s and other share an ordinal.
func (s Span) OverlapsSpan(other Span) bool { return max(s.First, other.First) < min(s.End, other.End) }

const exportExtension, lossExtension, indexExtension = ".export", ".lost", ".idx"

func (s Span) formatNumbers() string { return fmt.Sprintf("%012d-%012d", s.First, s.End) }

// File is a file of a Directory or, if it has no Name, a gap between two.
type File struct {
	Span
	Name string
}

// IsLoss reports whether f stands for links that are declared lost, and has none.
func (f File) IsLoss() bool { return strings.HasSuffix(f.Name, lossExtension) }

// revisionSeparator is between the time and a positive revision in a name.
const revisionSeparator = ".r"

var writeIDPattern = regexp.MustCompile(`Z-[0-9a-f]+`)

// GetNameWithoutWriteID returns the part of the name that a repair of the whole file keeps.
func (f File) GetNameWithoutWriteID() string { return writeIDPattern.ReplaceAllString(f.Name, "Z") }

// GetRevision returns how often the file has been written again with earlier release times.
func (f File) GetRevision() uint64 {
	prefix, _, _ := strings.Cut(f.Name, "_")
	_, digits, _ := strings.Cut(prefix, revisionSeparator)
	revision, _ := strconv.ParseUint(digits, 10, 32) // It is 0 without digits.
	return revision
}

// IsEarlierRevision reports whether other has the span of f or a part of it, and a higher revision.
func (f File) IsEarlierRevision(other File) bool {
	return f.ContainsSpan(other.Span) && f.GetRevision() < other.GetRevision()
}

// IsDuplicate reports whether other has the span and the revision of f. Their links or certificates may differ.
func (f File) IsDuplicate(other File) bool {
	return f.Span == other.Span && f.GetRevision() == other.GetRevision()
}

// Directory is the files of one store. It is safe for concurrent use,
// with one caller of Create, RecordRosters, WriteFile and SupersedeFile at a time.
type Directory struct {
	// MustKeep is nil, or reports whether neither WriteFile nor SupersedeFile may move file aside. Set it before any other call.
	MustKeep func(file File) bool

	fs   disk.FS
	path string
	// rosters ends with roster.
	rosters *evidence.RosterFile
	roster  *evidence.Roster
	// groupSize bounds the ordinals of one subdirectory, so that no lookup lists more than a few hundred names.
	groupSize uint64
	// replaceMutex hides from ReadSegment the moment between a file and its replacement.
	replaceMutex sync.RWMutex
	// hasRosters is true from a successful RecordRosters until RecheckRosters, or until Create finds the directory missing.
	hasRosters atomic.Bool
}

// NewDirectory returns the directory at path. It does no I/O.
func NewDirectory(fileSystem disk.FS, path string, rosters *evidence.RosterFile, groupSize uint64) *Directory {
	return &Directory{fs: fileSystem, path: path, rosters: rosters, roster: rosters.Roster, groupSize: groupSize}
}

// GetPath returns the directory's path.
func (d *Directory) GetPath() string { return d.path }

func (d *Directory) getGroupPath(ordinal uint64, names ...string) string {
	return filepath.Join(append([]string{d.path, fmt.Sprintf("%06d", ordinal/d.groupSize)}, names...)...)
}

func (d *Directory) getIndexPath(file File) string {
	return d.getGroupPath(file.First, indexDirectoryName, file.Name+indexExtension)
}

// listFiles returns the files of ordinal's group, in ascending order and the latest revision first. It fails if the
// directory itself is missing, so that nobody fills the mount point of an absent file system.
func (d *Directory) listFiles(ordinal uint64) (files []File, err error) {
	names, err := d.fs.List(d.getGroupPath(ordinal))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = d.fs.Stat(d.path); errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("directory %s is missing: mount or restore it, or run `quorate archive init` to refill it from the peers%.0w",
				d.path, ErrMissing)
		}
	}
	files, referenceError := d.removeDanglingReferences(parseFileNames(names))
	slices.SortFunc(files, compareFiles)
	return files, cmp.Or(err, referenceError)
}

// parseFileNames omits the names that are not those of a File.
func parseFileNames(names []string) (files []File) {
	for _, name := range names {
		file := File{Name: name}
		ownName, _, _ := strings.Cut(name, referenceSeparator)
		_, numbers, _ := strings.Cut(ownName, "_")
		_, _ = fmt.Sscanf(numbers, "%d-%d", &file.First, &file.End) // The comparison rejects other names.
		if file.First < file.End && (numbers == file.formatNumbers()+exportExtension || numbers == file.formatNumbers()+lossExtension) {
			files = append(files, file)
		}
	}
	return files
}

func compareFiles(first, second File) int {
	return cmp.Or(
		cmp.Compare(first.First, second.First), cmp.Compare(second.GetRevision(), first.GetRevision()),
		cmp.Compare(first.Name, second.Name),
	)
}

// FindFile returns the file that has ordinal, or the gap around it within its group.
func (d *Directory) FindFile(ordinal uint64) (File, error) {
	files, err := d.listFiles(ordinal)
	file := d.selectFile(files, ordinal)
	if file.Name != "" {
		return file, nil
	}
	return file, err
}

// selectFile is FindFile for the result of listFiles.
func (d *Directory) selectFile(files []File, ordinal uint64) File {
	gap := File{Span: Span{First: ordinal - ordinal%d.groupSize, End: d.ComputeGroupEnd(ordinal)}}
	for _, file := range files {
		switch {
		case file.Contains(ordinal):
			return file
		case file.End <= ordinal:
			gap.First = max(gap.First, file.End)
		default:
			gap.End = min(gap.End, file.First)
		}
	}
	return gap
}

// FindMissing returns the first ordinal of span, which lies in one group, that no file has, or else span.End.
func (d *Directory) FindMissing(span Span) (uint64, error) {
	files, err := d.listFiles(span.First)
	for _, file := range files {
		if file.Contains(span.First) {
			span.First = file.End
		}
	}
	return min(span.First, span.End), err
}

// ListFilesInSpan returns the files that have an ordinal of span, which lies in one group, in ascending order.
func (d *Directory) ListFilesInSpan(span Span) ([]File, error) {
	files, err := d.listFiles(span.First)
	return slices.DeleteFunc(files, func(file File) bool { return !file.OverlapsSpan(span) }), err
}

// FindCandidates returns each file that has ordinal, or else the gap around it.
func (d *Directory) FindCandidates(ordinal uint64) ([]File, error) {
	files, err := d.ListFilesInSpan(Span{First: ordinal, End: ordinal + 1})
	if err != nil || len(files) > 0 {
		return files, err
	}
	gap, err := d.FindFile(ordinal)
	return []File{gap}, err
}

// ListOverlapping returns the files that have an ordinal of span, which lies in one group, and share any ordinal with another file.
func (d *Directory) ListOverlapping(span Span) (overlapping []File, err error) {
	files, err := d.listFiles(span.First)
	previousEnd := uint64(0)
	for index, file := range files {
		if file.OverlapsSpan(span) && (file.First < previousEnd || index+1 < len(files) && files[index+1].First < file.End) {
			overlapping = append(overlapping, file)
		}
		previousEnd = max(previousEnd, file.End)
	}
	return overlapping, err
}

// ComputeGroupEnd returns the greatest End of a file that has ordinal.
func (d *Directory) ComputeGroupEnd(ordinal uint64) uint64 {
	return ordinal - ordinal%d.groupSize + d.groupSize
}

// DescribeFile names file in an error message. The name for a gap is a pattern, and is also valid for a file that fills the gap.
func (d *Directory) DescribeFile(file File) string {
	if file.Name == "" {
		return "archive file " + d.getGroupPath(file.First, "*_"+file.formatNumbers()+exportExtension)
	}
	return "archive file " + d.getFilePath(file)
}

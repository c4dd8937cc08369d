package timekeeper

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// The subdirectory sizesName has a file for each segment, with a number of bytes that were written to it, in decimal.
// It follows the segment's sync, so a shorter or missing segment has lost rounds.
const sizesName, sizeSuffix = "sizes", ".size"

func getSizePath(segmentPath string) string {
	directory, name := filepath.Split(segmentPath)
	return filepath.Join(directory, sizesName, strings.TrimSuffix(name, segmentSuffix)+sizeSuffix)
}

func storeSegmentSize(segmentPath string, size int64) error {
	return textfile.Store(getSizePath(segmentPath), strconv.AppendInt(nil, size, 10))
}

// readSegmentSize returns 0 if the stored size is missing or damaged.
func readSegmentSize(segmentPath string) int {
	text, _ := os.ReadFile(getSizePath(segmentPath))
	size, _ := strconv.Atoi(string(text))
	return size
}

// listWrittenSegments is listSegments with the deleted segments whose sizes are stored.
func listWrittenSegments(directory string) ([]logSegment, error) {
	segments, err := listSegments(directory)
	sizeFiles, _ := listFiles(filepath.Join(directory, sizesName), sizeSuffix) // The rounds do not depend on them.
	for _, file := range sizeFiles {
		segments = append(segments, logSegment{path: getSegmentPath(directory, file.start), start: file.start})
	}
	slices.SortStableFunc(segments, func(a, b logSegment) int { return cmp.Compare(a.start, b.start) })
	return slices.CompactFunc(segments, func(a, b logSegment) bool { return a.start == b.start }), err
}

// StoreMissingSizes stores the size of each segment in directory that has none, as those of an earlier release.
func StoreMissingSizes(ctx context.Context, directory string) error {
	segments, err := listSegments(directory)
	for index := 0; index < len(segments) && err == nil && ctx.Err() == nil; index++ {
		if path := segments[index].path; readSegmentSize(path) == 0 {
			if size := measureSegment(path); size > 0 {
				err = storeSegmentSize(path, size)
			}
		}
	}
	return err
}

// measureSegment returns the size of the segment's file, or 0 if that is unknown.
func measureSegment(path string) int64 {
	segmentMutex.RLock()
	defer segmentMutex.RUnlock()
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

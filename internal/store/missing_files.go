package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// shortSegment is a segment file that is missing, or ends before endOffset of its appendFile.
type shortSegment struct {
	name      string
	endOffset int64
}

// findShortSegments checks the segment files that hold extents of the appendFile with prefix.
func (d directory) findShortSegments(prefix string, segmentSize int64, extents ...extent) (segments []shortSegment) {
	for _, held := range extents {
		for offset := held.start; offset < held.end; offset += segmentSize {
			segment := shortSegment{name: formatFileName(prefix, uint64(offset/segmentSize)), endOffset: min(offset+segmentSize, held.end)}
			info, err := d.fs.Stat(d.getPath(segment.name))
			if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() < segment.endOffset-offset) {
				segments = append(segments, segment)
			}
		}
	}
	return segments
}

// findMissingFiles names the archive and row files that lack some of the bytes that were written to them.
func (e *environment) findMissingFiles(archive []extent, rowsSize int64) (names []string) {
	segments := e.directory.findShortSegments(archivePrefix, e.tuning.segmentSize, archive...)
	for _, segment := range append(segments, e.directory.findShortSegments(rowsPrefix, e.tuning.segmentSize, extent{end: rowsSize})...) {
		names = append(names, segment.name)
	}
	return names
}

// listFlushedExtents returns the parts of the archive that are in local files.
func (a *archive) listFlushedExtents() []extent {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.listExtents(a.tuning.segmentSize, a.records.getFlushedSize())
}

func (f *appendFile) getFlushedSize() int64 {
	size, bufferSize := f.getSizes()
	return size - int64(bufferSize)
}

// reportMissingFiles schedules a rebuild if a file is missing, since the rebuild lists the lost links for repair.
func (a *archive) reportMissingFiles() {
	if names := a.findMissingFiles(a.listFlushedExtents(), a.rows.getFlushedSize()); len(names) > 0 {
		_ = a.reportIndexDamage(fmt.Errorf("missing or truncated files: %s", strings.Join(names, ", "))) // No read waits for the error.
	}
}

// padShortSegments gives each short segment its size with a hole, so that it is reported no more.
// Call it once the index durably lists the lost links, whose repairs are appended elsewhere.
func (a *archive) padShortSegments() error {
	f := a.records
	for _, segment := range f.directory.findShortSegments(f.prefix, f.segmentSize, a.listFlushedExtents()...) {
		// A segment that was moved while it is open still has its last byte.
		var lastByte [1]byte
		if _, err := f.ReadAt(lastByte[:], segment.endOffset-1); err != nil {
			return err
		}
		if err := f.overwriteBytes(lastByte[:], segment.endOffset-1); err != nil {
			return err
		}
	}
	return nil
}

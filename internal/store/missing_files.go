package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
		for offset := held.start - held.start%segmentSize; max(offset, held.start) < held.end; offset += segmentSize {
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

// describeShortSegments returns an error that names segments, or nil if there are none.
func describeShortSegments(segments []shortSegment) error {
	if len(segments) == 0 {
		return nil
	}
	names := make([]string, len(segments))
	for index, segment := range segments {
		names[index] = segment.name
	}
	return fmt.Errorf("missing or truncated files: %s", strings.Join(names, ", "))
}

// shortFiles has the short segments of each appendFile that has any.
type shortFiles map[*appendFile][]shortSegment

func (a *archive) findShortFiles() shortFiles {
	found := shortFiles{}
	for file, extents := range map[*appendFile][]extent{a.records: a.listFlushedExtents(), a.rows: {{end: a.rows.getFlushedSize()}}} {
		if segments := a.directory.findShortSegments(file.prefix, file.segmentSize, extents...); len(segments) > 0 {
			found[file] = segments
		}
	}
	return found
}

// checkFileSizes returns an error that names the missing and truncated files, if there are any.
func (a *archive) checkFileSizes() error {
	short := a.findShortFiles()
	return describeShortSegments(slices.Concat(short[a.records], short[a.rows]))
}

// reportMissingFiles schedules a rebuild if a file is missing, since the rebuild lists the lost links for repair.
func (a *archive) reportMissingFiles() {
	if err := a.checkFileSizes(); err != nil {
		_ = a.reportIndexDamage(err) // No read waits for the error.
	}
}

// requireRebuild schedules a rebuild, which stays due across restarts from the next manifest on.
func (a *archive) requireRebuild() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasUnindexed = true
	a.requestRebuild()
}

// padShortFiles gives each short segment its size with a hole, so that appends can continue.
// The repairs of the lost links are appended elsewhere.
func padShortFiles(short shortFiles) error {
	for file, segments := range short {
		for _, segment := range segments {
			if err := file.overwriteBytes([]byte{0}, segment.endOffset-1); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckFiles returns why Commit fails, or nil. A missing or truncated file is such a failure from this call on: Recover
// then opens the files again, and has the lost links listed for repair. It makes a few system calls.
func (s *Store) CheckFiles() error {
	if older := s.older.Load(); older != nil {
		_ = older.CheckFiles() // FetchOlderLinks recovers it.
	}
	s.repairMutex.Lock() // It excludes the removal of segments that the check has listed.
	defer s.repairMutex.Unlock()
	writer, err := s.getWriter()
	if err != nil {
		return err
	}
	err = writer.performWrite("check files", func() error { return cmp.Or(s.checkManifestFiles(), writer.archive.checkFileSizes()) })
	if err == nil {
		s.saveSuspects()
	}
	return err
}

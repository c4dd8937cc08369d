package store

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// copyRevisions identifies the period files that a review has rewritten. A restored backup can have their earlier
// revisions, which differ only in their names and certificates.
type copyRevisions struct {
	// span includes each of those files.
	span periodfile.Span
	// checksum is the XOR of hashRevision over the files of span.
	checksum uint64
}

// hashRevision returns a hash of the name of file that a repair does not change, or 0 if it has no revision.
func hashRevision(file periodfile.File) uint64 {
	if file.GetRevision() == 0 {
		return 0
	}
	digest := sha256.Sum256([]byte(file.GetNameWithoutWriteID()))
	return binary.BigEndian.Uint64(digest[:])
}

// recordReview records that the review of previous has resulted in reviewed, which may be the same file.
func (c *copyRevisions) recordReview(previous periodfile.File, reviewed []periodfile.File) {
	isCounted := c.span.Contains(previous.First)
	for _, file := range reviewed {
		if file.GetRevision() == 0 {
			continue
		} else if isCounted {
			c.checksum, isCounted = c.checksum^hashRevision(previous), false
		}
		c.checksum ^= hashRevision(file)
		includeOrdinals(&c.span, file.First, file.End)
	}
}

// computeMinRevision returns the lowest revision of a file that is written from first on. A file that is restored within the
// span differs in its name from the unreviewed one of a backup.
func (c *copyRevisions) computeMinRevision(first uint64) uint64 {
	if c.span.Contains(first) {
		return 1
	}
	return 0
}

// checkRevisions has the span of the rewritten files reviewed again, if the directory has other revisions than the manifest.
// It lists them once for each archive, and again when scrubFiles asks for it. Only the reviewing goroutine calls it.
func (r *archiver) checkRevisions() error {
	a := r.writer.archive
	if a.hasCheckedRevisions.Swap(true) {
		return nil
	}
	expected, checksum := a.getProgress().revisions, uint64(0)
	for rest := expected.span; rest.First < rest.End; rest.First = r.files.ComputeGroupEnd(rest.First) {
		files, err := r.files.ListFilesInSpan(periodfile.Span{First: rest.First, End: min(rest.End, r.files.ComputeGroupEnd(rest.First))})
		if err != nil {
			a.hasCheckedRevisions.Store(false)
			return err
		}
		for index, file := range files {
			if index == 0 || file.Span != files[index-1].Span {
				checksum ^= hashRevision(file)
			}
		}
	}
	if checksum == expected.checksum {
		return nil
	}
	r.store.logger.Warn("archive files have other revisions than the manifest: reviewing their release times again",
		"first_ordinal", expected.span.First, "end_ordinal", expected.span.End)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.progress.revisions.checksum = checksum // The next checkpoint saves both changes.
	includeOrdinals(&a.progress.unreviewedCopies, expected.span.First, expected.span.End)
	return nil
}

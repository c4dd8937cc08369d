package store

import (
	"context"
	"fmt"
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// archiveScanner reads the link records of the archive in order, without any index.
type archiveScanner struct {
	*archive
	window readWindow
	offset int64
	// extents are the parts that remain to be read.
	extents []extent
}

// readWindow buffers sequential reads. It treats unreadable bytes as zeros, which fail their checksums.
type readWindow struct {
	file   io.ReaderAt
	offset int64
	data   []byte
}

// getBytes returns maxRecordSize bytes from offset, which must not decrease. They stay valid.
func (w *readWindow) getBytes(offset int64) []byte {
	if offset+maxRecordSize > w.offset+int64(len(w.data)) {
		w.offset, w.data = offset, make([]byte, 4*maxRecordSize)
		if framing.ReadPadded(w.file, w.data, offset) != nil {
			for start := 0; start < len(w.data); start += framing.BlockSize {
				if block := w.data[start : start+framing.BlockSize]; framing.ReadPadded(w.file, block, offset+int64(start)) != nil {
					clear(block)
				}
			}
		}
	}
	return w.data[offset-w.offset:][:maxRecordSize]
}

// readNext returns the next intact recordLink and its offset, or nil at the end.
func (s *archiveScanner) readNext(ctx context.Context) (*linkRecord, int64) {
	for body, offset := s.readFrame(ctx); body != nil; body, offset = s.readFrame(ctx) {
		if recordKind(body[0]) != recordLink {
			continue
		}
		if record, err := parseLinkRecord(s.roster, body, offset); err == nil {
			return record, offset
		}
	}
	return nil, 0
}

// readFrame returns the body and the offset of the next intact frame, or nil at the end.
// After damage it tries each byte offset until a frame is valid.
func (s *archiveScanner) readFrame(ctx context.Context) ([]byte, int64) {
	seed := s.seed.DeriveSeed(archiveDomain)
	for len(s.extents) > 0 && (s.offset%framing.BlockSize != 0 || ctx.Err() == nil) {
		if s.offset = max(s.offset, s.extents[0].start); s.offset >= s.extents[0].end {
			s.extents = s.extents[1:]
			continue
		}
		offset, data := s.offset, s.window.getBytes(s.offset)
		s.offset++
		kind := recordKind(data[framing.HeaderSize])
		if kind < recordDigest || kind > recordRepair || framing.ParseFrameSize(data) > maxRecordSize {
			continue
		}
		body, err := seed.ParseFrame(data, offset)
		if err != nil {
			continue
		}
		s.offset = offset + framing.HeaderSize + int64(len(body))
		return body, offset
	}
	return nil, 0
}

// survivor is what is left of one link on disk.
type survivor struct {
	ordinal uint64
	// stored is nil if the row is damaged.
	stored *row
	// record is nil if it is damaged, or of another link than stored. offset is valid otherwise.
	record *linkRecord
	offset int64
	// isUnproven is true if record may be of a discarded branch. It then supplies only the delivery order.
	isUnproven bool
}

// setRow sets stored, and drops a record of another link, which is left from a discarded delivery order.
func (s *survivor) setRow(stored *row) {
	if s.stored = stored; s.record != nil && (s.record.sender != stored.sender || s.record.height != stored.height) {
		s.record = nil
	}
}

// setRemovedLink sets record from a period file's delivery. The offset only has to show that the link is not lost.
func (s *survivor) setRemovedLink(delivery evidence.Delivery) {
	if s.record, s.offset = newLinkRecord(s.ordinal, delivery), removedOffset; s.stored != nil {
		s.offset = max(s.stored.offset, removedOffset)
	}
}

// scanSurvivors visits the ordinals from first on that covered includes, in ascending order.
func (a *archive) scanSurvivors(ctx context.Context, covered *progress, first uint64, visit func(survivor) error) error {
	scanner := archiveScanner{
		archive: a,
		window:  readWindow{file: a.records},
		extents: covered.listExtents(a.tuning.segmentSize, covered.archiveSize),
	}
	rows, proven := readWindow{file: a.rows}, ancestry{}
	record, offset := scanner.readNext(ctx)
	for ordinal := first; ordinal < covered.linkCount; ordinal++ {
		for record != nil && record.ordinal < ordinal {
			record, offset = scanner.readNext(ctx)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		found := survivor{ordinal: ordinal}
		if record != nil && record.ordinal == ordinal {
			found.record, found.offset = record, offset
		}
		if stored, err := a.parseRow(rows.getBytes(covered.locateRow(ordinal))[:rowSize], ordinal); err == nil {
			found.setRow(&stored)
		}
		if err := a.locateSurvivor(ctx, covered, &proven, &found); err != nil {
			return err
		}
		if err := visit(found); err != nil {
			return err
		}
	}
	return nil
}

// locateSurvivor sets the record of a link that is removed, or whose row points to a repair. It updates proven on demand.
func (a *archive) locateSurvivor(ctx context.Context, covered *progress, proven *ancestry, found *survivor) error {
	switch stored := found.stored; {
	case stored != nil && stored.isLost() && a.isDeclaredLost(stored):
	case a.isRemoved(found.ordinal):
		if stored == nil || stored.isLost() {
			if !proven.Contains(found.ordinal) {
				if err := a.traceAncestry(ctx, covered, proven, found.ordinal); err != nil {
					return err
				}
			}
			if delivery, isFound := a.readAncestor(proven, found.ordinal); isFound {
				found.setRemovedLink(delivery)
				return nil
			}
			found.isUnproven = true
		}
		delivery, _, err := a.readRemovedLink(found.ordinal, stored)
		if err != nil {
			return a.checkPeriodFiles(found.ordinal)
		}
		found.setRemovedLink(delivery)
	case stored != nil && !stored.isLost() && stored.offset != found.offset:
		if repaired, err := a.readStoredRecord(new([]byte), a.records, stored); err == nil {
			found.record, found.offset = repaired, stored.offset
		}
	}
	return nil
}

// checkPeriodFiles fails if the link at ordinal is removed, and its directory cannot be listed. Its file may then be intact.
func (a *archive) checkPeriodFiles(ordinal uint64) error {
	if a.periodFiles == nil || !a.isRemoved(ordinal) {
		return nil
	}
	if _, err := a.periodFiles.FindFile(ordinal); err != nil {
		return fmt.Errorf("wait for archive_dir: %w", err)
	}
	return nil
}

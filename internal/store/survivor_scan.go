package store

import (
	"context"
	"fmt"
	"io"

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
// After damage it tries each byte offset until a frame is valid.
func (s *archiveScanner) readNext(ctx context.Context) (*linkRecord, int64) {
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
		if kind != recordLink {
			continue
		}
		if record, err := parseLinkRecord(s.roster, body, offset); err == nil {
			return record, offset
		}
	}
	return nil, 0
}

// survivor is what is left of one link on disk.
type survivor struct {
	ordinal uint64
	// stored is nil if the row is damaged.
	stored *row
	// record is nil if it is damaged. offset is valid otherwise.
	record *linkRecord
	offset int64
}

// scanSurvivors visits every ordinal that covered includes, in ascending order.
func (a *archive) scanSurvivors(ctx context.Context, covered *progress, visit func(survivor) error) error {
	scanner := archiveScanner{
		archive: a,
		window:  readWindow{file: a.records},
		extents: covered.listExtents(a.tuning.segmentSize, covered.archiveSize),
	}
	rows := readWindow{file: a.rows}
	record, offset := scanner.readNext(ctx)
	for ordinal := covered.base.linkCount; ordinal < covered.linkCount; ordinal++ {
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
			found.stored = &stored
		}
		a.locateSurvivor(&found)
		if err := visit(found); err != nil {
			return err
		}
	}
	return nil
}

// locateSurvivor sets the record of a link that is removed, or whose row points to a repair.
func (a *archive) locateSurvivor(found *survivor) {
	switch stored := found.stored; {
	case a.isRemoved(found.ordinal):
		if delivery, _, err := a.readRemovedLink(found.ordinal, stored); err == nil {
			// The offset only has to show that the link is not lost.
			if found.record, found.offset = newLinkRecord(found.ordinal, delivery), 1; stored != nil {
				found.offset = max(stored.offset, 1)
			}
		}
	case stored != nil && stored.offset != found.offset:
		if repaired, err := a.readLinkRecord(a.records, stored); err == nil {
			found.record, found.offset = repaired, stored.offset
		}
	}
}

// gap is a run of one sender's links that have neither record nor row with their sequences.
type gap struct {
	// nextHeight is the lowest height that has no ordinal yet. nextHeight <= lastHeight.
	nextHeight, lastHeight uint64
	// endOrdinal is that of the sender's next link.
	endOrdinal   uint64
	lastSequence uint64
}

// findGaps returns each sender's gaps, in ascending order.
func (a *archive) findGaps(ctx context.Context, covered *progress) ([][]gap, error) {
	gaps, heights := make([][]gap, len(covered.heads)), covered.base.listHeights(len(covered.heads))
	addLink := func(sender int, height, ordinal, firstSequence uint64) {
		if height > heights[sender]+1 {
			gaps[sender] = append(gaps[sender], gap{
				nextHeight: heights[sender] + 1, lastHeight: height - 1, endOrdinal: ordinal,
				lastSequence: firstSequence - 1,
			})
		}
		heights[sender] = height
	}
	err := a.scanSurvivors(ctx, covered, func(found survivor) error {
		if found.record != nil {
			addLink(found.record.sender, found.record.height, found.ordinal, found.record.firstSequence)
		} else if found.stored != nil && !found.stored.isLost() {
			addLink(found.stored.sender, found.stored.height, found.ordinal, found.stored.firstSequence)
		}
		return nil
	})
	for sender, head := range covered.heads {
		addLink(sender, head.Height+1, covered.linkCount, head.LastSequence+1)
	}
	return gaps, err
}

// takeLostLink assigns ordinal to the next link of the gap that must close first, among those
// that heights, the senders' progress so far, have reached. It returns the link's
// row and an upper bound of its sequences. Where several gaps are open, the choice may
// differ from the true order: the history then differs too, which invalidates the affected cursors.
func takeLostLink(gaps [][]gap, heights []uint64, ordinal uint64) (row, uint64, error) {
	chosen := -1
	for sender, open := range gaps {
		if len(open) > 0 && open[0].nextHeight == heights[sender]+1 && (chosen < 0 || open[0].endOrdinal < gaps[chosen][0].endOrdinal) {
			chosen = sender
		}
	}
	if chosen < 0 {
		return row{}, 0, fmt.Errorf("ordinal %d is lost, but no sender lacks a link there", ordinal)
	}
	taken := gaps[chosen][0]
	if gaps[chosen][0].nextHeight++; taken.nextHeight == taken.lastHeight {
		gaps[chosen] = gaps[chosen][1:]
	}
	return newLostRow(ordinal, chosen, taken.nextHeight), taken.lastSequence, nil
}

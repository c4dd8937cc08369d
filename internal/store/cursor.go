package store

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Cursor is a position in this node's delivery order. It commits to the order
// before it, so a store that was restored and then delivered in another order refuses it.
type Cursor struct {
	// linkCount links are at least partly before the position.
	linkCount uint64
	// partialCount bulletins of the last of those links are before it. 0 means all.
	partialCount uint32
	// history is the hash of the order of those links.
	history uint64
	// after is the result of formatAfter for the part of StreamOptions.After that the position has not passed.
	after string
}

// provisionalStart is the only position of a store that could not write its first manifest. It is the start of every store.
var provisionalStart = Cursor{history: 1}

// AppendText appends the unpadded base64url encoding of: link count u64 | partial count u32 | history u64.
// The text of after follows it.
func (c Cursor) AppendText(buffer []byte) ([]byte, error) {
	var storage [20]byte
	fields := codec.AppendUint64(codec.AppendUint32(codec.AppendUint64(storage[:0], c.linkCount), c.partialCount), c.history)
	return append(base64.RawURLEncoding.AppendEncode(buffer, fields), c.after...), nil
}

// String returns the text form, which needs no escaping in URLs or JSON.
func (c Cursor) String() string {
	text, _ := c.AppendText(nil) // It never fails.
	return string(text)
}

// formatAfter returns ".SENDER-SEQUENCE" for each item of after, in ascending order of sender index.
func formatAfter(after map[int]uint64) string {
	var text []byte
	for _, sender := range slices.Sorted(maps.Keys(after)) {
		text = fmt.Appendf(text, ".%d-%d", sender, after[sender])
	}
	return string(text)
}

// parseCursor returns the position in text, and separately the sequences to skip.
func parseCursor(text string) (Cursor, map[int]uint64, error) {
	// The comparison below covers every parse error.
	items, after := strings.Split(text, "."), map[int]uint64{}
	for _, item := range items[1:] {
		senderText, sequenceText, _ := strings.Cut(item, "-")
		sender, _ := strconv.Atoi(senderText)
		after[sender], _ = strconv.ParseUint(sequenceText, 10, 64)
	}
	fields, _ := base64.RawURLEncoding.DecodeString(items[0])
	reader := codec.NewReader(fields)
	cursor := Cursor{linkCount: reader.ReadUint64(), partialCount: reader.ReadUint32(), history: reader.ReadUint64()}
	if cursor.String()+formatAfter(after) != text || (cursor.linkCount == 0 && cursor.partialCount != 0) {
		return Cursor{}, nil, fmt.Errorf("%w: %.64q: pass the value exactly as the node returned it", ErrCursorMalformed, text)
	}
	return cursor, after, nil
}

// getNextOrdinal returns the first link with bulletins after c.
func (c Cursor) getNextOrdinal() uint64 {
	if c.partialCount > 0 {
		return c.linkCount - 1
	}
	return c.linkCount
}

// getCursor returns the position after the first bulletinCount bulletins of r. bulletinCount >= 1, or the link has none.
func (r *row) getCursor(bulletinCount uint64) Cursor {
	cursor := Cursor{linkCount: r.ordinal + 1, history: r.history}
	if bulletinCount < r.count {
		cursor.partialCount = uint32(bulletinCount)
	}
	return cursor
}

// findCursor returns the position after the first linkCount links, which must be delivered.
func (a *archive) findCursor(linkCount uint64) (Cursor, error) {
	switch linkCount {
	case 0:
		if a.isProvisional.Load() {
			return provisionalStart, nil
		}
		return Cursor{history: a.initialHistory}, nil
	case a.progress.base.linkCount:
		return Cursor{linkCount: linkCount, history: a.getBaseHistory()}, nil
	}
	row, err := a.readRow(linkCount - 1)
	if err != nil {
		return Cursor{}, err
	}
	return row.getCursor(row.count), nil
}

// checkCursor returns ErrCursorInvalid unless the delivery order before cursor is this archive's.
func (a *archive) checkCursor(cursor Cursor) error {
	switch isAhead := cursor.linkCount > a.getLinkCount(); {
	case cursor.linkCount == 0 && cursor.history == provisionalStart.history:
		return nil
	case isAhead && a.lacksLastFrame:
		return fmt.Errorf("%w: the cursor may be in the last commit, which the node cannot sync until its disk is writable", ErrDamaged)
	case isAhead:
		return ErrCursorInvalid
	}
	expected, err := a.findCursor(cursor.linkCount)
	if err == nil && expected.history != cursor.history && cursor.linkCount > 0 && cursor.linkCount == a.progress.base.linkCount {
		var last *row // The older store's last link has a second hash for that position.
		if last, err = a.readRow(cursor.linkCount - 1); err == nil {
			expected.history = last.history
		}
	}
	if errors.Is(err, a.getAbsenceError()) || err == nil && expected.history != cursor.history {
		return ErrCursorInvalid
	}
	return err
}

// FindUndeliveredSequence returns the first sender whose sequence in the stream's position is above
// lastSequence, its last one in the store.
func (s *Stream) FindUndeliveredSequence() (sender int, sequence, lastSequence uint64, isFound bool) {
	if len(s.scan.after) == 0 {
		return 0, 0, 0, false
	}
	for sender, head := range s.store.GetHeads() {
		if sequence := s.scan.after[sender]; sequence > head.LastSequence {
			return sender, sequence, head.LastSequence, true
		}
	}
	return 0, 0, 0, false
}

package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// rowSize is the size of a row's frame. The rows are in order of ordinal, from the base on.
const rowSize = framing.HeaderSize + 54

// row locates a link in the archive, and has what filters and cursors need without reading it.
type row struct {
	// ordinal is implied by the row's offset.
	ordinal uint64
	// offset is that of the link's record, or 0 if both the record and its first row are lost.
	offset int64
	sender int
	height uint64
	// firstSequence and count are as in linkRecord.
	firstSequence, count uint64
	// interval encloses the intervals of the link's bulletins.
	interval evidence.Interval
	// history is the hash of the delivery order up to and including this link.
	history uint64
}

// newLostRow returns the row of a link of which only the identity is known. It matches every sequence and time.
func newLostRow(ordinal uint64, sender int, height uint64) row {
	return row{ordinal: ordinal, sender: sender, height: height, interval: evidence.Interval{
		Earliest: math.MinInt64, Latest: math.MaxInt64,
	}}
}

func (r *row) isLost() bool { return r.offset == 0 }

// hasSequenceAbove reports whether the link may hold a bulletin above sequence.
func (r *row) hasSequenceAbove(sequence uint64) bool {
	return (r.isLost() && sequence < math.MaxUint64) || (r.count > 0 && r.getLastSequence() > sequence)
}

func (r *row) getLastSequence() uint64 { return r.firstSequence + r.count - 1 }

// matchesDelivery reports whether delivery is the link of r, as far as r is not lost. The stamp tells it from a link
// that had the same height before the group restored its backups, since that one was certified at another time.
func (r *row) matchesDelivery(delivery evidence.Delivery) bool {
	record := newLinkRecord(r.ordinal, delivery)
	return record.sender == r.sender && record.height == r.height && (r.isLost() ||
		record.firstSequence == r.firstSequence && record.count == r.count && record.stamp.Latest == r.interval.Latest)
}

// extendHistory sets r.history from that of the previous ordinal.
func (r *row) extendHistory(previous uint64, salts historySalts) {
	previous ^= salts.findValue(r.ordinal)
	var storage [18]byte
	digest := sha256.Sum256(codec.AppendUint64(evidence.AppendMember(codec.AppendUint64(storage[:0], previous), r.sender), r.height))
	r.history = binary.BigEndian.Uint64(digest[:])
}

// appendRow appends: offset u64 | sender u16 | height u64 | first sequence u64 | count u32 | interval | history u64.
func appendRow(buffer []byte, row *row) []byte {
	buffer = codec.AppendUint64(evidence.AppendMember(codec.AppendUint64(buffer, uint64(row.offset)), row.sender), row.height)
	buffer = codec.AppendUint32(codec.AppendUint64(buffer, row.firstSequence), uint32(row.count))
	return codec.AppendUint64(evidence.AppendInterval(buffer, row.interval), row.history)
}

// parseRow reads the frame that data starts with as the row of ordinal.
func (a *archive) parseRow(data []byte, ordinal uint64) (row, error) {
	body, err := a.seed.DeriveSeed(rowsDomain).ParseFrame(data, a.progress.locateRow(ordinal))
	if err != nil {
		return row{}, err
	}
	reader := codec.NewReader(body)
	parsed := row{
		ordinal: ordinal, offset: int64(reader.ReadUint64()), sender: a.roster.ReadMember(reader), height: reader.ReadUint64(),
		firstSequence: reader.ReadUint64(), count: uint64(reader.ReadUint32()), interval: evidence.ReadInterval(reader),
		history: reader.ReadUint64(),
	}
	return parsed, reader.Finish()
}

// readRows returns the rows of the ordinals from first up to end, or reports the index as damaged.
func (a *archive) readRows(first, end uint64) ([]row, error) {
	if first < a.progress.base.linkCount { // No caller crosses the base.
		return readOlder(a, hasOrdinal(end-1), func(older *archive) ([]row, error) { return older.readRows(first, end) })
	}
	data, rows := make([]byte, (end-first)*rowSize), make([]row, end-first)
	err := framing.ReadPadded(a.rows, data, a.progress.locateRow(first))
	for index := 0; index < len(rows) && err == nil; index++ {
		if rows[index], err = a.parseRow(data[index*rowSize:], first+uint64(index)); err != nil {
			if derived, isDerived := a.damage.getDerivedRows()[first+uint64(index)]; isDerived {
				rows[index], err = derived, nil
			}
		}
	}
	if err != nil {
		return nil, a.reportIndexDamage(fmt.Errorf("rows %d to %d: %w", first, end-1, err))
	}
	return rows, nil
}

func (a *archive) readRow(ordinal uint64) (*row, error) {
	rows, err := a.readRows(ordinal, ordinal+1)
	if err != nil {
		return nil, err
	}
	return &rows[0], nil
}

// overwriteRow replaces a row that a checkpoint has written.
func (a *archive) overwriteRow(row *row) error {
	defer a.releases.discardEntries()
	frame, offset := appendRow(framing.BeginFrame(nil), row), a.progress.locateRow(row.ordinal)
	a.seed.DeriveSeed(rowsDomain).SealFrame(frame, offset)
	return a.rows.overwriteBytes(frame, offset)
}

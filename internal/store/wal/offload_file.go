package wal

import (
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// Data directories 3 to 5 can have offload files, with one log frame for each of some ready locks. An echo certificate is
// only in the first frame that needs it, and the index field of each frame is the offset of that frame.

// LinkLocation is the position of an offloaded link's frame.
type LinkLocation struct {
	FileNumber uint64
	Offset     int64
}

// ReadOffloadedLink returns the link at offset of an offload file of size bytes, or nil if it is damaged.
func ReadOffloadedLink(roster *evidence.Roster, seed framing.Seed, file io.ReaderAt, offset, size int64) (*evidence.Link, error) {
	var certificateFrame Frame
	frame, _, err := readLogFrame(seed, file, offset, size)
	if certificateOffset := int64(frame.Index); err == nil && certificateOffset != offset {
		certificateFrame, _, err = readLogFrame(seed, file, certificateOffset, size)
	}
	if err != nil {
		return nil, err
	}
	decoder := NewDecoder(roster)
	_, _ = decoder.ParseWrites(certificateFrame.Writes) // The decoder omits a link whose certificate it lacks.
	if writes, err := decoder.ParseWrites(frame.Writes); err == nil && len(writes) == 1 && len(writes[0].Links) == 1 {
		return writes[0].Links[0], nil
	}
	return nil, nil
}

// Package framing has the checksummed frames of which every file of a store consists.
package framing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// HeaderSize is the size of a frame without its body:
//
//	checksum u32 | body size u32 | body
//
// The checksum is the CRC-32C of size and body, started from the file's seed and
// the frame's offset. A frame that was written to another offset, file or
// directory therefore fails, and so does one that a sender embeds in a payload.
const HeaderSize = 8

// ReadSize is the size of the first read of a frame. Index pages and most links fit.
const ReadSize = 1152

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	// ErrChecksum reports a damaged frame.
	ErrChecksum = errors.New("checksum mismatch")
)

// Seed is the secret start value of one file's checksums.
type Seed uint32

// DeriveSeed returns the seed of the file or offset that value identifies.
func (s Seed) DeriveSeed(value uint64) Seed {
	const goldenRatio = 0x9e3779b97f4a7c15
	return Seed((value + uint64(s)<<32 + 1) * goldenRatio >> 32)
}

func (s Seed) computeChecksum(frame []byte, offset int64) uint32 {
	return crc32.Update(uint32(s.DeriveSeed(uint64(offset))), castagnoliTable, frame[4:])
}

// BeginFrame appends space for a frame header. The caller appends the body and calls SealFrame.
func BeginFrame(buffer []byte) []byte { return codec.AppendUint64(buffer, 0) }

// SealFrame fills in the header of frame, which will be stored at offset.
func (s Seed) SealFrame(frame []byte, offset int64) {
	binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)-HeaderSize))
	binary.BigEndian.PutUint32(frame, s.computeChecksum(frame, offset))
}

// ParseFrameSize returns the size, header included, that header claims.
func ParseFrameSize(header []byte) int64 {
	return HeaderSize + int64(binary.BigEndian.Uint32(header[4:]))
}

// ParseFrame returns the body, which is never empty, of the frame that data starts with.
func (s Seed) ParseFrame(data []byte, offset int64) ([]byte, error) {
	if len(data) > HeaderSize {
		size := ParseFrameSize(data)
		if size > HeaderSize && size <= int64(len(data)) && binary.BigEndian.Uint32(data) == s.computeChecksum(data[:size], offset) {
			return data[HeaderSize:size:size], nil
		}
	}
	return nil, fmt.Errorf("frame at offset %d: %w", offset, ErrChecksum)
}

// ReadFrame returns the body of the frame at offset, whose size must be at most maxSize.
func (s Seed) ReadFrame(file io.ReaderAt, offset, maxSize int64) ([]byte, error) {
	return s.ReadFrameInto(new([]byte), file, offset, maxSize)
}

// ReadFrameInto is ReadFrame with a result that aliases buffer, which it grows as needed.
func (s Seed) ReadFrameInto(buffer *[]byte, file io.ReaderAt, offset, maxSize int64) ([]byte, error) {
	*buffer = slices.Grow((*buffer)[:0], ReadSize)
	data := (*buffer)[:ReadSize]
	if err := ReadPadded(file, data, offset); err != nil {
		return nil, err
	}
	if size := ParseFrameSize(data); size > ReadSize && size <= maxSize {
		*buffer = slices.Grow(data, int(size)-ReadSize)
		data = (*buffer)[:size]
		if err := ReadPadded(file, data[ReadSize:], offset+ReadSize); err != nil {
			return nil, err
		}
	}
	return s.ParseFrame(data, offset)
}

// ReadPadded fills destination, with zeros beyond the end of file, so that a
// truncated file fails its checksums like any other damage.
func ReadPadded(file io.ReaderAt, destination []byte, offset int64) error {
	if offset < 0 {
		return fmt.Errorf("offset is %d, expected at least 0", offset)
	}
	count, err := file.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) {
		clear(destination[count:])
		return nil
	}
	return err
}

// AppendDelta appends value - base, modulo 2^64, as a signed varint.
func AppendDelta[T ~int64 | ~uint64](buffer []byte, value, base T) []byte {
	return binary.AppendVarint(buffer, int64(value-base))
}

// ApplyDelta returns base plus the delta whose unsigned varint value is encoded.
func ApplyDelta[T ~int64 | ~uint64](base T, encoded uint64) T {
	return base + T(encoded>>1^-(encoded&1))
}

// BlockSize aligns the frames of log, snapshot and manifest files, so that no write
// touches a sector of an earlier frame, and a scan can resume after a damaged one.
const BlockSize = 4096

// PadToBlock appends zeros up to a multiple of BlockSize.
func PadToBlock(data []byte) []byte {
	return append(data, make([]byte, int(RoundUp(int64(len(data)), BlockSize))-len(data))...)
}

// RoundUp returns the least multiple of unit that is at least size.
func RoundUp(size, unit int64) int64 { return (size + unit - 1) / unit * unit }

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Every file consists of frames:
//
//	checksum u32 | body size u32 | body
//
// The checksum is the CRC-32C of size and body, started from the file's seed and
// the frame's offset. A frame that was written to another offset, file or
// directory therefore fails, and so does one that a sender embeds in a payload.
const frameHeaderSize = 8

// frameReadSize is the size of the first read of a frame. Index pages and most links fit.
const frameReadSize = 1152

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errChecksum     = errors.New("checksum mismatch")
)

// checksumSeed is the secret start value of one file's checksums.
type checksumSeed uint32

// deriveSeed returns the seed of the file or offset that value identifies.
func (s checksumSeed) deriveSeed(value uint64) checksumSeed {
	const goldenRatio = 0x9e3779b97f4a7c15
	return checksumSeed((value + uint64(s)<<32 + 1) * goldenRatio >> 32)
}

func (s checksumSeed) computeChecksum(frame []byte, offset int64) uint32 {
	return crc32.Update(uint32(s.deriveSeed(uint64(offset))), castagnoliTable, frame[4:])
}

// beginFrame appends space for a frame header. The caller appends the body and calls sealFrame.
func beginFrame(buffer []byte) []byte { return codec.AppendUint64(buffer, 0) }

// sealFrame fills in the header of frame, which will be stored at offset.
func (s checksumSeed) sealFrame(frame []byte, offset int64) {
	binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)-frameHeaderSize))
	binary.BigEndian.PutUint32(frame, s.computeChecksum(frame, offset))
}

// parseFrameSize returns the size, header included, that header claims.
func parseFrameSize(header []byte) int64 {
	return frameHeaderSize + int64(binary.BigEndian.Uint32(header[4:]))
}

// parseFrame returns the body, which is never empty, of the frame that data starts with.
func (s checksumSeed) parseFrame(data []byte, offset int64) ([]byte, error) {
	if len(data) > frameHeaderSize {
		size := parseFrameSize(data)
		if size > frameHeaderSize && size <= int64(len(data)) && binary.BigEndian.Uint32(data) == s.computeChecksum(data[:size], offset) {
			return data[frameHeaderSize:size:size], nil
		}
	}
	return nil, fmt.Errorf("frame at offset %d: %w", offset, errChecksum)
}

// readFrame returns the body of the frame at offset, whose size must be at most maxSize.
func (s checksumSeed) readFrame(file io.ReaderAt, offset, maxSize int64) ([]byte, error) {
	return s.readFrameInto(new([]byte), file, offset, maxSize)
}

// readFrameInto is readFrame with a result that aliases buffer, which it grows as needed.
func (s checksumSeed) readFrameInto(buffer *[]byte, file io.ReaderAt, offset, maxSize int64) ([]byte, error) {
	*buffer = slices.Grow((*buffer)[:0], frameReadSize)
	data := (*buffer)[:frameReadSize]
	if err := readPadded(file, data, offset); err != nil {
		return nil, err
	}
	if size := parseFrameSize(data); size > frameReadSize && size <= maxSize {
		*buffer = slices.Grow(data, int(size)-frameReadSize)
		data = (*buffer)[:size]
		if err := readPadded(file, data[frameReadSize:], offset+frameReadSize); err != nil {
			return nil, err
		}
	}
	return s.parseFrame(data, offset)
}

// readPadded fills destination, with zeros beyond the end of file, so that a
// truncated file fails its checksums like any other damage.
func readPadded(file io.ReaderAt, destination []byte, offset int64) error {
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

// appendDelta appends value - base, modulo 2^64, as a signed varint.
func appendDelta[T ~int64 | ~uint64](buffer []byte, value, base T) []byte {
	return binary.AppendVarint(buffer, int64(value-base))
}

// applyDelta returns base plus the delta whose unsigned varint value is encoded.
func applyDelta[T ~int64 | ~uint64](base T, encoded uint64) T {
	return base + T(encoded>>1^-(encoded&1))
}

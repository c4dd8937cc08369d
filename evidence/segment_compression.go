package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// In an archive file of a two-phase epoch, the body of a segment's frame may be one Zstandard frame (RFC 8878) that has the segment.
// The checksum covers the stored bytes. Each segment is compressed alone, so a reader needs only its frame.

// zstdMagic starts no plain segment, in which it would be a certificate count above the limit.
var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// zstdDescriptors have Single_Segment_Flag, a content size of 1, 2 or 4 bytes, and neither a dictionary nor a checksum.
var zstdDescriptors = []byte{0x20, 0x60, 0xa0}

// getDecompressor returns a decoder that is safe for concurrent use, and writes no more than the capacity of its destination.
var getDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true)) // The options are valid.
	return decoder
})

func (r *Roster) permitsCompression(manifest *ExportManifest) bool {
	return manifest.IsArchive && r.IsTwoPhase()
}

// EnableCompression compresses each later segment that becomes smaller, if the export is an archive file of a two-phase epoch.
// The files of three-phase epochs keep the format that earlier releases verify.
func (w *ExportWriter) EnableCompression() {
	if w.roster.permitsCompression(&w.manifest) {
		w.compressor, _ = zstd.NewWriter(nil, zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false), // The options are valid.
			zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
	}
}

func (w *ExportWriter) compressSegment(segment []byte) []byte {
	if w.compressor != nil {
		if compressed := w.compressor.EncodeAll(segment, nil); len(compressed) < len(segment) {
			return compressed
		}
	}
	return segment
}

// getSegmentSize returns the size that body, the body of a frame, states for its segment, up to the limit.
func getSegmentSize(body []byte) int {
	var header zstd.Header
	if header.Decode(body) != nil {
		return len(body)
	}
	return max(len(body), int(min(header.FrameContentSize, maxExportFrameSize)))
}

// decompressSegment returns the segment that body, the body of a frame, stands for.
func (r *Roster) decompressSegment(manifest *ExportManifest, body []byte) ([]byte, error) {
	if !bytes.HasPrefix(body, zstdMagic) || !r.permitsCompression(manifest) {
		return body, nil
	}
	var header zstd.Header
	if err := header.Decode(body); err != nil {
		return nil, fmt.Errorf("compressed segment: %s", err.Error())
	} else if descriptor := body[len(zstdMagic)]; !slices.Contains(zstdDescriptors, descriptor) ||
		header.FrameContentSize > maxExportFrameSize {
		return nil, fmt.Errorf("compressed segment has the descriptor %#x and %d bytes of content, expected one of %# x and at most %d",
			descriptor, header.FrameContentSize, zstdDescriptors, maxExportFrameSize)
	} else if !isOneBlockSequence(body[header.HeaderSize:]) {
		return nil, errors.New("compressed segment does not end with its last block")
	}
	segment, err := getDecompressor().DecodeAll(body, make([]byte, 0, header.FrameContentSize))
	if err != nil { // It can be io.ErrUnexpectedEOF, which callers would take for a failed read.
		return nil, fmt.Errorf("compressed segment: %s", err.Error())
	}
	return segment, nil
}

// isOneBlockSequence reports whether the blocks of one frame fill data exactly. The decoder would accept further frames.
func isOneBlockSequence(data []byte) bool {
	const headerSize, runLengthType = 3, 1
	for isLast := false; !isLast; {
		if len(data) < headerSize {
			return false
		}
		header := int(data[0]) | int(data[1])<<8 | int(data[2])<<16
		size := header >> 3
		if header>>1&3 == runLengthType {
			size = 1
		}
		if len(data) < headerSize+size {
			return false
		}
		data, isLast = data[headerSize+size:], header&1 == 1
	}
	return len(data) == 0
}

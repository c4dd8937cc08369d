package wal

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Frame is one commit, or one part of a snapshot. Its body is:
//
//	marker u32 | generation u64 | index u64 | writes
//
// The marker is the file's seed. It lets a scan skip other blocks without a checksum.
type Frame struct {
	// Generation tells the frame from those that an earlier use of the file left.
	Generation uint64
	// Index counts commits across generations, or the parts of one snapshot.
	Index  uint64
	Writes []byte
	// IsCorrected is true if the frame needed its parity.
	IsCorrected bool
	// IsDamaged is true if only the header is readable. Writes is then nil.
	IsDamaged bool
}

// FrameHeaderSize is the size of a frame without its writes.
const FrameHeaderSize = framing.HeaderSize + 4 + 8 + 8

// logAppender writes the consecutive frames of one generation of a file.
type logAppender struct {
	seed       framing.Seed
	file       io.WriterAt
	generation uint64
	nextIndex  uint64
	offset     int64
	encoder    logEncoder
	buffer     []byte
}

// appendFrame writes one frame, without syncing.
func (a *logAppender) appendFrame(writes []durable.Write) error {
	const maxRetainedCapacity = 8 << 20
	frame := codec.AppendUint32(framing.BeginFrame(a.buffer[:0]), uint32(a.seed))
	frame, err := a.encoder.appendWrites(codec.AppendUint64(codec.AppendUint64(frame, a.generation), a.nextIndex), writes)
	if err != nil {
		return err
	}
	a.seed.SealFrame(frame, a.offset)
	frame = alignBuffer(framing.PadToBlock(appendParity(frame)))
	if _, err := a.file.WriteAt(frame, a.offset); err != nil {
		return err
	}
	a.offset += int64(len(frame))
	a.nextIndex++
	if a.buffer = frame; cap(frame) > max(maxRetainedCapacity, 4*len(frame)) {
		a.buffer = nil
	}
	return nil
}

// readLogFrame returns the frame at offset of a file of fileSize bytes, and its size with
// parity and padding. That size is 0 without a header, and one block for a damaged frame.
func readLogFrame(seed framing.Seed, file io.ReaderAt, offset, fileSize int64) (frame Frame, size int64, err error) {
	header := make([]byte, FrameHeaderSize)
	if err := framing.ReadPadded(file, header, offset); err != nil {
		return Frame{}, 0, err
	}
	frameSize, marker := framing.ParseFrameSize(header), binary.BigEndian.Uint32(header[framing.HeaderSize:])
	if marker != uint32(seed) || frameSize < FrameHeaderSize || frameSize > fileSize-offset {
		return Frame{}, 0, nil
	}
	_, totalSize := computeStripeSize(frameSize)
	data := make([]byte, totalSize)
	if err := framing.ReadPadded(file, data, offset); err != nil {
		return Frame{}, 0, err
	}
	body, err := seed.ParseFrame(data, offset)
	if err != nil {
		if body, frame.IsCorrected = correctFrame(seed, data, offset); !frame.IsCorrected {
			frame.IsDamaged, body = true, header[framing.HeaderSize:]
		}
	}
	reader := codec.NewReader(body)
	reader.ReadUint32()
	if frame.Generation, frame.Index = reader.ReadUint64(), reader.ReadUint64(); frame.IsDamaged {
		return frame, framing.BlockSize, nil
	}
	frame.Writes = reader.GetRemaining()
	return frame, framing.RoundUp(totalSize, framing.BlockSize), nil
}

// ScanFrames visits the frames of a file that have a header, of all generations, in order of offset.
func ScanFrames(seed framing.Seed, file io.ReaderAt, fileSize int64, visit func(Frame) error) error {
	for offset := int64(0); offset < fileSize; {
		frame, size, err := readLogFrame(seed, file, offset, fileSize)
		if size > 0 {
			err = visit(frame)
		}
		if err != nil {
			return err
		}
		offset += max(size, framing.BlockSize)
	}
	return nil
}

// WriteSnapshot writes the locks that a generation starts from, without syncing, and returns the number of frames.
func WriteSnapshot(file io.WriterAt, seed framing.Seed, start *Rotation) (uint64, error) {
	const partItemCount = 16 // bounds the size of the encoding buffer
	locks := start.Locks
	var parts []durable.Locks
	for links := range slices.Chunk(locks.Links, partItemCount) {
		parts = append(parts, durable.Locks{Links: links})
	}
	for certified := range slices.Chunk(locks.Certified, partItemCount) {
		parts = append(parts, durable.Locks{Certified: certified})
	}
	for equivocations := range slices.Chunk(locks.Equivocations, partItemCount) {
		parts = append(parts, durable.Locks{Equivocations: equivocations})
	}
	appender := logAppender{seed: seed, file: file, generation: start.Generation, encoder: logEncoder{pool: start.Pool}}
	for _, part := range parts {
		if err := appender.appendFrame([]durable.Write{{Locks: part}}); err != nil {
			return 0, err
		}
	}
	return uint64(len(parts)), nil
}

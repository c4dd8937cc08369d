package store

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// blockSize aligns the frames of log, snapshot and manifest files, so that no write
// touches a sector of an earlier frame, and a scan can resume after a damaged one.
const blockSize = 4096

// logFrame is one commit, or one part of a snapshot. Its body is:
//
//	marker u32 | generation u64 | index u64 | writes
//
// The marker is the file's seed. It lets a scan skip other blocks without a checksum.
type logFrame struct {
	// generation tells the frame from those that an earlier use of the file left.
	generation uint64
	// index counts commits across generations, or the parts of one snapshot.
	index  uint64
	writes []byte
	// isCorrected is true if the frame needed its parity.
	isCorrected bool
}

const logFrameHeaderSize = frameHeaderSize + 4 + 8 + 8

func padToBlock(data []byte) []byte {
	return append(data, make([]byte, int(roundUp(int64(len(data)), blockSize))-len(data))...)
}

// logAppender writes the consecutive frames of one generation of a file.
type logAppender struct {
	seed       checksumSeed
	file       io.WriterAt
	generation uint64
	nextIndex  uint64
	offset     int64
	encoder    logEncoder
	buffer     []byte
}

// appendFrame writes one frame, without syncing.
func (a *logAppender) appendFrame(writes []Write) error {
	const maxRetainedCapacity = 8 << 20
	frame := codec.AppendUint32(beginFrame(a.buffer[:0]), uint32(a.seed))
	frame = a.encoder.appendWrites(codec.AppendUint64(codec.AppendUint64(frame, a.generation), a.nextIndex), writes)
	a.seed.sealFrame(frame, a.offset)
	frame = alignBuffer(padToBlock(appendParity(frame)))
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
// parity and padding. That size is 0 if there is no valid frame.
func readLogFrame(seed checksumSeed, file io.ReaderAt, offset, fileSize int64) (frame logFrame, size int64, err error) {
	header := make([]byte, logFrameHeaderSize)
	if err := readPadded(file, header, offset); err != nil {
		return logFrame{}, 0, err
	}
	frameSize, marker := parseFrameSize(header), binary.BigEndian.Uint32(header[frameHeaderSize:])
	if marker != uint32(seed) || frameSize < logFrameHeaderSize || frameSize > fileSize-offset {
		return logFrame{}, 0, nil
	}
	_, totalSize := computeStripeSize(frameSize)
	data := make([]byte, totalSize)
	if err := readPadded(file, data, offset); err != nil {
		return logFrame{}, 0, err
	}
	body, err := seed.parseFrame(data, offset)
	if err != nil {
		if body, frame.isCorrected = seed.correctFrame(data, offset); !frame.isCorrected {
			return logFrame{}, 0, nil
		}
	}
	reader := codec.NewReader(body)
	reader.ReadUint32()
	frame.generation, frame.index, frame.writes = reader.ReadUint64(), reader.ReadUint64(), reader.GetRemaining()
	return frame, roundUp(totalSize, blockSize), nil
}

// scanLogFrames visits the valid frames of a file, of all generations, in order of offset.
func scanLogFrames(seed checksumSeed, file io.ReaderAt, fileSize int64, visit func(logFrame) error) error {
	for offset := int64(0); offset < fileSize; {
		frame, size, err := readLogFrame(seed, file, offset, fileSize)
		if size > 0 {
			err = visit(frame)
		}
		if err != nil {
			return err
		}
		offset += max(size, blockSize)
	}
	return nil
}

// writeSnapshot durably stores the locks that a generation starts from, and returns the number of frames.
func (e *environment) writeSnapshot(seed checksumSeed, start *rotation) (uint64, error) {
	const partItemCount = 16 // bounds the size of the encoding buffer
	generation, locks, encoder := start.generation, start.locks, newLogEncoder(start.offloaded.locations)
	var parts []Locks
	for openings := range slices.Chunk(locks.Openings, partItemCount*partItemCount) {
		parts = append(parts, Locks{Openings: openings})
	}
	for batches := range slices.Chunk(locks.Batches, partItemCount) {
		parts = append(parts, Locks{Batches: batches})
	}
	for links := range slices.Chunk(locks.Links, partItemCount) {
		parts = append(parts, Locks{Links: links})
	}
	for certified := range slices.Chunk(locks.Certified, partItemCount) {
		parts = append(parts, Locks{Certified: certified})
	}
	for equivocations := range slices.Chunk(locks.Equivocations, partItemCount) {
		parts = append(parts, Locks{Equivocations: equivocations})
	}
	return uint64(len(parts)), e.directory.overwriteFile(snapshotPrefix, generation%logFileCount, func(file io.WriterAt) error {
		appender := logAppender{seed: seed.deriveSeed(snapshotDomain), file: file, generation: generation, encoder: encoder}
		for _, part := range parts {
			if err := appender.appendFrame([]Write{{Locks: part}}); err != nil {
				return err
			}
		}
		return nil
	})
}

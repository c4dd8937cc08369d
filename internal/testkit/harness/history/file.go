package history

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// A history file is a list of frames, so that a killed writer loses only its last fragment:
//
//	frameMagic | size u32 | deflate(gob(History)) [size]
const (
	frameMagic      = "QHF1"
	frameHeaderSize = len(frameMagic) + 4
)

// Writer appends fragments to a history file.
type Writer struct {
	file       *os.File
	compressor *flate.Writer
}

// OpenWriter creates the file at path, or returns its history and drops a torn last frame.
func OpenWriter(path string) (*Writer, *History, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, nil, err
	}
	previous := &History{}
	validSize, err := previous.MergeFile(path)
	if err == nil {
		err = file.Truncate(validSize)
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	compressor, err := flate.NewWriter(nil, flate.BestSpeed)
	return &Writer{file: file, compressor: compressor}, previous, err
}

// Append writes fragment as one frame.
func (w *Writer) Append(fragment *History) error {
	frame := bytes.NewBuffer(binary.BigEndian.AppendUint32([]byte(frameMagic), 0))
	w.compressor.Reset(frame)
	if err := errors.Join(gob.NewEncoder(w.compressor).Encode(fragment), w.compressor.Close()); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame.Bytes()[len(frameMagic):], uint32(frame.Len()-frameHeaderSize))
	_, err := frame.WriteTo(w.file)
	return err
}

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }

// MergeFile merges the complete frames of the file at path into h, and returns their total size.
func (h *History) MergeFile(path string) (validSize int64, err error) {
	data, err := os.ReadFile(path)
	for err == nil && len(data) >= frameHeaderSize {
		if !bytes.HasPrefix(data, []byte(frameMagic)) {
			return 0, fmt.Errorf("%s is not a history file: offset %d has %q, expected %q",
				path, validSize, data[:len(frameMagic)], frameMagic)
		}
		frameSize := frameHeaderSize + int(binary.BigEndian.Uint32(data[len(frameMagic):]))
		if frameSize > len(data) {
			break
		}
		var fragment History
		if err := gob.NewDecoder(flate.NewReader(bytes.NewReader(data[frameHeaderSize:frameSize]))).Decode(&fragment); err != nil {
			return 0, fmt.Errorf("decode the frame at offset %d of %s: %w", validSize, path, err)
		}
		h.Merge(&fragment)
		data, validSize = data[frameSize:], validSize+int64(frameSize)
	}
	return validSize, err
}

// Deliveries is a list of deliveries with a compact encoding, since it is most of a history.
type Deliveries []Delivery

// GobEncode returns, for each delivery:
//
//	At minus the previous At varint | sender uvarint | sequence minus the sender's previous one varint | hash u32
func (d Deliveries) GobEncode() ([]byte, error) {
	var buffer []byte
	previousAt, previousSequences := time.Duration(0), map[uint16]uint64{}
	for _, delivery := range d {
		buffer = binary.AppendUvarint(binary.AppendVarint(buffer, int64(delivery.At-previousAt)), uint64(delivery.Sender))
		buffer = binary.AppendVarint(buffer, int64(delivery.Sequence-previousSequences[delivery.Sender]))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(delivery.RecordHash))
		previousAt, previousSequences[delivery.Sender] = delivery.At, delivery.Sequence
	}
	return buffer, nil
}

// GobDecode reads the encoding of GobEncode.
func (d *Deliveries) GobDecode(data []byte) error {
	reader := bytes.NewReader(data)
	at, sequences := time.Duration(0), map[uint16]uint64{}
	for reader.Len() > 0 {
		var hash [4]byte
		atDelta, atErr := binary.ReadVarint(reader)
		sender, senderErr := binary.ReadUvarint(reader)
		sequenceDelta, sequenceErr := binary.ReadVarint(reader)
		_, hashErr := io.ReadFull(reader, hash[:])
		if err := errors.Join(atErr, senderErr, sequenceErr, hashErr); err != nil {
			return err
		}
		at += time.Duration(atDelta)
		sequences[uint16(sender)] += uint64(sequenceDelta)
		*d = append(*d, Delivery{
			At: at, Sender: uint16(sender), Sequence: sequences[uint16(sender)], RecordHash: Hash(binary.BigEndian.Uint32(hash[:])),
		})
	}
	return nil
}

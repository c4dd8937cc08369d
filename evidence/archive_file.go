package evidence

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"sort"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// From epoch 2 on, an archive file starts with the rosters, so that the roster of any epoch verifies it:
//
//	start, with TagEpochArchive | frames whose bodies are: rosters bytes32 | 0 u32 | the export

// NewArchiveWriter is NewExportWriter for an archive file of f's epoch with ranges. The evidence in it needs
// no exporter, and a node may lack its key of an earlier epoch, so the file's signature is zero.
func (f *RosterFile) NewArchiveWriter(output io.Writer, ranges []SequenceRange) (*ExportWriter, error) {
	return f.newArchiveWriter(output, ExportManifest{Ranges: ranges, IsArchive: true})
}

// WriteCheckpointFile writes an archive file of f's epoch that has checkpoint, without its PinProof, and no link.
func (f *RosterFile) WriteCheckpointFile(output io.Writer, checkpoint *Checkpoint) error {
	period := &CheckpointPeriod{End: &Checkpoint{CheckpointStatement: checkpoint.CheckpointStatement, Signatures: checkpoint.Signatures}}
	ranges := make([]SequenceRange, len(f.Roster.Members))
	writer, err := f.newArchiveWriter(output, ExportManifest{Ranges: ranges, IsArchive: true, Period: period})
	if err != nil {
		return err
	}
	return writer.Close()
}

func (f *RosterFile) newArchiveWriter(output io.Writer, manifest ExportManifest) (*ExportWriter, error) {
	if f.Predecessor != nil {
		_, err := f.writeRosters(output, TagEpochArchive)
		if err == nil {
			_, err = output.Write(codec.AppendUint32(nil, 0))
		}
		if err != nil {
			return nil, err
		}
	}
	return f.Roster.NewExportWriter(output, manifest, zeroSigner{})
}

// readArchiveRosters reads up to the export of an archive file. It returns its rosters, which are nil in epoch 1, and their size.
func readArchiveRosters(input *bufio.Reader) (forms []RosterJSON, size int64, err error) {
	if start, _ := peekStart(input); !hasDomain(start, TagEpochArchive) {
		return nil, 0, nil
	}
	bodies, err := openFrameBodies(input)
	if err != nil {
		return nil, 0, err
	}
	forms, err = readEvidenceRosters(bodies)
	if err == nil {
		if extraSize, _ := bodies.Read(make([]byte, 1)); extraSize > 0 {
			err = errors.New("data follows them")
		}
	}
	if bodies.err != nil && !errors.Is(bodies.err, io.EOF) {
		err = bodies.err
	}
	if err != nil {
		return nil, 0, fmt.Errorf("rosters: %w", err)
	}
	return forms, bodies.frames.offset, nil
}

func (f *RosterFile) verifyEpochArchive(input *bufio.Reader, visit exportVisitor) ([]ExportPart, error) {
	_, rosterDigest := peekStart(input)
	forms, _, err := readArchiveRosters(input)
	if err != nil {
		return nil, err
	}
	epochs, err := acceptSuperseded(f.mergeEvidenceRosters(forms, rosterDigest))
	if err != nil {
		return nil, err
	}
	version := epochs.FindRoster(rosterDigest).computeDocumentVersion(nil)
	if start, _ := peekStart(input); !hasDomain(start, TagExport) || int(start[exportVersionOffset]) != version {
		return nil, fmt.Errorf("no export of version %d follows the rosters", version)
	}
	parts, err := epochs.verifyOneEpoch(input, rosterDigest, visit)
	if err == nil && !parts[0].Manifest.IsArchive {
		return nil, errNoArchive
	}
	return parts, err
}

// VerifyArchive is VerifyExport on one core, for an archive file of r's epoch. It checks only the checksums of the file's rosters.
// visit may be nil, which is faster.
func (r *Roster) VerifyArchive(input io.Reader, visit func(*ExportedBulletin) error) error {
	buffered := newExportInput(input)
	_, _, err := readArchiveRosters(buffered)
	if err == nil {
		_, err = (&epochScope{roster: r, isSerial: true}).verifyExport(buffered, visit, r.verifySignedEnd)
	}
	return err
}

var errNoArchive = errors.New("the export is not an archive file")

// ArchiveIndex locates the deliveries of an export whose manifest has IsArchive. It is immutable.
type ArchiveIndex struct {
	roster   *Roster
	manifest ExportManifest
	segments []indexedSegment
}

type indexedSegment struct {
	// frame has no body.
	frame exportFrame
	// endIndex is the number of deliveries in this segment and the earlier ones.
	endIndex int
}

func (r *Roster) readArchiveStart(input io.Reader) (*frameReader, ExportManifest, error) {
	buffered := newExportInput(input)
	_, offset, err := readArchiveRosters(buffered)
	if err != nil {
		return nil, ExportManifest{}, err
	}
	frames := &frameReader{input: buffered, checksum: r.digest, offset: offset}
	manifest, err := r.readExportStart(frames)
	if err == nil && !manifest.IsArchive {
		err = errNoArchive
	}
	return frames, manifest, err
}

// ReadArchiveManifest reads only the start of an archive file.
func (r *Roster) ReadArchiveManifest(input io.Reader) (ExportManifest, error) {
	_, manifest, err := r.readArchiveStart(input)
	return manifest, err
}

// IndexArchive reads an archive file, and checks its checksums. Only VerifyExport checks the evidence in it.
func (r *Roster) IndexArchive(input io.Reader) (*ArchiveIndex, error) {
	frames, manifest, err := r.readArchiveStart(input)
	if err != nil {
		return nil, err
	}
	index := &ArchiveIndex{roster: r, manifest: manifest}
	for count := 0; ; {
		frame, err := frames.readFrame()
		if err != nil {
			return nil, err
		} else if len(frame.body) == 0 {
			return index, r.verifySignedEnd(frames, &manifest)
		}
		body, err := r.decompressSegment(&manifest, frame.body)
		reader := codec.NewReader(body)
		codec.ReadList(reader, "certificate", 2*maxSegmentDeliveryCount, func() *Certificate { return r.ReadCertificate(reader) })
		count += int(reader.ReadUint32())
		if err := errors.Join(frame.verifyChecksum(), cmp.Or(err, reader.Err())); err != nil {
			return nil, frame.addLocation(err)
		}
		frame.body = nil
		index.segments = append(index.segments, indexedSegment{frame: frame, endIndex: count})
	}
}

// Encode returns the following, for a cache:
//
//	manifest bytes32 | segment count u32 | segments: offset u64 | end index u32 | previous checksum [32] | checksum [32]
//	SHA-256 of all that [32]
func (a *ArchiveIndex) Encode() []byte {
	data := codec.AppendBytes32(nil, appendManifest(nil, &a.manifest))
	data = codec.AppendList(data, a.segments, func(buffer []byte, segment indexedSegment) []byte {
		buffer = codec.AppendUint32(codec.AppendUint64(buffer, uint64(segment.frame.offset)), uint32(segment.endIndex))
		return AppendDigest(AppendDigest(buffer, segment.frame.previousChecksum), segment.frame.checksum)
	})
	return AppendDigest(data, sha256.Sum256(data))
}

// ParseArchiveIndex reads the result of ArchiveIndex.Encode.
func (r *Roster) ParseArchiveIndex(data []byte) (*ArchiveIndex, error) {
	size := len(data) - len(Digest{})
	if size < 0 || sha256.Sum256(data[:size]) != Digest(data[size:]) {
		return nil, errors.New("checksum of the archive index does not match")
	}
	reader, frameIndex := codec.NewReader(data[:size]), 0
	manifest, err := r.parseManifest(r.computeDocumentVersion(nil), reader.ReadBytes32())
	segments := codec.ReadList(reader, "segment", math.MaxInt32, func() indexedSegment {
		frameIndex++
		segment := indexedSegment{
			frame:    exportFrame{index: frameIndex, offset: int64(reader.ReadUint64())},
			endIndex: int(reader.ReadUint32()),
		}
		segment.frame.previousChecksum, segment.frame.checksum = ReadDigest(reader), ReadDigest(reader)
		return segment
	})
	return &ArchiveIndex{roster: r, manifest: manifest, segments: segments}, errors.Join(err, reader.Finish())
}

// ReadSegment returns the deliveries of the segment that has the file's delivery at index, and the index of the first.
// A batch has its payload if it is wholly in its sender's range. file must have the content that IndexArchive read.
// No delivery aliases the segment, so one that outlives the others retains only its own payload and certificates.
func (a *ArchiveIndex) ReadSegment(file io.ReaderAt, index int) (deliveries []Delivery, firstIndex int, err error) {
	position := sort.Search(len(a.segments), func(position int) bool { return a.segments[position].endIndex > index })
	if position == len(a.segments) {
		return nil, 0, fmt.Errorf("the file has no delivery at index %d", index)
	}
	expected := a.segments[position].frame
	frames := &frameReader{
		input:      io.NewSectionReader(file, expected.offset, math.MaxInt64),
		offset:     expected.offset,
		frameCount: expected.index,
	}
	frame, err := frames.readFrame()
	if err != nil {
		return nil, 0, err
	}
	expected.body = frame.body
	body, err := a.roster.decompressSegment(&a.manifest, frame.body)
	if err := cmp.Or(expected.verifyChecksum(), err); err != nil {
		return nil, 0, expected.addLocation(err)
	}
	reader := codec.NewReader(body)
	deliveries = a.roster.ReadDeliveries(reader, maxSegmentDeliveryCount)
	for position := 0; position < len(deliveries) && reader.Err() == nil; position++ {
		if batch := deliveries[position].GetBatch(); batch != nil {
			a.readPayload(reader, batch)
		}
	}
	return deliveries, a.segments[position].endIndex - len(deliveries), expected.addLocation(reader.Finish())
}

func (a *ArchiveIndex) readPayload(reader *codec.Reader, batch *Batch) {
	switch sequences := a.manifest.Ranges[batch.Sender]; {
	case sequences.Contains(batch.FirstSequence) && sequences.Contains(batch.GetLastSequence()):
		batch.Payload = bytes.Clone(reader.ReadBytes(int(batch.Size)))
	case sequences.overlapsRange(batch.getRange()):
		reader.Failf("range of sender %d is %s, which splits the batch with %s", batch.Sender, sequences, batch.getRange())
	}
}

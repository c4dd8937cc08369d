package evidence

import (
	"errors"
	"fmt"
	"io"
	"math"
	"sort"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// ArchiveIndex locates the deliveries of an export whose manifest has IsArchive. It is immutable.
type ArchiveIndex struct {
	roster   *Roster
	Manifest ExportManifest
	segments []indexedSegment
}

type indexedSegment struct {
	// frame has no body.
	frame exportFrame
	// endIndex is the number of deliveries in this segment and the earlier ones.
	endIndex int
}

// IndexArchive reads an archive file, and checks its checksums and its exporter's signature. That shows
// that it is as the exporter wrote it. Only VerifyExport checks the evidence in it.
func (r *Roster) IndexArchive(input io.Reader) (*ArchiveIndex, error) {
	frames := &frameReader{input: input, checksum: r.digest}
	manifest, err := r.readExportStart(frames)
	if err != nil {
		return nil, err
	} else if !manifest.IsArchive || manifest.WithholdsBodies {
		return nil, errors.New("the export is not an archive file")
	}
	index := &ArchiveIndex{roster: r, Manifest: manifest}
	for count := 0; ; {
		frame, err := frames.readFrame()
		if err != nil {
			return nil, err
		} else if len(frame.body) == 0 {
			return index, r.verifySignedEnd(frames, &manifest)
		}
		reader := codec.NewReader(frame.body)
		codec.ReadList(reader, "certificate", 2*maxSegmentDeliveryCount, func() *Certificate { return r.ReadCertificate(reader) })
		count += int(reader.ReadUint32())
		if err := errors.Join(frame.verifyChecksum(), reader.Err()); err != nil {
			return nil, frame.addLocation(err)
		}
		frame.body = nil
		index.segments = append(index.segments, indexedSegment{frame: frame, endIndex: count})
	}
}

// ReadSegment returns the deliveries of the segment that has the file's delivery at index, and the index of the first.
// A batch has its payload if it is wholly in its sender's range. file must have the content that IndexArchive read.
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
	if err := expected.verifyChecksum(); err != nil {
		return nil, 0, expected.addLocation(err)
	}
	reader := codec.NewReader(frame.body)
	deliveries = a.roster.ReadDeliveries(reader, maxSegmentDeliveryCount)
	for position := 0; position < len(deliveries) && reader.Err() == nil; position++ {
		if batch := deliveries[position].GetBatch(); batch != nil {
			a.readPayload(reader, batch)
		}
	}
	return deliveries, a.segments[position].endIndex - len(deliveries), expected.addLocation(reader.Finish())
}

func (a *ArchiveIndex) readPayload(reader *codec.Reader, batch *Batch) {
	switch sequences := a.Manifest.Ranges[batch.Sender]; {
	case sequences.Contains(batch.FirstSequence) && sequences.Contains(batch.GetLastSequence()):
		batch.Payload = reader.ReadBytes(int(batch.Size))
	case sequences.overlapsRange(batch.getRange()):
		reader.Failf("range of sender %d is %s, which splits the batch with %s", batch.Sender, sequences, batch.getRange())
	}
}

package evidence

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// These bound the segments in memory, whatever the number of cores. The last segment can exceed the size.
const (
	maxPendingSegmentCount = 32
	maxPendingSegmentsSize = maxPendingSegmentCount * exportSegmentSize
)

// ExportedBulletin is one bulletin of an export.
type ExportedBulletin struct {
	// Record has no Body and a zero Digest if IsBodyWithheld.
	Record
	IsBodyWithheld bool
	// Release is as in VerifiedProof. It comes from the first certificate of the bulletin's link or a successor
	// in the same segment, and is nil if there is none, that is a ready certificate, or the epoch is forgeable.
	Release *Interval
	// DeliveredBy is zero unless the epoch is forgeable, and a pinned checkpoint proves that an honest member had delivered it by then.
	DeliveredBy Time
	// committingEnd is nil, or the end checkpoint of the bulletin's part if that is valid only with an unbroken chain from it to there.
	committingEnd *Checkpoint
}

// IsExport reports whether a file that starts with the bytes start is an export, in any format version.
func IsExport(start []byte) bool {
	return hasDomain(start, TagExport) || hasDomain(start, TagEpochExport) || hasDomain(start, TagEpochArchive)
}

func hasDomain(start []byte, tag Tag) bool {
	domain := appendDomain(nil, tag)
	return len(start) >= len(domain) && bytes.HasPrefix(start, domain[:exportVersionOffset]) && Tag(start[exportVersionOffset+1]) == tag
}

// VerifyExport verifies an export in constant memory on all cores, and returns its manifest.
// It calls visit with each bulletin in the file's order, which is sequence order for each
// sender; an error from visit ends it. The bulletins are proven only if VerifyExport returns no error.
// It verifies an export of epoch 1 only: use RosterFile.VerifyExport once the roster has changed.
func (r *Roster) VerifyExport(input io.Reader, visit func(*ExportedBulletin) error) (*ExportManifest, error) {
	part, err := (&epochScope{roster: r}).verifyExport(input, visit, r.verifySignedEnd)
	if err != nil {
		return nil, err
	}
	return &part.Manifest, nil
}

func (r *Roster) verifySignedEnd(frames *frameReader, manifest *ExportManifest) error {
	if manifest.IsArchive {
		return cmp.Or(requireZeroSignature(frames, manifest), frames.requireEnd())
	}
	return r.verifyExportEnd(frames, TagExport, manifest.Exporter)
}

// verifyExport verifies an export of the scope's epoch up to its signature, and leaves the rest to verifyEnd.
func (s *epochScope) verifyExport(
	input io.Reader, visit func(*ExportedBulletin) error, verifyEnd func(*frameReader, *ExportManifest) error,
) (*ExportPart, error) {
	r := s.roster
	frames := &frameReader{input: input, checksum: r.digest}
	manifest, err := r.readExportStart(frames)
	if err != nil {
		return nil, err
	}
	if err := s.requireCheckpoints(manifest.Period); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	verifier := &exportVerifier{
		roster: r, manifest: &manifest, coverage: r.newExportCoverage(&manifest), visit: visit, visitLink: s.visitLink,
		confirmedSequences: make([]uint64, len(r.Members)),
	}
	if s.epochs != nil {
		verifier.coverage.gaps, verifier.coverage.losses = s.epochs.ListGaps(), s.epochs.ListLosses(r.Epoch)
	}
	verifier.lastCommitted = verifier.coverage.listLastCommitted()
	concurrency := min(runtime.GOMAXPROCS(0)+4, maxPendingSegmentCount)
	if s.isSerial {
		concurrency = 1
	}
	if err := verifier.verifySegments(frames, concurrency); err != nil {
		return nil, err
	}
	endOffset := frames.offset
	if err = cmp.Or(verifier.coverage.requireComplete(), s.requireCoverage(verifier.coverage)); err == nil {
		err = verifyEnd(frames, &manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("end of the export, at byte %d: %w", endOffset, err)
	}
	return &ExportPart{
		Roster: r, Manifest: manifest, Held: verifier.coverage.listHeld(), skipsGap: len(verifier.coverage.skipped) > 0,
		Unconfirmed: verifier.listUnconfirmed(s.closing), closing: s.closing, descent: verifier.coverage.descent,
		startSequences: s.starts, lastLinks: verifier.coverage.heads,
	}, nil
}

func (r *Roster) readExportStart(frames *frameReader) (ExportManifest, error) {
	return r.readManifest(frames, r.VerifyCheckpoint)
}

func (r *Roster) readManifest(frames *frameReader, verifyCheckpoint func(*Checkpoint) error) (ExportManifest, error) {
	domain, err := frames.readBytes(len(appendDomain(nil, TagExport)))
	if err != nil || !IsExport(domain) {
		return ExportManifest{}, errors.Join(fmt.Errorf("%w: file does not start like an export", ErrUnreadable), err)
	}
	if !hasDomain(domain, TagExport) {
		return ExportManifest{}, fmt.Errorf("%w: the export has several epochs: use RosterFile.VerifyExport", ErrUnreadable)
	}
	version := int(domain[exportVersionOffset])
	if version < 1 || version > MaxDocumentVersion {
		return ExportManifest{}, fmt.Errorf("%w: export has format version %d, expected 1 to %d",
			ErrUnknownFormatVersion, version, MaxDocumentVersion)
	}
	rosterDigest, err := frames.readBytes(len(Digest{}))
	if err != nil {
		return ExportManifest{}, err
	}
	if err := r.requireRosterDigest(Digest(rosterDigest)); err != nil {
		return ExportManifest{}, err
	}
	frame, err := frames.readFrame()
	if err != nil {
		return ExportManifest{}, err
	}
	manifest, err := r.parseManifest(version, frame.body)
	for _, checkpoint := range manifest.Period.listCheckpoints() {
		if err == nil {
			err = verifyCheckpoint(checkpoint)
		}
	}
	if err == nil {
		err = frame.verifyChecksum()
	}
	return manifest, frame.addLocation(err)
}

type exportVerifier struct {
	roster   *Roster
	manifest *ExportManifest
	coverage *exportCoverage
	visit    func(*ExportedBulletin) error
	// visitLink may be nil.
	visitLink func(*Roster, *ExportManifest, *Link)
	// confirmedSequences has the last sequence of each sender's last link with a confirmation certificate.
	confirmedSequences []uint64
	// lastCommitted is the result of listLastCommitted.
	lastCommitted map[string]uint64
}

// listUnconfirmed returns the sequences that no confirmation certificate, checkpoint or closing covers. closing may be nil.
func (v *exportVerifier) listUnconfirmed(closing *Closing) (unconfirmed []SenderRange) {
	for sender, sequences := range v.manifest.Ranges {
		lastConfirmed := v.confirmedSequences[sender]
		if closing != nil {
			lastConfirmed = max(lastConfirmed, closing.Heads[sender].LastSequence)
		}
		for _, checkpoint := range v.manifest.Period.listCheckpoints() {
			lastConfirmed = max(lastConfirmed, checkpoint.Lengths[sender].LastSequence)
		}
		if sequences.Last > lastConfirmed {
			sequences.First = max(sequences.First, lastConfirmed+1)
			unconfirmed = append(unconfirmed, SenderRange{Sender: v.roster.Members[sender].Name, SequenceRange: sequences})
		}
	}
	return unconfirmed
}

// verifySegments verifies segments concurrently and consumes their results in the file's
// order, so that the error is always that of the first invalid segment.
func (v *exportVerifier) verifySegments(frames *frameReader, concurrency int) error {
	pending := make(chan chan *exportSegment, concurrency)
	var readErr error
	for isReading, pendingSize := true, 0; isReading || len(pending) > 0; {
		if !isReading || len(pending) == cap(pending) || pendingSize >= maxPendingSegmentsSize {
			segment := <-<-pending
			if err := v.consumeSegment(segment); err != nil {
				return err
			}
			pendingSize -= getSegmentSize(segment.frame.body)
			continue
		}
		var frame exportFrame
		frame, readErr = frames.readFrame()
		if isReading = readErr == nil && len(frame.body) > 0; isReading {
			result := make(chan *exportSegment, 1)
			pending <- result
			pendingSize += getSegmentSize(frame.body)
			go func() { result <- v.roster.verifySegment(v.manifest, frame, v.visit != nil) }()
		}
	}
	return readErr
}

func (v *exportVerifier) consumeSegment(segment *exportSegment) error {
	if segment.err != nil {
		return segment.frame.addLocation(segment.err)
	}
	for _, delivery := range segment.deliveries {
		if err := v.coverage.addDelivery(delivery); err != nil {
			return segment.frame.addLocation(err)
		}
		if v.visitLink != nil {
			v.visitLink(v.roster, v.manifest, delivery.Link)
		}
		if v.manifest.Version > 1 && v.roster.IsConfirmed(delivery) {
			v.confirmedSequences[delivery.Ready.Sender] = delivery.GetHead().LastSequence
		}
	}
	if segment.checksumErr != nil {
		return segment.frame.addLocation(segment.checksumErr)
	}
	for index := range segment.bulletins {
		bulletin := &segment.bulletins[index]
		if bulletin.packedHeaders != nil { // The segment must not keep the map, which is far larger.
			bulletin = new(*bulletin)
			bulletin.unpackHeaders()
		}
		if bulletin.Sequence <= v.lastCommitted[bulletin.Sender] {
			bulletin.committingEnd = v.manifest.Period.End
		}
		if err := v.visit(bulletin); err != nil {
			return err
		}
	}
	return nil
}

func (r *Roster) verifyExportEnd(frames *frameReader, tag Tag, exporter int) error {
	if exporter == NoExporter {
		return cmp.Or(requireZeroSignature(frames, nil), frames.requireEnd())
	}
	signature, err := frames.readBytes(len(Signature{}))
	if err != nil {
		return err
	}
	check := SignatureCheck{Member: exporter, Message: r.buildExportMessage(tag, frames.checksum), Signature: Signature(signature)}
	if !r.VerifySignature(check) {
		return fmt.Errorf("%w by the exporter %s", ErrInvalidSignature, r.Members[exporter].Name)
	}
	return frames.requireEnd()
}

func (f *frameReader) requireEnd() error {
	switch _, err := f.readBytes(1); {
	case err == nil:
		return errors.New("data follows the exporter's signature")
	case !errors.Is(err, errTruncated):
		return err
	}
	return nil
}

var errTruncated = errors.New("file is truncated")

// exportFrame is a manifest, a segment, or with an empty body the end of the segments.
type exportFrame struct {
	// index is 0 for the manifest.
	index                      int
	offset                     int64
	body                       []byte
	previousChecksum, checksum Digest
}

func (f *exportFrame) addLocation(err error) error {
	switch {
	case err == nil:
		return nil
	case f.index == 0:
		return fmt.Errorf("manifest, at byte %d: %w", f.offset, err)
	}
	return fmt.Errorf("segment %d, at byte %d: %w", f.index, f.offset, err)
}

func (f *exportFrame) verifyChecksum() error {
	if computeFrameChecksum(f.previousChecksum, f.body) != f.checksum {
		return errors.New("checksum does not match: this part is altered, or is not the one that follows the previous part")
	}
	return nil
}

type frameReader struct {
	input      io.Reader
	offset     int64
	frameCount int
	// checksum is the one that the last frame states. It is not verified here.
	checksum Digest
}

func (f *frameReader) readBytes(size int) ([]byte, error) {
	data := make([]byte, size)
	readSize, err := io.ReadFull(f.input, data)
	f.offset += int64(readSize)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return nil, fmt.Errorf("%w: it ends after %d bytes", errTruncated, f.offset)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return data, nil
}

func (f *frameReader) readFrame() (exportFrame, error) {
	frame := exportFrame{index: f.frameCount, offset: f.offset, previousChecksum: f.checksum}
	sizeField, err := f.readBytes(4)
	if err != nil {
		return frame, frame.addLocation(err)
	}
	size := binary.BigEndian.Uint32(sizeField)
	if size == 0 {
		return frame, nil
	}
	if size > maxExportFrameSize {
		return frame, frame.addLocation(fmt.Errorf("size is %d bytes, limit is %d", size, maxExportFrameSize))
	}
	data, err := f.readBytes(int(size) + len(Digest{}))
	if err != nil {
		return frame, frame.addLocation(err)
	}
	frame.body, frame.checksum = data[:size], ReadDigest(codec.NewReader(data[size:]))
	f.frameCount, f.checksum = f.frameCount+1, frame.checksum
	return frame, nil
}

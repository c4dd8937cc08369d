package evidence

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// From epoch 2 on, an export has the framing of any other with TagEpochExport, and the last epoch's roster digest
// and signature. The bodies of its frames, concatenated, are:
//
//	rosters bytes32, in the JSON of Proof.Rosters | for each epoch: an export under that epoch's roster
//
// The exporter may have no key in an earlier epoch, so the signatures of the parts are zero and only the last one names it.

// ExportPart is the share of one epoch in an export.
type ExportPart struct {
	Roster   *Roster
	Manifest ExportManifest
	// Unconfirmed lists the bulletins for which VerifiedProof.IsConfirmed would be false, unless a checkpoint covers them.
	Unconfirmed []SenderRange
	// Held lists the part's bulletins: the manifest's ranges, without the gaps that their chains skip.
	Held []SenderRange
	// OutsideHistory lists the bulletins for which VerifiedProof.IsOutsideHistory would be true.
	OutsideHistory []SenderRange
	// epochs has the rosters of the verifier and of the export.
	epochs *RosterFile
	// closing ends the part's epoch, or is nil if the verifier lacks it.
	closing *Closing
	// skipsGap is true if a chain is interrupted, so that its last link does not commit to the earlier ones.
	skipsGap bool
	descent  checkpointDescent
	// trustedClosing is closing if the verifier's own roster file has it. Leaked keys can sign one that only the export carries.
	trustedClosing *Closing
	// previousClosing starts the part's epoch, or is nil in epoch 1.
	previousClosing *Closing
	// earlierSequences has, by name, the last sequence in the earlier epochs of each of their members.
	earlierSequences map[string]uint64
	// startSequences is the result of ComputeStartSequences, and lastLinks has the end of each sender's chain in the part, or zero.
	startSequences []uint64
	lastLinks      []Head
}

// exportVisitor receives the links of each segment, and then its bulletins. Either function may be nil.
type exportVisitor struct {
	visitLink     func(*Roster, *ExportManifest, *Link)
	visitBulletin func(*Roster, *ExportedBulletin) error
}

// verifyPart verifies an export of roster's epoch. f has that epoch, and every earlier closing.
func (f *RosterFile) verifyPart(
	input io.Reader, roster *Roster, visit exportVisitor, verifyEnd func(*frameReader, *ExportManifest) error,
) (*ExportPart, error) {
	var visitPart func(*ExportedBulletin) error
	if visit.visitBulletin != nil {
		visitPart = func(bulletin *ExportedBulletin) error { return visit.visitBulletin(roster, bulletin) }
	}
	scope := *f.findScope(roster.digest)
	scope.visitLink = visit.visitLink
	part, err := scope.verifyExport(input, visitPart, verifyEnd)
	if err == nil {
		file := f.FindEpoch(roster.Epoch)
		part.previousClosing, part.earlierSequences = file.PreviousClosing, file.listEarlierSequences()
		part.epochs, part.OutsideHistory = f, f.selectOutsideHistory(roster, part.Held)
		if f.supersededBy != nil { // No closing bounds the times of its statements.
			part.Manifest.Period, part.Manifest.CompleteThrough = nil, nil
		}
	}
	return part, err
}

// zeroSigner signs the parts of an export.
type zeroSigner struct{}

func (zeroSigner) Sign([]byte) Signature { return Signature{} }

// WriteExport writes an export with one of manifests for each epoch of f, which the group has adopted. writeDeliveries passes
// the deliveries of the epoch at index to write, as ExportWriter.Write requires.
// signer has the last exporter's node key, or is nil for NoExporter.
// If output has a method IsFlushDue() bool, a segment ends early while that returns true.
func (f *RosterFile) WriteExport(
	output io.Writer, manifests []ExportManifest, signer Signer, writeDeliveries func(index int, write func(Delivery) error) error,
) error {
	if signer == nil {
		signer = zeroSigner{}
	}
	gaps := f.ListGaps()
	timed, isTimed := output.(interface{ IsFlushDue() bool })
	writePart := func(output io.Writer, index int, roster *Roster, signer Signer) error {
		writer, err := roster.NewExportWriter(output, manifests[index], signer)
		if err != nil {
			return err
		}
		writer.coverage.gaps, writer.coverage.losses = gaps, f.ListLosses(roster.Epoch)
		if err := writeDeliveries(index, func(delivery Delivery) error {
			if err := writer.Write(delivery); err != nil || !isTimed || !timed.IsFlushDue() {
				return err
			}
			return writer.flushSegment(writer.boundary)
		}); err != nil {
			return err
		}
		return writer.Close()
	}
	if f.Predecessor == nil {
		return writePart(output, 0, f.Roster, signer)
	}
	frames, err := f.writeRosters(output, TagEpochExport)
	if err != nil {
		return err
	}
	for index, file := range f.ListEpochs() {
		if err := writePart(frames, index, file.Roster, zeroSigner{}); err != nil {
			return err
		}
	}
	signature := signer.Sign(f.Roster.buildExportMessage(TagEpochExport, frames.writer.checksum))
	_, err = output.Write(append(codec.AppendUint32(nil, 0), signature[:]...))
	return err
}

// writeRosters writes the start of a file with tag, and then f's rosters in frames.
func (f *RosterFile) writeRosters(output io.Writer, tag Tag) (*frameWriter, error) {
	forms := f.encodeEvidenceRosters()
	rosters, err := json.Marshal(forms)
	if err != nil {
		return nil, err
	}
	start := f.Roster.AppendPrefix(nil, tag)
	start[exportVersionOffset] = byte(computeRostersVersion(forms))
	if _, err := output.Write(start); err != nil {
		return nil, err
	}
	frames := &frameWriter{ExportWriter{output: output, checksum: f.Roster.digest}}
	_, err = frames.Write(codec.AppendBytes32(nil, rosters))
	return frames, err
}

// frameWriter writes a stream of bytes as frames.
type frameWriter struct {
	writer ExportWriter
}

func (w *frameWriter) Write(data []byte) (size int, err error) {
	for size < len(data) && err == nil {
		body := data[size:min(size+maxExportFrameSize, len(data))]
		size, err = size+len(body), w.writer.writeFrame(body)
	}
	return size, err
}

// frameBodyReader reads what frameWriter wrote, up to the end of the frames.
type frameBodyReader struct {
	frames *frameReader
	body   []byte
	// version is the file's document version.
	version int
	// err is io.EOF after the last frame.
	err error
}

func (r *frameBodyReader) Read(buffer []byte) (int, error) {
	if len(r.body) == 0 && r.err == nil {
		var frame exportFrame
		if frame, r.err = r.frames.readFrame(); r.err == nil && len(frame.body) == 0 {
			r.err = io.EOF
		} else if r.err == nil {
			r.body, r.err = frame.body, frame.addLocation(frame.verifyChecksum())
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	size := copy(buffer, r.body)
	r.body = r.body[size:]
	return size, nil
}

// VerifyExport is Roster.VerifyExport for an export of any epochs, and returns a part for each. It also requires that the
// bulletins are within every closing that f has. visit gets the roster of the bulletin's epoch. The caller has verified f.
// If f has the closing of the last part's epoch, that part's CompleteThrough ends there.
func (f *RosterFile) VerifyExport(input io.Reader, visit func(*Roster, *ExportedBulletin) error) ([]ExportPart, error) {
	parts, err := f.verifyAnyExport(input, exportVisitor{visitBulletin: f.removeForgeableReleases(visit)})
	if err != nil {
		return nil, err
	}
	for index := range parts {
		parts[index].trustedClosing = f.FindClosing(parts[index].Roster.Epoch)
	}
	if last := &parts[len(parts)-1]; last.Manifest.CompleteThrough != nil {
		last.Manifest.CompleteThrough = new(last.Roster.limitToEpoch(last.closing, *last.Manifest.CompleteThrough))
	}
	return parts, nil
}

func (f *RosterFile) verifyAnyExport(input io.Reader, visit exportVisitor) ([]ExportPart, error) {
	buffered := newExportInput(input)
	start, rosterDigest := peekStart(buffered)
	if hasDomain(start, TagEpochArchive) {
		return f.verifyEpochArchive(buffered, visit)
	} else if !hasDomain(start, TagEpochExport) {
		return f.verifyOneEpoch(buffered, rosterDigest, visit)
	}
	bodies, err := openFrameBodies(buffered)
	if err != nil {
		return nil, err
	}
	parts, err := f.verifyExportParts(bodies, rosterDigest, visit)
	if err != nil && bodies.err != nil && !errors.Is(bodies.err, io.EOF) {
		return nil, bodies.err // The reader of a part takes it for a failed read.
	} else if err != nil {
		return nil, err
	}
	if size, err := bodies.Read(make([]byte, 1)); size > 0 {
		return nil, errors.New("data follows the part of the last epoch")
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	last := parts[len(parts)-1]
	return parts, last.Roster.verifyExportEnd(bodies.frames, TagEpochExport, last.Manifest.Exporter)
}

// peekStart returns the domain and the roster digest with which an export starts, as far as input has them.
func peekStart(input *bufio.Reader) (start []byte, rosterDigest Digest) {
	domainSize := len(appendDomain(nil, TagExport))
	start, _ = input.Peek(domainSize + len(Digest{})) // A read error recurs at the next read.
	copy(rosterDigest[:], start[min(domainSize, len(start)):])
	return start, rosterDigest
}

// openFrameBodies reads the start of a file that writeRosters has begun.
func openFrameBodies(input *bufio.Reader) (*frameBodyReader, error) {
	start, rosterDigest := peekStart(input)
	if version := start[exportVersionOffset]; version < DocumentVersion || version > MaxDocumentVersion {
		return nil, fmt.Errorf("%w: export has format version %d, expected %d to %d",
			ErrUnknownFormatVersion, version, DocumentVersion, MaxDocumentVersion)
	}
	bodies := &frameBodyReader{frames: &frameReader{input: input, checksum: rosterDigest}, version: int(start[exportVersionOffset])}
	_, err := bodies.frames.readBytes(len(appendDomain(nil, TagExport)) + len(Digest{}))
	return bodies, err
}

func (f *RosterFile) verifyOneEpoch(
	input io.Reader, rosterDigest Digest, visit exportVisitor,
) ([]ExportPart, error) {
	roster := f.FindRoster(rosterDigest)
	// Only the closings have the sequences of former members, without which no omission of theirs shows.
	if adopted := f.GetAdopted().Roster; roster.digest == rosterDigest && roster.Epoch > adopted.Epoch {
		return nil, fmt.Errorf("the export is of epoch %d and lacks its rosters, and the given roster lacks the closing of epoch %d",
			roster.Epoch, adopted.Epoch)
	}
	part, err := f.verifyPart(input, roster, visit, roster.verifySignedEnd)
	if err != nil {
		return nil, err
	}
	return []ExportPart{*part}, nil
}

func (f *RosterFile) verifyExportParts(
	input *frameBodyReader, rosterDigest Digest, visit exportVisitor,
) (parts []ExportPart, err error) {
	forms, err := readEvidenceRosters(input)
	if err != nil {
		return nil, fmt.Errorf("rosters: %w", err)
	}
	epochs, err := acceptSuperseded(f.mergeEvidenceRosters(forms, rosterDigest))
	if err != nil {
		return nil, err
	}
	lastSequences := map[string]uint64{}
	for _, file := range epochs.ListEpochs()[:len(forms)] {
		roster := file.Roster
		part, err := epochs.verifyPart(input, roster, visit, requireZeroSignature)
		if errors.Is(err, ErrUnreadable) || errors.Is(err, ErrUnknownFormatVersion) {
			err = errors.New(err.Error()) // The file is an export, so it is invalid.
		} else if err == nil {
			parts = append(parts, *part)
			err = requireContinuation(&parts[0].Manifest, part, lastSequences)
		}
		if err != nil {
			return nil, fmt.Errorf("part of epoch %d: %w", roster.Epoch, err)
		}
	}
	return parts, nil
}

func readEvidenceRosters(bodies *frameBodyReader) ([]RosterJSON, error) {
	input := &frameReader{input: bodies}
	sizeField, err := input.readBytes(4)
	if err != nil {
		return nil, err
	}
	size := codec.NewReader(sizeField).ReadUint32()
	if size > MaxDocumentSize {
		return nil, fmt.Errorf("size is %d bytes, limit is %d", size, MaxDocumentSize)
	}
	document, err := input.readBytes(int(size))
	if err != nil {
		return nil, err
	}
	forms := []RosterJSON{}
	if err := decodeStrictly(document, &forms); err != nil {
		return nil, err
	}
	return forms, requireRostersVersion(bodies.version, forms)
}

func requireZeroSignature(frames *frameReader, _ *ExportManifest) error {
	signature, err := frames.readBytes(len(Signature{}))
	if err == nil && Signature(signature) != (Signature{}) {
		return errors.New("the part, archive file or follower's export has a signature, expected 64 zero bytes")
	}
	return err
}

// requireContinuation checks part against the first manifest and each sender's last sequence so far, and updates lastSequences.
func requireContinuation(first *ExportManifest, part *ExportPart, lastSequences map[string]uint64) error {
	if part.Manifest.Version < DocumentVersion || part.Manifest.WithholdsBodies != first.WithholdsBodies {
		return fmt.Errorf("the part does not have format version %d or later, or withholds bodies unlike the first", DocumentVersion)
	}
	gaps := part.epochs.ListGaps()
	for sender, sequences := range part.Manifest.Ranges {
		if sequences.GetCount() == 0 {
			continue
		}
		name := part.Roster.Members[sender].Name
		last, exists := lastSequences[name]
		if exists && sequences.First != last+1 && !isInGaps(gaps, name, last, sequences.First) {
			return fmt.Errorf("%s continues with sequence %d, expected %d", name, sequences.First, last+1)
		}
		lastSequences[name] = sequences.Last
	}
	return nil
}

package evidence

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
)

// maxSegmentDeliveryCount bounds the deliveries of one segment.
const maxSegmentDeliveryCount = 4096

// minBulletinSize is the encoded size of an empty bulletin.
const minBulletinSize = 33

// exportSegment is the result of the checks that need no other segment.
type exportSegment struct {
	frame      exportFrame
	deliveries []Delivery
	// bulletins stays empty unless needsBulletins. Their headers are packed.
	bulletins      []ExportedBulletin
	needsBulletins bool
	err            error
	// checksumErr is reported last, because every other error names a more precise location.
	checksumErr error
}

func (r *Roster) verifySegment(manifest *ExportManifest, frame exportFrame, needsBulletins bool) *exportSegment {
	segment := &exportSegment{frame: frame, needsBulletins: needsBulletins, checksumErr: frame.verifyChecksum()}
	body, err := r.decompressSegment(manifest, frame.body)
	if segment.err = err; err != nil {
		return segment
	}
	reader := codec.NewReader(body)
	segment.deliveries = r.ReadDeliveries(reader, maxSegmentDeliveryCount)
	if segment.err = reader.Err(); segment.err != nil {
		return segment
	}
	var releases []*Interval
	if releases, segment.err = r.listReleases(manifest.Version, segment.deliveries); segment.err != nil {
		return segment
	}
	if segment.err = r.verifyDeliverySignatures(segment.deliveries); segment.err != nil {
		return segment
	}
	if needsBulletins {
		segment.bulletins = make([]ExportedBulletin, 0, min(countBulletins(segment.deliveries), len(body)/minBulletinSize))
	}
	for index, delivery := range segment.deliveries {
		if err := r.readExportedBatch(reader, manifest, delivery, releases[index], segment); err != nil {
			segment.err = fmt.Errorf("%s: %w", r.describeLink(delivery.Link), err)
			return segment
		}
	}
	segment.err = reader.Finish()
	return segment
}

func countBulletins(deliveries []Delivery) (count int) {
	for _, delivery := range deliveries {
		if batch := delivery.GetBatch(); batch != nil {
			count += int(batch.Count)
		}
	}
	return count
}

// listReleases returns the release of each of a segment's deliveries. exportCoverage checks that they form chains.
func (r *Roster) listReleases(version int, deliveries []Delivery) ([]*Interval, error) {
	releases, successorReleases := make([]*Interval, len(deliveries)), map[int]*Interval{}
	for index, delivery := range slices.Backward(deliveries) {
		sender := delivery.Ready.Sender
		switch {
		case delivery.Certificate == nil:
		case version > 1:
			successorReleases[sender] = r.ComputeRelease(delivery)
		case !r.Certifies(delivery.Certificate, delivery.Ready.Digest):
			return nil, fmt.Errorf("%s has a confirmation certificate, expected none in version 1", r.describeLink(delivery.Link))
		}
		releases[index] = successorReleases[sender]
	}
	return releases, nil
}

// readExportedBatch reads the encoding of ExportWriter.appendBulletins, checks it against the
// Merkle root of delivery's batch, and appends the bulletins in the range to segment.
func (r *Roster) readExportedBatch(
	reader *codec.Reader, manifest *ExportManifest, delivery Delivery, release *Interval, segment *exportSegment,
) error {
	batch, sequences := delivery.GetBatch(), manifest.Ranges[delivery.Ready.Sender]
	if batch != nil && batch.Payload != nil {
		return errors.New("entry has a payload, expected none")
	}
	if batch == nil || !sequences.overlapsRange(batch.getRange()) {
		return nil
	}
	leaves := make([]Digest, 0, 16)
	for index := 0; index < int(batch.Count) && reader.Err() == nil; index++ {
		sequence := batch.FirstSequence + uint64(index)
		if !sequences.Contains(sequence) {
			leaves = append(leaves, ReadDigest(reader))
			continue
		}
		bulletin, bodyCommitment := readExportedBulletin(reader, manifest.WithholdsBodies)
		if err := errors.Join(reader.Err(), batch.validateBulletin(&bulletin)); err != nil {
			return fmt.Errorf("sequence %d: %w", sequence, err)
		}
		if leaves = append(leaves, bulletin.computeLeaf(bodyCommitment)); !segment.needsBulletins {
			continue
		}
		exported := ExportedBulletin{
			Record: r.BuildRecord(delivery.Link, index, &bulletin), IsBodyWithheld: manifest.WithholdsBodies,
			Release: release,
		}
		if exported.IsBodyWithheld {
			exported.Digest = Digest{}
		}
		segment.bulletins = append(segment.bulletins, exported)
	}
	if reader.Err() == nil && merkle.ComputeRoot(leaves) != batch.Root {
		return errors.New("bulletins are not the ones that the sender signed")
	}
	return reader.Err()
}

func readExportedBulletin(reader *codec.Reader, isBodyWithheld bool) (bulletin Bulletin, bodyCommitment Digest) {
	if isBodyWithheld {
		bulletin = Bulletin{Accepted: Time(reader.ReadUint64()), Content: readMetadata(reader)}
		return bulletin, ReadDigest(reader)
	}
	bulletin = readBulletin(reader)
	return bulletin, bulletin.computeBodyCommitment()
}

// verifyDeliverySignatures verifies the signatures of all entries and, once each, of all certificates.
func (r *Roster) verifyDeliverySignatures(deliveries []Delivery) error {
	var checks []SignatureCheck
	// links[i] is the first link that needs checks[i].
	var links []*Link
	isSeen := map[*Certificate]bool{nil: true}
	for _, delivery := range deliveries {
		if delivery.Ready.IsSigned() {
			checks = append(checks, r.BuildEntryCheck(delivery.Ready))
		}
		checks = append(checks, r.BuildEntryCheck(delivery.Subject))
		for _, certificate := range [...]*Certificate{delivery.Echo, delivery.Certificate} {
			if !isSeen[certificate] {
				checks, isSeen[certificate] = r.AppendCertificateChecks(checks, certificate), true
			}
		}
		for len(links) < len(checks) {
			links = append(links, delivery.Link)
		}
	}
	if index := r.findInvalidSignature(checks); index >= 0 {
		return fmt.Errorf("%s: %w by %s", r.describeLink(links[index]), ErrInvalidSignature, r.Members[checks[index].Member].Name)
	}
	return nil
}

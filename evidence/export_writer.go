package evidence

import (
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// estimatedLinkSize bounds the encoded size of a delivery with a batch, without payload and certificates.
const estimatedLinkSize = 394

// ExportWriter streams an export in constant memory. After an error it must not be used.
type ExportWriter struct {
	roster   *Roster
	output   io.Writer
	signer   Signer
	manifest ExportManifest
	coverage *exportCoverage
	// checksum is that of the last frame written.
	checksum Digest
	// compressor is nil unless segments are compressed.
	compressor *zstd.Encoder

	// The segment in progress.
	deliveries   []Delivery
	bulletins    []byte
	certificates map[Digest]struct{}
	// boundary is the segment's last end at which uncertifiedSenders was empty.
	boundary segmentEnd
	// uncertifiedSenders have a last link without a certificate. Its release time needs a successor in this segment.
	uncertifiedSenders map[int]struct{}
	// evidenceSize estimates the encoded size of deliveries.
	evidenceSize int
}

// segmentEnd measures a prefix of the segment in progress.
type segmentEnd struct {
	deliveryCount, bulletinsSize int
}

// NewExportWriter writes the start of an export to output. signer has the node key of manifest.Exporter.
func (r *Roster) NewExportWriter(output io.Writer, manifest ExportManifest, signer Signer) (*ExportWriter, error) {
	manifest.Version = r.computeDocumentVersion(manifest.Period)
	body := appendManifest(nil, &manifest)
	manifest, err := r.parseManifest(manifest.Version, body)
	if err != nil {
		return nil, fmt.Errorf("export manifest: %w", err)
	}
	writer := &ExportWriter{
		roster: r, output: output, signer: signer, manifest: manifest, coverage: r.newExportCoverage(&manifest),
		checksum: r.digest, certificates: map[Digest]struct{}{}, uncertifiedSenders: map[int]struct{}{},
	}
	start := r.AppendPrefix(nil, TagExport)
	start[exportVersionOffset] = byte(manifest.Version)
	if _, err := output.Write(start); err != nil {
		return nil, err
	}
	return writer, writer.writeFrame(body)
}

// Write adds delivery, or ignores it if the manifest's ranges do not need it. Each sender's
// deliveries must be consecutive. Only deliveries that are close in the stream share
// certificates, so senders should be interleaved in the order of delivery.
func (w *ExportWriter) Write(delivery Delivery) error {
	if !w.coverage.needsLink(delivery.Link) {
		return nil
	}
	if err := w.coverage.addDelivery(delivery); err != nil {
		return err
	}
	previousEnd := w.getSegmentEnd()
	if batch := delivery.GetBatch(); batch != nil {
		if err := w.appendBulletins(batch); err != nil {
			return fmt.Errorf("%s: %w", w.roster.describeLink(delivery.Link), err)
		}
		stripped := *delivery.Link
		stripped.Subject = batch.StripPayload()
		delivery.Link = &stripped
	}
	w.addDelivery(delivery)
	if err := w.splitFullSegment(previousEnd); err != nil || len(w.uncertifiedSenders) > 0 {
		return err
	}
	if w.boundary = w.getSegmentEnd(); w.evidenceSize+len(w.bulletins) >= exportSegmentSize {
		return w.flushSegment(w.boundary)
	}
	return nil
}

func (w *ExportWriter) getSegmentEnd() segmentEnd {
	return segmentEnd{deliveryCount: len(w.deliveries), bulletinsSize: len(w.bulletins)}
}

func (w *ExportWriter) isSegmentFull() bool {
	return w.evidenceSize+len(w.bulletins) > maxExportSegmentSize || len(w.deliveries) > maxSegmentDeliveryCount
}

// splitFullSegment ends a full segment at boundary, which separates no link from its certificate. If the rest is
// still too large, it ends that at previousEnd, before the last delivery.
func (w *ExportWriter) splitFullSegment(previousEnd segmentEnd) error {
	if !w.isSegmentFull() {
		return nil
	}
	boundary := w.boundary
	if err := w.flushSegment(boundary); err != nil || !w.isSegmentFull() {
		return err
	}
	return w.flushSegment(segmentEnd{
		deliveryCount: previousEnd.deliveryCount - boundary.deliveryCount,
		bulletinsSize: previousEnd.bulletinsSize - boundary.bulletinsSize,
	})
}

// addDelivery adds delivery, without its bulletins, to the segment.
func (w *ExportWriter) addDelivery(delivery Delivery) {
	w.deliveries = append(w.deliveries, delivery)
	w.evidenceSize += estimatedLinkSize + w.addCertificate(delivery.Echo) + w.addCertificate(delivery.Certificate)
	if delivery.Certificate == nil {
		w.uncertifiedSenders[delivery.Ready.Sender] = struct{}{}
	} else {
		delete(w.uncertifiedSenders, delivery.Ready.Sender)
	}
}

// addCertificate returns the number of bytes that certificate adds to the segment.
func (w *ExportWriter) addCertificate(certificate *Certificate) int {
	if certificate == nil {
		return 0
	}
	if _, exists := w.certificates[certificate.Digest]; exists {
		return 0
	}
	w.certificates[certificate.Digest] = struct{}{}
	size := certificate.EstimateSize()
	for index := range certificate.Votes {
		size += len(certificate.Votes[index].Rejected)
	}
	return size
}

// appendBulletins appends each bulletin of a batch that overlaps its sender's range, as one of:
//
//	outside the range: leaf [32]
//	body withheld:     accepted i64 | metadata | body commitment [32]
//	otherwise:         the encoding of AppendBulletin
func (w *ExportWriter) appendBulletins(batch *Batch) error {
	sequences := w.manifest.Ranges[batch.Sender]
	if !sequences.overlapsRange(batch.getRange()) {
		return nil
	}
	if len(batch.Payload) != int(batch.Size) {
		return fmt.Errorf("payload has %d bytes, batch signs %d", len(batch.Payload), batch.Size)
	}
	return ScanPackedPayload(batch.Payload, func(index int, bulletin Bulletin) bool {
		switch {
		case !sequences.Contains(batch.FirstSequence + uint64(index)):
			w.bulletins = AppendDigest(w.bulletins, bulletin.computeLeaf(bulletin.computeBodyCommitment()))
		case w.manifest.WithholdsBodies:
			w.bulletins = bulletin.appendMetadata(codec.AppendUint64(w.bulletins, uint64(bulletin.Accepted)))
			w.bulletins = AppendDigest(w.bulletins, bulletin.computeBodyCommitment())
		default:
			w.bulletins = AppendBulletin(w.bulletins, &bulletin)
		}
		return true
	})
}

// flushSegment writes the segment up to end, and starts the next one with the rest.
func (w *ExportWriter) flushSegment(end segmentEnd) error {
	if end.deliveryCount == 0 {
		return nil
	}
	body := AppendDeliveries(make([]byte, 0, w.evidenceSize+end.bulletinsSize+8), w.deliveries[:end.deliveryCount])
	body = append(body, w.bulletins[:end.bulletinsSize]...)
	remaining := w.deliveries[end.deliveryCount:]
	w.deliveries, w.bulletins = nil, append(w.bulletins[:0], w.bulletins[end.bulletinsSize:]...)
	w.evidenceSize, w.boundary = 0, segmentEnd{}
	clear(w.certificates)
	clear(w.uncertifiedSenders)
	for _, delivery := range remaining {
		w.addDelivery(delivery)
	}
	return w.writeFrame(w.compressSegment(body))
}

func (w *ExportWriter) writeFrame(body []byte) error {
	w.checksum = computeFrameChecksum(w.checksum, body)
	_, err := w.output.Write(AppendDigest(codec.AppendBytes32(make([]byte, 0, len(body)+36), body), w.checksum))
	return err
}

// Close signs and ends the export, unless a range is not covered. It does not close the output.
func (w *ExportWriter) Close() error {
	if err := w.coverage.requireComplete(); err != nil {
		return err
	}
	if err := w.flushSegment(w.getSegmentEnd()); err != nil {
		return err
	}
	signature := w.signer.Sign(w.roster.buildExportMessage(TagExport, w.checksum))
	_, err := w.output.Write(append(codec.AppendUint32(nil, 0), signature[:]...))
	return err
}

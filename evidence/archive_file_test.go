package evidence_test

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"
	"weak"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func (h *history) writeArchive(ranges ...evidence.SequenceRange) []byte {
	return h.writeEpochArchive(h.NewRosterFile(), ranges)
}

func (h *history) writeEpochArchive(rosterFile *evidence.RosterFile, ranges []evidence.SequenceRange) []byte {
	var file bytes.Buffer
	writer := requireValue(rosterFile.NewArchiveWriter(&file, ranges))
	for _, delivery := range h.deliveries {
		requireSuccess(writer.Write(delivery))
	}
	requireSuccess(writer.Close())
	return file.Bytes()
}

func listArchiveFiles(h *history) []vector {
	full := h.writeArchive(h.getFullManifest().Ranges...)
	narrow := h.writeArchive([]evidence.SequenceRange{{}, {First: 2, Last: 2}, {}, {}}...)
	encodeArchive := func(bodies ...[]byte) []byte {
		file := h.signExport(0, bodies...)
		clear(file[len(file)-len(evidence.Signature{}):])
		return file
	}
	manifest, segment := getFrameBody(splitExport(full)[1]), getFrameBody(splitExport(full)[2])
	uncertified := slices.Clone(h.deliveries)
	uncertified[3].Certificate = nil
	return []vector{
		newValidVector("archive-all.export", "every link, with the opening entries", full),
		newValidVector("archive-narrow.export", "links before and after the ranges", narrow),
		newInvalidVector("archive-late-start.export", "a chain that starts after its range", "expected the batch with sequence 2",
			encodeArchive(getFrameBody(splitExport(narrow)[1]), encodeSegment(h.getChain(1, 0)[3]))),
		newInvalidVector("archive-uncertified.export", "a link outside the ranges without a certificate",
			"node-3 lacks entries or a certificate", encodeArchive(manifest, encodeSegment(uncertified...))),
		newInvalidVector("archive-signed.export", "a signature", "expected 64 zero bytes", h.signExport(0, manifest, segment)),
		newInvalidVector("archive-exporter.export", "an exporter, who has not signed", "nobody signs it",
			encodeArchive(slices.Concat([]byte{0, 1}, manifest[2:]), segment)),
	}
}

func TestArchiveIndexReturnsEveryDelivery(t *testing.T) {
	h := getLargeHistory()
	file := h.writeArchive(h.getFullManifest().Ranges...)
	index := requireValue(h.ParseArchiveIndex(requireValue(h.IndexArchive(bytes.NewReader(file))).Encode()))
	for position := range h.deliveries {
		deliveries, firstPosition, err := index.ReadSegment(bytes.NewReader(file), position)
		requireSuccess(err)
		actual, expected := deliveries[position-firstPosition:][:1], h.deliveries[position:][:1]
		if !bytes.Equal(evidence.AppendDeliveries(nil, actual), evidence.AppendDeliveries(nil, expected)) {
			t.Errorf("delivery %d differs from the one written", position)
		}
	}
	_, _, err := index.ReadSegment(bytes.NewReader(file), len(h.deliveries))
	checkErrorContains(t, err, "no delivery at index")

	file[len(file)-1000] ^= 1
	_, _, err = index.ReadSegment(bytes.NewReader(file), len(h.deliveries)-1)
	checkErrorContains(t, err, "checksum does not match")
	_, err = h.IndexArchive(bytes.NewReader(file))
	checkErrorContains(t, err, "checksum does not match")
	_, err = h.IndexArchive(bytes.NewReader(h.writeExport(h.getFullManifest())))
	checkErrorContains(t, err, "not an archive file")
}

func TestArchiveFileOfALaterEpochVerifiesUnderEveryRoster(t *testing.T) {
	t.Parallel()
	checkArchiveFileOfSecondEpoch(t, newEpochs())
	checkArchiveFileOfSecondEpoch(t, addTwoEpochs(newThreePhaseEpochHistory()))
}

func TestFailedFirstReadIsNoWrongFormat(t *testing.T) {
	t.Parallel()
	second := newEpochs()[1]
	file := second.writeEpochArchive(second.epoch.File, make([]evidence.SequenceRange, len(second.heads)))
	openInput := func() io.Reader { // Only its second read fails.
		return iotest.TimeoutReader(io.MultiReader(bytes.NewReader(file[:1]), bytes.NewReader(file[1:])))
	}
	_, indexError := second.IndexArchive(openInput())
	_, exportError := second.epoch.File.VerifyExport(openInput(), nil)
	for _, err := range []error{indexError, exportError, second.VerifyArchive(openInput(), nil)} {
		if !errors.Is(err, iotest.ErrTimeout) {
			t.Errorf("the error is %v, expected that of the read", err)
		}
	}
}

func checkArchiveFileOfSecondEpoch(t *testing.T, epochs []epochHistory) {
	t.Helper()
	second := epochs[1]
	var ranges []evidence.SequenceRange
	for _, head := range second.heads {
		ranges = append(ranges, evidence.SequenceRange{First: head.LastSequence - 1, Last: head.LastSequence})
	}
	ranges[0] = evidence.SequenceRange{} // This sender has links in the file, and no bulletin.
	file := second.writeEpochArchive(second.epoch.File, ranges)
	for _, e := range epochs {
		requireSuccess(verifyEvidence(reparseRoster(e.epoch.File), file))
	}
	requireSuccess(second.VerifyArchive(bytes.NewReader(file), func(*evidence.ExportedBulletin) error { return nil }))
	deliveries, _, err := requireValue(second.IndexArchive(bytes.NewReader(file))).ReadSegment(bytes.NewReader(file), 0)
	if err != nil || deliveries[0].Ready.Digest != second.deliveries[0].Ready.Digest {
		t.Errorf("reading through the index gives the error %v, expected the first link", err)
	}

	exportStart := bytes.Index(file, append([]byte("quorate"), second.getDocumentVersion(), byte(evidence.TagExport)))
	variants := [][]byte{slices.Concat(file[:exportStart], file), slices.Concat(file, []byte{0})}
	for offset := range exportStart + 50 {
		if offset < 50 || offset > exportStart-50 || offset%500 == 0 {
			altered := slices.Clone(file)
			altered[offset] ^= 1
			variants = append(variants, altered, file[:offset])
		}
	}
	for number, variant := range variants {
		if _, err := second.IndexArchive(bytes.NewReader(variant)); err == nil || verifyEvidence(epochs[0].epoch.File, variant) == nil {
			t.Errorf("altered file %d is accepted", number)
		}
	}
	checkBothVerifiers(t, epochs[0].epoch.File, append(variants, file)...)
}

func TestDeliveryOfAnArchiveFileRetainsNoOtherPayload(t *testing.T) {
	h := getLargeHistory()
	file := h.writeArchive(h.getFullManifest().Ranges...)
	deliveries, _, err := requireValue(h.IndexArchive(bytes.NewReader(file))).ReadSegment(bytes.NewReader(file), 0)
	requireSuccess(err)
	deliveries = slices.DeleteFunc(deliveries, func(delivery evidence.Delivery) bool { return delivery.GetBatch() == nil })
	kept, dropped := deliveries[0], weak.Make(&deliveries[len(deliveries)-1].GetBatch().Payload[0])
	clear(deliveries)
	if runtime.GC(); dropped.Value() != nil {
		t.Error("the last payload of the segment is alive, expected only the first")
	}
	runtime.KeepAlive(kept)
}

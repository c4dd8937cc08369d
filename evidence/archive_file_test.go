package evidence_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func (h *history) writeArchive(ranges ...evidence.SequenceRange) []byte {
	var file bytes.Buffer
	writer := requireValue(h.NewArchiveWriter(&file, ranges))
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

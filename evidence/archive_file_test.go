package evidence_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func (h *history) getArchiveManifest() evidence.ExportManifest {
	return evidence.ExportManifest{Exporter: 1, Ranges: h.getFullManifest().Ranges, IsArchive: true}
}

func listArchiveFiles(h *history) []vector {
	narrow := evidence.ExportManifest{Exporter: 1, Ranges: []evidence.SequenceRange{{}, {First: 2, Last: 2}, {}, {}}, IsArchive: true}
	narrowFile := h.writeExport(narrow)
	manifest, chain := getFrameBody(splitExport(h.writeExport(h.getArchiveManifest()))[1]), h.getChain(1, 0)
	uncertified := slices.Clone(h.deliveries)
	uncertified[3].Certificate = nil
	return []vector{
		newValidVector("archive-all.export", "every link, with the opening entries", h.writeExport(h.getArchiveManifest())),
		newValidVector("archive-narrow.export", "links before and after the ranges", narrowFile),
		newInvalidVector("archive-late-start.export", "a chain that starts after its range", "expected the batch with sequence 2",
			h.signExport(1, getFrameBody(splitExport(narrowFile)[1]), encodeSegment(chain[3]))),
		newInvalidVector(
			"archive-uncertified.export",
			"a link outside the ranges without a certificate",
			"node-3 lacks entries or a certificate",
			h.signExport(1, manifest, encodeSegment(uncertified...)),
		),
	}
}

func TestArchiveIndexReturnsEveryDelivery(t *testing.T) {
	h := getLargeHistory()
	file := h.writeExport(h.getArchiveManifest())
	index := requireValue(h.IndexArchive(bytes.NewReader(file)))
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

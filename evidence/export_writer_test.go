package evidence_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestSegmentsKeepEachLinkWithItsCertificate(t *testing.T) {
	t.Parallel()
	const bodySize = 256<<10 - 64
	content := newTextContent(strings.Repeat("x", bodySize))
	for _, test := range []struct{ runLength, expectedUnprovenCount int }{
		{evidence.MaxWindowBytes / bodySize, 0},
		{28, 0},  // As large as one window with 64 of the largest certificates.
		{32, 29}, // No segment can hold this run.
	} {
		// The first four links nearly fill a segment.
		h := newHistory(4)
		for range 3 {
			h.deliverEntries(h.signBatch(0, content))
		}
		h.deliverEntries(h.signBatch(0, newTextContent(strings.Repeat("x", bodySize-6<<10))))
		for range test.runLength {
			h.deliverWithoutCertificate(h.signBatch(1, content))
		}
		h.deliverEntries(h.signBatch(1, newTextContent("certified")))
		count, unprovenCount := 0, 0
		requireValue(h.VerifyExport(bytes.NewReader(h.writeExport(h.getFullManifest())), func(bulletin *evidence.ExportedBulletin) error {
			if count++; bulletin.Release == nil {
				unprovenCount++
			}
			return nil
		}))
		if count != 5+test.runLength || unprovenCount != test.expectedUnprovenCount {
			t.Errorf("%+v: %d of %d bulletins have no release", test, unprovenCount, count)
		}
	}
}

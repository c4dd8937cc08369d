package evidence_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

const exportVersionOffset, exportPrefixSize = 7, 41

func ignoreBulletin(*evidence.ExportedBulletin) error { return nil }

func verifyExport(roster *evidence.Roster, file []byte) error {
	_, err := roster.VerifyExport(bytes.NewReader(file), ignoreBulletin)
	return err
}

// splitExport returns the prefix, each frame, and the end of file.
func splitExport(file []byte) [][]byte {
	parts, rest := [][]byte{file[:exportPrefixSize]}, file[exportPrefixSize:]
	for size := codec.NewReader(rest).ReadUint32(); size > 0; size = codec.NewReader(rest).ReadUint32() {
		parts, rest = append(parts, rest[:4+size+32]), rest[4+size+32:]
	}
	return append(parts, rest)
}

func getFrameBody(frame []byte) []byte { return frame[4 : len(frame)-32] }

// signExport returns an export of arbitrary frame bodies with valid checksums, as a faulty exporter can write it.
func (h *history) signExport(signer int, bodies ...[]byte) []byte {
	return h.signExportAs(h.getDocumentVersion(), signer, bodies...)
}

func (h *history) signExportAs(version byte, signer int, bodies ...[]byte) []byte {
	file, checksum := h.AppendPrefix(nil, evidence.TagExport), h.GetDigest()
	file[exportVersionOffset] = version
	for _, body := range bodies {
		checksum = sha256.Sum256(slices.Concat(checksum[:], body))
		file = evidence.AppendDigest(codec.AppendBytes32(file, body), checksum)
	}
	signature := h.NodeKeys[signer].Sign(evidence.AppendDigest(h.AppendPrefix(nil, evidence.TagExport), checksum))
	return append(codec.AppendUint32(file, 0), signature[:]...)
}

// encodeSegment returns a segment that discloses all bulletins of deliveries.
func encodeSegment(deliveries ...evidence.Delivery) []byte {
	var payloads []byte
	deliveries = slices.Clone(deliveries)
	for index, delivery := range deliveries {
		if batch := delivery.GetBatch(); batch != nil {
			payloads = append(payloads, batch.Payload...)
			deliveries[index].Link = &evidence.Link{Ready: delivery.Ready, Subject: batch.StripPayload(), Echo: delivery.Echo}
		}
	}
	return append(evidence.AppendDeliveries(nil, deliveries), payloads...)
}

// getLargeHistory returns a history whose export has several segments.
var getLargeHistory = sync.OnceValue(func() *history {
	h := newHistory(4)
	for index := range 24 {
		h.deliverEntries(h.signBatch(index%2, newTextContent(strings.Repeat("x", 200<<10)), newTextContent(fmt.Sprint(index))))
	}
	return h
})

func checkExportRoundTrip(h *history, manifest evidence.ExportManifest) error {
	expected := h.listRecords(manifest.Ranges)
	verified, err := h.VerifyExport(bytes.NewReader(h.writeExport(manifest)), func(bulletin *evidence.ExportedBulletin) error {
		if len(expected) == 0 {
			return fmt.Errorf("unexpected bulletin %s:%d", bulletin.Sender, bulletin.Sequence)
		}
		record := expected[0]
		if expected = expected[1:]; manifest.WithholdsBodies {
			record.Body, record.Digest = nil, evidence.Digest{}
		}
		if !bytes.Equal(bulletin.AppendJSONMembers(nil), record.AppendJSONMembers(nil)) ||
			bulletin.IsBodyWithheld != manifest.WithholdsBodies {
			return fmt.Errorf("bulletin is %+v, expected %+v", bulletin, record)
		}
		return nil
	})
	if err == nil && (len(expected) > 0 || !bytes.Equal(encodeJSON(verified), encodeJSON(manifest))) {
		return fmt.Errorf("%d bulletins are missing, and the manifest is %+v, expected %+v", len(expected), verified, manifest)
	}
	return err
}

func TestExportHoldsExactlyItsRanges(t *testing.T) {
	runOnSampleHistories(t, checkExportHoldsExactlyItsRanges)
}

func checkExportHoldsExactlyItsRanges(t *testing.T, h *history) {
	t.Helper()
	rapid.Check(t, func(t *rapid.T) {
		manifest := h.getFullManifest()
		manifest.WithholdsBodies = rapid.Bool().Draw(t, "withholds bodies")
		manifest.TimeRange = rapid.SampledFrom([]*evidence.Interval{nil, {Earliest: 1, Latest: 2}}).Draw(t, "time range")
		manifest.CompleteThrough = rapid.SampledFrom([]*evidence.Time{nil, &h.now}).Draw(t, "complete through")
		for sender, head := range h.heads {
			manifest.Ranges[sender] = evidence.SequenceRange{}
			if head.LastSequence > 0 {
				for _, sequence := range rapid.SliceOfN(rapid.Uint64Range(1, head.LastSequence), 0, 2).Draw(t, "sequences") {
					manifest.Ranges[sender].Include(sequence)
				}
			}
		}
		if err := checkExportRoundTrip(h, manifest); err != nil {
			t.Fatal(err)
		}
	})
}

func TestExportOfSeveralSegments(t *testing.T) {
	for _, h := range []*history{getLargeHistory(), newReferenceHistory(80)} {
		if partCount := len(splitExport(h.writeExport(h.getFullManifest()))); partCount < 5 {
			t.Errorf("export has %d parts, expected at least 2 segments", partCount)
		}
		if err := checkExportRoundTrip(h, h.getFullManifest()); err != nil {
			t.Error(err)
		}
	}
}

func TestExportDisclosesNothingOutsideItsSelection(t *testing.T) {
	h := newSampleHistory()
	withheld, partial := h.getFullManifest(), h.getFullManifest()
	withheld.WithholdsBodies, partial.Ranges[0].First = true, 2
	for _, manifest := range []evidence.ExportManifest{withheld, partial} {
		if file := h.writeExport(manifest); bytes.Contains(file, []byte("XYZ halted")) ||
			bytes.Contains(file, h.buildProof(0, 1).Inclusion.Salt) {
			t.Errorf("export with manifest %+v holds the body or the salt of sequence 1", manifest)
		}
	}
}

func TestExportRejectsEveryAlteredByteAndTruncation(t *testing.T) {
	runOnSampleHistories(t, checkExportRejectsEveryAlteredByteAndTruncation)
}

func checkExportRejectsEveryAlteredByteAndTruncation(t *testing.T, h *history) {
	t.Helper()
	manifest := evidence.ExportManifest{Ranges: []evidence.SequenceRange{{First: 3, Last: 4}, {First: 1, Last: 1}, {}, {}}}
	file := h.writeExport(manifest)
	const domainSize = 9
	for offset := range file {
		altered := slices.Clone(file)
		altered[offset] ^= 1 << (offset % 8)
		for name, input := range map[string][]byte{"altered": altered, "truncated": file[:offset]} {
			err := verifyExport(h.Roster, input)
			if isInvalid := classifyError(err) == "invalid"; err == nil || isInvalid != (offset >= domainSize) {
				t.Fatalf("file %s at byte %d: error is %v", name, offset, err)
			}
			if offset >= exportPrefixSize {
				checkErrorContains(t, err, ", at byte ")
			}
		}
	}
	checkErrorContains(t, verifyExport(h.Roster, append(file, 0)), "data follows")
}

func TestExportLocatesMovedSegments(t *testing.T) {
	h := getLargeHistory()
	parts := splitExport(h.writeExport(h.getFullManifest()))
	last := len(parts) - 2
	for name, test := range map[string]struct {
		parts    [][]byte
		expected string
	}{
		"removed":      {slices.Concat(parts[:3], parts[4:]), "segment 2, at byte"},
		"last removed": {slices.Concat(parts[:last], parts[last+1:]), "end of the export"},
		"repeated":     {slices.Concat(parts[:4], parts[3:]), "segment 3, at byte"},
		"reordered":    {slices.Concat(parts[:3], parts[4:5], parts[3:4], parts[5:]), "segment 2, at byte"},
	} {
		t.Run(name, func(t *testing.T) {
			checkErrorContains(t, verifyExport(h.Roster, slices.Concat(test.parts...)), test.expected)
		})
	}
}

func TestExportWriterRefusesIncompleteInput(t *testing.T) {
	h := newSampleHistory()
	manifest, chain := evidence.ExportManifest{Ranges: []evidence.SequenceRange{{}, {First: 1, Last: 2}, {}, {}}}, h.getChain(1, 1)
	newWriter := func() *evidence.ExportWriter {
		return requireValue(h.NewExportWriter(io.Discard, manifest, h.NodeKeys[0]))
	}
	checkErrorContains(t, newWriter().Write(chain[1]), "expected the batch with sequence 1")

	writer := newWriter()
	for _, delivery := range chain {
		checkErrorContains(t, writer.Close(), "node-1 lacks entries or a certificate")
		requireSuccess(writer.Write(delivery))
	}
	if err := writer.Close(); err != nil {
		t.Errorf("Close returns %v after all deliveries, expected nil", err)
	}

	manifest.Ranges[1].First = 3
	_, err := h.NewExportWriter(io.Discard, manifest, h.NodeKeys[0])
	checkErrorContains(t, err, "range of node-1 is sequences 3 to 2")
}

func TestVerifyExportReturnsReadAndVisitErrors(t *testing.T) {
	h, failure := getLargeHistory(), errors.New("injected failure")
	file := h.writeExport(h.getFullManifest())
	_, err := h.VerifyExport(io.MultiReader(bytes.NewReader(file[:len(file)/2]), iotest.ErrReader(failure)), ignoreBulletin)
	if !errors.Is(err, failure) || !errors.Is(err, evidence.ErrUnreadable) {
		t.Errorf("error is %v, expected the read error as ErrUnreadable", err)
	}
	if _, err := h.VerifyExport(bytes.NewReader(file), func(*evidence.ExportedBulletin) error {
		return failure
	}); !errors.Is(err, failure) {
		t.Errorf("error is %v, expected the error of visit", err)
	}
}

// FuzzVerifyExport signs each input, so that it reaches the checks behind the checksums.
func FuzzVerifyExport(f *testing.F) {
	h := newSampleHistory()
	manifest := h.getFullManifest()
	digests := map[evidence.Digest]bool{{}: true}
	for _, record := range h.listRecords(manifest.Ranges) {
		digests[record.Digest] = true
	}
	for _, manifest.WithholdsBodies = range []bool{false, true} {
		parts := splitExport(h.writeExport(manifest))
		f.Add(getFrameBody(parts[1]), getFrameBody(parts[2]))
	}
	f.Fuzz(func(t *testing.T, manifest, segment []byte) {
		_ = verifyExport(h.Roster, slices.Concat(h.AppendPrefix(nil, evidence.TagExport), manifest, segment))
		_, _ = h.VerifyExport(bytes.NewReader(h.signExport(1, manifest, segment)), func(bulletin *evidence.ExportedBulletin) error {
			if !digests[bulletin.Digest] {
				t.Errorf("verifier accepts the forged bulletin %+v", bulletin)
			}
			return nil
		})
	})
}

func BenchmarkExport(b *testing.B) {
	h := newReferenceHistory(7000)
	manifest := h.getFullManifest()
	file, bulletinCount := h.writeExport(manifest), float64(manifest.CountBulletins())
	for name, run := range map[string]func(){
		"verify": func() { requireSuccess(verifyExport(h.Roster, file)) },
		"write":  func() { h.writeExport(manifest) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(bulletinCount*float64(b.N)/b.Elapsed().Seconds(), "bulletins/s")
			b.ReportMetric(bulletinCount/float64(len(h.deliveries)), "bulletins/batch")
			b.ReportMetric(float64(len(file))/bulletinCount, "bytes/bulletin")
		})
	}
}

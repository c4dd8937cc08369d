package evidence_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// cutoffVector lists the verdict on each bulletin of a valid file, in the file's order.
type cutoffVector struct {
	File     string                   `json:"file"`
	Cutoff   evidence.Time            `json:"cutoff"`
	Verdicts []evidence.CutoffVerdict `json:"verdicts"`
}

// newReleaseHistory returns a history in which all bulletins have one interval, and these releases:
//
//	node-0:1     after 1 ms
//	node-0:2     after exactly block_lifetime
//	node-1:1     1 ns later
//	node-2:1 to 3  after 130 s, and the first through its successor
//	node-3:1 to 2  none: a ready certificate, and the first through its successor
func newReleaseHistory() *history {
	h := newHistory(4)
	stampTime := h.now
	signBatch := func(sender, count int) *evidence.Batch {
		h.now = stampTime
		return h.signBatch(sender, slices.Repeat([]evidence.Content{newTextContent("price")}, count)...)
	}
	h.deliverAfterDelay(time.Millisecond, signBatch(0, 1))
	h.deliverAfterDelay(h.Limits.BlockLifetime, signBatch(0, 1))
	h.deliverAfterDelay(h.Limits.BlockLifetime+1, signBatch(1, 1))
	h.deliverWithoutCertificate(signBatch(2, 1))
	h.deliverAfterDelay(130*time.Second, signBatch(2, 2))
	h.deliverWithoutCertificate(signBatch(3, 1))
	h.deliverWithReadyCertificate(signBatch(3, 1))
	return h
}

func listReleaseFiles() []vector {
	h := newReleaseHistory()
	forge := func(sender int, edit func(*evidence.Proof)) []byte {
		proof := h.buildProof(sender, 1)
		edit(proof)
		return encodeJSON(proof)
	}
	// readyStamp is what the ready votes of node-3's last link state.
	readyStamp := evidence.Interval(requireValue(h.ComputeStamp(h.getChain(3, 2)[0].Certificate, h.heads[3].Digest)))
	return []vector{
		newValidVector("export-releases.export", "prompt, late and unproven releases", h.writeExport(h.getFullManifest())),
		newValidVector("proof-late-release.json", "a release 130 s after the interval", encodeJSON(h.buildProof(2, 1))),
		newValidVector("proof-ready-certificate.json", "a ready certificate, and so no release", encodeJSON(h.buildProof(3, 1))),
		newInvalidVector("forged-release.json", "an earlier release", "/release/latest",
			forge(2, func(p *evidence.Proof) { p.Release.Latest-- })),
		newInvalidVector("forged-ready-release.json", "the stamp of a ready certificate as the release", "/release must be",
			forge(3, func(p *evidence.Proof) { p.Release = &readyStamp })),
		newInvalidVector("forged-ready-as-confirmation.json", "a ready certificate as the confirmation certificate",
			"/confirmation_certificate: certificate", forge(3, func(p *evidence.Proof) {
				p.ConfirmationCertificate, p.ReadyCertificate, p.Release = p.ReadyCertificate, nil, &readyStamp
			})),
		newInvalidVector("forged-two-certificates.json", "both certificates", "/confirmation_certificate is present",
			forge(0, func(p *evidence.Proof) { p.ReadyCertificate = p.ConfirmationCertificate })),
	}
}

func listCutoffVectors() []cutoffVector {
	const before, late, unproven = evidence.CutoffBefore, evidence.CutoffLateRelease, evidence.CutoffUnprovenRelease
	record := newReleaseHistory().listRecords([]evidence.SequenceRange{{First: 1, Last: 1}, {}, {}, {}})[0]
	earliest, latest := record.Interval.Earliest, record.Interval.Latest
	list := func(verdicts ...evidence.CutoffVerdict) []evidence.CutoffVerdict { return verdicts }
	return []cutoffVector{
		{"export-releases.export", earliest - 1, slices.Repeat(list(evidence.CutoffAfter), 8)},
		{"export-releases.export", earliest, slices.Repeat(list(evidence.CutoffStraddles), 8)},
		{"export-releases.export", latest - 1, slices.Repeat(list(evidence.CutoffStraddles), 8)},
		{"export-releases.export", latest, list(before, before, late, late, late, late, unproven, unproven)},
		{"export-releases.export", latest.Add(130*time.Second - 1), list(before, before, before, late, late, late, unproven, unproven)},
		{"export-releases.export", latest.Add(130 * time.Second), list(before, before, before, before, before, before, unproven, unproven)},
		{"proof-text.json", latest, list(before)},
		{"proof-late-release.json", latest, list(late)},
		{"proof-ready-certificate.json", latest.Add(time.Hour), list(unproven)},
		{"export-two-segments.export", latest.Add(time.Hour), list(before, unproven, before)},
		{"../proof-text.json", latest.Add(time.Hour), list(unproven)},
		{"../export-all.export", latest.Add(time.Hour), slices.Repeat(list(unproven), 11)},
	}
}

// listBulletins returns the bulletins of a valid proof or export.
func listBulletins(roster *evidence.Roster, file []byte) (bulletins []evidence.ExportedBulletin) {
	if !evidence.IsExport(file) {
		proof := requireValue(roster.VerifyProof(file))
		return []evidence.ExportedBulletin{{Record: proof.Record, Release: proof.Release}}
	}
	requireValue(roster.VerifyExport(bytes.NewReader(file), func(bulletin *evidence.ExportedBulletin) error {
		bulletins = append(bulletins, *bulletin)
		return nil
	}))
	return bulletins
}

func TestCutoffVectorsKeepTheirVerdicts(t *testing.T) {
	checkCutoffVectors(t, version2Directory, newHistory(4).Roster)
}

func checkCutoffVectors(t *testing.T, directory string, roster *evidence.Roster) {
	t.Helper()
	vectors := readVectorIndex(directory).Cutoffs
	if len(vectors) == 0 {
		t.Fatal("index.json has no cutoffs")
	}
	for _, vector := range vectors {
		var verdicts []evidence.CutoffVerdict
		for _, bulletin := range listBulletins(roster, readVectorFile(directory, vector.File)) {
			verdicts = append(verdicts, roster.CompareWithCutoff(bulletin.Interval, bulletin.Release, vector.Cutoff))
		}
		if !slices.Equal(verdicts, vector.Verdicts) {
			t.Errorf("%s with cutoff %s: verdicts are %v, expected %v", vector.File, vector.Cutoff, verdicts, vector.Verdicts)
		}
	}
}

func TestProofAndExportGiveOneReleaseTime(t *testing.T) {
	// Each run of links without a certificate crosses the usual size of a segment.
	largeHistory := newHistory(4)
	for index := range 28 {
		batch := largeHistory.signBatch(0, newTextContent(strings.Repeat("x", 200<<10)))
		if index%7 == 6 {
			largeHistory.deliverEntries(batch)
		} else {
			largeHistory.deliverWithoutCertificate(batch)
		}
	}
	// The surplus vote has the smallest time and the highest voter.
	surplusHistory := deliverWithVotes(func(h *history, certificate *evidence.Certificate) *evidence.Certificate {
		return h.signCertificate(certificate.BlockHeader, append(certificate.Votes, evidence.Vote{
			Voter: 3, Interval: evidence.Interval{Earliest: h.now, Latest: h.now},
		}))
	})
	for _, h := range append(listSampleHistories(), largeHistory, surplusHistory, newTwoPhaseReleaseHistory()) {
		for _, bulletin := range listBulletins(h.Roster, h.writeExport(h.getFullManifest())) {
			sender, _ := h.FindMember(bulletin.Sender)
			release := h.buildProof(sender, bulletin.Sequence).Release
			if bulletin.Release == nil || bulletin.Release.Latest != release.Latest {
				t.Errorf("%s:%d has release %v in the export, expected %v", bulletin.Sender, bulletin.Sequence, bulletin.Release, release)
			}
		}
	}
}

func TestExportOfLongRunWithoutCertificateIsValid(t *testing.T) {
	for _, run := range []struct{ linkCount, bodySize int }{{40, 250 << 10}, {4200, 1}} {
		h := newHistory(1)
		for range run.linkCount {
			h.deliverWithoutCertificate(h.signBatch(0, newTextContent(strings.Repeat("x", run.bodySize))))
		}
		h.deliverEntries(h.signBatch(0, newTextContent("last")))
		manifest := h.getFullManifest()
		manifest.Exporter = 0
		if err := checkExportRoundTrip(h, manifest); err != nil {
			t.Errorf("run %+v: %v", run, err)
		}
	}
}

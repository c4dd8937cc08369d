package evidence_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The roster of the first directory has two phases. That of the second is the released one, and its files have its self-successor.
const twoPhaseVectorDirectory, upgradeVectorDirectory = "testdata/vectors/two-phase", "testdata/vectors/upgrade"

func newTwoPhaseHistory() *history { return newGroupHistory(testroster.NewGroup(4)) }

// signTimedBatch returns the next batch of node-3, with the deadline notAfter.
func (h *history) signTimedBatch(notAfter evidence.Time) *evidence.Batch {
	batch := h.signBatch(3, newTextContent("halt"))
	batch.NotAfter = notAfter
	h.SignEntry(batch, h.NodeKeys[3])
	return batch
}

// deliverUnchecked confirms a link of batch, node-3's first, that need not be valid. edit changes its header first.
func (h *history) deliverUnchecked(batch *evidence.Batch, edit func(*evidence.Ready)) *history {
	ready := evidence.NewReady(h.heads[3], batch, &evidence.Certificate{})
	ready.Time = h.now
	edit(ready)
	if ready.Digest = h.ComputeEntryDigest(ready); ready.IsSigned() {
		h.SignEntry(ready, h.NodeKeys[3])
	}
	link := &evidence.Link{Ready: ready, Subject: batch, Stamp: evidence.Stamp{Earliest: h.now, Latest: h.now.Add(h.Limits.StampWindow)}}
	h.deliveries = append(h.deliveries, evidence.Delivery{Link: link, Certificate: h.Confirm(h.now.Add(time.Millisecond), ready)})
	return h
}

// signLastDelivery returns an export of the last delivery, node-3's sequence 1, as a faulty exporter can sign it.
func (h *history) signLastDelivery() []byte {
	valid := newGroupHistory(h.Group)
	valid.deliverEntries(valid.signBatch(3, newTextContent("any")))
	manifest := splitExport(valid.writeExport(evidence.ExportManifest{Ranges: []evidence.SequenceRange{3: {First: 1, Last: 1}}}))[1]
	return h.signExport(0, getFrameBody(manifest), encodeSegment(h.deliveries[len(h.deliveries)-1]))
}

// listLinkVectors returns a proof and an export of each link that a quorum has confirmed, valid or not.
func listLinkVectors() (vectors []vector) {
	h, keepHeader := newTwoPhaseHistory(), func(*evidence.Ready) {}
	stampEnd, plain := h.now.Add(h.Limits.StampWindow), h.signBatch(3, newTextContent("halt"))
	signAccepted := func(accepted evidence.Time) *evidence.Batch {
		return h.SignBatch(3, h.heads[3], accepted, newTextContent("halt"))
	}
	oldest := stampEnd.Add(-h.Limits.MaxStampWidth)
	for _, test := range []struct {
		name, description, errorText string
		batch                        *evidence.Batch
		edit                         func(*evidence.Ready)
	}{
		{"deadline", "a stamp that ends at not_after", "", h.signTimedBatch(stampEnd), keepHeader},
		{"missed-deadline", "a stamp that ends 1 ns after not_after", "not_after is", h.signTimedBatch(stampEnd - 1), keepHeader},
		{"widest-interval", "an interval of exactly max_stamp_width", "", signAccepted(oldest), keepHeader},
		{"backdated", "an interval 1 ns wider than max_stamp_width", "max_stamp_width", signAccepted(oldest - 1), keepHeader},
		{"other-sender", "a link header that names another sender", "differ in sender", plain, func(r *evidence.Ready) { r.Sender = 2 }},
		{"negative-time", "a link header with a time before 1970", "after 1970", plain, func(r *evidence.Ready) { r.Time = -1 }},
		{"signed-header", "the ready entry of a three-phase epoch", "entry tag is 5", plain, func(r *evidence.Ready) { r.Time = 0 }},
	} {
		edited := newTwoPhaseHistory().deliverUnchecked(test.batch, test.edit)
		proof := requireValue(edited.BuildProof(edited.deliveries[len(edited.deliveries)-1:], 1))
		for _, file := range []vector{
			newInvalidVector(test.name+".json", test.description, test.errorText, encodeJSON(proof)),
			newInvalidVector(test.name+".export", test.description, test.errorText, edited.signLastDelivery()),
		} {
			if test.errorText == "" {
				file.Verdict = "valid"
			}
			vectors = append(vectors, file)
		}
	}
	return vectors
}

// listTwoPhaseForgeries returns what a faulty sender, relay and exporter can make of honest votes.
func listTwoPhaseForgeries() []vector {
	h := newTwoPhaseHistory()
	head, batch := h.heads[3], h.signTimedBatch(h.now.Add(time.Hour))
	h.deliverEntries(batch)
	delivery := h.deliveries[len(h.deliveries)-1]
	forgeProof := func(edit func(*evidence.Proof)) []byte {
		proof := h.buildProof(3, 1)
		edit(proof)
		proof.Bulletin.Digest = new(requireValue(proof.Bulletin.ToRecord())).ComputeDigest(h.ClusterID)
		return encodeJSON(proof)
	}
	forgeExport := func(link *evidence.Link, certificate *evidence.Certificate) []byte {
		return (&history{Group: h.Group, deliveries: []evidence.Delivery{{Link: link, Certificate: certificate}}}).signLastDelivery()
	}
	echo, restamped := h.Certify(delivery.Ready.Time, delivery.Ready), requireValue(h.BuildLink(head, batch, delivery.Ready.Time-1))
	echoForm := h.buildProof(3, 1).ConfirmationCertificate
	echoForm.Expiry, echoForm.Entries = echo.Expiry, echo.Entries
	for index, vote := range echo.Votes {
		echoForm.Votes[index].Interval, echoForm.Votes[index].Signature = vote.Interval, vote.Signature
	}
	encodeEquivocation := func(first, second evidence.Entry) []byte {
		return encodeJSON(h.BuildEquivocationProof(evidence.Equivocation{First: first, Second: second}))
	}
	h.heads[3] = head
	equivocation := encodeEquivocation(batch, h.signTimedBatch(0))
	const lacksVotes, lacksConfirmation = "lacks 3 votes", "expected its confirmation"
	return []vector{
		newInvalidVector("echo-as-confirmation.json", "an echo certificate as the confirmation certificate", lacksVotes,
			forgeProof(func(p *evidence.Proof) { p.ConfirmationCertificate = echoForm })),
		newInvalidVector("echo-as-ready.json", "an echo certificate as a ready certificate", "/confirmation_certificate is missing",
			forgeProof(func(p *evidence.Proof) { p.ReadyCertificate, p.ConfirmationCertificate, p.Release = echoForm, nil, nil })),
		newInvalidVector("surplus-echo.json", "an echo certificate beside the confirmation certificate", "/echo_certificate must be",
			forgeProof(func(p *evidence.Proof) { p.EchoCertificate = *echoForm })),
		newInvalidVector("altered-time.json", "an earlier link time, with its interval", lacksVotes,
			forgeProof(func(p *evidence.Proof) { p.ReadyEntries[0].Time--; p.Bulletin.Interval.Latest-- })),
		newInvalidVector("header-signature.json", "a link header with a signature", "either certificate and signature, or time",
			forgeProof(func(p *evidence.Proof) { p.ReadyEntries[0].Signature = p.Batch.Signature })),
		newInvalidVector("removed-deadline.json", "a timed batch without not_after", "invalid signature by node-3",
			forgeProof(func(p *evidence.Proof) { p.Batch.NotAfter = 0 })),
		newInvalidVector("stamp-as-release.json", "the release of a three-phase epoch", "/release/latest",
			forgeProof(func(p *evidence.Proof) { p.Release.Latest = p.ConfirmationCertificate.Votes[1].Latest })),
		newInvalidVector("version-2.json", "format version 2", "expected 3", forgeProof(func(p *evidence.Proof) { p.FormatVersion = 2 })),
		newInvalidVector("echo.export", "an echo certificate as the link's certificate", lacksConfirmation,
			forgeExport(delivery.Link, echo)),
		newInvalidVector("altered-time.export", "an earlier link time", lacksConfirmation, forgeExport(restamped, delivery.Certificate)),
		newInvalidVector("uncertified.export", "a link without a certificate", "lacks entries or a certificate",
			forgeExport(restamped, nil)),
		newInvalidVector("version-2.export", "format version 2", "expected 3",
			setExportVersion(forgeExport(delivery.Link, delivery.Certificate), 2)),
		newValidVector("equivocation-batches.json", "one batch with and without a deadline", equivocation),
		newInvalidVector("equivocation-version-1.json", "format version 1", "expected 3",
			bytes.Replace(equivocation, []byte(`"format_version": 3`), []byte(`"format_version": 1`), 1)),
		newInvalidVector("equivocation-headers.json", "two link headers of one height, which anyone can build", "do not conflict",
			encodeEquivocation(delivery.Ready, restamped.Ready)),
	}
}

// newTwoPhaseReleaseHistory returns bulletins with one interval. The release time of the first is the
// last prompt one, and that of the second is 1 ns later. The third and the fourth have a faulty voter's Latest.
func newTwoPhaseReleaseHistory() *history {
	h := newTwoPhaseHistory()
	stampTime := h.now
	lastPrompt := stampTime.Add(h.Limits.StampWindow + h.Limits.BlockLifetime)
	for sender, confirmation := range []struct{ expiry, lastLatest evidence.Time }{
		{lastPrompt.Add(time.Second), lastPrompt}, {lastPrompt.Add(time.Second), lastPrompt + 1},
		{lastPrompt, 1<<63 - 1}, {lastPrompt + 1, 1<<63 - 1},
	} {
		h.now = stampTime
		h.deliverEntries(h.signBatch(sender, newTextContent("price")))
		last := &h.deliveries[len(h.deliveries)-1]
		header, votes := last.Certificate.BlockHeader, slices.Clone(last.Certificate.Votes)
		header.Expiry, votes[2].Interval.Latest = confirmation.expiry, confirmation.lastLatest
		// An early vote that rejects the confirmation must not count.
		last.Certificate = h.signCertificate(header, append(votes, evidence.Vote{Voter: 3, Rejected: []byte{1}}))
	}
	return h
}

func generateTwoPhaseVectors() (*evidence.RosterFile, vectorIndex) {
	h, releases := addSampleLinks(newTwoPhaseHistory()), newTwoPhaseReleaseHistory()
	manifest, end := h.getFullManifest(), h.signHeads()
	manifest.Period = &evidence.CheckpointPeriod{End: end}
	const before, late = evidence.CutoffBefore, evidence.CutoffLateRelease
	cutoff := releases.deliveries[len(releases.deliveries)-1].Stamp.Latest
	return h.NewRosterFile(), vectorIndex{
		RosterDigest: h.GetDigest(),
		Files: slices.Concat([]vector{
			newValidVector("proof.json", "a text body", encodeJSON(h.buildProof(0, 1))),
			newValidVector("proof-successors.json", "a confirmation of a later link, across a restart", encodeJSON(h.buildProof(1, 2))),
			newValidVector("proof-expiry-release.json", "the block's expiry as the release time", encodeJSON(releases.buildProof(2, 1))),
			newValidVector("all.export", "all bulletins, and a checkpoint", h.writeExport(manifest)),
			newValidVector("archive.export", "an archive file", h.writeArchive(h.getFullManifest().Ranges...)),
			newValidVector("releases.export", "prompt and late releases, by votes and by expiries",
				releases.writeExport(releases.getFullManifest())),
		}, listLinkVectors(), listTwoPhaseForgeries()),
		Cutoffs: []cutoffVector{
			{"releases.export", cutoff, []evidence.CutoffVerdict{before, late, before, late}},
			{"releases.export", cutoff - 1, slices.Repeat([]evidence.CutoffVerdict{evidence.CutoffStraddles}, 4)},
			{"proof-expiry-release.json", cutoff, []evidence.CutoffVerdict{before}},
		},
		Completeness: []completenessVector{
			{"all.export", &provenPeriod{DeliveredBy: end.Earliest, ReleasedBy: end.Earliest.Add(-2 * time.Second)}},
		},
	}
}

// Epoch 1 ends with a link that has only a ready certificate, which its closing confirms.
func generateUpgradeVectors() (*evidence.RosterFile, vectorIndex) {
	first := newThreePhaseEpochHistory()
	first.deliverWithReadyCertificate(first.signBatch(3, newTextContent("certified")))
	second := first.recoverEpoch(0)
	end, proof := second.signHeads(), second.encodeLastProof()
	export := writeEpochExport([]epochHistory{first, second}, func(manifests []evidence.ExportManifest) {
		manifests[0].Ranges[3].First, manifests[1].Period = 1, &evidence.CheckpointPeriod{End: end}
	})
	// closeInto returns a proof under a self-successor with window, whose closing is validly signed.
	closeInto := func(window time.Duration) []byte {
		terms, file := second.RosterTerms, *second.epoch.File
		terms.Limits.StampWindow = window
		file.Roster = requireValue(evidence.NewRoster(terms))
		group := &testroster.Group{Roster: file.Roster, NodeKeys: first.NodeKeys}
		successor := first.epoch.Adopt(testroster.Epoch{Group: group, File: &file}, first.heads, first.now)
		return newEpochHistory(successor, successor.GetStartHeads()).encodeLastProof()
	}
	unsigned := newHistory(4)
	unsigned.deliverUnchecked(unsigned.signBatch(3, newTextContent("halt")), func(*evidence.Ready) {})
	unsignedProof := unsigned.buildProof(3, 1)
	unsignedProof.EchoCertificate = *unsignedProof.ConfirmationCertificate
	timed := newHistory(4)
	timed.deliverEntries(timed.signTimedBatch(timed.now.Add(time.Hour)))
	return first.epoch.File, vectorIndex{
		RosterDigest: first.GetDigest(),
		Files: []vector{
			newValidVector("proof.json", "a bulletin of the two-phase self-successor", proof),
			newValidVector("all.export", "an export across the upgrade", export),
			newValidVector("archive.export", "an archive file of the self-successor",
				second.writeEpochArchive(second.epoch.File, []evidence.SequenceRange{3: {First: 4, Last: 5}})),
			newValidVector("equivocation.json", "two batches of the self-successor",
				encodeJSON(second.epoch.File.BuildEquivocationProof(evidence.Equivocation{
					First: second.signBatch(3, newTextContent("halt")), Second: second.signBatch(3, newTextContent("resume")),
				}))),
			newInvalidVector("other-window.json", "a self-successor with another stamp window", "members or limits",
				closeInto(second.Limits.StampWindow+1)),
			newInvalidVector("no-window.json", "a self-successor with three phases", "members or limits", closeInto(0)),
			newInvalidVector("version-2.export", "format version 2", "expected 3", setExportVersion(export, 2)),
			newInvalidVector("link-header.json", "a link header in a three-phase epoch", "entry tag is 48", encodeJSON(unsignedProof)),
			newInvalidVector("link-header.export", "a link header in a three-phase epoch", "entry tag is 48", unsigned.signLastDelivery()),
			newInvalidVector("timed-batch.json", "a deadline in a three-phase epoch", "entry tag is 49",
				encodeJSON(timed.buildProof(3, 1))),
			newInvalidVector("timed-batch.export", "a deadline in a three-phase epoch", "entry tag is 49", timed.signLastDelivery()),
		},
		Completeness: []completenessVector{
			{"all.export", &provenPeriod{DeliveredBy: end.Earliest, ReleasedBy: end.Earliest.Add(-2 * time.Second)}},
		},
	}
}

func TestTwoPhaseVectorsKeepTheirResultsInBothVerifiers(t *testing.T) {
	t.Parallel()
	trusted, index := generateTwoPhaseVectors()
	checkVectorDirectory(t, twoPhaseVectorDirectory, trusted, index)
	checkCutoffVectors(t, twoPhaseVectorDirectory, trusted.Roster)
}

func TestUpgradeVectorsKeepTheirResultsInBothVerifiers(t *testing.T) {
	t.Parallel()
	trusted, index := generateUpgradeVectors()
	checkVectorDirectory(t, upgradeVectorDirectory, trusted, index)
}

package evidence_test

import (
	"bytes"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func newValidVector(file, description string, data []byte) vector {
	return vector{File: file, Description: description, Verdict: "valid", data: data}
}

func newInvalidVector(file, description, errorText string, data []byte) vector {
	return vector{File: file, Description: description, Verdict: "invalid", Error: errorText, data: data}
}

func newUnverifiableVector(file, description, verdict, errorText string, data []byte) vector {
	return vector{File: file, Description: description, Verdict: verdict, Error: errorText, data: data}
}

func setExportVersion(file []byte, version byte) []byte {
	return slices.Concat(file[:exportVersionOffset], []byte{version}, file[exportVersionOffset+1:])
}

// deliverWithVotes delivers a batch of node-3 in a new history. editVotes rewrites the signed votes of both certificates.
func deliverWithVotes(editVotes func(h *history, certificate *evidence.Certificate) *evidence.Certificate) *history {
	h := newHistory(4)
	batch, other := h.signBatch(3, newTextContent("XYZ halted")), h.signBatch(2, newTextContent("other"))
	link := h.SignLink(h.heads[3], batch, editVotes(h, h.Certify(h.now, other, batch)))
	h.deliveries = append(h.deliveries, evidence.Delivery{
		Link: link, Certificate: editVotes(h, h.Certify(h.now+1_000_000, other, h.listConfirmations(link)[0])),
	})
	h.heads[3] = link.GetHead()
	return h
}

// deliverWithCraftedVote makes node-0 vote with the crafted signer that has description.
func deliverWithCraftedVote(description string) *history {
	return deliverWithVotes(func(h *history, certificate *evidence.Certificate) *evidence.Certificate {
		signers := listCraftedSigners(h.NodeKeys[0])
		signer := signers[slices.IndexFunc(signers, func(signer craftedSigner) bool { return signer.description == description })]
		h.SignVote(certificate.BlockDigest, &certificate.Votes[0], signer)
		return h.NewCertificate(certificate.BlockHeader, certificate.Votes)
	})
}

// deliverWithRejection adds a vote with an extreme time that rejects the entry, so that the stamp must ignore it.
func deliverWithRejection() *history {
	return deliverWithVotes(func(h *history, certificate *evidence.Certificate) *evidence.Certificate {
		certificate.Votes[0].Reject(0)
		return h.signCertificate(certificate.BlockHeader, append(certificate.Votes, evidence.Vote{
			Voter: 3, Interval: evidence.Interval{Earliest: -1 << 63, Latest: -1}, Rejected: []byte{2},
		}))
	})
}

const mixedOrderR = "R is a prime-order point plus small-order point 1"

func listValidProofs(h *history) []vector {
	return []vector{
		newValidVector("proof-text.json", "a text body", encodeJSON(h.buildProof(0, 1))),
		newValidVector("proof-empty-body.json", "an empty body", encodeJSON(h.buildProof(0, 2))),
		newValidVector("proof-all-fields.json", "all optional fields", encodeJSON(h.buildProof(0, 3))),
		newValidVector("proof-binary.json", "a body that is not UTF-8", encodeJSON(h.buildProof(0, 4))),
		newValidVector("proof-control-characters.json", "the last leaf, with control characters and formulas",
			encodeJSON(h.buildProof(0, 5))),
		newValidVector("proof-successors.json", "a confirmation of a later entry, across a restart", encodeJSON(h.buildProof(1, 2))),
		newValidVector("proof-rejections.json", "votes that reject this entry or another",
			encodeJSON(deliverWithRejection().buildProof(3, 1))),
		newValidVector("proof-mixed-order-vote.json", "votes that only the cofactored equation accepts",
			encodeJSON(deliverWithCraftedVote(mixedOrderR).buildProof(3, 1))),
		newValidVector("proof-reformatted.json", "members in another order, and other escapes",
			bytes.Replace(encodeJSON(decodeJSON(encodeJSON(h.buildProof(0, 1)))), []byte("XYZ"), []byte(`\u0058YZ`), 1)),
	}
}

func listAmbiguousProofs(h *history) []vector {
	replaceText := func(sequence uint64, original, replacement string) []byte {
		return bytes.Replace(encodeJSON(h.buildProof(0, sequence)), []byte(original), []byte(replacement), 1)
	}
	const body = `"body": "XYZ halted"`
	return []vector{
		newInvalidVector("json-duplicate-name.json", "two bodies, one with an escaped name",
			"duplicate", replaceText(1, body, `"b\u006fdy": "ABC halted", `+body)),
		newInvalidVector("json-name-case.json", "a second body whose name differs in case", "/bulletin/Body is present",
			replaceText(1, body, body+`, "Body": "ABC halted"`)),
		newInvalidVector("json-both-bodies.json", "body and body_base64", "both set", replaceText(1, body, body+`, "body_base64": "QUJD"`)),
		newInvalidVector("json-base64-text.json", "a UTF-8 body as body_base64", "/bulletin/body_base64 is present",
			replaceText(1, body, `"body_base64": "WFlaIGhhbHRlZA=="`)),
		newInvalidVector("json-base64-bits.json", "base64 with nonzero trailing bits", "is not base64",
			replaceText(4, "//4AAQ==", "//4AAR==")),
		newInvalidVector("json-empty-id.json", "an empty optional member", "/bulletin/id is present",
			replaceText(1, body, `"id": "", `+body)),
		newInvalidVector("json-fraction.json", "a sequence that rounds to an integer",
			"/bulletin/sequence", replaceText(1, `"sequence": 1`, `"sequence": 1.00000000000000001`)),
		newInvalidVector("json-time-offset.json", "a time with an offset", "is not of the form", replaceText(1, `000Z"`, `000+00:00"`)),
		newInvalidVector("json-invalid-utf8.json", "a byte that is not UTF-8", "UTF-8", replaceText(1, "XYZ", "\xff")),
		newInvalidVector("json-lone-surrogate.json", "an unpaired surrogate", "surrogate", replaceText(1, "XYZ", `\ud800`)),
		newUnverifiableVector("json-version-99.json", "a later format version", "unknown_version", "format_version is 99",
			replaceText(1, `"format_version": 2`, `"format_version": 99`)),
		newUnverifiableVector("json-truncated.json", "an incomplete document", "unreadable", "expected a JSON object",
			encodeJSON(h.buildProof(0, 1))[:500]),
		newUnverifiableVector("json-second-value.json", "a second document after the first", "unreadable", "expected a JSON object",
			append(encodeJSON(h.buildProof(0, 1)), "{}"...)),
	}
}

func listForgedProofs(h *history) []vector {
	forge := func(sequence uint64, edit func(*evidence.Proof)) []byte {
		proof := h.buildProof(0, sequence)
		edit(proof)
		// A forger recomputes the unsigned digest.
		proof.Bulletin.Digest = new(requireValue(proof.Bulletin.ToRecord())).ComputeDigest(h.ClusterID)
		return encodeJSON(proof)
	}
	const notSigned = "not what the sender signed"
	foreign := newHistory(7)
	foreign.deliverEntries(foreign.signBatch(0, newTextContent("XYZ halted")))
	surplus := deliverWithRejection().buildProof(3, 1)
	surplus.ConfirmationCertificate = &surplus.EchoCertificate
	skipped := h.buildProof(1, 2)
	skipped.ReadyEntries = slices.Delete(skipped.ReadyEntries, 1, 2)
	return []vector{
		newInvalidVector("forged-body.json", "another body",
			notSigned, forge(1, func(p *evidence.Proof) { p.Bulletin.Body = new("ABC halted") })),
		newInvalidVector("forged-interval.json", "an earlier interval",
			"/bulletin/interval/latest", forge(1, func(p *evidence.Proof) { p.Bulletin.Interval.Latest-- })),
		newInvalidVector("forged-leaf-index.json", "a valid Merkle path under another index",
			notSigned, forge(1, func(p *evidence.Proof) { p.Bulletin.Sequence = 2 })),
		newInvalidVector("forged-past-last-leaf.json", "the last leaf under the next index", "sequence is 6",
			forge(5, func(p *evidence.Proof) { p.Bulletin.Sequence = 6 })),
		newInvalidVector("forged-voter-label.json", "a valid vote under another voter's name", "invalid signature by node-3",
			forge(1, func(p *evidence.Proof) { p.ConfirmationCertificate.Votes[2].Voter = "node-3" })),
		newInvalidVector("forged-swapped-times.json", "two voters' times exchanged", "invalid signature by node-0",
			forge(1, func(p *evidence.Proof) {
				votes := p.EchoCertificate.Votes
				votes[0].Interval, votes[1].Interval = votes[1].Interval, votes[0].Interval
			})),
		newInvalidVector("forged-repeated-vote.json", "one vote twice", "ascending order",
			forge(1, func(p *evidence.Proof) { p.ConfirmationCertificate.Votes[1] = p.ConfirmationCertificate.Votes[0] })),
		newInvalidVector("forged-echo-as-ready.json", "the echo certificate as the ready certificate", "/ready_certificate: certificate",
			forge(1, func(p *evidence.Proof) {
				p.ReadyCertificate, p.ConfirmationCertificate, p.Release = &p.EchoCertificate, nil, nil
			})),
		newInvalidVector("forged-surplus-vote.json", "a certificate with more than a quorum of votes",
			"expected exactly 3", encodeJSON(surplus)),
		newInvalidVector("forged-skipped-successor.json", "a gap in the ready entries", "not the successor", encodeJSON(skipped)),
		newInvalidVector("forged-roster.json", "a valid proof under another roster", "names roster", encodeJSON(foreign.buildProof(0, 1))),
		newInvalidVector("forged-noncanonical-r.json", "votes whose R is not canonical", "invalid signature by node-0",
			encodeJSON(deliverWithCraftedVote("R has y = p + 1").buildProof(3, 1))),
		newInvalidVector("forged-unreduced-s.json", "votes whose S is not reduced", "invalid signature by node-0",
			encodeJSON(deliverWithCraftedVote("S is not reduced").buildProof(3, 1))),
	}
}

// listFaultySenderProofs returns proofs whose signatures are all valid.
func listFaultySenderProofs() []vector {
	// buildProof signs under the sample roster, but skips the width check that NewLink makes.
	buildProof := func(age time.Duration, editReady func(*evidence.Ready)) []byte {
		h := newHistory(4)
		batch := h.SignBatch(3, h.heads[3], h.now.Add(-age), newTextContent("XYZ halted"))
		link := &evidence.Link{Subject: batch, Echo: h.Certify(h.now, batch)}
		link.Ready, link.Stamp = evidence.NewReady(h.heads[3], batch, link.Echo), requireValue(h.ComputeStamp(link.Echo, batch.Digest))
		editReady(link.Ready)
		h.SignEntry(link.Ready, h.NodeKeys[link.Ready.Sender])
		certificate := h.Certify(h.now, h.listConfirmations(link)...)
		return encodeJSON(requireValue(h.BuildProof([]evidence.Delivery{{Link: link, Certificate: certificate}}, 1)))
	}
	const medianVoteMargin = 101 * time.Microsecond
	maxAge, keepReady := testroster.NewGroup(4).Limits.MaxStampWidth-medianVoteMargin, func(*evidence.Ready) {}
	return []vector{
		newValidVector("sender-widest-interval.json", "an interval of exactly max_stamp_width", buildProof(maxAge, keepReady)),
		newValidVector("sender-future-time.json", "an accepted time after the votes", buildProof(-time.Hour, keepReady)),
		newInvalidVector("sender-backdated.json", "an interval 1 ns wider than max_stamp_width",
			"max_stamp_width", buildProof(maxAge+1, keepReady)),
		newInvalidVector("sender-other-stamp.json", "a ready entry that names another echo certificate", "ready entry names",
			buildProof(0, func(ready *evidence.Ready) { ready.Certificate[0]++ })),
		newInvalidVector("sender-other-member.json", "a ready entry by another member", "differ in sender",
			buildProof(0, func(ready *evidence.Ready) { ready.Sender = 2 })),
	}
}

func listEquivocations(h *history) []vector {
	encode := func(first, second evidence.Entry) []byte {
		return encodeJSON(h.BuildEquivocationProof(evidence.Equivocation{First: first, Second: second}))
	}
	batch, chain := h.signBatch(3, newTextContent("halt")), h.getChain(1, 1)
	signReady := func(now evidence.Time) *evidence.Ready {
		return h.SignLink(h.heads[3], batch, h.Certify(now, batch)).Ready
	}
	reopened := evidence.Head{Incarnation: 1, Opening: evidence.Digest{1}}
	const noConflict = "do not conflict"
	return []vector{
		newValidVector("equivocation-batches.json", "two batches for one sequence", encodeJSON(h.buildBatchEquivocation())),
		newValidVector("equivocation-stamps.json", "two stamps for one batch", encode(signReady(h.now), signReady(h.now+1))),
		newInvalidVector("equivocation-same-entry.json", "one batch twice", noConflict, encode(batch, batch)),
		newInvalidVector("equivocation-consecutive.json", "two consecutive batches",
			noConflict, encode(chain[0].Subject, chain[1].Subject)),
		newInvalidVector("equivocation-two-senders.json", "batches of two senders",
			noConflict, encode(batch, h.SignBatch(2, h.heads[3], h.now, newTextContent("halt")))),
		newInvalidVector("equivocation-reopened.json", "one sequence under two opening entries",
			noConflict, encode(batch, h.SignBatch(3, reopened, h.now, newTextContent("resume")))),
	}
}

func listExports(h *history) []vector {
	full, withheld := h.writeExport(h.getFullManifest()), h.getFullManifest()
	withheld.WithholdsBodies = true
	partial := evidence.ExportManifest{
		TimeRange: &evidence.Interval{Earliest: startTime, Latest: 1<<63 - 1}, Ranges: []evidence.SequenceRange{
			{First: 3, Last: 6}, {First: 2, Last: 2}, {}, {},
		},
	}
	encodeManifest := func(last uint64) []byte {
		manifest := evidence.ExportManifest{Exporter: 1, Ranges: []evidence.SequenceRange{{}, {First: 1, Last: last}, {}, {}}}
		return getFrameBody(splitExport(h.writeExport(manifest))[1])
	}
	// The exporter signs these files, so that only the evidence in them can expose the defect.
	chain, manifest := h.getChain(1, 1), encodeManifest(3)
	signDeliveries := func(deliveries ...evidence.Delivery) []byte {
		return h.signExport(1, manifest, encodeSegment(deliveries...))
	}
	exportAll := func(h *history) []byte { return h.writeExport(h.getFullManifest()) }
	uncertified := evidence.Delivery{Link: chain[3].Link}
	const notFollowing = "an entry is missing, repeated or out of order"
	return []vector{
		newValidVector("export-all.export", "all bulletins", full),
		newValidVector("export-withheld.export", "all bulletins without bodies", h.writeExport(withheld)),
		newValidVector("export-partial.export", "ranges that split batches, and a certificate of a later entry", h.writeExport(partial)),
		newValidVector("export-empty.export", "no bulletin",
			h.writeExport(evidence.ExportManifest{Ranges: make([]evidence.SequenceRange, 4)})),
		newValidVector("export-two-segments.export", "a chain across segments",
			h.signExport(1, manifest, encodeSegment(chain[:2]...), encodeSegment(chain[2:]...))),
		newValidVector("export-mixed-order-vote.export", "votes that only the cofactored equation accepts",
			exportAll(deliverWithCraftedVote(mixedOrderR))),
		newValidVector("export-rejections.export", "votes that reject this entry or another", exportAll(deliverWithRejection())),
		newInvalidVector("export-noncanonical-r.export", "votes whose R is not canonical",
			"invalid signature by node-0", exportAll(deliverWithCraftedVote("R has y = p + 1"))),
		newInvalidVector("export-truncated.export", "no last byte", "truncated", full[:len(full)-1]),
		newInvalidVector("export-trailing-byte.export", "a byte after the signature", "data follows", slices.Concat(full, []byte{0})),
		newInvalidVector("export-shortened.export", "the newest bulletins removed by another member",
			"invalid signature by the exporter node-1",
			h.signExport(2, encodeManifest(1), encodeSegment(chain[0]))),
		newInvalidVector("export-altered-body.export", "another body", "node-1 with sequences 1 to 1: bulletins are not",
			h.signExport(1, manifest, bytes.Replace(encodeSegment(chain...), []byte("first"), []byte("First"), 1))),
		newInvalidVector("export-first-removed.export", "no first batch", "expected the batch with sequence 1",
			signDeliveries(chain[1:]...)),
		newInvalidVector("export-gap.export", "no second batch", notFollowing, signDeliveries(chain[0], chain[2], chain[3])),
		newInvalidVector("export-last-removed.export", "no last batch", "lacks entries", signDeliveries(chain[:3]...)),
		newInvalidVector("export-repeated.export", "one batch twice",
			notFollowing, signDeliveries(chain[0], chain[1], chain[1], chain[2], chain[3])),
		newInvalidVector("export-reordered.export", "two entries exchanged",
			notFollowing, signDeliveries(chain[0], chain[2], chain[1], chain[3])),
		newInvalidVector("export-uncertified.export", "no certificate for the last batch", "lacks entries or a certificate",
			signDeliveries(chain[0], chain[1], chain[2], uncertified)),
		newInvalidVector("export-undeclared.export", "an entry outside the manifest's ranges", "outside the range",
			signDeliveries(append(h.deliveries[:1:1], chain...)...)),
		newUnverifiableVector("export-version-99.export", "a later format version", "unknown_version", "format version 99",
			setExportVersion(full, 99)),
		newInvalidVector("export-as-version-1.export", "the version byte of version 1", "manifest, at byte", setExportVersion(full, 1)),
		newInvalidVector("export-confirmed-version-1.export", "a confirmation certificate in version 1", "expected none in version 1",
			setExportVersion(h.signExport(1, slices.Concat(manifest[:4], manifest[5:len(manifest)-2]), encodeSegment(chain...)), 1)),
	}
}

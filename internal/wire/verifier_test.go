package wire_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func buildSubmit(entries ...evidence.Entry) *wire.Submit { return &wire.Submit{Entries: entries} }

// forgeVote returns certificate with an invalid signature on the vote at index.
func (f *fixture) forgeVote(certificate *evidence.Certificate, index int) *evidence.Certificate {
	votes := slices.Clone(certificate.Votes)
	votes[index].Interval.Latest++
	return f.NewCertificate(certificate.BlockHeader, votes)
}

// requireSignatureCount verifies message, which must be valid, with expected signature checks.
func requireSignatureCount(t *testing.T, verifier *wire.Verifier, message wire.Message, expected int) {
	t.Helper()
	job := verifier.Prepare(message)
	if err := job.Run(); err != nil || job.GetSignatureCount() != expected {
		t.Fatalf("%T has %d checks and error %v, expected %d and none", message, job.GetSignatureCount(), err, expected)
	}
}

func TestForgedPayloadNeitherPassesNorBlocksTheRealOne(t *testing.T) {
	f := newFixture()
	altered, repeated := *f.batch, *f.batch
	altered.Payload = bytes.Replace(f.batch.Payload, []byte("ACME"), []byte("ACNE"), 1)
	repeated.Payload = slices.Repeat(f.batch.Payload, 2)
	verifier := wire.NewVerifier(f.Roster)
	for index, candidate := range []*evidence.Batch{&altered, &repeated, f.batch, &altered, &repeated, f.batch} {
		if err := verifier.Prepare(buildSubmit(candidate)).Run(); (err == nil) != (candidate == f.batch) {
			t.Errorf("batch at index %d has error %v, expected only the real payload to pass", index, err)
		}
	}
}

// Whatever a cache holds, a changed bit must not yield a message with an entry or a certificate that no one signed.
func TestNoChangedBitPassesAsSigned(t *testing.T) {
	f := newFixture()
	verifier := wire.NewVerifier(f.Roster)
	for _, message := range []wire.Message{
		buildSubmit(f.opening.Subject, f.batch),
		&wire.Submit{Locks: f.locks},
		wire.SignComplaint(f.Roster, 0, 7, 9, f.NodeKeys[0]),
		f.buildTermCertificate(7, 0, 2),
		&wire.Certificate{Certificate: f.delivery.Certificate},
		&wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true, Deliveries: []evidence.Delivery{f.delivery}},
	} {
		if err := verifier.Prepare(message).Run(); err != nil {
			t.Fatal(err)
		}
		data := wire.Append(nil, message)
		for offset := range data {
			data[offset] ^= 4
			if changed, err := wire.Decode(f.Roster, 0, data); err == nil && verifier.Prepare(changed).Run() == nil {
				t.Errorf("%T passes with a changed bit at offset %d", message, offset)
			}
			data[offset] ^= 4
		}
	}
}

func TestEveryFieldWithSignaturesIsVerified(t *testing.T) {
	f := newFixture()
	opening := &evidence.Opening{Header: evidence.Header{Incarnation: 1}}
	batch := new(*f.batch)
	for _, entry := range []evidence.Entry{opening, batch} {
		f.SignEntry(entry, f.NodeKeys[1]) // The sender is member 0.
	}
	certificate := f.forgeVote(f.delivery.Certificate, 0)
	forgedLocks := []evidence.Delivery{f.locks[0], {Link: f.delivery.Link, Certificate: f.forgeVote(f.locks[1].Certificate, 0)}}
	for index, message := range []wire.Message{
		buildSubmit(opening),
		f.buildBlock(f.opening.Link, f.SignLink(f.opening.GetHead(), batch, certificate)),
		&wire.Block{Previous: certificate},
		&wire.Certificate{Certificate: certificate},
		&wire.Comparison{Entries: []evidence.Entry{batch}},
		&wire.Supply{Locks: forgedLocks},
		&wire.Submit{Locks: forgedLocks},
		&wire.Block{Locks: forgedLocks},
		&wire.Supply{Deliveries: []evidence.Delivery{{Link: f.delivery.Link, Certificate: certificate}}},
		&wire.LockReply{Chain: forgedLocks},
		wire.NewBlock(f.Roster, 0, testTime, wire.Items{Proposed: []*evidence.Link{f.opening.Link}}),
		&wire.SelfProposal{Sender: 1, Round: testTime, Signature: f.buildBlock(f.opening.Link).Signature},
	} {
		verifier := wire.NewVerifier(f.Roster)
		for range 2 { // A failure must not enter the cache.
			if err := verifier.Prepare(message).Run(); !errors.Is(err, evidence.ErrInvalidSignature) {
				t.Errorf("%T at index %d has error %v, expected ErrInvalidSignature", message, index, err)
			}
		}
	}
}

func TestOnlyCertifiedEntriesSkipTheirSignatureCheck(t *testing.T) {
	f := newFixture()
	quorumSize := f.GetQuorumSize()
	requireSignatureCount(t, wire.NewVerifier(f.Roster), f.buildBlock(f.opening.Link, f.delivery.Link), 3)
	requireSignatureCount(t, wire.NewVerifier(f.Roster), &wire.Supply{Locks: f.locks}, quorumSize)

	verifier := wire.NewVerifier(f.Roster)
	requireSignatureCount(t, verifier, &wire.Supply{Deliveries: []evidence.Delivery{f.delivery}}, quorumSize)
	// A skipped check does not enter the cache.
	requireSignatureCount(t, verifier, buildSubmit(f.batch), 1)
}

func TestFurtherCertificateOfABlockCostsOnlyItsNewVotes(t *testing.T) {
	f := newFixture()
	verifier, first := wire.NewVerifier(f.Roster), f.delivery.Certificate
	requireSignatureCount(t, verifier, &wire.Certificate{Certificate: first}, len(first.Votes))
	for index := range first.Votes {
		err := verifier.Prepare(&wire.Certificate{Certificate: f.forgeVote(first, index)}).Run()
		if !errors.Is(err, evidence.ErrInvalidSignature) {
			t.Errorf("a changed vote at index %d has error %v, expected ErrInvalidSignature", index, err)
		}
	}
	otherBlock := first.BlockHeader
	otherBlock.Expiry++
	err := verifier.Prepare(&wire.Certificate{Certificate: f.NewCertificate(otherBlock, first.Votes)}).Run()
	if !errors.Is(err, evidence.ErrInvalidSignature) {
		t.Errorf("the votes on another block have error %v, expected ErrInvalidSignature", err)
	}
	votes := slices.Clone(first.Votes)
	votes[0].Interval.Latest++
	f.SignVote(first.BlockDigest, &votes[0], f.NodeKeys[votes[0].Voter])
	requireSignatureCount(t, verifier, &wire.Certificate{Certificate: f.NewCertificate(first.BlockHeader, votes)}, 1)
}

// buildPipeline returns the deliveries of count senders, where each
// ready certificate is also the next echo certificate.
func buildPipeline(f *fixture, count int) []evidence.Delivery {
	const now = evidence.Time(1e18)
	var deliveries []evidence.Delivery
	opening := f.SignOpening(0, 1, evidence.Head{})
	certificate := f.Certify(now, opening)
	for sender := range count {
		link := f.SignLink(evidence.Head{}, opening, certificate)
		opening = f.SignOpening((sender+1)%f.GetMemberCount(), 1, evidence.Head{})
		certificate = f.Certify(now, link.Ready, opening)
		deliveries = append(deliveries, evidence.Delivery{Link: link, Certificate: certificate})
	}
	return deliveries
}

func TestNewestCertificateOfAThreePhaseEpochVouchesForEarlierOnes(t *testing.T) {
	f := newThreePhaseFixture()
	deliveries := buildPipeline(f, 3)
	requireSignatureCount(t, wire.NewVerifier(f.Roster), &wire.Supply{Deliveries: deliveries}, f.GetQuorumSize())

	// An uncertified link vouches for nothing, although its sender signed it.
	forged := f.forgeVote(deliveries[0].Certificate, 0)
	voucher := f.SignLink(evidence.Head{}, deliveries[1].Subject, forged)
	for name, last := range map[string]evidence.Delivery{
		"no certificate":     {Link: voucher},
		"forged certificate": {Link: voucher, Certificate: f.forgeVote(f.Certify(1e18, voucher.Ready), 1)},
	} {
		supply := &wire.Supply{Deliveries: []evidence.Delivery{{Link: deliveries[0].Link, Certificate: forged}, last}}
		decoded, err := wire.Decode(f.Roster, 0, wire.Append(nil, supply))
		if err == nil && wire.NewVerifier(f.Roster).Prepare(decoded).Run() == nil {
			t.Errorf("a link with %s vouches for a forged echo certificate, expected an error", name)
		}
	}
}

func TestCacheHoldsOnlyRecentCompletedChecks(t *testing.T) {
	const cacheCapacity = 2 * 4096
	f := newFixture()
	verifier := wire.NewVerifier(f.Roster)
	verifier.Prepare(buildSubmit(f.batch)) // A job that has not run proves nothing.
	requireSignatureCount(t, verifier, buildSubmit(f.batch, f.batch), 1)
	requireSignatureCount(t, verifier, buildSubmit(f.batch), 0)

	others := make([]evidence.Entry, cacheCapacity)
	for index := range others {
		others[index] = f.SignOpening(0, uint64(2+index), evidence.Head{})
	}
	requireSignatureCount(t, verifier, buildSubmit(others...), cacheCapacity)
	requireSignatureCount(t, verifier, buildSubmit(f.batch), 1)

	// The parallel path of a long message finds one invalid signature too.
	f.SignEntry(others[700], f.NodeKeys[1])
	if err := wire.NewVerifier(f.Roster).Prepare(buildSubmit(others[:1000]...)).Run(); err == nil {
		t.Error("a long message with an invalid signature passes, expected an error")
	}
}

func TestFindInvalidVoters(t *testing.T) {
	f := newFixture()
	verifier, valid := wire.NewVerifier(f.Roster), f.delivery.Certificate
	if voters := verifier.FindInvalidVoters(valid); voters != nil {
		t.Errorf("invalid voters are %v, expected none", voters)
	}
	if voters := verifier.FindInvalidVoters(f.forgeVote(f.forgeVote(valid, 0), 2)); !slices.Equal(voters, []int{0, 2}) {
		t.Errorf("invalid voters are %v, expected [0 2]", voters)
	}
}

// buildReport takes one summary for each sender.
func buildReport(summaries ...wire.Summary) wire.Report {
	return wire.BuildReport(len(summaries), func(sender int) wire.Summary { return summaries[sender] })
}

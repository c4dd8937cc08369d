package clock

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func (s *simulation) buildReadyCertificate(bundle *evidence.Bundle) *CertificateMessage {
	certificate := &CertificateMessage{Subject: Subject{Tag: evidence.TagBundleReady, BundleDigest: bundle.Digest}}
	for member := range s.roster.GetQuorumSize() {
		signature := fakeSigner(member).Sign(s.roster.GetBundleMessage(certificate.Tag, bundle))
		certificate.Votes = append(certificate.Votes, evidence.BundleVote{Member: member, Signature: signature})
	}
	return certificate
}

func TestNextRoundDoesNotDiscardCertificateInVerification(t *testing.T) {
	s, bundle, votes := captureBundle(t)
	leaf := s.hosts[1]
	leaf.receiveMessage(0, &BundleMessage{Bundle: bundle}, leaf.readCounter())
	certificateCopy := s.buildReadyCertificate(bundle)
	leaf.node.AdmitMessage(0, certificateCopy)
	leaf.receiveMessage(0, &OpenMessage{}, leaf.readCounter())
	leaf.node.HandleMessage(0, certificateCopy, leaf.readCounter())
	if round := leaf.getStatus().Round; round.ID != bundle.ID {
		t.Errorf("node serves round %s, expected %s", round.ID, bundle.ID)
	}
	// The new session admits a second bundle of the previous session's round.
	second := s.roster.SignBundle(0, bundle.NonceRoot, bundle.Readings[1:], fakeSigner(0))
	s.hosts[0].sendMessage(leaf.index, &BundleMessage{Bundle: second}, 0)
	if s.runForDuration(10 * time.Millisecond); len(*votes) != 1 {
		t.Errorf("votes are %v, expected one echo of bundle %s", *votes, bundle.Digest)
	}
}

func TestCertificateWaitsForVerificationOfBundle(t *testing.T) {
	s, bundle, _ := captureBundle(t)
	leaf, certificate := s.hosts[1], s.buildReadyCertificate(bundle)
	bundleCopy := &BundleMessage{Bundle: bundle}
	leaf.node.AdmitMessage(0, bundleCopy)
	leaf.receiveMessage(0, certificate, leaf.readCounter())
	if _, isFound := leaf.node.GetRound(bundle.ID); isFound {
		t.Fatal("node delivered the round before its bundle was verified")
	}
	leaf.node.HandleMessage(0, bundleCopy, leaf.readCounter())
	if _, isFound := leaf.node.GetRound(bundle.ID); !isFound {
		t.Error("node did not deliver the round after its bundle was verified")
	}
}

func TestCertificateAndNextRoundMayOvertakeBundle(t *testing.T) {
	for _, isValid := range []bool{true, false} {
		s, bundle, _ := captureBundle(t)
		leaf, certificate := s.hosts[1], s.buildReadyCertificate(bundle)
		if !isValid {
			certificate.Votes[0].Signature[0] ^= 1
		}
		for _, message := range []Message{certificate, &OpenMessage{}, &BundleMessage{Bundle: bundle}} {
			leaf.receiveMessage(0, message, leaf.readCounter())
		}
		if isServed := leaf.getStatus().Round.ID == bundle.ID; isServed != isValid {
			t.Errorf("the node serves the round: %t, with a valid certificate: %t", isServed, isValid)
		}
	}
}

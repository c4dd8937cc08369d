package clock

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
)

func (s *simulation) parseMessage(data []byte) Message {
	s.t.Helper()
	message, err := ParseMessage(s.roster, data)
	if err != nil {
		s.t.Fatal(err)
	}
	return message
}

// flipLastBit invalidates the last signature of a message that ends with a bundle or a certificate.
func (s *simulation) flipLastBit(message Message) Message {
	data := EncodeMessage(message)
	data[len(data)-1] ^= 1
	return s.parseMessage(data)
}

// buildCopy returns payload with the MAC of member 0's round for this host.
func (h *host) buildCopy(payload Message) Message {
	mac := computeMAC(h.node.members[0].session.nonce, sha256.Sum256(EncodeMessage(payload)))
	return h.parseMessage(EncodeMessage(&CopyMessage{MAC: mac, Payload: payload}))
}

func TestOnlyAuthenticCopyIsAdmitted(t *testing.T) {
	s, bundle, _ := captureBundle(t)
	leaf, payload := s.hosts[1], &BundleMessage{Bundle: bundle}
	for _, test := range []struct {
		name       string
		message    Message
		isAdmitted bool
	}{
		{"altered payload", s.flipLastBit(leaf.buildCopy(payload)), false},
		{"copy for another leaf", s.hosts[2].buildCopy(payload), false},
		{"request of a member that is not the opener", &ForwardMessage{Payload: payload}, false},
		{"authentic copy", leaf.buildCopy(payload), true},
		{"repeated copy", leaf.buildCopy(payload), false},
	} {
		if _, isAdmitted := leaf.node.AdmitMessage(2, test.message); isAdmitted != test.isAdmitted {
			t.Errorf("%s: AdmitMessage returns %t, expected %t", test.name, isAdmitted, test.isAdmitted)
		}
	}
}

// countCopies passes request from peer to the host, and returns the number of copies that it sends.
func (h *host) countCopies(peer int, request *ForwardMessage) (count int) {
	h.receiveMessage(peer, request, h.readCounter())
	for _, envelope := range h.node.TakeMessages() {
		if envelope.Data[0] == KindCopy {
			count++
		}
	}
	return count
}

func TestForwardRequestsCauseBoundedCopies(t *testing.T) {
	const duration, period = 3 * time.Second, 20 * time.Millisecond
	s := startGroup(t, 61)
	round := s.hosts[0].getStatus().Round
	s.stopHosts(s.hosts[round.Opener : round.Opener+1])
	forwarder, count := s.hosts[(round.Opener+1)%61], 0
	request := &ForwardMessage{
		Leaves: []Leaf{{Member: (round.Opener + 2) % 61}}, Payload: &BundleMessage{Bundle: round.Bundle},
	}
	for range duration / period {
		forwarder.receiveMessage(round.Opener, &OpenMessage{}, forwarder.readCounter())
		for range 100 {
			count += forwarder.countCopies(round.Opener, request)
		}
		s.runForDuration(period)
	}
	// At 61 members a node forwards in at most half of the rounds that an opener can sustain.
	limit := (maxDebt + 1 + int(duration/forwarder.node.openBudget.roundCost)/2) * fanout.ComputeMaxGroupSize(61)
	if count == 0 || count > limit {
		t.Errorf("the requests caused %d copies, expected 1 to %d", count, limit)
	}
}

func TestReplayedForwardRequestCausesNoCopy(t *testing.T) {
	s, bundle, _ := captureBundle(t)
	forwarder := s.hosts[1]
	forwarder.receiveMessage(2, &OpenMessage{}, forwarder.readCounter())
	for _, payload := range []Message{&BundleMessage{Bundle: bundle}, s.buildReadyCertificate(bundle)} {
		request := &ForwardMessage{Leaves: []Leaf{{Member: 3}}, Payload: payload}
		if count := forwarder.countCopies(2, request); count != 0 {
			t.Errorf("member 2 caused %d copies of member 0's %T, expected 0", count, payload)
		}
	}
}

func TestForwarderAsItsOwnLeafVerifiesPayload(t *testing.T) {
	s, bundle, _ := captureBundle(t)
	forwarder := s.hosts[1]
	invalid := s.flipLastBit(&BundleMessage{Bundle: bundle})
	leaves := []Leaf{{Member: forwarder.index, MAC: forwarder.buildCopy(invalid).(*CopyMessage).MAC}}
	forwarder.receiveMessage(0, &ForwardMessage{Leaves: leaves, Payload: invalid}, forwarder.readCounter())
	if count := len(forwarder.node.loopback); count != 0 {
		t.Errorf("the forwarder sent itself %d messages, which it would not verify; expected 0", count)
	}
}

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
	certificateCopy := leaf.buildCopy(s.buildReadyCertificate(bundle))
	leaf.node.AdmitMessage(2, certificateCopy)
	leaf.receiveMessage(0, &OpenMessage{}, leaf.readCounter())
	leaf.node.HandleMessage(2, certificateCopy, leaf.readCounter())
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
	bundleCopy := leaf.buildCopy(&BundleMessage{Bundle: bundle})
	leaf.node.AdmitMessage(2, bundleCopy)
	leaf.receiveMessage(0, certificate, leaf.readCounter())
	if _, isFound := leaf.node.GetRound(bundle.ID); isFound {
		t.Fatal("node delivered the round before its bundle was verified")
	}
	leaf.node.HandleMessage(2, bundleCopy, leaf.readCounter())
	if _, isFound := leaf.node.GetRound(bundle.ID); !isFound {
		t.Error("node did not deliver the round after its bundle was verified")
	}
}

func TestParseMessageRejectsInvalidForwardRequests(t *testing.T) {
	s, bundle, _ := captureBundle(t)
	payload := &BundleMessage{Bundle: bundle}
	for name, request := range map[string]*ForwardMessage{
		"repeated leaf":  {Leaves: []Leaf{{Member: 2}, {Member: 2}}, Payload: payload},
		"unknown leaf":   {Leaves: []Leaf{{Member: 4}}, Payload: payload},
		"nested request": {Payload: &ForwardMessage{Payload: payload}},
		"other payload":  {Payload: &OpenMessage{}},
	} {
		if _, err := ParseMessage(s.roster, EncodeMessage(request)); err == nil {
			t.Errorf("%s: ParseMessage returns no error", name)
		}
	}
}

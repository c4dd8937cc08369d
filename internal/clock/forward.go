package clock

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
)

// The steps of a round's broadcast are the messages that every member needs from the opener.
const (
	stepBundle = iota
	stepEchoCertificate
	stepReadyCertificate
	stepCount
)

// getStep returns the step of a BundleMessage or CertificateMessage.
func getStep(message Message) int {
	switch certificate, isCertificate := message.(*CertificateMessage); {
	case !isCertificate:
		return stepBundle
	case certificate.Tag == evidence.TagBundleEcho:
		return stepEchoCertificate
	default:
		return stepReadyCertificate
	}
}

// getBundleDigest returns the digest of the bundle that a BundleMessage or CertificateMessage is about.
func getBundleDigest(message Message) evidence.Digest {
	if certificate, isCertificate := message.(*CertificateMessage); isCertificate {
		return certificate.BundleDigest
	}
	return message.(*BundleMessage).Bundle.Digest
}

// computeMAC authenticates a payload to the member that created nonce. Only that member and the opener know the
// nonce, because paths hold hashes of nonces. Safety does not depend on it: the payload's signatures are verified.
func computeMAC(nonce, payloadDigest evidence.Digest) evidence.Digest {
	mac := hmac.New(sha256.New, nonce[:])
	mac.Write(payloadDigest[:])
	return evidence.Digest(mac.Sum(nil))
}

func (n *Node) sendReceipt(opener, step int, bundleDigest evidence.Digest) {
	if fanout.IsUsed(n.config.Roster) {
		n.sendMessage(opener, &ReceiptMessage{Step: uint8(step), BundleDigest: bundleDigest})
	}
}

// forwardPayload passes a payload on before it is verified, so that the leaves verify it at the same time.
// It does so only for the opener's own round, and within forwardBudget.
func (n *Node) forwardPayload(opener int, request *ForwardMessage) {
	session := n.members[opener].session
	if !session.hasBundle(getBundleDigest(request.Payload)) {
		return
	}
	if !session.isForwarder {
		// AdmitMessage gets no counter value. That of the newest OpenMessage is recent, and never decreases.
		if !n.forwardBudget.chargeMember(opener, n.schedule.leader, n.openBudget.updatedAt) {
			return
		}
		session.isForwarder = true
	}
	copyCount := &session.copyCounts[getStep(request.Payload)]
	if *copyCount+len(request.Leaves) > fanout.ComputeMaxGroupSize(len(n.members)) {
		return
	}
	*copyCount += len(request.Leaves)
	for _, leaf := range request.Leaves {
		// A message to this node itself would skip verification.
		if leaf.Member != n.config.Self {
			n.sendMessage(leaf.Member, &CopyMessage{Opener: opener, MAC: leaf.MAC, Payload: request.Payload})
		}
	}
}

// admitCopy treats an authentic copy as a message from the opener. A forwarder can therefore
// neither cause a signature check, nor use up the admission of a step.
func (n *Node) admitCopy(message *CopyMessage) ([]evidence.SignatureCheck, bool) {
	session := n.members[message.Opener].session
	if session == nil {
		return nil, false
	}
	if expected := computeMAC(session.nonce, message.payloadDigest); !hmac.Equal(expected[:], message.MAC[:]) {
		return nil, false
	}
	return n.AdmitMessage(message.Opener, message.Payload)
}

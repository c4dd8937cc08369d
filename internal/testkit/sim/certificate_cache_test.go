package sim

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// certificateNode is a testedNode that tracks which of its certificates are still in memory.
type certificateNode struct {
	*testedNode
	issued []weak.Pointer[evidence.Certificate]
	// ranking omits testedMember and senderMember.
	ranking []int
	// rejected is the rejection bitmap of each vote in a full certificate.
	rejected []byte
}

func newCertificateNode(t *testing.T, memberCount int) *certificateNode {
	t.Helper()
	node := &certificateNode{testedNode: &testedNode{Group: testroster.NewGroup(memberCount), t: t}}
	node.disk = newDisk(node.Roster)
	node.ranking = listMembers(node.Roster)[senderMember+1:]
	return node
}

// buildFullCertificate returns a new certificate of entry with every member's vote and the most entries.
func (n *certificateNode) buildFullCertificate(relay int, entry evidence.Entry) *evidence.Certificate {
	header := evidence.BlockHeader{Relay: relay, Expiry: evidence.Time(len(n.issued))}
	header.Entries = make([]evidence.Digest, evidence.MaxBlockEntryCount)
	for index := range header.Entries {
		header.Entries[index] = evidence.Digest{byte(index >> 8), byte(index)}
	}
	header.Entries[0] = entry.GetHeader().Digest
	votes := make([]evidence.Vote, n.GetMemberCount())
	for voter := range votes {
		votes[voter] = evidence.Vote{Voter: voter, Interval: n.readNow().Time, Rejected: n.rejected}
	}
	certificate := n.NewCertificate(header, votes)
	n.issued = append(n.issued, weak.Make(certificate))
	return certificate
}

// floodCertificates fills sender's pool with links, and sends 5 further certificates for each subject.
func (n *certificateNode) floodCertificates(sender int) {
	for incarnation := range uint64(poolLength / 2) {
		opening := n.SignOpening(sender, 1+incarnation, evidence.Head{})
		link := n.SignLink(evidence.Head{}, opening, n.buildFullCertificate(n.ranking[0], opening))
		n.receive(sender, &wire.Supply{Deliveries: []evidence.Delivery{{Link: link}}})
		for range 5 {
			n.receive(sender, &wire.Certificate{Certificate: n.buildFullCertificate(sender, opening)})
		}
	}
}

// signLongestChain returns windowLinkCount links of senderMember, each with a full certificate of its own.
func (n *certificateNode) signLongestChain() (chain []evidence.Delivery, tip *evidence.Link) {
	for incarnation := range uint64(windowLinkCount) {
		opening := n.signOpening(1+incarnation, tip)
		tip = n.SignLink(getHead(tip), opening, n.buildFullCertificate(senderMember, opening))
		chain = append(chain, evidence.Delivery{Link: tip})
	}
	return chain, tip
}

func (n *certificateNode) requireRetainedBytes(limit int) {
	n.t.Helper()
	runtime.GC()
	size := 0
	for _, pointer := range n.issued {
		if certificate := pointer.Value(); certificate != nil {
			size += certificate.EstimateMemory()
		}
	}
	if size > limit {
		n.t.Fatalf("the node retains %d bytes of certificates, expected at most %d", size, limit)
	}
}

func TestPooledCertificatesShareOneLimit(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.startEngine()
	for _, sender := range slices.Concat(node.ranking[:4], node.ranking[len(node.ranking)-1:]) {
		node.floodCertificates(sender)
	}
	node.requireRetainedBytes(32 << 20)
}

func TestObsoleteCandidatesReleaseTheirCertificates(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.startEngine()
	node.floodCertificates(senderMember)
	node.floodCertificates(senderMember)
	node.deliver(node.signOpeningLink(poolLength, nil))
	node.requireRetainedBytes(0)
}

func TestFloodEvictsNoCertificateOfTheRelay(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.rejoinEmptyGroup()
	node.electRelay(relayMember)
	opening := node.signOpening(1, nil)
	node.requireAccepted(opening)
	echo := node.buildFullCertificate(relayMember, opening)
	link := node.SignLink(evidence.Head{}, opening, echo)
	// Neither an earlier nor a later copy in a link lowers the certificate's priority.
	node.supply(link)
	node.receive(relayMember, &wire.Certificate{Certificate: echo})
	node.supply(link)
	for _, sender := range node.ranking[1:4] {
		node.floodCertificates(sender)
	}
	node.requireAccepted(link.Ready)
}

func TestEvictedCertificateCanBeSuppliedAgain(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.rejoinEmptyGroup()
	locked := node.lock(node.signOpeningLink(1, nil))
	pooled := node.signOpeningLink(2, locked)
	node.supply(pooled)
	node.floodCertificates(node.ranking[1])
	node.requireAccepted(locked.Ready)
	node.requireRejected(pooled.Ready)
	node.lock(pooled)
}

func TestLongestChainIsAssembledInAFullCache(t *testing.T) {
	node := newCertificateNode(t, 1000)
	nonce := node.restart()
	node.floodCertificates(node.ranking[1])
	chain, tip := node.signLongestChain()
	node.answer(otherMember, nonce, summarizeTips(tip))
	node.receive(otherMember,
		&wire.LockReply{Nonce: nonce, Sender: senderMember, Summary: summarizeTips(tip), Chain: chain})
	node.requireTips(tip)

	chain, tip = node.signLongestChain()
	chain[len(chain)-1].Certificate = node.buildFullCertificate(senderMember, tip.Ready)
	node.receive(otherMember, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: chain})
	if head := node.disk.getCertifiedHead(senderMember); head != tip.GetHead() {
		t.Fatalf("head is %+v, expected %+v", head, tip.GetHead())
	}
}

func TestChainOfTheLargestCertificatesFitsTheSizeBoundAndIsDelivered(t *testing.T) {
	for _, memberCount := range []int{61, 1000} {
		node := newCertificateNode(t, memberCount)
		node.startEngine()
		var vote evidence.Vote
		vote.Reject(evidence.MaxBlockEntryCount - 1)
		node.rejected = vote.Rejected
		chain, tip := node.signLongestChain()
		chain[len(chain)-1].Certificate = node.buildFullCertificate(senderMember, tip.Ready)
		encoded := wire.Append(nil, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: chain})
		// Half of the opening entries could be batches, with a window of payloads.
		batchSize := len(evidence.AppendEntry(nil, node.signBatch(tip).StripPayload()))
		extraSize := max(0, batchSize-len(evidence.AppendEntry(nil, tip.Subject)))
		size := len(encoded) + len(chain)/2*extraSize + int(node.Limits.WindowBytes)
		if limit := wire.ComputeMaxChainSize(node.Roster); size > limit {
			t.Errorf("%d members: chain has %d bytes, expected at most %d", memberCount, size, limit)
		}
		decoded, err := wire.Decode(node.Roster, otherMember, encoded)
		if err != nil {
			t.Fatal(err)
		}
		node.receive(otherMember, decoded)
		if height := node.disk.getCertifiedHead(senderMember).Height; height != tip.Ready.Height {
			t.Errorf("%d members: height is %d, expected %d", memberCount, height, tip.Ready.Height)
		}
	}
}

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
	return newCertificateNodeInGroup(t, testroster.NewGroup(memberCount))
}

func newCertificateNodeInGroup(t *testing.T, group *testroster.Group) *certificateNode {
	t.Helper()
	node := &certificateNode{testedNode: &testedNode{Group: group, t: t}}
	node.disk = newDisk(node.Roster)
	node.ranking = listMembers(node.Roster)[senderMember+1:]
	return node
}

// buildFullCertificate returns the certificate of digest in round, with every member's vote and the most entries.
func (n *certificateNode) buildFullCertificate(relay int, round evidence.Time, digest evidence.Digest) *evidence.Certificate {
	header := evidence.BlockHeader{Relay: relay, Expiry: round.Add(n.ComputeVotingTime())}
	header.Entries = make([]evidence.Digest, evidence.MaxBlockEntryCount)
	for index := range header.Entries {
		header.Entries[index] = evidence.Digest{byte(index >> 8), byte(index)}
	}
	header.Entries[0] = digest
	votes := make([]evidence.Vote, n.GetMemberCount())
	for voter := range votes {
		votes[voter] = evidence.Vote{Voter: voter, Interval: n.readNow().Time, Rejected: n.rejected}
	}
	certificate := n.NewCertificate(header, votes)
	n.issued = append(n.issued, weak.Make(certificate))
	return certificate
}

func (n *certificateNode) buildFullLock(link *evidence.Link) evidence.Delivery {
	return evidence.Delivery{Link: link, Certificate: n.buildFullCertificate(link.Ready.Sender, link.Ready.Time, link.Ready.Digest)}
}

// floodCertificates sends rival locks of sender, and for each furtherCount certificates of blocks that it never sends.
func (n *certificateNode) floodCertificates(sender, furtherCount int) {
	for incarnation := range uint64(floodLength / 2) {
		link := n.signLink(nil, n.SignOpening(sender, 1+incarnation, evidence.Head{}))
		n.receive(sender, &wire.Supply{Locks: []evidence.Delivery{n.buildFullLock(link)}})
		for range furtherCount {
			n.receive(sender, &wire.Certificate{Certificate: n.buildFullCertificate(sender, n.startRound(), link.Ready.Digest)})
		}
	}
}

// signLongestChain returns windowLinkCount locks of sender, each with a full certificate of its own.
func (n *certificateNode) signLongestChain(sender int) (chain []evidence.Delivery, tip *evidence.Link) {
	for incarnation := range uint64(windowLinkCount) {
		tip = n.signLink(tip, n.SignOpening(sender, 1+incarnation, getHead(tip)))
		chain = append(chain, n.buildFullLock(tip))
	}
	return chain, tip
}

func (n *certificateNode) buildFullConfirmation(link *evidence.Link) *evidence.Certificate {
	return n.buildFullCertificate(senderMember, n.startRound(), n.ComputeConfirmationDigest(link.Ready.Digest))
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

func TestCachedCertificatesShareOneLimit(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.startEngine()
	for _, sender := range slices.Concat(node.ranking[:4], node.ranking[len(node.ranking)-1:]) {
		node.floodCertificates(sender, 5)
	}
	node.requireRetainedBytes(32 << 20)
}

func TestExcludedLinksReleaseTheirCertificates(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.startEngine()
	node.floodCertificates(senderMember, 0)
	node.floodCertificates(senderMember, 0)
	node.deliver(node.signOpeningLink(floodLength, nil))
	node.requireRetainedBytes(0)
}

// A certificate without its block names no link. It stays until a block arrives after its expiry.
func TestExpiredCertificatesWithoutABlockAreReleased(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.startEngine()
	node.floodCertificates(senderMember, 5)
	node.floodCertificates(senderMember, 5)
	head := node.deliver(node.signOpeningLink(floodLength, nil))
	node.advanceTime(node.Limits.BlockLifetime)
	node.sendBlock(senderMember, buildRepetition(head))
	node.requireRetainedBytes(0)
}

func TestFloodEvictsNoBlockOfTheRelay(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.rejoinEmptyGroup()
	node.electRelay(relayMember)
	link := node.signOpeningLink(1, nil)
	block := node.sendBlock(relayMember, buildProposal(link))
	// Neither a copy of the link in another block nor the flood lowers the priority of the block.
	node.sendBlock(senderMember, buildProposal(link))
	for _, sender := range node.ranking[1:4] {
		node.floodCertificates(sender, 5)
	}
	node.receive(relayMember, node.certifyBlock(block))
	node.requireHead(link)
}

func TestLongestChainIsAssembledInAFullCache(t *testing.T) {
	node := newCertificateNode(t, 1000)
	nonce := node.restart()
	node.floodCertificates(node.ranking[1], 5)
	chain, tip := node.signLongestChain(senderMember)
	node.answer(otherMember, nonce, summarizeTips(tip))
	node.receive(otherMember,
		&wire.LockReply{Nonce: nonce, Sender: senderMember, Summary: summarizeTips(tip), Chain: chain})
	node.requireTips(tip)

	chain, tip = node.signLongestChain(senderMember)
	node.receive(otherMember, &wire.Supply{Purpose: wire.PurposeCatchUp, Locks: chain})
	node.requireHead(tip)
}

func TestChainOfTheLargestCertificatesFitsTheSizeBoundAndIsDelivered(t *testing.T) {
	for _, memberCount := range []int{61, 1000} {
		node := newCertificateNode(t, memberCount)
		node.startEngine()
		var vote evidence.Vote
		vote.Reject(evidence.MaxBlockEntryCount - 1)
		node.rejected = vote.Rejected
		chain, tip := node.signLongestChain(senderMember)
		encoded := wire.Append(nil, &wire.Supply{Purpose: wire.PurposeCatchUp, Locks: chain})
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
		node.receive(otherMember, buildPush(node.Roster, evidence.Delivery{Link: tip, Certificate: node.buildFullConfirmation(tip)}))
		if height := node.disk.getLockedHead(senderMember).Height; height != tip.Ready.Height {
			t.Errorf("%d members: height is %d, expected %d", memberCount, height, tip.Ready.Height)
		}
	}
}

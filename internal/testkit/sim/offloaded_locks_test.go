package sim

import (
	"bytes"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

var locksAllSenders = flag.Bool("lock-all-senders", false, "the tests of lock memory add large groups and all senders, and write gigabytes")

// signLargestChain returns the longest chain of sender, with a window of payloads. Each link has
// the largest certificates, of which none outranks that of an ancestor.
func (n *storedNode) signLargestChain(sender int) (locks []evidence.Delivery) {
	const batchCount, bulletinOverhead = windowLinkCount / 2, 256
	head, round := evidence.Head{}, n.startRound()
	for index := range windowLinkCount {
		var subject evidence.Entry = n.SignOpening(sender, head.Incarnation+1, head)
		if index >= 1 && index < batchCount {
			body := bytes.Repeat([]byte{byte(sender + index)}, int(n.Limits.WindowBytes/batchCount-bulletinOverhead))
			subject = n.SignBatch(sender, head, round, evidence.Content{Body: body})
		}
		link := n.SignLink(head, subject, n.buildFullCertificate(sender, round, subject.GetHeader().Digest))
		certificate := n.buildFullCertificate(sender, round+evidence.Time(windowLinkCount-index), link.Ready.Digest)
		head, locks = link.GetHead(), append(locks, evidence.Delivery{Link: link, Certificate: certificate})
	}
	n.issued = nil
	return locks
}

// requestLocks returns the encoding of the first two locks that the node sends for sender.
func (n *storedNode) requestLocks(sender int) []byte {
	n.engine.Step(n.readNow(), otherMember, &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: n.listHeightsWithout(sender)})
	for _, outgoing := range n.engine.TakeOutput().Messages {
		if supply, isSupply := requireLoad(n.pool.LoadMessage(outgoing.Message)).(*wire.Supply); isSupply {
			return evidence.AppendDeliveries(nil, supply.Locks[:2])
		}
	}
	return nil
}

func (n *storedNode) listHeightsWithout(sender int) []uint64 {
	heights := slices.Repeat([]uint64{wire.SkipSender}, n.GetMemberCount())
	heights[sender] = 0
	return heights
}

// A lagging node gets the chains of honest senders as locks too, so every sender counts.
func TestLocksFitOneMemoryLimitUntilTheirDelivery(t *testing.T) {
	type testCase struct {
		group       *testroster.Group
		senderCount int
	}
	// The chains of these senders exceed the limit of the peak.
	cases := []testCase{{testroster.NewGroup(61), 38}, {testroster.NewThreePhaseGroup(61), 23}}
	if *locksAllSenders {
		cases = append(cases, testCase{group: testroster.NewGroup(301)}, testCase{group: testroster.NewGroup(1000)})
	}
	for _, tested := range cases {
		t.Run(fmt.Sprintf("%d members, two phases %t", tested.group.GetMemberCount(), tested.group.IsTwoPhase()), func(t *testing.T) {
			node := &storedNode{certificateNode: newCertificateNodeInGroup(t, tested.group)}
			if *locksAllSenders {
				tested.senderCount = len(node.ranking)
			}
			testLockMemory(t, node, node.ranking[:tested.senderCount])
		})
	}
}

func testLockMemory(t *testing.T, node *storedNode, senders []int) {
	t.Helper()
	// retainedLimit has 18 MiB of locks, the buffer of the log, and each sender's headers. The peak adds a snapshot
	// in progress, the test's own chain, and what is allocated during a collection.
	retainedLimit := int64(48<<20 + len(senders)*128<<10)
	peakLimit, directory, initialSize := retainedLimit+96<<20, t.TempDir(), testheap.MeasureSize()
	runPhase := func(name string, run func()) {
		t.Helper()
		peak := testheap.MeasurePeakSize(run) - initialSize
		retained := testheap.MeasureSize() - initialSize
		for deadline := time.Now().Add(2 * time.Minute); retained > retainedLimit && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond) // A snapshot may be in progress.
			retained = testheap.MeasureSize() - initialSize
		}
		t.Logf("%s: the peak is %d MiB, and the node retains %d", name, peak>>20, retained>>20)
		if peak > peakLimit || retained > retainedLimit {
			t.Errorf("%s: the limits are %d and %d MiB", name, peakLimit>>20, retainedLimit>>20)
		}
	}
	var confirmations []evidence.Delivery
	var firstLocks, firstPayload []byte
	node.startFromDirectory(directory)
	runPhase("locking", func() {
		for _, sender := range senders {
			locks := node.signLargestChain(sender)
			node.commitMessage(otherMember, &wire.Supply{Locks: locks})
			tip := *locks[len(locks)-1].Link
			tip.Echo = node.pool.OffloadCertificate(tip.Echo)
			if confirmations = append(confirmations, evidence.Delivery{Link: &tip}); sender == senders[0] {
				firstLocks, firstPayload = evidence.AppendDeliveries(nil, locks[:2]), locks[1].GetBatch().Payload
			}
		}
	})
	runPhase("restart", func() {
		node.requireNoError(node.store.Close())
		node.engine = nil
		node.startFromDirectory(directory)
	})
	if !bytes.Equal(node.requestLocks(senders[0]), firstLocks) {
		t.Error("the supplied locks differ from the received ones")
	}
	runPhase("delivery in one write", func() {
		certificate := node.confirmTips(confirmations)
		for index := range confirmations {
			confirmations[index].Certificate = certificate
		}
		node.commitMessage(otherMember, &wire.Supply{Deliveries: confirmations})
		for _, sender := range senders {
			if height := node.store.GetHead(sender).Height; height != windowLinkCount {
				t.Errorf("the stored height of sender %d is %d, expected %d", sender, height, windowLinkCount)
			}
		}
	})
	delivered, err := node.store.ReadDeliveries(node.listHeightsWithout(senders[0]), wire.MaxSupplyBytes)
	if node.requireNoError(err); !bytes.Equal(delivered[1].GetBatch().Payload, firstPayload) {
		t.Error("the delivered payload differs from the received one")
	}
	runtime.KeepAlive(node)
}

// confirmTips returns one confirmation certificate for all of tips.
func (n *storedNode) confirmTips(tips []evidence.Delivery) *evidence.Certificate {
	var digests []evidence.Digest
	for _, tip := range tips {
		digests = append(digests, n.ComputeConfirmationDigest(tip.Ready.Digest))
	}
	return n.CertifyDigests(n.startRound(), digests...)
}

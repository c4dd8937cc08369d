package sim

import (
	"flag"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

var lockMemberCount = flag.Int("lock-member-count", 61, "the group size of TestAbandonedLocksShareOneMemoryLimit")

// storedNode is a certificateNode that commits to a real store, so that the heap holds only what a node retains.
type storedNode struct {
	*certificateNode
	store *store.Store
}

func (n *storedNode) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// startFromDirectory starts a new Engine on directory, and returns the nonce of its rejoin query.
func (n *storedNode) startFromDirectory(directory string) evidence.Digest {
	opened, err := store.Open(store.Options{Directory: directory, Roster: n.Roster, Self: testedMember})
	n.requireNoError(err)
	n.t.Cleanup(func() { opened.Close() })
	state, err := opened.Recover()
	n.requireNoError(err)
	n.store, n.disk.heads = opened, state.Heads
	n.disk.storeLocks(state.Locks)
	nonce := n.restart()
	n.disk = newDisk(n.Roster)
	return nonce
}

func (n *storedNode) commitMessage(message wire.Message) {
	n.engine.Step(n.readNow(), otherMember, message)
	if n.engine.HasWrite() {
		n.requireNoError(n.store.Commit([]store.Write{n.engine.TakeWrite(n.readNow(), n.store.NeedsSnapshot()).Write}))
		n.engine.ConfirmSync(n.readNow())
	}
	n.engine.TakeOutput()
}

// signAbandonedChain delivers sender's first link. It returns the longest chain after it that leaves
// room for an opening entry, with a window of payloads and a full certificate for each link.
func (n *storedNode) signAbandonedChain(sender int) (chain []evidence.Delivery, tip *evidence.Link) {
	const batchCount, bulletinOverhead = windowLinkCount / 2, 256
	content := evidence.Content{Body: make([]byte, n.Limits.WindowBytes/batchCount-bulletinOverhead)}
	for index := range windowLinkCount {
		head := getHead(tip)
		var subject evidence.Entry = n.SignOpening(sender, head.Incarnation+1, head)
		if index >= 1 && index <= batchCount {
			subject = n.SignBatch(sender, head, n.readNow().Time.Earliest, content)
		}
		tip = n.SignLink(head, subject, n.buildFullCertificate(sender, subject))
		chain = append(chain, evidence.Delivery{Link: tip})
	}
	chain[0].Certificate = n.buildFullCertificate(sender, chain[0].Ready)
	n.commitMessage(&wire.Supply{Deliveries: chain[:1]})
	return chain[1:], tip
}

func TestAbandonedLocksShareOneMemoryLimit(t *testing.T) {
	node, directory := &storedNode{certificateNode: newCertificateNode(t, *lockMemberCount)}, t.TempDir()
	senders, initialSize := node.ranking[:node.GetFaultBound()], testheap.MeasureSize()
	requireBoundedHeap := func(phase string) {
		t.Helper()
		// The limit allows 16 MiB each for the locks and the pool's certificates, 8 MiB for the log's buffer,
		// and for each sender its pooled payloads and 128 KiB of signed entries.
		size, limit := testheap.MeasureSize()-initialSize, int64(40<<20)
		for _, sender := range senders {
			status := node.engine.GetStreamStatus(sender)
			if limit += status.PendingBytes + 128<<10; status.LockCount != windowLinkCount-1 {
				t.Fatalf("%s: sender %d has %d locks, expected %d", phase, sender, status.LockCount, windowLinkCount-1)
			}
		}
		if t.Logf("%s: the node retains %d MiB", phase, size>>20); size > limit {
			t.Errorf("%s: heap has %d bytes, expected at most %d", phase, size, limit)
		}
	}

	nonce := node.startFromDirectory(directory)
	for _, peer := range node.ranking {
		node.answer(peer, nonce, wire.Summary{})
	}
	for _, sender := range senders {
		chain, tip := node.signAbandonedChain(sender)
		entries := []evidence.Entry{tip.Ready, node.SignOpening(sender, tip.Ready.Incarnation+1, tip.GetHead())}
		expiry := node.readNow().Time.Earliest.Add(node.Limits.BlockLifetime / 2)
		node.commitMessage(&wire.Supply{Deliveries: chain})
		node.commitMessage(wire.NewBlock(node.Roster, otherMember, expiry, entries))
	}
	requireBoundedHeap("after the votes")

	node.requireNoError(node.store.Close())
	node.startFromDirectory(directory)
	requireBoundedHeap("after a restart")

	node.requireNoError(node.store.Close())
	nonce = node.startFromDirectory(t.TempDir())
	unknownTip := wire.Summary{Tips: []wire.Tip{{Height: windowLinkCount, Digest: evidence.Digest{1}}}}
	report := wire.BuildReport(node.GetMemberCount(), func(int) wire.Summary { return unknownTip })
	node.commitMessage(&wire.Answer{Nonce: nonce, Report: report})
	for _, sender := range senders {
		chain, tip := node.signAbandonedChain(sender)
		node.commitMessage(&wire.LockReply{Nonce: nonce, Sender: sender, Summary: summarizeTips(tip), Chain: chain})
	}
	requireBoundedHeap("after a rejoin from an empty disk")
}

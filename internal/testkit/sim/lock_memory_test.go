package sim

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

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
	n.store, n.pool, n.disk.heads = opened, opened.GetOffloadPool(), state.Heads
	n.disk.applyWrite(&broadcast.Write{Write: durable.Write{Locks: state.Locks}}, epoch)
	nonce := n.restart()
	n.disk = newDisk(n.Roster)
	return nonce
}

func (n *storedNode) commitMessage(from int, message wire.Message) {
	n.engine.Step(n.readNow(), from, message)
	if n.engine.HasWrite() {
		n.requireNoError(n.store.Commit([]store.Write{n.engine.TakeWrite(n.readNow(), n.store.NeedsSnapshot()).Write}))
		n.engine.ConfirmSync(n.readNow())
	}
	for _, outgoing := range n.engine.TakeOutput().Messages {
		if request, isRequest := outgoing.Message.(*wire.ProgressRequest); isRequest && request.IsSurvey {
			n.commitMessage(outgoing.To, &wire.Progress{Nonce: request.Nonce, Heights: make([]uint64, n.GetMemberCount())})
		}
	}
}

// signAbandonedChain delivers sender's first link. It returns the longest chain of fresh links
// after it that leaves room for an opening entry, with a window of payloads.
func (n *storedNode) signAbandonedChain(sender int) (links []*evidence.Link) {
	const batchCount, bulletinOverhead = windowLinkCount / 2, 256
	content := evidence.Content{Body: make([]byte, n.Limits.WindowBytes/batchCount-bulletinOverhead)}
	head, round := evidence.Head{}, n.startRound()
	for index := range windowLinkCount {
		var subject evidence.Entry = n.SignOpening(sender, head.Incarnation+1, head)
		if index >= 1 && index <= batchCount {
			subject = n.SignBatch(sender, head, round, content)
		}
		link, err := n.BuildLink(head, subject, round)
		n.requireNoError(err)
		head, links = link.GetHead(), append(links, link)
	}
	n.commitMessage(sender, buildPush(n.Roster, evidence.Delivery{Link: links[0], Certificate: n.buildFullConfirmation(links[0])}))
	return links[1:]
}

// Each faulty sender has a window of links echoed and certifies none, or locks only a window of payloads.
func TestAbandonedLinksShareOneMemoryLimit(t *testing.T) {
	memberCounts := []int{61, 301}
	if *locksAllSenders {
		memberCounts = append(memberCounts, 1000)
	}
	for _, memberCount := range memberCounts {
		t.Run(strconv.Itoa(memberCount), func(t *testing.T) { testAbandonedLinks(t, memberCount) })
	}
}

func testAbandonedLinks(t *testing.T, memberCount int) {
	t.Helper()
	node, directory := &storedNode{certificateNode: newCertificateNode(t, memberCount)}, t.TempDir()
	senders, initialSize := node.ranking[:node.GetFaultBound()], testheap.MeasureSize()
	requireBoundedHeap := func(phase string, lockCount int) {
		t.Helper()
		// The limit allows 24 MiB for the locks and the log's buffer, and 128 KiB of headers for each sender. Until its end,
		// a checkpoint also holds the 20 MiB of locks that were in memory at its start, and 12 MiB of buffers.
		const checkpointBytes = 32 << 20
		size, limit := testheap.MeasureSize()-initialSize, int64(24<<20)
		for _, sender := range senders {
			status := node.engine.GetStreamStatus(sender)
			if limit += 128 << 10; status.LockCount != lockCount {
				t.Fatalf("%s: sender %d has %d locks, expected %d", phase, sender, status.LockCount, lockCount)
			}
		}
		for deadline := time.Now().Add(2 * time.Minute); size > limit; size = testheap.MeasureSize() - initialSize {
			if size > limit+checkpointBytes || time.Now().After(deadline) {
				t.Fatalf("%s: heap has %d bytes, expected at most %d, and %d more during a checkpoint", phase, size, limit, checkpointBytes)
			}
			time.Sleep(20 * time.Millisecond)
		}
		t.Logf("%s: the node retains %d MiB", phase, size>>20)
	}

	nonce := node.startFromDirectory(directory)
	for _, peer := range node.ranking {
		node.answer(peer, nonce, wire.Summary{})
	}
	for _, sender := range senders {
		links := node.signAbandonedChain(sender)
		node.commitMessage(sender, wire.NewBlock(node.Roster, sender, links[0].Ready.Time, wire.Items{Proposed: links}))
	}
	if count := node.engine.GetCounters().Votes; count != uint64(len(senders)) {
		t.Fatalf("vote count is %d, expected %d", count, len(senders))
	}
	requireBoundedHeap("after the votes", 0)

	node.requireNoError(node.store.Close())
	directory = t.TempDir()
	nonce = node.startFromDirectory(directory)
	unknownTip := wire.Summary{Tips: []wire.Tip{{Height: windowLinkCount, Digest: evidence.Digest{1}, Round: math.MaxInt64}}}
	report := wire.BuildReport(node.GetMemberCount(), func(int) wire.Summary { return unknownTip })
	node.commitMessage(otherMember, &wire.Answer{Nonce: nonce, Report: report})
	for _, sender := range senders {
		locks := chain.WrapLinks(node.signAbandonedChain(sender))
		tip := locks[len(locks)-1].Link
		locks[len(locks)-1] = node.buildFullLock(tip)
		node.commitMessage(otherMember, &wire.LockReply{Nonce: nonce, Sender: sender, Summary: summarizeTips(tip), Chain: locks})
	}
	requireBoundedHeap("after a rejoin from an empty disk", windowLinkCount-1)

	node.requireNoError(node.store.Close())
	node.startFromDirectory(directory)
	requireBoundedHeap("after a restart", windowLinkCount-1)
}

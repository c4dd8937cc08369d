// Package dissemination sends a member's large messages to all others through a tree of untrusted
// forwarders. docs/dissemination.md describes the protocol.
//
// Tree is a deterministic state machine with no I/O, clock reads or goroutines. A driver serializes
// the calls, passes as now a counter value that never decreases, sends TakeTransfers after each call,
// and calls HandleTimer at GetDeadline. Only speed depends on this package: the messages carry their own signatures.
package dissemination

import (
	"bytes"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Never is the deadline of a Tree that has nothing to do.
const Never = time.Duration(math.MaxInt64)

// A receipt on arrival shows a loss several times sooner than one with the vote, but costs the root a packet for each
// member. So a block asks for it only if some member has a new parent: twice a second, in bursts of eight.
const promptReceiptCost, promptReceiptBurst = 500 * time.Millisecond, 4 * time.Second

// Transfer is an immutable message for one peer. Transfers may share Data.
type Transfer struct {
	To   int
	Data []byte
}

// Tree is one member's state as the root of its own tree, and as a forwarder and leaf in those of the others.
type Tree struct {
	self   int
	shape  Shape
	random *rand.Rand
	// peers is indexed by member.
	peers    []peer
	topology *topology
	repairer *repairer
	// sequence is that of this member's last message. It starts at random, so processes of one member differ in it.
	sequence    uint64
	repairCount uint64
	// promptReceipts limits the blocks that are confirmed on arrival.
	promptReceipts ratelimit.Bucket
	forwarded      messageCache
	shards         shardQueue
	transfers      []Transfer
	// usesCollectors is false in a small group, where the further hop of a vote costs more than the relay's packets.
	usesCollectors  bool
	collector       collector
	replies         []Reply
	isBundleAwaited bool
}

// NewTree returns the state of member self, with no reachable peer. Peers must not be able to predict seed.
func NewTree(roster *evidence.Roster, self int, seed [32]byte) *Tree {
	random, shape := rand.New(rand.NewChaCha8(seed)), ComputeShape(roster.GetMemberCount())
	tree := &Tree{self: self, shape: shape, random: random, sequence: random.Uint64() >> 1, shards: newShardQueue(roster)}
	tree.topology = newTopology(roster.GetMemberCount(), self, shape, random)
	tree.repairer = newRepairer(roster, tree.topology)
	tree.usesCollectors = roster.IsLargeGroup()
	tree.collector = collector{memberCount: len(roster.Members), minHoldTime: tree.repairer.slack / 2, collections: map[int][]*collection{}}
	for range roster.Members {
		tree.peers = append(tree.peers, newPeer(random))
	}
	return tree
}

// SetReachable records whether peer is reachable. Every new connection must cause a call.
func (t *Tree) SetReachable(peer int, isReachable bool) {
	t.peers[peer].isReachable = isReachable
	if isReachable && t.shape.Depth > 1 {
		t.queueTransfer(peer, appendKeyShare(nil, t.peers[peer].ownShare))
	}
	t.topology.setAvailable(peer, isReachable && t.peers[peer].hasKey())
}

// SetByteTime records the time in which the links carry one byte, or 0 unless they are slow. It is an assumption while isSuspect.
func (t *Tree) SetByteTime(byteTime time.Duration, isSuspect bool) {
	t.repairer.byteTime, t.repairer.isSuspect = byteTime, isSuspect
}

// Broadcast sends message, which must not be empty or change afterwards, to all reachable peers.
func (t *Tree) Broadcast(now time.Duration, message []byte) {
	for index := range t.peers {
		if peer := &t.peers[index]; peer.isReachable && !peer.hasKey() {
			t.queueTransfer(index, message)
		}
	}
	t.repairer.recordDelays()
	if branches := t.topology.listBranches(); len(branches) > 0 {
		t.sequence++
		started := &flight{sequence: t.sequence, message: message, digest: sha256.Sum256(message), sentAt: now}
		started.defersReceipts = wire.Kind(message[0]) == wire.KindBlock &&
			(t.usesCollectors || !t.topology.takeChange() || !t.promptReceipts.TryCharge(now, promptReceiptCost, promptReceiptBurst))
		started.mayStall = wire.Kind(message[0]) == wire.KindBlock && t.repairer.byteTime == 0
		t.repairer.addFlight(started)
		if t.sendBranches(started, branches); started.mayStall && !started.defersReceipts && !t.repairer.hasRecordedBlock {
			spares := t.topology.planSpareRoutes(branches)
			started.hasSpareRoutes = len(spares) > 0
			t.sendBranches(started, spares)
		}
	}
}

func (t *Tree) sendBranches(sent *flight, branches []branch) {
	// The members without routes share one encoding.
	var withoutRoutes []byte
	for _, branch := range branches {
		data := withoutRoutes
		if data == nil || len(branch.routes) > 0 {
			envelope := Envelope{Root: t.self, Sequence: sent.sequence, Routes: branch.routes, Message: sent.message}
			envelope.DefersReceipt = sent.defersReceipts && sent.repairCount == 0
			if envelope.IsCollected = t.usesCollectors && sent.repairCount == 0; envelope.IsCollected {
				collector := &t.peers[branch.member]
				collector.awaitedReplyCount = min(collector.awaitedReplyCount+len(branch.routes), maxCollectionCount*len(t.peers))
			}
			digest := envelope.computeDigest(sent.digest)
			for index, route := range branch.routes {
				branch.routes[index].Tag = t.peers[route.Member].computeTag(digest)
			}
			if branch.isReference {
				envelope.Message = sent.message[:1]
			}
			if data = EncodeEnvelope(&envelope); len(branch.routes) == 0 {
				withoutRoutes = data
			}
		}
		t.queueTransfer(branch.member, data)
	}
}

// Arrival is the result of an authentic envelope. Envelope aliases the input of ParseMessage.
type Arrival struct {
	*Envelope
	// IsNew is true if the driver is to handle Message as if Root had sent it.
	IsNew bool
	// Children are the members to which Forward passes the envelope.
	Children []int
	// UsesCollector is true if the reply goes to another member than Root. The driver may clear it before SendReceipt.
	UsesCollector bool
	data          []byte
	receipt       deferredReceipt
}

// HandleMessage handles a result of ParseMessage. The Arrival is nil unless message
// is an authentic envelope that is new or comes from its root. The driver passes it to SendReceipt.
func (t *Tree) HandleMessage(now time.Duration, message Incoming) *Arrival {
	switch peer := message.peer; message.kind {
	case KindEnvelope:
		arrival := t.handleEnvelope(now, message)
		if root := message.envelope.Root; arrival == nil && root != peer &&
			t.peers[peer].refusals.recordUselessEnvelope(now, len(message.data), len(t.peers)) {
			t.queueTransfer(peer, encodeRefusal(root))
		} else if arrival != nil {
			hasRefused := func(child int) bool { return t.peers[child].refusals.isRefused(now, root) }
			arrival.Children = slices.DeleteFunc(arrival.Children, hasRefused)
		}
		return arrival
	case KindBundle:
		t.replies = t.handleBundle(now, peer, message.bundle)
	case kindRefusal:
		t.peers[peer].refusals.recordRefusal(now, message.refusedRoot)
	case KindReceipt:
		if t.repairer.recordReceipt(now, peer, message.receipt) {
			t.repairer.repairLaterFlights(peer, message.receipt, t.sendRepair)
		}
	case kindKeyShare:
		if t.shape.Depth > 1 {
			t.peers[peer].setPeerShare(message.digest, t.self < peer)
			t.topology.setAvailable(peer, t.peers[peer].isReachable)
		}
	}
	return nil
}

func (t *Tree) handleEnvelope(now time.Duration, message Incoming) *Arrival {
	envelope := message.envelope
	root, isDirect := &t.peers[envelope.Root], message.peer == envelope.Root
	if isDirect && envelope.IsCollected && len(envelope.Routes) > 0 {
		t.collector.awaitReplies(now, envelope)
	}
	if isDirect && envelope.isReference() {
		return t.resolveReference(envelope)
	}
	if !isDirect && !root.verifyRoute(message, t.self) {
		return nil
	}
	if !isDirect && !root.window.isUnused(envelope.Sequence) {
		t.answerRepair(now, message)
		return nil
	}
	arrival := &Arrival{Envelope: envelope, Children: envelope.ListChildren(t.self), data: message.data}
	if arrival.IsNew = root.window.markUsed(envelope.Sequence); !arrival.IsNew {
		t.answerRepair(now, message)
		return arrival
	}
	collector := t.findCollector(envelope)
	arrival.receipt = deferredReceipt{sequence: envelope.Sequence, arrivedAt: now, source: message.peer, collector: collector}
	arrival.UsesCollector = collector != envelope.Root
	return arrival
}

func (t *Tree) resolveReference(envelope *Envelope) *Arrival {
	envelope.Message = t.forwarded.takeMessage(envelope.Root, envelope.Sequence, len(envelope.Routes), 2*t.shape.getMaxChildCount())
	if envelope.Message == nil {
		return nil
	}
	return &Arrival{Envelope: envelope, Children: envelope.ListChildren(t.self), data: EncodeEnvelope(envelope)}
}

// Forward keeps an envelope for references, and passes it on to its children.
// The driver decides whether its root may use this member's bandwidth.
func (t *Tree) Forward(arrival *Arrival) {
	data := bytes.Clone(arrival.data)
	if arrival.IsNew {
		t.forwarded.addMessage(arrival.Root, arrival.Sequence, data[len(data)-len(arrival.Message):], len(data))
	}
	for _, child := range arrival.Children {
		t.queueTransfer(child, data)
	}
}

// ComputeStallTime returns the time that the copies of a block may take on slow links, before shards replace them.
func ComputeStallTime(roster *evidence.Roster) time.Duration { return roster.Limits.BlockLifetime / 8 }

// HandleTimer sends the shards and repairs that are due. An early call is harmless. It returns the blocks that
// were under way when the links became slow, and have not reached a quorum. The driver sends those again, in shards.
func (t *Tree) HandleTimer(now time.Duration) (stalledBlocks [][]byte) {
	t.releaseShards(now)
	t.collector.sendBundles(now, t.queueTransfer)
	for _, tracked := range t.repairer.flights {
		if now >= t.repairer.getStallTime(tracked) {
			// A later measurement shows a backlog in which shards would only delay the root's time messages.
			if tracked.isRetired = true; now-tracked.sentAt <= 3*ComputeStallTime(t.repairer.roster) {
				stalledBlocks = append(stalledBlocks, tracked.message)
			}
		}
	}
	t.repairer.runRepairs(now, t.sendRepair)
	return stalledBlocks
}

func (t *Tree) sendRepair(repaired *flight, branches []branch) {
	t.repairCount += uint64(len(branches))
	t.sendBranches(repaired, branches)
}

// RetireBlocks leaves only references to repair the blocks sent so far, unless a quorum has them. The driver calls it when
// this member is replaced as the relay: forwarders may then refuse its blocks, and senders submit their entries again.
func (t *Tree) RetireBlocks() {
	for _, tracked := range t.repairer.flights {
		tracked.isRetired = wire.Kind(tracked.message[0]) == wire.KindBlock
	}
}

// GetDeadline returns when HandleTimer is due.
func (t *Tree) GetDeadline() time.Duration {
	return min(t.repairer.getDeadline(), t.shards.getDeadline(), t.collector.getDeadline())
}

// GetRepairCount returns the number of copies and references that this member has sent as repairs.
func (t *Tree) GetRepairCount() uint64 { return t.repairCount }

// TakeTransfers returns and clears the messages to send, in order. Losing any of them costs only time.
func (t *Tree) TakeTransfers() []Transfer {
	transfers := t.transfers
	t.transfers = nil
	return transfers
}

// TakeReplies follows HandleMessage. The driver handles each Vote, which aliases the input of ParseMessage, as if Member had sent it.
// isAwaited is true if the message was a bundle with no more replies than this member has asked its collector for.
func (t *Tree) TakeReplies() (replies []Reply, isAwaited bool) {
	replies, isAwaited = t.replies, t.isBundleAwaited
	t.replies, t.isBundleAwaited = nil, false
	return replies, isAwaited
}

func (t *Tree) queueTransfer(to int, data []byte) {
	t.transfers = append(t.transfers, Transfer{To: to, Data: data})
}

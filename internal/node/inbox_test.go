package node

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stoppedCounter never advances, so no budget is repaid.
type stoppedCounter struct{}

func (stoppedCounter) Read() time.Duration   { return time.Hour }
func (stoppedCounter) CountSuspends() uint64 { return 0 }

// newRecordingNode returns an idle node with a stopped counter, and the count of the messages that it sends.
func newRecordingNode(group *testroster.Group) (node *Node, sentCount *int) {
	node, sentCount = newIdleNode(group), new(int)
	node.counter, node.spreader = stoppedCounter{}, newSpreader(node, group.NodeKeys[0])
	node.handle = func(int, []byte) error { return nil }
	node.send = func(int, []byte) bool {
		*sentCount++
		return true
	}
	return node, sentCount
}

func TestSupplyIsFreeOnlyInProportionToItsDeliveries(t *testing.T) {
	supply := &wire.Supply{Deliveries: make([]evidence.Delivery, 10)}
	for deliveredCount, expected := range map[int]time.Duration{0: 1000, 1: 900, 10: 0, 12: 0} {
		if actual := discountSupply(1000, supply, deliveredCount); actual != expected {
			t.Errorf("cost with %d deliveries is %d, expected %d", deliveredCount, actual, expected)
		}
	}
}

func TestQueuedRepliesStopAtTheBudget(t *testing.T) {
	const queuedCount = 1000
	node, sentCount := newRecordingNode(testroster.NewGroup(4))
	reply := &wire.LockReply{Summary: wire.Summary{Tips: make([]wire.Tip, 1<<15)}}
	for range queuedCount {
		node.driver.outbox = append(node.driver.outbox, broadcast.Envelope{To: 1, Message: reply})
	}
	node.driver.sendOutbox()
	if maxCount := queuedCount / 10; *sentCount == 0 || *sentCount > maxCount {
		t.Errorf("the node sends %d replies, expected 1 to %d", *sentCount, maxCount)
	}
}

func TestOnlyTheGroupRelayHasBlocksForwarded(t *testing.T) {
	const relay, other = 1, 2
	node, sentCount := newRecordingNode(testroster.NewGroup(4))
	node.driver.state.Store(&engineState{relay: relay})
	for from, expected := range map[int]int{relay: 1, other: 0} {
		*sentCount = 0
		envelope := &fanout.Envelope{Relay: from, SentAt: 1, Message: []byte{byte(wire.KindBlock)}}
		request := fanout.AppendForward(nil, []fanout.Route{{Member: 0, Leaves: []int{3}}}, envelope)
		if err := node.inboxes.handleMessage(from, request); err != nil || *sentCount != expected {
			t.Errorf("member %d causes %d copies and error %v, expected %d and none", from, *sentCount, err, expected)
		}
	}
}

// An honest forwarder does not verify what it passes on, so a faulty relay can make it send invalid envelopes.
func TestInvalidEnvelopesAreDroppedWithoutDelayingTheirForwarder(t *testing.T) {
	const forwarder, sentCount = 2, 10_000
	node, _ := newRecordingNode(testroster.NewGroup(4))
	envelope := fanout.AppendEnvelope(nil, &fanout.Envelope{Relay: 1, Message: []byte{byte(wire.KindBlock)}})
	var log strings.Builder
	node.logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	for range sentCount {
		// The transport would count an error as an invalid message of the forwarder.
		requireError(t, node.inboxes.handleMessage(forwarder, envelope), nil)
		if debt := node.inboxes.control.getDebt(node.counter.Read(), forwarder); debt > 0 {
			t.Fatalf("the forwarder's debt is %s, expected none", debt)
		}
	}
	verifiedCount := strings.Count(log.String(), "invalid signature")
	if verifiedCount == 0 || verifiedCount == sentCount {
		t.Errorf("the node verifies %d of %d envelopes, expected only the first ones", verifiedCount, sentCount)
	}
}

// With a stopped counter, a call that waited for the budget would never return.
func TestLargeBlockOfSideRelayOverBudgetIsDropped(t *testing.T) {
	const sideRelay = 2
	node, _ := newRecordingNode(testroster.NewGroup(4))
	node.inboxes.chargeBulk(sideRelay, wire.KindBlock, time.Minute)
	block := append([]byte{byte(wire.KindBlock)}, make([]byte, maxBacklogBytes)...)
	requireError(t, node.inboxes.handleMessage(sideRelay, block), nil)
}

// With a stopped counter, a call that waited for a budget would never return.
func TestMessageInSharedBufferDoesNotWaitForABudget(t *testing.T) {
	const peer = 2
	node, _ := newRecordingNode(testroster.NewGroup(1000))
	node.handle = node.inboxes.handleMessage
	node.inboxes.chargeBulk(peer, wire.KindBlock, time.Minute)
	node.inboxes.chargeControl(peer, time.Minute)
	node.inboxes.peers[peer].backlogBytes = maxBacklogBytes
	// The certificate fits the peer's allowance, and the request with it does not.
	envelope := &fanout.Envelope{Relay: peer, Message: slices.Repeat([]byte{byte(wire.KindCertificate)}, 64<<10)}
	messages := [][]byte{fanout.AppendForward(nil, nil, envelope)}
	if node.inboxes.usesSharedBuffer(envelope.Message) || !node.inboxes.usesSharedBuffer(messages[0]) {
		t.Fatalf("the allowance is not between %d and %d bytes", len(envelope.Message), len(messages[0]))
	}
	for _, kind := range []wire.Kind{wire.KindSubmit, wire.KindSupply} {
		messages = append(messages, slices.Repeat([]byte{byte(kind)}, transport.MaxMessageSize))
	}
	for _, message := range messages {
		debtBefore := node.inboxes.control.getDebt(node.counter.Read(), peer)
		_ = node.handle(peer, message) // The submission is invalid.
		if debt := node.inboxes.control.getDebt(node.counter.Read(), peer); debt <= debtBefore {
			t.Errorf("the debt after a message of kind %d is %s, expected more than %s", message[0], debt, debtBefore)
		}
	}
}

func TestSideRelaysOfLargeGroupShareOneBudget(t *testing.T) {
	const memberCount, blockCost = 301, 5 * time.Millisecond
	node, _ := newRecordingNode(testroster.NewGroup(memberCount))
	servedCount := 0
	for peer := 1; peer < memberCount; peer++ {
		node.inboxes.chargeBulk(peer, wire.KindBlock, blockCost)
		if !node.inboxes.isThrottled(peer) {
			servedCount++
		}
	}
	if maxCount := 2 + int(bulkBurst/(bulkShareDivisor*blockCost)); servedCount == 0 || servedCount > maxCount {
		t.Errorf("%d side relays may send a second block, expected 1 to %d", servedCount, maxCount)
	}
}

func TestRepeatedFetchGetsOnlyAnEqualShare(t *testing.T) {
	node, _ := newRecordingNode(testroster.NewGroup(301))
	supplier := newSupplier(node)
	now := node.counter.Read()
	supplier.chargeReply(1, wire.MaxSupplyBytes, false)
	if delay := supplier.budgets[1].getDelay(now, supplyBurst); delay <= 0 {
		t.Errorf("a peer that has not advanced waits %s, expected a positive delay", delay)
	}
}

func TestSupplyShareShrinksOnlyWhenManyPeersFetch(t *testing.T) {
	const memberCount = 301
	node, _ := newRecordingNode(testroster.NewGroup(memberCount))
	supplier := newSupplier(node)
	for peer := range memberCount {
		supplier.chargeReply(peer, wire.MaxSupplyBytes, true)
	}
	now := node.counter.Read()
	first := supplier.budgets[0].getDelay(now, supplyBurst)
	last := supplier.budgets[memberCount-1].getDelay(now, supplyBurst)
	if first > 0 || last <= 0 {
		t.Errorf("the first and the last peer wait %s and %s, expected that only the last waits", first, last)
	}
}

func TestLargeMessagesOfAllPeersShareOneRate(t *testing.T) {
	const relay, standby, memberCount, size = 1, 2, 31, 1 << 20
	for _, kind := range []wire.Kind{wire.KindBlock, wire.KindSupply} {
		node, _ := newRecordingNode(testroster.NewGroup(memberCount))
		node.driver.state.Store(&engineState{relay: relay, standby: standby})
		// The message is invalid, so only a dropped one causes no error.
		message := append([]byte{byte(kind), byte(wire.PurposePush)}, make([]byte, size)...)
		var served []int
		for peer := 1; peer < memberCount; peer++ {
			if node.inboxes.handleMessage(peer, message) == nil {
				t.Errorf("the first message of member %d is dropped, expected it to be decoded", peer)
			}
			if node.inboxes.handleMessage(peer, message) != nil {
				served = append(served, peer)
			}
		}
		if expected := []int{relay, standby, 3}; !slices.Equal(served, expected) {
			t.Errorf("members %v have a second message of kind %d decoded, expected %v", served, kind, expected)
		}
	}
}

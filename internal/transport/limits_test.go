package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const fastBudgetBytes = fastMessageCount * MaxMessageSize

const faultyMemberCount = 20

// measureLiveMemory returns the bytes in live heap objects and stacks. Two collections empty the buffer pools.
func measureLiveMemory() int {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

func TestPeersThatNeverReadHoldBoundedQueues(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(61)
	sender := startNode(t, group, 0, withoutLiveness)
	honest := startNode(t, group, 60, withoutLiveness, withAddress(0, sender.GetListenAddress()))
	message := make([]byte, 256<<10)
	for member := 1; member <= faultyMemberCount; member++ {
		dialAsMember(t, group, member, sender)
	}
	for range 100 {
		for member := 1; member <= faultyMemberCount; member++ {
			sender.Send(member, message)
		}
		time.Sleep(time.Millisecond)
	}
	for _, status := range sender.GetPeers()[1 : faultyMemberCount+1] {
		if status.DroppedMessages == 0 || status.QueuedBytes > maxQueueBytes {
			t.Errorf("status is %+v, expected drops and at most %d bytes queued", status, maxQueueBytes)
		}
	}
	if actual, limit := int(sender.queuedBytes.Load()), maxTotalQueueBytes+faultyMemberCount*sender.limits.peerAllowance; actual > limit {
		t.Errorf("%d bytes are queued, expected at most %d", actual, limit)
	}
	sender.waitForLink(t, 60, true)
	if !sender.Send(60, make([]byte, MaxMessageSize)) {
		t.Fatal("an empty queue refused a message of MaxMessageSize")
	}
	waitUntil(t, "the message arrives", func() bool { return len(honest.getMessages(0)) == 1 })
}

func TestPeerThatSendsHeartbeatsAndNeverReadsIsClosed(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	sender := startNode(t, group, 0, withoutLiveness)
	stream := dialAsMember(t, group, 1, sender)
	message := make([]byte, 1<<20)
	// The test supplies the ticks, each after a message has arrived, so that the connection is never silent.
	for tickCount := uint64(1); sender.getStatus(1).Reachable; tickCount++ {
		sender.Send(1, message)
		if _, err := stream.Write(append(appendMessageHeader(nil, 1), 1)); err != nil {
			break
		}
		waitUntil(t, "the message arrives", func() bool { return sender.getStatus(1).ReceivedMessages == tickCount })
		sender.peers[1].checkLiveness()
	}
	sender.waitForError(t, 1, "the peer read nothing")
	waitUntil(t, "the queue is released", func() bool { return sender.queuedBytes.Load() == 0 })
}

// TestIncompleteLargeFramesHoldBoundedMemory is not parallel, since it measures the process's memory.
func TestIncompleteLargeFramesHoldBoundedMemory(t *testing.T) {
	group := testroster.NewGroup(61)
	receiver := startNode(t, group, 0, withoutLiveness, withLimits(func(limits *limits) { limits.fastFrameTimeout = time.Hour }))
	honest := startNode(t, group, 60, withoutLiveness, withAddress(0, receiver.GetListenAddress()))
	initialBytes := measureLiveMemory()
	for member := 1; member <= faultyMemberCount; member++ {
		_, err := dialAsMember(t, group, member, receiver).Write(append(appendMessageHeader(nil, MaxMessageSize), 1))
		requireNoError(t, err)
	}
	waitUntil(t, "the budget is in use", func() bool { return measureLiveMemory()-initialBytes > fastBudgetBytes-MaxMessageSize })
	requireDelivery(t, honest, receiver, generateMessage(1, 1<<20))
	if actual, limit := measureLiveMemory()-initialBytes, fastBudgetBytes+MaxMessageSize; actual > limit {
		t.Errorf("memory grew by %d bytes, expected at most %d", actual, limit)
	}
}

func TestSlowSendersLoseTheFastBudget(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(61)
	receiver := startNode(t, group, 0, withoutLiveness)
	const slowMemberCount = fastBudgetBytes / MaxMessageSize
	header := appendMessageHeader(nil, MaxMessageSize)
	for member := 1; member <= slowMemberCount; member++ {
		_, err := dialAsMember(t, group, member, receiver).Write(header)
		requireNoError(t, err)
	}
	for member := 1; member <= slowMemberCount; member++ {
		receiver.waitForError(t, member, "did not arrive within")
	}

	// One slow member now gets the longer timeout. The others wait for it, and the honest member does not.
	slowStream := dialAsMember(t, group, 1, receiver)
	_, err := slowStream.Write(header)
	requireNoError(t, err)
	time.Sleep(receiver.limits.fastFrameTimeout + 100*time.Millisecond)
	for member := 2; member <= slowMemberCount; member++ {
		_, err := dialAsMember(t, group, member, receiver).Write(header)
		requireNoError(t, err)
	}
	honest := startNode(t, group, 60, withoutLiveness, withAddress(0, receiver.GetListenAddress()))
	requireDelivery(t, honest, receiver, generateMessage(1, 2<<20))
	_, err = slowStream.Write(make([]byte, MaxMessageSize))
	requireNoError(t, err)
	waitUntil(t, "the slow message arrives", func() bool { return len(receiver.getMessages(1)) == 1 })
}

func TestReconnectingPastABlockedHandlerIsBounded(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	var reachabilityGate sync.RWMutex
	node := startNode(t, group, 0, withoutLiveness, func(config *Config, _ *limits) {
		config.HandleReachability = func(int, bool) { waitForUnlock(&reachabilityGate) }
	})
	resume := lockGates(t, &reachabilityGate)
	for range maxReaderCount {
		dialAsMember(t, group, 1, node)
	}
	requireClosed(t, authenticateAsMember(t, group, 1, node))
	resume()
	startNode(t, group, 1, withAddress(0, node.GetListenAddress())).waitForLink(t, 0, true)
}

// TestIdleConnectionsUseLittleMemory is not parallel, since it measures the process's memory.
func TestIdleConnectionsUseLittleMemory(t *testing.T) {
	const peerCount, maxBytesPerPeer = 300, 32 << 10
	group := testroster.NewGroup(peerCount + 1)
	node := startNode(t, group, 0, withoutLiveness)
	initialBytes := measureLiveMemory()
	for member := 1; member <= peerCount; member++ {
		_, err := dialAsMember(t, group, member, node).Write(append(appendMessageHeader(nil, 200), make([]byte, 200)...))
		requireNoError(t, err)
		node.Send(member, make([]byte, 10_000))
	}
	waitUntil(t, "all traffic ends", func() bool { return len(node.getMessages(peerCount)) == 1 && node.queuedBytes.Load() == 0 })
	bytesPerPeer := (measureLiveMemory() - initialBytes) / peerCount
	t.Logf("%d bytes for each idle connection", bytesPerPeer)
	if bytesPerPeer > maxBytesPerPeer {
		t.Errorf("an idle connection uses %d bytes, expected at most %d", bytesPerPeer, maxBytesPerPeer)
	}
}

func TestPausedPeersHoldNoSharedBuffer(t *testing.T) {
	const pausedCount = fastBudgetBytes / MaxMessageSize
	const honestPeer = pausedCount + 1
	var waitingCount atomic.Int64
	withPauses := func(config *Config, limits *limits) {
		limits.peerAllowance = 64 << 10
		config.WaitForPeer = func(peer int) {
			if peer != honestPeer {
				waitingCount.Add(1)
				<-t.Context().Done()
			}
		}
	}
	nodes := startMesh(t, testroster.NewGroup(honestPeer+1), withoutLiveness, withPauses)
	message := generateMessage(1, MaxMessageSize)
	for _, paused := range nodes[1:honestPeer] {
		waitUntil(t, "Send accepts the message", func() bool { return paused.Send(0, message) })
	}
	waitUntil(t, "the peers are paused", func() bool { return waitingCount.Load() == pausedCount })
	requireDelivery(t, nodes[honestPeer], nodes[0], message)
	if count := len(nodes[0].getMessages(1)); count != 0 {
		t.Errorf("a paused peer has %d handled messages, expected 0", count)
	}
}

func TestLargestChainOfALargeGroupFitsInOneMessage(t *testing.T) {
	group := testroster.NewGroup(1000)
	withoutDialDelay := withLimits(func(limits *limits) {
		limits.settleTime = 0
		limits.minDialDelay, limits.maxDialDelay = 10*time.Millisecond, 10*time.Millisecond
	})
	recipient := startNode(t, group, 1, withoutLiveness)
	sender := startNode(t, group, 0, withoutLiveness, withoutDialDelay, withAddress(1, recipient.GetListenAddress()))
	requireDelivery(t, sender, recipient, generateMessage(1, wire.ComputeMaxChainSize(group.Roster)))
	recipient.peers[0].history.lastSlowTransfer.Store(new(time.Now()))
	requireDelivery(t, sender, recipient, generateMessage(2, wire.ComputeMaxChainSize(group.Roster)))
}

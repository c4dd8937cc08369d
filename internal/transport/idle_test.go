package transport

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const neverIdleTickCount = 1 << 30

func withIdleProbes(meanTickCount int) nodeOption {
	return withLimits(func(limits *limits) {
		limits.meanIdleTickCount, limits.tickInterval = meanTickCount, 100*time.Millisecond
		limits.releasesIdleStacks = true
	})
}

func TestUnusedLinkCarriesNothingUntilAMessageRevealsItsFailure(t *testing.T) {
	t.Parallel()
	listener, dialer, proxy := startProxiedPair(t, withIdleProbes(neverIdleTickCount))
	writes := &dialer.peers[0].getConnections()[0].socket.writes.transitionCount
	time.Sleep(2 * dialer.limits.tickInterval)
	countBefore := writes.Load()
	time.Sleep((closeTickCount + 2) * dialer.limits.tickInterval)
	if count, events := writes.Load(), dialer.getLinkEvents(0); count != countBefore || len(events) != 1 {
		t.Fatalf("an unused connection had %d writes and the events %v, expected 0 and one", (count-countBefore)/2, events)
	}
	resume := lockGates(t, &proxy.upstreamGate)
	dialer.Send(0, []byte{1})
	dialer.waitForLink(t, 0, false)
	resume()
	dialer.waitForLink(t, 0, true)
	requireDelivery(t, dialer, listener, []byte{2})
}

func TestMessagesOfASmallGroupReplaceItsHeartbeats(t *testing.T) {
	c := &connection{peer: &peer{network: &Network{}}, queue: sendQueue{hasWriter: true}}
	var heartbeatTicks []int
	for tick := range 10 * firstHeartbeatTickCount {
		c.queue.wasActive = tick%firstHeartbeatTickCount == 0 && tick < 8*firstHeartbeatTickCount
		if c.maintainHeartbeats(0); c.queue.isHeartbeatDue {
			heartbeatTicks, c.queue.isHeartbeatDue = append(heartbeatTicks, tick), false
		}
	}
	if expected := []int{48, 52, 56}; !slices.Equal(heartbeatTicks, expected) {
		t.Errorf("heartbeats are due at the ticks %v, expected %v", heartbeatTicks, expected)
	}
}

func TestOnlyContinuousInputWithoutOutputIsAcknowledged(t *testing.T) {
	// Each character is a tick in which the connection receives, sends, does both or does neither.
	for ticks, expected := range map[string][]int{
		"r.......": nil, "brr.....": nil, "r.s.....": nil, "b.b.b.b.": nil, "rrbrrrr.": {6}, "rrrrrrrr": {3, 7},
	} {
		var (
			idle           idleTracker
			heartbeatTicks []int
		)
		for tick, event := range ticks {
			if event == 'r' || event == 'b' {
				idle.messages.markTransition()
				idle.messages.markTransition()
			}
			if idle.advanceAcknowledgement(event == 's' || event == 'b') {
				heartbeatTicks = append(heartbeatTicks, tick)
			}
		}
		if !slices.Equal(heartbeatTicks, expected) {
			t.Errorf("%q has heartbeats at the ticks %v, expected %v", ticks, heartbeatTicks, expected)
		}
	}
}

func TestProbeRevealsFailureOfUnusedLink(t *testing.T) {
	t.Parallel()
	listener, dialer, proxy := startProxiedPair(t, withIdleProbes(4))
	resume := lockGates(t, &proxy.upstreamGate, &proxy.downstreamGate)
	listener.waitForLink(t, 1, false)
	dialer.waitForLink(t, 0, false)
	resume()
	requireDelivery(t, dialer, listener, []byte{1})
}

func TestAcknowledgementsKeepOneWayTrafficAndBlockedHandlerReachable(t *testing.T) {
	t.Parallel()
	var handlerGate sync.RWMutex
	nodes := startMesh(t, testroster.NewGroup(2), withIdleProbes(neverIdleTickCount),
		withTickInterval(250*time.Millisecond),
		withHandler(func(int, []byte) error {
			waitForUnlock(&handlerGate)
			return nil
		}))
	sendRepeatedly := func() {
		for range silentTickCount + 3 {
			nodes[0].Send(1, []byte{1})
			time.Sleep(nodes[0].limits.tickInterval)
		}
	}
	sendRepeatedly()
	resume := lockGates(t, &handlerGate)
	sendRepeatedly()
	resume()
	if events := nodes[0].getLinkEvents(1); len(events) != 1 {
		t.Fatalf("reachability events are %v, expected one", events)
	}
}

func TestMemberThatCannotBeDialedConnectsAfterSettleTime(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(4)
	listener := startNode(t, group, 0)
	startNode(t, group, 1, withAddress(0, listener.GetListenAddress()),
		withLimits(func(limits *limits) { limits.settleTime = 50 * time.Millisecond }))
	listener.waitForLink(t, 1, true)
}

func TestReaderThatReleasesItsStackKeepsTheOrderAndNoticesTheEnd(t *testing.T) {
	t.Parallel()
	nodes := startMesh(t, testroster.NewGroup(2), withIdleProbes(4))
	var expected [][]byte
	for index := range 300 {
		expected = append(expected, generateMessage(byte(index), 1+index*index))
		waitUntil(t, "Send accepts the message", func() bool { return nodes[0].Send(1, expected[index]) })
		time.Sleep(time.Duration(index%3) * time.Millisecond)
	}
	waitUntil(t, "all messages arrive in order", func() bool { return slices.EqualFunc(nodes[1].getMessages(0), expected, bytes.Equal) })
	nodes[0].stop()
	nodes[1].waitForLink(t, 0, false)
}

func TestOnlyAMessageThatIsNoReplyAndGetsNoneLeadsToAProbe(t *testing.T) {
	// Each character is a tick in which the connection receives, sends, or does neither.
	for ticks, expected := range map[string]uint32{
		"r..s.r......": 0, "rs..........": 0, "r..s........": 1, "r..sssssssss": 1, "r..s....r..s....": 2,
	} {
		network := &Network{limits: limits{meanIdleTickCount: neverIdleTickCount}}
		c := &connection{peer: &peer{network: network}, queue: sendQueue{hasWriter: true}}
		readTickCount := 0
		for _, event := range ticks {
			if readTickCount++; event == 'r' {
				readTickCount = 0
			}
			c.queue.wasActive = event == 's'
			c.maintainHeartbeats(readTickCount)
		}
		if c.localView.probe != expected {
			t.Errorf("%q has %d probes, expected %d", ticks, c.localView.probe, expected)
		}
	}
}

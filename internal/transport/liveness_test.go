package transport

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// startProxiedPair returns two connected nodes. The proxy's upstream is from dialer to listener.
func startProxiedPair(t *testing.T, options ...nodeOption) (listener, dialer *testNode, proxy *testProxy) {
	t.Helper()
	group := testroster.NewGroup(2)
	listener = startNode(t, group, 0, options...)
	proxy = startProxy(t, listener.GetListenAddress())
	dialer = startNode(t, group, 1, append(options, withAddress(0, proxy.address))...)
	listener.waitForLink(t, 1, true)
	dialer.waitForLink(t, 0, true)
	return listener, dialer, proxy
}

func TestOneWayPartitionIsDetectedAtBothSidesAndLosesNothing(t *testing.T) {
	t.Parallel()
	listener, dialer, proxy := startProxiedPair(t)
	resume := lockGates(t, &proxy.upstreamGate)
	dialer.Send(0, []byte{1})
	listener.waitForError(t, 1, errPeerSilent.Error())
	dialer.waitForError(t, 0, errOutboundSilent.Error())
	listener.waitForLink(t, 1, false)
	dialer.waitForLink(t, 0, false)
	resume()
	listener.waitForLink(t, 1, true)
	dialer.waitForLink(t, 0, true)
	waitUntil(t, "the delayed message arrives", func() bool { return len(listener.getMessages(1)) == 1 })
}

func TestSilentLinkIsClosedAndRedialed(t *testing.T) {
	t.Parallel()
	listener, dialer, proxy := startProxiedPair(t, withTickInterval(50*time.Millisecond))
	resume := lockGates(t, &proxy.upstreamGate, &proxy.downstreamGate)
	waitUntil(t, "both sides close the connection", func() bool {
		return len(listener.peers[1].getConnections())+len(dialer.peers[0].getConnections()) == 0
	})
	resume()
	requireDelivery(t, dialer, listener, []byte{1})
}

func TestIdleLinkAndBlockedHandlerCauseNoLinkEvents(t *testing.T) {
	t.Parallel()
	var receivedCount atomic.Int64
	var handlerGate sync.RWMutex
	nodes := startMesh(t, testroster.NewGroup(3), withHandler(func(int, []byte) error {
		waitForUnlock(&handlerGate)
		receivedCount.Add(1)
		return nil
	}))
	resume := lockGates(t, &handlerGate)
	// Members 0 and 1 fill both socket buffers and both queues. The connections of member 2 stay idle.
	message, sentCount := make([]byte, 1<<20), int64(0)
	for range closeTickCount + 2 {
		for self := range 2 {
			for nodes[self].Send(1-self, message) {
				sentCount++
			}
		}
		time.Sleep(nodes[0].limits.tickInterval)
	}
	resume()
	waitUntil(t, "all accepted messages arrive", func() bool { return receivedCount.Load() == sentCount })
	for self, node := range nodes {
		for peer := range nodes {
			if events := node.getLinkEvents(peer); peer != self && len(events) != 1 {
				t.Errorf("reachability events at %d for %d are %v, expected [true]", self, peer, events)
			}
		}
	}
}

func TestRestartAfterPowerLossIsNoDuplicate(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	var handlerGate sync.RWMutex
	// The blocked handler keeps the dead process's connection reachable, with input still unread.
	observer := startNode(t, group, 0, withoutLiveness, withHandler(func(int, []byte) error {
		waitForUnlock(&handlerGate)
		return nil
	}))
	resume := lockGates(t, &handlerGate)
	deadProcess := dialAsMember(t, group, 1, observer)
	_, err := deadProcess.Write(appendHeartbeat(append(appendMessageHeader(nil, 1), 1), heartbeat{}))
	requireNoError(t, err)
	waitUntil(t, "the handler blocks", func() bool { return observer.getStatus(1).ReceivedMessages == 1 })

	// Each restart leaves its predecessor's connection open, which must not count toward maxProcessCount.
	dialAsMember(t, group, 1, observer)
	restarted := startNode(t, group, 1, withoutLiveness, withAddress(0, observer.GetListenAddress()))
	restarted.waitForLink(t, 0, true)
	requireDelivery(t, observer, restarted, []byte{1})
	resume()
	waitUntil(t, "the new process answers the probe", func() bool {
		return slices.ContainsFunc(observer.peers[1].getConnections(), (*connection).hasAnsweredProbe)
	})
	if observer.getStatus(1).DuplicateKey {
		t.Error("DuplicateKey is true after a restart")
	}
	waitUntil(t, "each connection is reported", func() bool { return len(observer.getLinkEvents(1)) == 5 })
}

func TestDuplicateKeyNeedsFaultBoundPlusOnePeers(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(4)
	nodes := startMesh(t, group)
	original := nodes[1]
	dialFirst, dialSecond := withAddress(0, nodes[0].GetListenAddress()), withAddress(2, nodes[2].GetListenAddress())

	duplicate := startNode(t, group, 1, dialFirst)
	waitUntil(t, "one peer reports the duplicate", original.peers[0].reportsDuplicateKey)
	if !nodes[0].getStatus(1).DuplicateKey || original.HasDuplicateKey() {
		t.Errorf("DuplicateKey is %t and HasDuplicateKey is %t, expected true and false",
			nodes[0].getStatus(1).DuplicateKey, original.HasDuplicateKey())
	}
	duplicate.stop()

	duplicate = startNode(t, group, 1, dialFirst, dialSecond)
	waitUntil(t, "both processes learn of the duplicate", func() bool { return original.HasDuplicateKey() && duplicate.HasDuplicateKey() })
	third := startNode(t, group, 1, dialSecond)
	waitUntil(t, "the third process is refused", func() bool {
		nodes[2].peers[1].mutex.Lock()
		defer nodes[2].peers[1].mutex.Unlock()
		return errors.Is(nodes[2].peers[1].lastError, errTooManyProcesses)
	})
	third.stop()
	for index, process := range []*testNode{original, duplicate} {
		for _, observer := range []*testNode{nodes[0], nodes[2]} {
			requireDelivery(t, process, observer, []byte{byte(index)})
			requireDelivery(t, observer, process, []byte{byte(index)})
		}
	}
	duplicate.stop()
	waitUntil(t, "the reports end", func() bool { return !original.HasDuplicateKey() && !nodes[0].getStatus(1).DuplicateKey })
}

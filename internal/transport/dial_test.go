package transport

import (
	"net"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestSilentPeerHoldsADialSlotOnlyForTheSlotTime(t *testing.T) {
	t.Parallel()
	const slotTime = 300 * time.Millisecond
	group := testroster.NewGroup(4)
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer silent.Close()
	listener := listenNode(t, group, 2).start(t)
	startedAt := time.Now()
	dialer := startNode(t, group, 0, withAddress(1, silent.Addr().String()), withLimits(func(limits *limits) {
		limits.dialSlotCount, limits.dialSlotTime, limits.handshakeTimeout = 1, slotTime, time.Hour
	}))
	accepted, err := silent.Accept()
	requireNoError(t, err)
	defer accepted.Close()

	newPeer(dialer.Network, 2).startDial(t.Context(), &candidate{address: listener.GetListenAddress()})
	if elapsed := time.Since(startedAt); elapsed < slotTime {
		t.Errorf("the second dial ended after %s, expected at least %s", elapsed, slotTime)
	}
	dialer.waitForLink(t, 2, true)
}

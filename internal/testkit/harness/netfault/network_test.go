package netfault_test

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/netfault"
)

// connectMembers returns both ends of a connection from member 0 to member 1.
func connectMembers(t *testing.T) (network *netfault.Network, dialed, accepted net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	network = netfault.New([]string{"", listener.Addr().String()})
	address, err := network.StartProxy(t.Context(), 0, 1)
	if err == nil {
		dialed, err = net.Dial("tcp", address)
	}
	if err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return network, dialed, accepted
}

func transferBytes(source, destination net.Conn, size int, timeout time.Duration) error {
	go func() { _, _ = source.Write(make([]byte, size)) }()
	deadlineErr := destination.SetReadDeadline(time.Now().Add(timeout))
	_, readErr := io.ReadFull(destination, make([]byte, size))
	return errors.Join(deadlineErr, readErr)
}

func TestOneWayPartitionHoldsBytes(t *testing.T) {
	network, dialed, accepted := connectMembers(t)
	network.SetLink(0, 1, true, 0)
	if err := transferBytes(dialed, accepted, 1, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the blocked direction returned %v, expected a timeout", err)
	}
	if err := transferBytes(accepted, dialed, 1, time.Minute); err != nil {
		t.Errorf("the open direction returned %v", err)
	}
	network.SetLink(0, 1, false, 0)
	if err := transferBytes(dialed, accepted, 1, time.Minute); err != nil {
		t.Errorf("the repaired direction returned %v", err)
	}
}

func TestDelayAndBandwidthSetAMinimumTime(t *testing.T) {
	for name, slowDown := range map[string]func(*netfault.Network){
		"delay":     func(network *netfault.Network) { network.SetLink(0, 1, false, 150*time.Millisecond) },
		"bandwidth": func(network *netfault.Network) { network.SetBandwidth(1, 1<<20) },
	} {
		network, dialed, accepted := connectMembers(t)
		slowDown(network)
		start := time.Now()
		if err := transferBytes(dialed, accepted, 200<<10, time.Minute); err != nil || time.Since(start) < 150*time.Millisecond {
			t.Errorf("%s: the transfer took %s with error %v, expected at least 150ms", name, time.Since(start), err)
		}
	}
}

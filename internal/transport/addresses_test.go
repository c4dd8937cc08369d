package transport

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// functionBook has candidates only for member 1.
type functionBook struct {
	FixedAddresses
	listAddresses func() []string
}

func (b functionBook) ListCandidates(member int) []string {
	if member != 1 {
		return nil
	}
	return b.listAddresses()
}

// withCandidates also disables the timeout of a handshake.
func withCandidates(listAddresses func() []string) nodeOption {
	return func(config *Config, limits *limits) {
		config.Addresses, limits.handshakeTimeout = functionBook{listAddresses: listAddresses}, time.Hour
		limits.dialSlotTime, limits.maxDialDelay = time.Millisecond, limits.minDialDelay
	}
}

func openSilentAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

func TestSilentAndWrongCandidatesDoNotBlockARedial(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(4)
	listener, other := startNode(t, group, 1), startNode(t, group, 2)
	addresses := []string{openSilentAddress(t), other.GetListenAddress(), listener.GetListenAddress()}
	dialer := startNode(t, group, 0, withCandidates(func() []string { return addresses }))
	dialer.waitForLink(t, 1, true)
	listener.stop()
	dialer.waitForError(t, 1, "; at "+addresses[1]+": "+addresses[1]+` has the key of member "node-2"`)
	startNode(t, group, 1, withListenAddress(addresses[2])).waitForLink(t, 0, true)
}

func TestChangingCandidatesCauseABoundedNumberOfDials(t *testing.T) {
	t.Parallel()
	var addresses []string
	for range 2 * maxDialCount {
		addresses = append(addresses, openSilentAddress(t))
	}
	var callCount atomic.Int64
	dialer := startNode(t, testroster.NewGroup(2), 0, withCandidates(func() []string {
		return []string{addresses[int(callCount.Add(1))%len(addresses)]}
	}))
	waitUntil(t, "each address was a candidate several times", func() bool { return int(callCount.Load()) > 3*len(addresses) })
	peer := dialer.peers[1]
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.dialCount > maxDialCount || len(peer.candidates) > maxDialCount+1 {
		t.Errorf("%d of %d candidates are being dialed, expected at most %d", peer.dialCount, len(peer.candidates), maxDialCount)
	}
}

var errRefusedDestination = errors.New("the address book refuses the destination")

type refusingBook struct{ FixedAddresses }

func (refusingBook) CheckDestination(string, netip.Addr) error { return errRefusedDestination }

func TestRefusedDestinationIsDialedOnlyIfTheOperatorHasSuppliedIt(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(4)
	address := startNode(t, group, 1).GetListenAddress()
	dialer := startNode(t, group, 0, func(config *Config, _ *limits) {
		config.Addresses = refusingBook{FixedAddresses{"", address, "", ""}}
	})
	dialer.waitForError(t, 1, errRefusedDestination.Error())
	if _, err := dialer.ProbeEpoch(WithTrustedAddresses(t.Context(), "other:1"), address); !errors.Is(err, errRefusedDestination) {
		t.Errorf("error is %v, expected %v", err, errRefusedDestination)
	}
	if _, err := dialer.ProbeEpoch(WithTrustedAddresses(t.Context(), address), address); errors.Is(err, errRefusedDestination) {
		t.Errorf("error is %v for a trusted address, expected no refusal", err)
	}
}

package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// startDialing starts the dialer goroutine, unless it is running or has nothing to do.
func (p *peer) startDialing(ctx context.Context) {
	if len(p.getConnections()) > 0 || len(p.listAddresses()) == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isDialing {
		p.isDialing = true
		p.network.tasks.Go(func() { p.dialUntilConnected(ctx) })
	}
}

func (p *peer) dialUntilConnected(ctx context.Context) {
	for !p.stopDialingIfConnected() && wait.ForDuration(ctx, p.advanceDialDelay()) {
		p.dialCandidates(ctx)
	}
}

func (p *peer) dialCandidates(ctx context.Context) {
	for _, target := range p.updateCandidates() {
		p.startDial(ctx, target)
	}
}

// startDial waits for a dial slot, and dials target unless the peer has connected meanwhile. The slots keep the handshakes of a
// busy host short, and their memory small. It returns, and frees the slot, when the dial ends or after dialSlotTime,
// so a silent address delays other peers and other candidates little.
func (p *peer) startDial(ctx context.Context, target *candidate) {
	network := p.network
	if len(p.getConnections()) > 0 || network.dialSlots.Acquire(ctx, 1) != nil {
		return
	}
	defer network.dialSlots.Release(1)
	if !p.tryBeginDial(target) {
		return
	}
	slot, releaseSlot := context.WithTimeout(ctx, network.limits.dialSlotTime)
	network.tasks.Go(func() {
		defer releaseSlot()
		defer p.endDial(target)
		p.dialCandidate(ctx, target)
	})
	<-slot.Done()
}

func (p *peer) dialCandidate(ctx context.Context, target *candidate) {
	network := p.network
	tcpConnection, err := network.dialAddress(ctx, target.address)
	if err != nil {
		if !p.tryRecordCandidateError(target, err) {
			p.recordDialError(err)
		}
		return
	}
	if slices.Index(p.listAddresses(), target.address) == 0 {
		network.config.MemberHosts.recordHost(network.config.Roster.Members[p.index].Name, dialedHost, tcpConnection.RemoteAddr())
	}
	network.establishConnection(ctx, tcpConnection, p.index, target)
}

type trustedAddressesKey struct{}

// WithTrustedAddresses returns a context whose dials of addresses, which the operator has supplied, omit AddressBook.CheckDestination.
func WithTrustedAddresses(ctx context.Context, addresses ...string) context.Context {
	return context.WithValue(ctx, trustedAddressesKey{}, addresses)
}

func (n *Network) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	checkDestination := func(_, resolved string, _ syscall.RawConn) error {
		destination, err := netip.ParseAddrPort(resolved)
		if trusted, _ := ctx.Value(trustedAddressesKey{}).([]string); err != nil || slices.Contains(trusted, address) {
			return err
		}
		return n.config.Addresses.CheckDestination(address, destination.Addr())
	}
	return (&net.Dialer{Timeout: n.limits.connectTimeout, KeepAlive: -1, Control: checkDestination}).DialContext(ctx, "tcp", address)
}

// startDialers dials the next n/2 members, modulo n, and the others once those connections have settled.
// So a pair that starts together runs one handshake, however busy its hosts are.
func (n *Network) startDialers(ctx context.Context) {
	var firstDials errgroup.Group
	firstDials.SetLimit(n.limits.dialSlotCount)
	startDialer := func(distance int) {
		peer := n.peers[(n.config.Self+distance)%len(n.peers)]
		if len(peer.getConnections()) > 0 {
			return
		}
		firstDials.Go(func() error {
			peer.advanceDialDelay()
			peer.dialCandidates(ctx)
			peer.startDialing(ctx)
			return nil
		})
	}
	for distance := 1; distance <= len(n.peers)/2; distance++ {
		startDialer(distance)
	}
	n.waitForConnections(ctx)
	close(n.settledSignal)
	for distance := len(n.peers)/2 + 1; distance < len(n.peers); distance++ {
		startDialer(distance)
	}
	_ = firstDials.Wait() // No function returns an error.
}

// waitForConnections returns once all peers have connected, or no further one has for settleTime.
func (n *Network) waitForConnections(ctx context.Context) {
	const pollCount = 16
	for previousCount, quietCount := 0, 0; n.limits.settleTime > 0 && wait.ForDuration(ctx, n.limits.settleTime/pollCount); {
		count := 0
		for _, peer := range n.peers {
			count += int(min(1, peer.counters.connectionCount.Load()))
		}
		if quietCount++; count > previousCount {
			previousCount, quietCount = count, 0
		}
		if count == len(n.peers)-1 || quietCount == pollCount {
			return
		}
	}
}

// WaitUntilSettled returns once the first handshakes of a large group have ended, or ctx has. Config.IsIdle must be false.
func (n *Network) WaitUntilSettled(ctx context.Context) { wait.ForValue(ctx, n.settledSignal) }

func (p *peer) stopDialingIfConnected() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDialing = len(p.getConnections()) == 0
	return !p.isDialing
}

// advanceDialDelay returns the delay before the next dial, with jitter. After the peer has been
// down for time t, the delay is about minDialDelay + t/8. A restarted peer dials at once, so
// this delay matters only if it cannot dial.
func (p *peer) advanceDialDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.dialDelay == 0 {
		p.dialDelay = p.network.limits.minDialDelay
		return 0
	}
	return p.network.AdvanceBackoff(&p.dialDelay)
}

// AdvanceBackoff increases *delay, which may be 0 at first, as between two dials. It returns the new value with jitter.
func (n *Network) AdvanceBackoff(delay *time.Duration) time.Duration {
	*delay = min(max(*delay+*delay/8, n.limits.minDialDelay), n.limits.maxDialDelay)
	return *delay - rand.N(*delay/4)
}

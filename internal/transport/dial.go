package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// startDialing starts the dialer goroutine, unless it is running or has nothing to do.
func (p *peer) startDialing(ctx context.Context) {
	if p.address == "" {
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
		p.dialOnce(ctx)
	}
}

// dialOnce waits for a dial slot, and dials unless the peer has connected meanwhile. The slots keep the handshakes of a
// busy host short, and their memory small. A dial holds its slot for at most dialSlotTime, so silent peers delay others little.
func (p *peer) dialOnce(ctx context.Context) {
	network := p.network
	if network.dialSlots.Acquire(ctx, 1) != nil {
		return
	}
	releaseSlot := sync.OnceFunc(func() { network.dialSlots.Release(1) })
	defer releaseSlot()
	if len(p.getConnections()) > 0 {
		return
	}
	defer time.AfterFunc(network.limits.dialSlotTime, releaseSlot).Stop()
	dialer := net.Dialer{Timeout: network.limits.connectTimeout, KeepAlive: -1}
	if tcpConnection, err := dialer.DialContext(ctx, "tcp", p.address); err != nil {
		p.recordDialError(err)
	} else {
		network.config.MemberHosts.recordHost(network.config.Roster.Members[p.index].Name, dialedHost, tcpConnection.RemoteAddr())
		network.establishConnection(ctx, tcpConnection, p.index)
	}
}

// startDialers dials the next n/2 members, modulo n, and the others once those connections have settled.
// So a pair that starts together runs one handshake, however busy its hosts are.
func (n *Network) startDialers(ctx context.Context) {
	memberCount := len(n.peers)
	for distance := 1; distance < memberCount; distance++ {
		if distance == memberCount/2+1 {
			n.waitUntilSettled(ctx)
		}
		n.peers[(n.config.Self+distance)%memberCount].startDialing(ctx)
	}
}

// waitUntilSettled returns once no further peer has connected for settleTime.
func (n *Network) waitUntilSettled(ctx context.Context) {
	for previousCount := 0; n.limits.settleTime > 0 && wait.ForDuration(ctx, n.limits.settleTime); {
		count := 0
		for _, peer := range n.peers {
			count += int(min(1, peer.counters.connectionCount.Load()))
		}
		if count == previousCount {
			return
		}
		previousCount = count
	}
}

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
	limits := &p.network.limits
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.dialDelay == 0 {
		p.dialDelay = limits.minDialDelay
		return 0
	}
	p.dialDelay = min(p.dialDelay+p.dialDelay/8, limits.maxDialDelay)
	return p.dialDelay - rand.N(p.dialDelay/4)
}

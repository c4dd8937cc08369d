// Package netfault partitions, delays and throttles the peer traffic of a cluster on
// one machine. Each member dials each peer through a TCP proxy of its own.
package netfault

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	chunkSize         = 16 << 10
	receiveBufferSize = 64 << 10
	// queueLength bounds the chunks in flight on a link, as a TCP window does.
	queueLength       = 256
	blockPollInterval = 10 * time.Millisecond
)

// Network holds the conditions of all links. It is safe for concurrent use.
type Network struct {
	// links is indexed by sender, then by receiver.
	links [][]link
	// uplinks and downlinks are indexed by member.
	uplinks, downlinks []bandwidthLimit
}

type bandwidthLimit struct {
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond atomic.Int64
	limiter        ratelimit.Limiter
}

// waitForBytes returns false if ctx ends before size bytes may pass.
func (l *bandwidthLimit) waitForBytes(ctx context.Context, size int) bool {
	rate := l.bytesPerSecond.Load()
	return rate == 0 ||
		l.limiter.ChargeAndWait(ctx, ratelimit.ComputeCost(int64(size), rate), ratelimit.ComputeCost(chunkSize, rate))
}

// link is one direction between two members.
type link struct {
	isBlocked atomic.Bool
	// resetCount rises when the bytes that the link holds are lost.
	resetCount atomic.Int64
	delay      atomic.Int64
	// address is where the sender's new connections to the receiver go.
	address atomic.Pointer[string]
}

// New returns a network without faults between the members that listen at addresses.
func New(addresses []string) *Network {
	network := &Network{uplinks: make([]bandwidthLimit, len(addresses)), downlinks: make([]bandwidthLimit, len(addresses))}
	for sender := range addresses {
		network.links = append(network.links, make([]link, len(addresses)))
		for receiver, address := range addresses {
			network.SetAddress(sender, receiver, address)
		}
	}
	return network
}

// SetAddress sends the new connections from sender to receiver to address.
func (n *Network) SetAddress(sender, receiver int, address string) {
	n.links[sender][receiver].address.Store(&address)
}

// SetLink sets the conditions from sender to receiver. A blocked link holds its bytes,
// and forwards them when it opens, as TCP retransmits after a partition.
func (n *Network) SetLink(sender, receiver int, isBlocked bool, delay time.Duration) {
	n.links[sender][receiver].isBlocked.Store(isBlocked)
	n.links[sender][receiver].delay.Store(int64(delay))
}

// DiscardTraffic loses what member has sent into a blocked link, as the loss of its host does.
func (n *Network) DiscardTraffic(member int) {
	for receiver := range n.links {
		if link := &n.links[member][receiver]; link.isBlocked.Load() {
			link.resetCount.Add(1)
		}
	}
}

// SetBandwidth limits what member sends, and what it receives. 0 removes the limit.
func (n *Network) SetBandwidth(member, bytesPerSecond int) {
	n.uplinks[member].bytesPerSecond.Store(int64(bytesPerSecond))
	n.downlinks[member].bytesPerSecond.Store(int64(bytesPerSecond))
}

// StartProxy returns the loopback address at which dialer reaches peer, until ctx ends.
func (n *Network) StartProxy(ctx context.Context, dialer, peer int) (address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for ctx.Err() == nil {
			if accepted, err := listener.Accept(); err == nil {
				go n.serveConnection(ctx, accepted, dialer, peer)
			} else {
				wait.ForDuration(ctx, blockPollInterval)
			}
		}
	}()
	return listener.Addr().String(), nil
}

func (n *Network) serveConnection(ctx context.Context, accepted net.Conn, dialer, peer int) {
	defer accepted.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", *n.links[dialer][peer].address.Load())
	if err != nil {
		return
	}
	defer dialed.Close()
	context.AfterFunc(ctx, func() { accepted.Close(); dialed.Close() })
	go func() {
		defer cancel()
		n.forwardBytes(ctx, dialed, accepted, peer, dialer)
	}()
	n.forwardBytes(ctx, accepted, dialed, dialer, peer)
}

type chunk struct {
	// data is nil at the end of the stream.
	data []byte
	due  time.Time
}

// forwardBytes returns once the end of source has crossed the link, or destination fails.
func (n *Network) forwardBytes(ctx context.Context, source, destination net.Conn, sender, receiver int) {
	link, queue := &n.links[sender][receiver], make(chan chunk, queueLength)
	resetCount := link.resetCount.Load()
	go n.readChunks(ctx, source, queue, sender, receiver)
	for {
		var next chunk
		select {
		case next = <-queue:
		case <-ctx.Done():
			return
		}
		time.Sleep(time.Until(next.due))
		if !wait.ForCondition(ctx, blockPollInterval, func() bool { return !link.isBlocked.Load() }) || next.data == nil ||
			link.resetCount.Load() != resetCount {
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
	}
}

// readChunks applies the bandwidth limits before the queue, so that the excess waits
// at the sender, as on a real link, and does not become seconds of delay in the proxy.
func (n *Network) readChunks(ctx context.Context, source net.Conn, queue chan<- chunk, sender, receiver int) {
	_ = source.(*net.TCPConn).SetReadBuffer(receiveBufferSize) // fails only on a closed connection, as the read then does
	buffer := make([]byte, chunkSize)
	for isOpen := true; isOpen; {
		size, _ := source.Read(buffer) // a TCP read returns bytes or an error
		isOpen = size > 0 && n.uplinks[sender].waitForBytes(ctx, size) && n.downlinks[receiver].waitForBytes(ctx, size)
		due := time.Now().Add(time.Duration(n.links[sender][receiver].delay.Load()))
		select {
		case queue <- chunk{data: append([]byte(nil), buffer[:size]...), due: due}:
		case <-ctx.Done():
			return
		}
	}
}

package timeline

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	// maxRelativeDriftPPM bounds the rate difference of two machines' raw counters.
	maxRelativeDriftPPM = 100
	exchangeInterval    = 50 * time.Millisecond
	exchangeTimeout     = time.Second
	// packetSize is the size of a request and of a reply: sender's counter i64 | reference instant i64.
	packetSize = 16
)

// ServeInstants answers the requests of RemoteClock with the instants of clock, until ctx ends.
func ServeInstants(ctx context.Context, socket net.PacketConn, clock *LocalClock) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var packet [packetSize]byte
	for {
		size, client, err := socket.ReadFrom(packet[:])
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if size == packetSize {
			binary.BigEndian.PutUint64(packet[8:], uint64(clock.GetNow().Start))
			_, _ = socket.WriteTo(packet[:], client) // the client repeats a lost exchange
		}
	}
}

// RemoteClock is the Clock of a machine other than the reference machine. The reference
// reads its instant between the departure of a request and the arrival of the reply,
// so each exchange bounds the offset whatever the delays are. The bounds widen by
// maxRelativeDriftPPM as they age, and the clock keeps their intersection.
type RemoteClock struct {
	local  *LocalClock
	bounds atomic.Pointer[offsetBounds]
	// maxUncertainty is the longest span that the clock had just before an exchange narrowed it.
	maxUncertainty atomic.Int64
	isContradicted atomic.Bool
}

// offsetBounds states that offset contains the reference instant minus the local counter, at localInstant.
type offsetBounds struct {
	localInstant time.Duration
	offset       Span
}

func (b *offsetBounds) computeOffset(localInstant time.Duration) Span {
	drift := (localInstant-b.localInstant).Abs()/(1e6/maxRelativeDriftPPM) + 1
	return Span{Start: b.offset.Start - drift, End: b.offset.End + drift}
}

// DialRemoteClock returns after the first exchange with ServeInstants at address, and
// continues the exchanges until ctx ends.
func DialRemoteClock(ctx context.Context, address string) (*RemoteClock, error) {
	socket, err := net.Dial("udp", address)
	if err != nil {
		return nil, fmt.Errorf("dial the reference clock: %w", err)
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	clock := &RemoteClock{local: NewLocalClock(0)}
	if !wait.ForCondition(ctx, exchangeInterval, func() bool { return clock.runExchange(socket) }) {
		return nil, fmt.Errorf("no reply from the reference clock at %s: %w", address, ctx.Err())
	}
	go func() {
		for wait.ForDuration(ctx, exchangeInterval) {
			clock.runExchange(socket)
		}
	}()
	return clock, nil
}

// runExchange reports whether a reply arrived. A late reply to an earlier request is valid too.
func (c *RemoteClock) runExchange(socket net.Conn) bool {
	var packet [packetSize]byte
	_ = socket.SetDeadline(time.Now().Add(exchangeTimeout)) // fails only on a closed socket, as the write then does
	requestInstant := c.local.GetNow().Start
	binary.BigEndian.PutUint64(packet[:], uint64(requestInstant))
	if _, err := socket.Write(packet[:]); err != nil {
		return false
	}
	for {
		if size, err := socket.Read(packet[:]); err != nil || size != packetSize {
			return false
		}
		departure := time.Duration(binary.BigEndian.Uint64(packet[:]))
		c.addExchange(Span{Start: departure, End: c.local.GetNow().End}, time.Duration(binary.BigEndian.Uint64(packet[8:])))
		if departure == requestInstant {
			return true
		}
	}
}

// addExchange narrows the bounds, given that the reference read instant during localSpan.
func (c *RemoteClock) addExchange(localSpan Span, instant time.Duration) {
	measured := offsetBounds{localSpan.Start, Span{Start: instant - localSpan.End, End: instant - localSpan.Start}}
	offset := measured.computeOffset(localSpan.End)
	if previous := c.bounds.Load(); previous != nil {
		aged := previous.computeOffset(localSpan.End)
		c.maxUncertainty.Store(max(c.maxUncertainty.Load(), int64(aged.GetLength())))
		if aged.Overlaps(offset) {
			offset = Span{Start: max(offset.Start, aged.Start), End: min(offset.End, aged.End)}
		} else {
			c.isContradicted.Store(true)
		}
	}
	c.bounds.Store(&offsetBounds{localSpan.End, offset})
}

// GetNow implements Clock.
func (c *RemoteClock) GetNow() Span {
	localInstant := c.local.GetNow().Start
	offset := c.bounds.Load().computeOffset(localInstant)
	return Span{Start: localInstant + offset.Start, End: localInstant + offset.End}
}

// TakeMaxUncertainty returns the length of the longest span since the last call. It returns
// an error if an exchange ever contradicted the bounds, which invalidates the run.
func (c *RemoteClock) TakeMaxUncertainty() (time.Duration, error) {
	uncertainty := max(time.Duration(c.maxUncertainty.Swap(0)), c.GetNow().GetLength())
	if c.isContradicted.Load() {
		return uncertainty, fmt.Errorf("the reference clock restarted, "+
			"or its rate differs from this machine's by more than %d ppm", maxRelativeDriftPPM)
	}
	return uncertainty, nil
}

package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// queuedConnection fails at the first read of its handshake.
type queuedConnection struct {
	addressedConnection
	handshakeCount *atomic.Int64
	handleClose    func()
}

func (c *queuedConnection) Read([]byte) (int, error) {
	c.handshakeCount.Add(1)
	return 0, io.EOF
}

func (c *queuedConnection) Close() error {
	c.handleClose()
	return nil
}

// backlogListener accepts the connections of backlog in order, until that is closed.
type backlogListener struct {
	net.Listener
	backlog chan net.Conn
}

func (l backlogListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.backlog; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

// The listener runs in simulated time. Each of the flooding hosts stays near its own budget, and the member is last in a full backlog.
func TestMemberDoesNotWaitBehindAFloodFromManyHosts(t *testing.T) {
	const floodingHostCount = 250
	hostTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(hostTime)) // A ratelimit.Limiter counts from the start of the process.
		group, listener := testroster.NewGroup(4), backlogListener{backlog: make(chan net.Conn, backlogLength+memberBurstCount)}
		authenticator, err := newAuthenticator(group.Roster, 0, group.NodeKeys[0])
		requireNoError(t, err)
		network := &Network{
			config: Config{Roster: group.Roster, Logger: slog.New(slog.DiscardHandler), MemberHosts: &MemberHosts{}},
			limits: computeLimits(group.Roster), listener: listener, authenticator: authenticator,
		}
		member := addressedConnection{remoteHost: memberHost}
		network.config.MemberHosts.setRoster(group.Roster)
		network.config.MemberHosts.recordHost(group.Roster.Members[1].Name, dialedHost, member.RemoteAddr())
		var floodCount, memberCount atomic.Int64
		var open sync.WaitGroup
		for index := range cap(listener.backlog) {
			connection := &queuedConnection{member, &memberCount, sync.OnceFunc(open.Done)}
			if index < backlogLength {
				connection.remoteHost, connection.handshakeCount = byte(1+index%floodingHostCount), &floodCount
			}
			open.Add(1)
			listener.backlog <- connection
		}

		ctx, cancel := context.WithCancel(t.Context())
		startedAt := time.Now()
		network.tasks.Go(func() { network.acceptConnections(ctx) })
		open.Wait()
		if elapsed := time.Since(startedAt); elapsed > 250*time.Millisecond {
			t.Errorf("the member waits for %s of simulated time, expected at most 250ms", elapsed)
		}
		cancel()
		close(listener.backlog)
		network.tasks.Wait()

		if memberCount.Load() != memberBurstCount {
			t.Errorf("the member gets %d handshakes, expected %d", memberCount.Load(), memberBurstCount)
		}
		// One burst needs no pause. The pauses may last for another, and the rejections earn a few more handshakes.
		if maxCount := int64(3 * network.limits.maxHandshakeCount); floodCount.Load() > maxCount {
			t.Errorf("the member waits behind %d handshakes, expected at most %d", floodCount.Load(), maxCount)
		}
	})
}

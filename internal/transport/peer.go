package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

var (
	errNotConnected     = errors.New("not connected yet")
	errReplaced         = errors.New("the connection was replaced by a newer one")
	errTooManyReaders   = errors.New("the peer reconnects faster than its earlier messages are handled")
	errTooManyProcesses = fmt.Errorf("more than %d processes use the member's node key: stop all but one", maxProcessCount)
)

// peer is the state for one member. It has one connection for each process of that member, so
// normally one. Messages are sent to all of them, and received from all of them.
type peer struct {
	network  *Network
	index    int
	counters peerCounters
	history  transferHistory
	// connections points to an immutable slice, which is replaced under mutex.
	// Its length is at most maxProcessCount, and its process ids are distinct.
	connections atomic.Pointer[[]*connection]

	// readerCount <= maxReaderCount. It is incremented under mutex.
	readerCount atomic.Int32

	// handleMutex serializes the calls of Handle.
	handleMutex sync.Mutex
	// reportMutex serializes the calls of HandleReachability and HandleDuplicateKey, and guards the latest values passed to them.
	reportMutex         sync.Mutex
	isReportedReachable atomic.Bool
	isReportedDuplicate bool

	// mutex guards the remaining fields. It is never held during I/O or a callback.
	mutex     sync.Mutex
	lastError error
	isDialing bool
	// dialCount of the candidates are being dialed. dialCount <= maxDialCount.
	candidates map[string]*candidate
	dialCount  int
	// dialDelay is 0 before the first dial.
	dialDelay time.Duration
	// heartbeats and excessBytes are charged at the time since createdAt.
	heartbeats, excessBytes ratelimit.Bucket
	createdAt               time.Time
}

func newPeer(network *Network, index int) *peer {
	p := &peer{network: network, index: index, candidates: map[string]*candidate{}, lastError: errNotConnected, createdAt: time.Now()}
	p.connections.Store(new([]*connection))
	return p
}

func (p *peer) getConnections() []*connection { return *p.connections.Load() }

func (p *peer) sendMessage(message []byte) bool {
	isQueued := false
	if len(message) > 0 && len(message) <= p.network.limits.maxMessageSize {
		for _, connection := range p.getConnections() {
			isQueued = connection.sendMessage(message) || isQueued
		}
	}
	if !isQueued {
		p.counters.droppedMessages.Add(1)
		return false
	}
	p.counters.sentMessages.Add(1)
	p.counters.sentBytes.Add(uint64(len(message)))
	return true
}

// getQueuedBytes returns the size of the shortest queue, since a dead process's queue only grows.
func (p *peer) getQueuedBytes() int {
	shortest := 0
	for index, connection := range p.getConnections() {
		if queuedBytes := connection.queue.getQueuedBytes(); index == 0 || queuedBytes < shortest {
			shortest = queuedBytes
		}
	}
	return shortest
}

// addConnection starts a connection on session. isSelector is true if this side decides between redundant ones.
func (p *peer) addConnection(ctx context.Context, session session, isSelector bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	replaced, err := p.findConnectionToReplace(session.processID, isSelector)
	if err != nil {
		return err
	}
	if p.readerCount.Load() == maxReaderCount {
		return errTooManyReaders
	}
	if replaced != nil {
		replaced.abort(errReplaced)
	}
	added := newConnection(ctx, p, session)
	connections := append(excludeConnection(p.getConnections(), replaced), added)
	if len(connections) > 1 {
		for _, connection := range connections {
			connection.sendProbe()
		}
	}
	p.connections.Store(&connections)
	p.counters.connectionCount.Add(1)
	p.readerCount.Add(1)
	p.network.tasks.Add(1)
	startTime := time.Now()
	added.handleEnd = func(reason error) {
		defer p.network.tasks.Done()
		defer p.readerCount.Add(-1)
		p.removeConnection(ctx, added, reason, time.Since(startTime))
	}
	// A new goroutine does not inherit the stack that the handshake grew.
	go added.runReader(isSelector)
	return nil
}

// findConnectionToReplace returns nil if a connection to process id can be added to the present ones.
func (p *peer) findConnectionToReplace(id processID, isSelector bool) (*connection, error) {
	connections := p.getConnections()
	for _, connection := range connections {
		if connection.processID != id {
			continue
		}
		if isSelector && connection.isReachable() {
			return nil, errRedundantConnection
		}
		return connection, nil
	}
	if len(connections) < maxProcessCount {
		return nil, nil
	}
	for _, connection := range connections {
		if !connection.isReachable() || !connection.hasAnsweredProbe() {
			return connection, nil
		}
	}
	return nil, errTooManyProcesses
}

func (p *peer) removeConnection(ctx context.Context, removed *connection, cause error, lifetime time.Duration) {
	if ctx.Err() != nil {
		p.connections.Store(new([]*connection))
		return
	}
	p.mutex.Lock()
	p.connections.Store(new(excludeConnection(p.getConnections(), removed)))
	p.lastError = cause
	// A peer that closes every connection at once does not reset the backoff.
	if lifetime >= p.network.limits.maxDialDelay {
		p.dialDelay = p.network.limits.minDialDelay
	}
	p.mutex.Unlock()
	p.startDialing(ctx)
	p.reportReachability()
}

func excludeConnection(connections []*connection, excluded *connection) []*connection {
	return slices.DeleteFunc(slices.Clone(connections), func(c *connection) bool { return c == excluded })
}

func (p *peer) getLastError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.getConnections() {
		if err := connection.checkReachability(); err != nil {
			return err
		}
	}
	return p.lastError
}

// recordDialError keeps a roster mismatch, which a peer that cannot be dialed reveals only when it dials.
func (p *peer) recordDialError(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !errors.Is(p.lastError, errRosterMismatch) {
		p.lastError = err
	}
}

func (p *peer) recordHandshakeError(err error) {
	p.mutex.Lock()
	isRepeated := p.lastError.Error() == err.Error()
	p.lastError = err
	// The member that changes its epoch or its roster file next dials at once, so further handshakes would only delay it.
	if isRefusal(err) {
		p.dialDelay = p.network.limits.maxDialDelay
	}
	p.mutex.Unlock()
	if !isRepeated {
		p.logEvent(slog.LevelWarn, "peer handshake failed", "error", err)
	}
}

func (p *peer) logEvent(level slog.Level, message string, attributes ...any) {
	p.network.logLimited(level, message, append([]any{"peer", p.network.config.Roster.Members[p.index].Name}, attributes...)...)
}

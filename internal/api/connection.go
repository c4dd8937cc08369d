package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/rawio"
)

// progressSize is how much a client must send or receive to end a wait for it, so that a trickle counts as a stall.
const progressSize = 64 << 10

var processStart = time.Now()

// readUptime returns a positive monotonic time.
func readUptime() time.Duration { return time.Since(processStart) }

// connection is a client's socket, below TLS. It records how long the server has been waiting for the client.
type connection struct {
	*net.TCPConn
	// raw reads and writes TCPConn.
	raw        net.Conn
	acceptedAt time.Duration
	// waitingSince is the readUptime at which the current wait for the client began, or 0.
	waitingSince atomic.Int64
	// anonymousSlot is held until the first valid token, and slot until Close.
	slot, anonymousSlot *lease
	isAuthenticated     bool
	// tokenlessSlot is held from a request without a valid token until the first one with it.
	tokenlessSlot *lease
	// tlsBufferBytes is nil without TLS. It covers maxReadSize, which is about the size of the buffer that crypto/tls never frees.
	tlsBufferBytes *lease
	maxReadSize    atomic.Int64
	// hasReadBody is true once the handler of the current request has read its body to the end.
	hasReadBody bool
	header      headerLimiter
	// headerBytes covers headerSize from the first valid token on, if that is above smallHeaderSize, until the request ends.
	headerBytes *lease
	headerSize  int
	// isLimited is true while the request holds a slot of its endpoint or an upload. Otherwise a write that blocks holds writeSlot.
	isLimited atomic.Bool
	writeSlot *lease
	// isReadCharged is true from a resumption until the end of the header, and while a refused
	// body is discarded. A read that blocks then holds readSlot.
	isReadCharged atomic.Bool
	readSlot      *lease
	// isLingering delays Close, so that the client can read a refusal.
	isLingering atomic.Bool
}

type connectionKey struct{}

// attachConnection is http.Server.ConnContext.
func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, unwrapConnection(accepted))
}

func unwrapConnection(accepted net.Conn) *connection { return accepted.(*resumedStream).holder }

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// recordConnectionState is http.Server.ConnState.
func (s *Server) recordConnectionState(accepted net.Conn, state http.ConnState) {
	switch c := unwrapConnection(accepted); state {
	case http.StateActive:
		c.endWait()
		c.isReadCharged.Store(false)
		c.header, c.hasReadBody = headerLimiter{}, false
	case http.StateNew, http.StateIdle:
		c.beginWait()
		c.coverTLSBuffer(0) // It ends a reservation. After a failure the next response announces the end of the connection.
		c.releaseHeader()
		c.header = headerLimiter{stream: accepted, computeLimit: s.computeHeaderLimit, limit: baseHeaderSize}
	default:
	}
}

func (c *connection) beginWait() { c.waitingSince.Store(int64(readUptime())) }

func (c *connection) endWait() { c.waitingSince.Store(0) }

// markAuthenticated must be called by a handler. HTTP/1.1 runs those of one connection in turn.
func (c *connection) markAuthenticated() {
	if !c.isAuthenticated {
		c.isAuthenticated = true
		c.anonymousSlot.releaseUnits()
		c.tokenlessSlot.releaseUnits()
	}
}

// coverHeader reports whether the current request may keep a header of headerSize, and bufferSize further bytes with it.
func (c *connection) coverHeader(bufferSize int64) bool {
	return !c.isAuthenticated || c.headerSize <= smallHeaderSize || c.headerBytes.coverOrEvict(int64(c.headerSize)+bufferSize)
}

func (c *connection) releaseHeader() {
	if c.headerSize > smallHeaderSize {
		c.headerBytes.releaseUnits()
	}
	c.headerSize = 0
}

// findSilenceStart returns the readUptime since which the client's host has acknowledged none of the bytes in flight, or 0.
func (c *connection) findSilenceStart(now time.Duration) time.Duration {
	if silence := rawio.MeasureSilence(c.TCPConn); silence > 0 {
		return max(now-silence, 1)
	}
	return 0
}

// coverTLSBuffer sets the lease to the size of the buffer, or to minSize if that is larger. It reports whether there is capacity.
func (c *connection) coverTLSBuffer(minSize int64) bool {
	size := max(c.maxReadSize.Load(), minSize)
	if size <= smallTLSBufferSize {
		size = 0
	}
	return c.tlsBufferBytes == nil || c.tlsBufferBytes.tryToResize(size)
}

// decideKeepAlive announces the end of c in response unless coverTLSBuffer succeeds. A later call replaces the decision.
// A client that is not told would send its next publish, and could not know the outcome.
func (c *connection) decideKeepAlive(response http.ResponseWriter, minSize int64) {
	if c.tlsBufferBytes == nil {
		return
	}
	if c.coverTLSBuffer(minSize) {
		delete(response.Header(), "Connection")
	} else {
		response.Header().Set("Connection", "close")
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	if size := int64(len(buffer)); size > c.maxReadSize.Load() {
		c.maxReadSize.Store(size)
	}
	return c.header.readSocket(c, buffer)
}

func (c *connection) readPart(buffer []byte) (int, error) {
	if reader, canTry := c.raw.(rawio.NonBlockingReader); canTry && c.isReadCharged.Load() {
		if size := reader.TryRead(buffer); size > 0 {
			return size, nil
		}
		if !c.readSlot.coverOrEvict(1) {
			c.Close()
		}
		defer c.readSlot.releaseUnits()
	}
	return c.raw.Read(buffer)
}

func (c *connection) Write(data []byte) (writtenSize int, err error) {
	defer c.waitingSince.Store(c.waitingSince.Load()) // "100 Continue" is written during the wait for a body.
	for part := range slices.Chunk(data, progressSize) {
		c.beginWait()
		size, err := c.writePart(part)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (c *connection) writePart(part []byte) (int, error) {
	writer, canTry := c.raw.(rawio.NonBlockingWriter)
	if !canTry || c.isLimited.Load() {
		return c.raw.Write(part)
	}
	triedSize := writer.TryWrite(part)
	if triedSize == len(part) {
		return triedSize, nil
	}
	if !c.writeSlot.coverOrEvict(1) {
		c.Close()
	}
	defer c.writeSlot.releaseUnits()
	size, err := c.raw.Write(part[triedSize:])
	return triedSize + size, err
}

// Close may be called repeatedly and from any goroutine. It ends the context of a request whose body was read.
func (c *connection) Close() error {
	if c.isLingering.Load() {
		return nil
	}
	c.anonymousSlot.releaseUnits()
	c.slot.releaseUnits()
	c.tokenlessSlot.releaseUnits()
	c.headerBytes.releaseUnits()
	c.readSlot.releaseUnits()
	c.writeSlot.releaseUnits()
	if c.tlsBufferBytes != nil {
		c.tlsBufferBytes.releaseUnits()
	}
	return c.TCPConn.Close()
}

// limitedListener bounds the connections, which leaves file descriptors and memory to the store and the peers.
type limitedListener struct {
	*net.TCPListener
	connections, anonymousConnections, tlsBuffers, headers, blockedWrites, blockedReads *pool
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
	logger    *slog.Logger
	// overdrawnSince is the readUptime since which each Accept has found the budget overdrawn, or 0.
	overdrawnSince time.Duration
}

// openListener takes a nil certificate without TLS.
func openListener(address string, certificate *certificateLoader, budget *memoryBudget, logger *slog.Logger) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	limited := &limitedListener{
		TCPListener: listener.(*net.TCPListener), logger: logger,
		connections: budget.newPool(computeConnectionLimits(certificate != nil)), anonymousConnections: newPool(anonymousConnectionLimits),
		tlsBuffers: budget.newPool(tlsBufferLimits), headers: budget.newPool(headerLimits),
		blockedWrites: budget.newPool(blockedWriteLimits), blockedReads: budget.newPool(blockedReadLimits),
	}
	if certificate != nil {
		limited.tlsConfig = newTLSConfig(certificate)
	}
	return limited, nil
}

// waitForMemory lets the requests in progress end before a new connection costs an idle one. No request
// gets shared memory while the budget is overdrawn, so after readStallTimeout a further wait would gain nothing.
func (l *limitedListener) waitForMemory() {
	const pollInterval = 10 * time.Millisecond
	p := l.connections
	if p.budget.usedSize.Load() <= sharedMemorySize {
		l.overdrawnSince = 0
		return
	}
	l.overdrawnSince = cmp.Or(l.overdrawnSince, readUptime())
	for p.budget.usedSize.Load()+p.unitSize > sharedMemorySize+p.overdraftSize && readUptime() < l.overdrawnSince+readStallTimeout {
		if !p.budget.evictTokenless() {
			time.Sleep(pollInterval)
		}
	}
}

// Accept closes each connection for which there is no slot. While it waits for one, later clients wait in the kernel's backlog.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		l.waitForMemory()
		accepted := &connection{TCPConn: socket, raw: rawio.WrapConnection(socket), acceptedAt: readUptime()}
		accepted.slot, accepted.anonymousSlot = l.connections.newLease(accepted), l.anonymousConnections.newLease(accepted)
		accepted.headerBytes, accepted.writeSlot = l.headers.newLease(accepted), l.blockedWrites.newLease(accepted)
		accepted.readSlot = l.blockedReads.newLease(accepted)
		accepted.tokenlessSlot = l.connections.budget.tokenlessConnections.newLease(accepted)
		if l.tlsConfig != nil {
			accepted.tlsBufferBytes = l.tlsBuffers.newLease(accepted)
		}
		if ctx := context.Background(); accepted.anonymousSlot.acquireUnits(ctx, 1) == nil && accepted.slot.acquireUnits(ctx, 1) == nil {
			rawio.LimitUnsentBytes(socket, progressSize)
			return newStream(accepted, l.tlsConfig, l.logger), nil
		}
		accepted.Close()
	}
}

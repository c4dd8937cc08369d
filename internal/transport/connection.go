package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"time"
)

var errClosedByPeer = errors.New("the peer closed the connection")

// connection is an established session with one process. While idle it has one goroutine, the
// reader, and no buffer other than those of TLS.
type connection struct {
	session
	peer  *peer
	queue sendQueue
	// batch belongs to the writer, and is empty while there is none.
	batch writeBatch
	idle  idleTracker
	// lifetime ends when abort is called, which closes the socket. abort never blocks.
	lifetime context.Context
	abort    context.CancelCauseFunc
	// handleEnd is the reader's last call.
	handleEnd func(reason error)

	// mutex guards the latest heartbeat of each side. It is acquired after peer.mutex and before queue.mutex.
	mutex                 sync.Mutex
	localView, remoteView heartbeat
}

// newConnection returns a connection that queues messages, and writes them once run is called.
func newConnection(ctx context.Context, peer *peer, session session) *connection {
	c := &connection{session: session, peer: peer}
	c.socket.paceExcess = c.paceExcessBytes
	c.lifetime, c.abort = context.WithCancelCause(ctx)
	c.queue = sendQueue{
		allowance: peer.network.limits.peerAllowance, totalBytes: &peer.network.queuedBytes, overflows: &peer.network.overflows,
		startWriter: func() { go c.runWriter() }, hasWriter: true, isFlushDue: true,
	}
	// Closing the TLS stream could block on its closure alert. Frames make truncation harmless.
	context.AfterFunc(c.lifetime, func() {
		c.socket.Close()
		c.queue.close()
	})
	return c
}

// runReader reads until the connection ends, and then calls handleEnd with the reason, possibly on another goroutine.
func (c *connection) runReader(isSelector bool) {
	if isSelector {
		if _, err := c.stream.Write([]byte{selectionByte}); err != nil {
			c.endReader(err)
			return
		}
	}
	c.updateHeartbeat(func(beat *heartbeat) { beat.serviceState = c.peer.network.getServiceState() })
	// The end of the handshake shares a packet with the first messages, unless HandleReachability blocks.
	startWriter := sync.OnceFunc(func() { c.startWriting(true) })
	timer := time.AfterFunc(c.peer.network.limits.dialSlotTime, startWriter)
	c.peer.reportNewConnection()
	timer.Stop()
	startWriter()
	c.markFrameEnd()
	c.readUntilIdle()
}

// readUntilIdle leaves the wait for the next frame of a large group to a new goroutine. That has a quarter of the
// stack that a message needs, and the collector scans it faster.
func (c *connection) readUntilIdle() {
	err := readFrames(c, c.peer.network.limits.maxMessageSize, c)
	if !errors.Is(err, errIdleSocket) {
		c.endReader(err)
		return
	}
	go func() {
		c.socket.waitForInput()
		growStack[[6 << 10]byte]()
		c.readUntilIdle()
	}()
}

func (c *connection) markFrameEnd() { c.socket.mayBeIdle = c.peer.network.limits.releasesIdleStacks }

func (c *connection) endReader(err error) {
	if errors.Is(err, errMalformedFrame) {
		c.peer.counters.invalidMessages.Add(1)
	}
	c.abort(err)
	c.queue.close()
	c.handleEnd(c.getCloseReason())
}

// growStack makes the runtime grow a new goroutine's stack beyond the size of Frame while few frames need adjusting.
//
//go:noinline
func growStack[Frame any]() {
	var frame Frame
	runtime.KeepAlive(&frame)
}

func (c *connection) getCloseReason() error {
	err := context.Cause(c.lifetime)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errClosedByPeer
	}
	return err
}

func (c *connection) receiveMessage(reader io.Reader, messageSize int) error {
	defer c.markFrameEnd()
	c.socket.excessBytes -= messageAllowance
	c.idle.messages.markTransition()
	defer c.idle.messages.markTransition()
	network, stopTimers := c.peer.network, func() {}
	if wait := network.config.WaitForPeer; wait != nil {
		wait(c.peer.index)
	}
	if network.limits.usesSharedBuffer(messageSize) {
		reservation, file, err := c.reserveBufferOrFile(messageSize)
		if err != nil {
			return err
		} else if file != nil {
			return c.receiveThroughFile(reader, file)
		}
		defer reservation.releaseBytes()
		stopTimers = reservation.stopTimers
	}
	buffer := acquireBuffer(messageSize)
	defer releaseBuffer(buffer)
	message := (*buffer)[:messageSize:messageSize]
	_, err := io.ReadFull(reader, message)
	stopTimers()
	if err != nil {
		return err
	}
	return c.deliverMessage(message)
}

// reserveBufferOrFile returns a file if the receiveBudget is busy.
func (c *connection) reserveBufferOrFile(messageSize int) (reserved reservation, file *scratchFile, err error) {
	network, bufferSize := c.peer.network, computeBufferSize(messageSize)
	ctx, cancel := context.WithTimeout(c.lifetime, network.limits.budgetTimeout)
	defer cancel()
	reserved, err = network.receiveBudget.reserveBytes(ctx, &c.peer.history, bufferSize, c.abort)
	if err == nil || c.lifetime.Err() != nil {
		return reserved, nil, err
	} else if file, err = network.scratch.openFile(messageSize); err != nil {
		reserved, err = network.receiveBudget.reserveBytes(c.lifetime, &c.peer.history, bufferSize, c.abort)
	}
	return reserved, file, err
}

// deliverMessage fails only if the connection has ended, so a replaced connection cannot reorder messages.
func (c *connection) deliverMessage(message []byte) error {
	peer := c.peer
	peer.handleMutex.Lock()
	defer peer.handleMutex.Unlock()
	if err := c.lifetime.Err(); err != nil {
		return err
	}
	peer.counters.receivedMessages.Add(1)
	peer.counters.receivedBytes.Add(uint64(len(message)))
	if err := peer.network.config.Handle(peer.index, message); err != nil {
		// Logging the counts that are powers of two keeps one peer from exhausting the shared log limit.
		if count := peer.counters.invalidMessages.Add(1); count&(count-1) == 0 {
			peer.logEvent(slog.LevelWarn, "invalid message from peer", "kind", message[0], "invalid_count", count, "error", err)
		}
	}
	return nil
}

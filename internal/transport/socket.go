package transport

import (
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/rawio"
)

// activity detects an operation that stays blocked, with no clock reads on the data path.
type activity struct {
	// transitionCount is odd while the operation is in progress.
	transitionCount atomic.Uint64
	// The remaining fields belong to the caller of countBlockedTicks.
	previousCount    uint64
	blockedTickCount int
}

// markTransition is called before and after the operation.
func (a *activity) markTransition() { a.transitionCount.Add(1) }

// countBlockedTicks is called once a tick. It returns the number of whole ticks that the current operation has lasted.
func (a *activity) countBlockedTicks() int {
	count := a.transitionCount.Load()
	if count == a.previousCount && count%2 == 1 {
		a.blockedTickCount++
	} else {
		a.previousCount, a.blockedTickCount = count, 0
	}
	return a.blockedTickCount
}

// takeActivity is an alternative to countBlockedTicks. It reports whether the operation ran during the last tick.
func (a *activity) takeActivity() bool {
	previous := a.previousCount
	a.previousCount = a.transitionCount.Load()
	return a.previousCount != previous || previous%2 == 1
}

// socket is the TCP connection below TLS. It bounds the handshake's input, tracks blocked reads
// and writes, and buffers TLS records, so that TLS never blocks on a write. Those of a handshake leave together, before the next read.
type socket struct {
	net.Conn
	reads, writes activity
	// isAuthenticated and handshakeBytes belong to the reading goroutine.
	isAuthenticated bool
	handshakeBytes  int
	// excessBytes also belongs to it: the bytes read since the last call of paceExcess, less the allowances for their plaintext.
	excessBytes int
	// If mayBeIdle, which belongs to it too, Read returns errIdleSocket in place of waiting.
	mayBeIdle bool
	// paceExcess is nil until the socket belongs to a connection.
	paceExcess func(byteCount int) error
	// isBuffered does not change once a second goroutine uses the socket.
	isBuffered bool

	// recordMutex guards records. TLS also writes from the reading goroutine: alerts and key updates.
	// Those leave with the next frame.
	recordMutex sync.Mutex
	// records is nil, or holds at most maxBufferedSize bytes that follow flushing.
	records *[]byte

	// flushing is nil, or holds records of which the kernel has flushedCount bytes. Both belong to the writer.
	flushing     *[]byte
	flushedCount int
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isAuthenticated {
		return s.readHandshake(buffer)
	}
	if s.mayBeIdle {
		return 0, errIdleSocket
	}
	// TLS reads only once it has passed on all complete records, so their allowances are included.
	if s.paceExcess != nil {
		if err := s.paceExcess(s.excessBytes); err != nil {
			return 0, err
		}
	}
	s.reads.markTransition()
	defer s.reads.markTransition()
	byteCount, err := s.Conn.Read(buffer)
	s.excessBytes = byteCount
	return byteCount, err
}

// errIdleSocket is temporary, so TLS does not fail later reads with it.
var errIdleSocket = os.ErrDeadlineExceeded

// waitForInput follows errIdleSocket.
func (s *socket) waitForInput() {
	s.mayBeIdle = false
	if waiter, canWait := s.Conn.(rawio.InputWaiter); canWait {
		s.reads.markTransition()
		waiter.WaitForInput()
		s.reads.markTransition()
	}
}

func (s *socket) readHandshake(buffer []byte) (int, error) {
	if s.handshakeBytes == maxHandshakeBytes {
		return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)
	}
	if err := s.flushRecords(); err != nil {
		return 0, err
	}
	byteCount, err := s.Conn.Read(buffer[:min(len(buffer), maxHandshakeBytes-s.handshakeBytes)])
	s.handshakeBytes += byteCount
	return byteCount, err
}

func (s *socket) Write(record []byte) (int, error) {
	if !s.isBuffered {
		return s.Conn.Write(record)
	}
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	if s.records == nil {
		s.records = acquireBuffer(len(record))
	}
	if size := len(*s.records) + len(record); size > maxBufferedSize {
		return 0, fmt.Errorf("unwritten TLS records exceed %d bytes: the peer requests key updates and does not read", maxBufferedSize)
	} else if size > cap(*s.records) {
		grown := acquireBuffer(size)
		*grown = append(*grown, *s.records...)
		releaseBuffer(s.records)
		s.records = grown
	}
	*s.records = append(*s.records, record...)
	return len(record), nil
}

// takeUnflushed returns the next bytes for the kernel, or nil if there are none.
func (s *socket) takeUnflushed() []byte {
	if s.flushing != nil && s.flushedCount == len(*s.flushing) {
		releaseBuffer(s.flushing)
		s.flushing = nil
	}
	if s.flushing == nil {
		s.recordMutex.Lock()
		s.flushing, s.flushedCount, s.records = s.records, 0, nil
		s.recordMutex.Unlock()
	}
	if s.flushing == nil {
		return nil
	}
	return (*s.flushing)[s.flushedCount:]
}

// flushRecords returns once the kernel has all buffered records.
func (s *socket) flushRecords() error {
	s.writes.markTransition()
	defer s.writes.markTransition()
	for records := s.takeUnflushed(); records != nil; records = s.takeUnflushed() {
		if _, err := s.Conn.Write(records); err != nil {
			return err
		}
		s.flushedCount += len(records)
	}
	return nil
}

// tryFlushRecords makes at most one system call, which does not block. It reports whether no record remains.
func (s *socket) tryFlushRecords() bool {
	if writer, canWrite := s.Conn.(rawio.NonBlockingWriter); canWrite {
		records := s.takeUnflushed()
		s.flushedCount += writer.TryWrite(records)
	}
	return s.takeUnflushed() == nil
}

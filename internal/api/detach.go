package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/rawio"
)

// maxAttachedCount is the number of connections above which they leave net/http between requests.
// There an idle connection keeps 8 KiB of buffers and a grown stack, which every collection scans.
const maxAttachedCount = 1024

// duplexStream is a *connection, or TLS on one.
type duplexStream interface {
	net.Conn
	CloseWrite() error
}

// resumeListener accepts the detached connections that have a request, in the order of arrival.
type resumeListener struct {
	address net.Addr
	ready   chan *resumedStream
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func newResumeListener(address net.Addr) *resumeListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &resumeListener{address: address, ready: make(chan *resumedStream), ctx: ctx, cancel: cancel}
}

// Accept first yields to the runnable goroutines.
// Thousands of requests then wait here, and not in the run queue before votes and time rounds.
func (l *resumeListener) Accept() (net.Conn, error) {
	runtime.Gosched()
	select {
	case stream := <-l.ready:
		stream.holder.isReadCharged.Store(true)
		return stream, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *resumeListener) Addr() net.Addr { return l.address }

// Close also closes the detached connections.
func (l *resumeListener) Close() error {
	l.cancel()
	return nil
}

// detachConnection takes the connection of request from net/http, if the server has many and the exchange is complete.
// It must be the last call of a handler.
func (l *resumeListener) detachConnection(response http.ResponseWriter, request *http.Request) {
	holder, header := getConnection(request), response.Header()
	isReusable := request.ProtoAtLeast(1, 1) && !request.Close && header["Connection"] == nil
	isComplete := holder.hasReadBody || request.ContentLength == 0
	if !isComplete || header["Content-Length"] == nil || !isReusable || holder.slot.pool.countLeases() <= maxAttachedCount {
		return
	}
	controller := http.NewResponseController(response)
	if controller.Flush() != nil {
		return
	}
	hijacked, buffers, err := controller.Hijack()
	if err != nil {
		holder.Close()
		return
	}
	stream := hijacked.(*resumedStream)
	pipelined, _ := buffers.Peek(buffers.Reader.Buffered()) // Buffered bytes cause no error.
	stream.unread = slices.Concat(pipelined, stream.unread)
	holder.beginWait()
	holder.releaseHeader()
	go l.resumeStream(stream, holder)
}

// resumeStream passes stream to Accept once its next request begins.
func (l *resumeListener) resumeStream(stream *resumedStream, holder *connection) {
	defer context.AfterFunc(l.ctx, func() { holder.Close() })()
	if err := stream.waitForRequest(); err != nil {
		stream.Close()
		return
	}
	holder.endWait()
	select {
	case l.ready <- stream:
	case <-l.ctx.Done():
		holder.Close()
	}
}

// waitForRequest leaves the next request in the socket if it can, since TLS would keep a buffer for it while it waits for Accept.
func (s *resumedStream) waitForRequest() error {
	deadline := time.Now().Add(idleTimeout)
	waiter, canWait := s.holder.raw.(rawio.InputWaiter)
	if canWait {
		_ = s.SetReadDeadline(processStart) // The reads return only buffered bytes. A closed connection fails them.
		if err := s.skipLineEnds(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	if err := s.SetReadDeadline(deadline); err != nil {
		return err
	} else if !canWait {
		return s.skipLineEnds()
	}
	if waiter.WaitForInput(); time.Now().After(deadline) {
		return os.ErrDeadlineExceeded
	}
	s.mustSkipLineEnds = true
	return nil
}

// skipLineEnds reads at least one byte into unread. Like net/http, it skips a few line ends after the previous body.
func (s *resumedStream) skipLineEnds() error {
	const maxLineEndSize = 4
	first := make([]byte, 1)
	for skippedSize := 0; ; skippedSize++ {
		if _, err := io.ReadFull(s, first); err != nil {
			return err
		}
		if first[0] != '\r' && first[0] != '\n' || skippedSize == maxLineEndSize {
			s.unread = slices.Concat(first, s.unread)
			return nil
		}
	}
}

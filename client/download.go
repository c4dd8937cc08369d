package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"sync/atomic"
	"time"
)

// timeouts bound each wait for a node. A large response may take any time, as long as it makes progress.
type timeouts struct {
	// start bounds the time until the response's header, and idle each wait for a part of its body.
	start, idle time.Duration
}

var (
	// lookupTimeouts exceed the 10 s for which a node waits for its peers before it refuses.
	lookupTimeouts = timeouts{start: 15 * time.Second, idle: 15 * time.Second}
	// publishTimeouts exceed the 10 s after which a responsive node answers outcome_unknown.
	publishTimeouts = timeouts{start: 20 * time.Second, idle: 15 * time.Second}
	// scanTimeouts are for searches and files, which read the node's history.
	scanTimeouts = timeouts{start: 2 * time.Minute, idle: 30 * time.Second}
	// streamTimeouts rely on the progress line that a node sends every second.
	streamTimeouts = timeouts{start: 10 * time.Second, idle: 10 * time.Second}
)

// download is a response body. It fails if the node sends nothing for idleTimeout.
// The timer runs only while Read waits, so a slow consumer causes no failure.
type download struct {
	io.ReadCloser
	header      http.Header
	ctx         context.Context
	cancel      context.CancelCauseFunc
	idleTimeout time.Duration
	idleTimer   *time.Timer
}

// openDownload returns the body of a successful response, which the caller closes. A nil body selects GET.
func (c *Client) openDownload(
	ctx context.Context, path string, parameters url.Values, body []byte, limits timeouts, edits ...func(*http.Request),
) (*download, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	// HTTP/2 keeps the connection of a canceled request, so each retry would use one that loses all packets.
	var connection atomic.Pointer[net.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection.Store(&info.Conn) }})
	startTimeout := func(timeout time.Duration, description string) *time.Timer {
		return time.AfterFunc(timeout, func() {
			cancel(fmt.Errorf("%s %s: %w", description, timeout, os.ErrDeadlineExceeded))
			if used := connection.Load(); used != nil {
				(*used).Close()
			}
		})
	}
	defer startTimeout(limits.start, "the node did not answer within").Stop()
	response, err := c.sendRequest(ctx, path, parameters, body, edits) //nolint:bodyclose // download.Close closes it.
	if err != nil {
		defer cancel(nil)
		return nil, explainError(ctx, err)
	}
	idleTimer := startTimeout(limits.idle, "the response stalled for")
	idleTimer.Stop()
	return &download{
		ReadCloser: response.Body, header: response.Header, ctx: ctx, cancel: cancel, idleTimeout: limits.idle, idleTimer: idleTimer,
	}, nil
}

func (d *download) Read(buffer []byte) (int, error) {
	d.idleTimer.Reset(d.idleTimeout)
	defer d.idleTimer.Stop()
	size, err := d.ReadCloser.Read(buffer)
	return size, explainError(d.ctx, err)
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.ReadCloser.Close()
}

// explainError replaces an error that follows a timeout, such as context.Canceled or a closed connection, by that timeout.
// It makes a timeout of the transport, such as that of the TLS handshake, wrap os.ErrDeadlineExceeded too.
func explainError(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, os.ErrDeadlineExceeded) && !errors.Is(err, cause) {
		return cause
	}
	if failure, isNetError := errors.AsType[net.Error](err); isNetError && failure.Timeout() && ctx.Err() == nil &&
		!errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("%w: %w", err, os.ErrDeadlineExceeded)
	}
	return err
}

package observer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sys/unix"
)

const (
	// requestTimeout exceeds the 10 s after which a node answers outcome_unknown.
	requestTimeout = 15 * time.Second
	maxIdleCount   = 256
)

// httpClient is an HTTP/1.1 client for one node. Unlike net/http's, it writes and reads
// on the caller's goroutine, and never repeats a request.
type httpClient struct {
	address, token string
	mutex          sync.Mutex
	idle           []*connection
}

type connection struct {
	*net.TCPConn
	reader *bufio.Reader
	// buffer holds the request, and then the response body.
	buffer bytes.Buffer
}

// errNotSent wraps the failures that precede the first byte of a request.
var errNotSent = errors.New("request not sent")

func (c *httpClient) dialNode(ctx context.Context, bufferSize int) (*connection, error) {
	dialed, err := (&net.Dialer{Timeout: requestTimeout}).DialContext(ctx, "tcp", c.address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	return &connection{TCPConn: dialed.(*net.TCPConn), reader: bufio.NewReaderSize(dialed, bufferSize)}, nil
}

// takeIdleConnection returns an idle connection that the node has not closed, or nil.
func (c *httpClient) takeIdleConnection() *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.idle) > 0 {
		last := c.idle[len(c.idle)-1]
		if c.idle = c.idle[:len(c.idle)-1]; last.isUsable() {
			return last
		}
		last.Close()
	}
	return nil
}

func (c *httpClient) releaseConnection(released *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) < maxIdleCount {
		c.idle = append(c.idle, released)
	} else {
		released.Close()
	}
}

func (c *httpClient) closeIdleConnections() {
	for idle := c.takeIdleConnection(); idle != nil; idle = c.takeIdleConnection() {
		idle.Close()
	}
}

func (c *connection) isUsable() (isUsable bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // on an error isUsable stays false
			_, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
			isUsable = errors.Is(err, syscall.EAGAIN)
		})
	}
	return isUsable
}

// startRequest sends a GET, or a POST if body is not nil, and reads the response's header.
func (c *httpClient) startRequest(open *connection, path string, body []byte) (*http.Response, error) {
	open.buffer.Reset()
	if body == nil {
		fmt.Fprintf(&open.buffer, "GET %s HTTP/1.1\r\n", path)
	} else {
		fmt.Fprintf(&open.buffer, "POST %s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n", path, len(body))
	}
	fmt.Fprintf(&open.buffer, "Host: %s\r\nAuthorization: Bearer %s\r\n\r\n", c.address, c.token)
	open.buffer.Write(body)
	_, _ = open.buffer.WriteTo(open.TCPConn) // a node may answer without reading all; otherwise the read fails too
	open.buffer.Reset()
	return http.ReadResponse(open.reader, nil)
}

// sendRequest calls handleResponse with the complete response. responseBody is valid only during the call.
func (c *httpClient) sendRequest(
	ctx context.Context, path string, body []byte, handleResponse func(statusCode int, responseBody []byte),
) (err error) {
	open := c.takeIdleConnection()
	if open == nil {
		if open, err = c.dialNode(ctx, 4<<10); err != nil {
			return err
		}
	}
	isReusable, stopClosing := false, context.AfterFunc(ctx, func() { open.Close() })
	defer func() {
		if stopClosing() && isReusable {
			c.releaseConnection(open)
		} else {
			open.Close()
		}
	}()
	if err := open.SetDeadline(time.Now().Add(requestTimeout)); err != nil {
		return err
	}
	response, err := c.startRequest(open, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := open.buffer.ReadFrom(response.Body); err != nil {
		return err
	}
	handleResponse(response.StatusCode, open.buffer.Bytes())
	isReusable = !response.Close
	return nil
}

// parseProblemCode returns the code of an error response, or "".
func parseProblemCode(body []byte) string {
	var problem struct {
		Code string `json:"code"`
	}
	_ = json.Unmarshal(body, &problem) // the caller reports a missing code
	return problem.Code
}

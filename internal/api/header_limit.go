package api

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/jsonline"
)

// headerLimiter bounds the header of each request of one connection. The bound grows with the group, and
// http.Server.MaxHeaderBytes cannot change while the server runs. net/http orders its reads and its changes of state.
type headerLimiter struct {
	// stream is the connection above TLS.
	stream net.Conn
	// computeLimit is nil unless a header is being read.
	computeLimit func() int
	// size counts the bytes of the socket since the last request. limit is the last result of computeLimit.
	size, limit int
	// lineCount counts the line ends that net/http has read since the last request.
	lineCount int
	// isRefused ends all reads. net/http ignores an error at the end of a field, and reads again.
	isRefused bool
}

const closeDelay = 500 * time.Millisecond

const headerRefusal = "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"

// refuseOverload is refuseRequest for a header that headerLimits cannot take.
// Thousands can be refused at once, so it frees their buffers before closeDelay.
func (s *resumedStream) refuseOverload() error {
	s.holder.header = headerLimiter{isRefused: true}
	body, _ := jsonline.Marshal(headerLimits.newRefusal()) // newProblem ensures valid UTF-8.
	// The connection ends after any error too.
	_ = s.SetWriteDeadline(time.Now().Add(closeDelay))
	_, _ = fmt.Fprintf(s, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nRetry-After: 1\r\n"+
		"Content-Type: %s\r\nContent-Length: %d\r\n\r\n%s", problemContentType[0], len(body), body)
	_ = s.CloseWrite()
	holder := s.holder
	holder.isLingering.Store(true)
	time.AfterFunc(closeDelay, func() {
		holder.isLingering.Store(false)
		holder.Close()
	})
	return io.EOF
}

// computeHeaderLimit allows for a TLS handshake, and for a record that has the end of the header and the start of the body.
func (s *Server) computeHeaderLimit() int {
	const tlsAllowance = 20 << 10
	return tlsAllowance + baseHeaderSize + afterItemSize*len(s.history.ListSenderNames())
}

// refuseLargeHeaders refuses a header above the limit that headerLimiter has counted only in part:
// TLS can read the start of a request while the previous one is still active.
func (s *Server) refuseLargeHeaders(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		size := len(request.RequestURI)
		for name, values := range request.Header {
			for _, value := range values {
				size += len(name) + len(value)
			}
		}
		if size > baseHeaderSize && size > s.computeHeaderLimit() {
			response.Header().Set("Connection", "close")
			response.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		holder := getConnection(request)
		if size <= smallHeaderSize { // The last read may have counted a part of the body.
			holder.releaseHeader()
		} else if holder.headerSize = size; holder.isAuthenticated {
			holder.headerBytes.tryToResize(int64(size)) // The copies of the read are garbage. coverHeader repeats a failed increase.
		}
		if !holder.isAuthenticated {
			if _, err := s.tokens.authorizeRequest(request, roleReadTopics); err != nil {
				holder.tokenlessSlot.tryToCover(1)
			}
		}
		if request.ContentLength == 0 {
			holder.decideKeepAlive(response, 0)
		} else {
			holder.decideKeepAlive(response, maxTLSBufferSize)
		}
		next.ServeHTTP(response, request)
	}
}

// readSocket reads from holder, or refuses the request and closes the socket.
func (l *headerLimiter) readSocket(holder *connection, buffer []byte) (int, error) {
	if l.computeLimit == nil {
		return holder.readPart(buffer)
	}
	if l.size >= l.limit {
		if l.limit = l.computeLimit(); l.size >= l.limit {
			return 0, l.refuseRequest(holder.raw)
		}
	}
	readSize, err := holder.readPart(buffer[:min(len(buffer), l.limit-l.size)])
	l.size += readSize
	return readSize, err
}

// limitLines returns the length of the prefix of data that net/http may read next, and counts its lines. Outside a header the limit
// applies to each read, since net/http keeps the rest of one for the next request.
func (l *headerLimiter) limitLines(data []byte) (size int) {
	allowedCount, lineCount := maxHeaderLineCount-l.lineCount, bytes.Count(data, []byte{'\n'})
	if size = len(data); lineCount > allowedCount {
		for size, lineCount = 0, 0; lineCount < allowedCount; lineCount++ {
			size += bytes.IndexByte(data[size:], '\n') + 1
		}
	}
	if l.computeLimit != nil {
		l.lineCount += lineCount
	}
	return size
}

// refuseRequest waits as net/http does, since closing a socket with unread input resets it before the client has read the status.
func (l *headerLimiter) refuseRequest(socket net.Conn) error {
	stream := l.stream
	*l = headerLimiter{isRefused: true}
	go func() { _, _ = io.WriteString(stream, headerRefusal) }() // It blocks while the caller is in a TLS handshake.
	time.Sleep(closeDelay)
	socket.Close()
	return io.EOF
}

package api

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"slices"
	"syscall"
)

const (
	plainRequestRefusal = "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"
	// maxUnreadScanSize keeps the time of reading a body of empty lines linear in its size.
	maxUnreadScanSize = 4 << 10
)

// resumedStream is the connection that net/http reads. It is above TLS, since only there can it count the lines of a header.
type resumedStream struct {
	duplexStream
	holder *connection
	// unread has been read from duplexStream, but not by net/http.
	unread []byte
	// mustSkipLineEnds is true from a wait of waitForRequest until the next Read.
	mustSkipLineEnds bool
	// logger is nil unless a TLS handshake is due. net/http does that only for a *tls.Conn.
	logger *slog.Logger
}

// newStream takes a nil tlsConfig without TLS.
func newStream(holder *connection, tlsConfig *tls.Config, logger *slog.Logger) *resumedStream {
	if tlsConfig == nil {
		return &resumedStream{duplexStream: holder, holder: holder}
	}
	return &resumedStream{duplexStream: tls.Server(holder, tlsConfig), holder: holder, logger: logger}
}

func (s *resumedStream) Read(buffer []byte) (size int, err error) {
	if s.mustSkipLineEnds {
		s.mustSkipLineEnds = false
		if err := s.skipLineEnds(); err != nil {
			return 0, err
		}
	}
	header := &s.holder.header
	if header.isRefused || s.logger != nil && !s.completeHandshake() {
		return 0, io.EOF
	} else if header.lineCount == maxHeaderLineCount {
		return 0, header.refuseRequest(s.holder.raw)
	}
	if header.computeLimit != nil {
		// net/http asks for more only if all that it has belongs to the header. It grows and copies each line.
		if !s.holder.coverHeader(s.holder.maxReadSize.Load() + 2*int64(s.holder.headerSize)) {
			return 0, s.refuseOverload()
		}
		defer func() { s.holder.headerSize += size }()
	}
	if len(s.unread) > 0 {
		size = copy(buffer, s.unread[:header.limitLines(s.unread[:min(len(buffer), len(s.unread), maxUnreadScanSize)])])
		if s.unread = s.unread[size:]; len(s.unread) == 0 {
			s.unread = nil
		}
		return size, nil
	}
	readSize, err := s.duplexStream.Read(buffer[:min(len(buffer), progressSize)])
	if size = header.limitLines(buffer[:readSize]); size < readSize {
		s.unread, err = slices.Clone(buffer[size:readSize]), nil // The read after unread meets the error again.
	}
	return size, err
}

// completeHandshake logs a failure, unless the client has only left, as a TCP health check does.
func (s *resumedStream) completeHandshake() (isComplete bool) {
	logger, err := s.logger, s.duplexStream.(*tls.Conn).Handshake()
	if s.logger = nil; err == nil {
		return true
	}
	// An HTTP method starts with a capital letter, and no TLS record does.
	if record, isRecord := errors.AsType[tls.RecordHeaderError](err); isRecord && record.Conn != nil &&
		'A' <= record.RecordHeader[0] && record.RecordHeader[0] <= 'Z' {
		_, _ = io.WriteString(record.Conn, plainRequestRefusal) // The connection ends in either case.
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
		logger.Warn("TLS handshake error", "client", s.RemoteAddr().String(), "error", err)
	}
	s.Close()
	return false
}

package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"unicode/utf8"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
)

// upload reads the body of a publish request, and holds leases that cover it until the response is written.
type upload struct {
	ctx        context.Context
	body       io.Reader
	connection *connection
	// all covers reservedSize. large covers largeSize, which is reservedSize for a body above smallRequestSize and else 0.
	all, large *lease
	// memory covers the part of all that large does not, and a TLS buffer that tlsBufferLimits has refused.
	memory *lease
	// readSize + requestOverhead <= reservedSize, unless Read has failed.
	readSize, reservedSize, largeSize int64
	// refusal is not nil if newUpload has found no capacity. readBody returns it.
	refusal error
}

// newUpload reserves a small body, which needs no wait.
func (s *Server) newUpload(request *http.Request) *upload {
	holder := getConnection(request)
	holder.isLimited.Store(true)
	u := &upload{
		ctx: request.Context(), connection: holder,
		all: s.uploads.newLease(holder), large: s.largeUploads.newLease(holder), memory: s.uploadMemory.newLease(holder),
	}
	if request.ContentLength <= smallRequestSize {
		u.refusal = u.reserveBytes(max(request.ContentLength, 0))
	}
	return u
}

// beginPublish skips backend for a refused request. Thousands of those would otherwise queue for its mutex without a lease.
func (u *upload) beginPublish(backend Backend, idPrefix string) (_ context.Context, endPublish func()) {
	if u.refusal != nil {
		return u.ctx, func() {}
	}
	return backend.BeginPublish(u.ctx, idPrefix)
}

// acquireBytes adds size to all and to memory.
func (u *upload) acquireBytes(size int64) error {
	if err := u.all.acquireUnits(u.ctx, size); err != nil {
		return err
	}
	return u.memory.acquireUnits(u.ctx, size)
}

// reserveBytes extends the leases to a body of bodySize bytes.
func (u *upload) reserveBytes(bodySize int64) error {
	size := bodySize + requestOverhead
	if size <= u.reservedSize {
		return nil
	}
	increment := size - u.reservedSize
	if u.reservedSize = size; bodySize <= smallRequestSize {
		return u.acquireBytes(increment)
	}
	if err := u.large.acquireUnits(u.ctx, size-u.largeSize); err != nil {
		return err
	}
	u.largeSize = size
	return u.all.acquireUnits(u.ctx, increment)
}

// reserveItems extends the leases by the decoded form of data. Each bulletin, and its headers, opens a JSON object.
func (u *upload) reserveItems(data []byte) error {
	return u.acquireBytes(itemOverhead * int64(min(bytes.Count(data, []byte("{")), client.MaxBatchCount)))
}

// reserveResponse extends the leases by the escapes in the response, which can be 4.5 times as large as a request with body_base64.
// No refusal is possible once contents are published.
func (u *upload) reserveResponse(contents []evidence.Content) error {
	size := 0
	for index := range contents {
		if body := contents[index].Body; utf8.Valid(body) {
			size += jsonline.ComputeMaxEscapeSize(body)
		}
	}
	if size <= requestOverhead/8 {
		return nil
	}
	return u.acquireBytes(int64(min(size, writeThreshold+maxPublishSize))) // writeRecordList holds at most that.
}

// Read extends the leases as a body without Content-Length arrives.
func (u *upload) Read(buffer []byte) (int, error) {
	size, err := u.body.Read(buffer)
	if u.readSize%progressSize+int64(size) >= progressSize {
		u.connection.beginWait()
	}
	u.readSize += int64(size)
	if err := u.reserveBytes(u.readSize); err != nil {
		return 0, err
	}
	return size, err
}

func (u *upload) releaseBytes() {
	u.connection.isLimited.Store(false)
	u.all.releaseUnits()
	u.memory.releaseUnits()
	if u.largeSize > 0 {
		u.large.releaseUnits()
	}
}

// readBody reads at most maxSize bytes of request.
func (u *upload) readBody(response http.ResponseWriter, request *http.Request, maxSize int64) ([]byte, error) {
	defer u.connection.decideKeepAlive(response, 0)
	defer u.connection.endWait()
	var err error
	if expectedSize := max(request.ContentLength, 0); expectedSize > maxSize {
		err = &http.MaxBytesError{}
	} else if u.refusal != nil {
		err = u.refusal
	} else if err = u.reserveBytes(expectedSize); err == nil {
		u.body = http.MaxBytesReader(response, request.Body, maxSize)
		u.connection.beginWait()
		data := bytes.NewBuffer(make([]byte, 0, expectedSize+bytes.MinRead))
		if _, err = data.ReadFrom(u); err == nil {
			if u.connection.hasReadBody = true; u.connection.coverTLSBuffer(0) {
				return data.Bytes(), nil
			}
			return data.Bytes(), u.memory.acquireUnits(u.ctx, u.connection.maxReadSize.Load())
		}
	}
	u.releaseBytes()
	// Closing a connection with unread data resets it. A client that is still
	// sending would see an unknown outcome in place of this refusal.
	if u.readSize > 0 || request.Header.Get("Expect") == "" {
		u.connection.isReadCharged.Store(true)
		defer u.connection.isReadCharged.Store(false)
		u.connection.beginWait()
		_, discardErr := io.CopyN(io.Discard, request.Body, 4*client.MaxBatchSize)
		u.connection.hasReadBody = errors.Is(discardErr, io.EOF)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newProblem(client.CodeTooLarge,
			"the request has more than %d bytes, and a bulletin's body may have %d", maxSize, evidence.MaxBodySize)
	}
	return nil, toProblem(err, client.CodeInvalidRequest)
}

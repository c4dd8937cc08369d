package api

import (
	"net/http"
	"time"
)

// interimInterval is the least time between interim responses. With positionCheckTimeout, it is below the Go client's timeout of 10 s.
const interimInterval = 2 * time.Second

// interimWriter tells a client that its request makes progress, while the status of the response is still unknown.
type interimWriter struct {
	response http.ResponseWriter
	// writtenAt is the time of the last interim response, or of the request.
	writtenAt time.Time
}

// newInterimWriter returns nil for HTTP/1.0, which has no interim responses.
func newInterimWriter(response http.ResponseWriter, request *http.Request) *interimWriter {
	if !request.ProtoAtLeast(1, 1) {
		return nil
	}
	return &interimWriter{response: response, writtenAt: time.Now()}
}

// reportProgress sends status 100, since some clients take any other interim response for the final one. A nil writer sends none.
func (w *interimWriter) reportProgress() {
	if w != nil && time.Since(w.writtenAt) >= interimInterval {
		w.response.WriteHeader(http.StatusContinue)
		w.writtenAt = time.Now()
	}
}

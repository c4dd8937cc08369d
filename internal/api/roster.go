package api

import (
	"bytes"
	"context"
	"net/http"
	"runtime"
	"sync"
	"weak"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// maxRosterSize leaves room for a closing within the size of a file that a node reads.
const maxRosterSize = textfile.MaxSize - 1<<20

// sharedText lets all responses in progress share one copy of a large body that rarely changes.
type sharedText struct {
	mutex sync.Mutex
	last  weak.Pointer[[]byte]
}

// encodeText returns the result of encode, or an equal one that another caller keeps alive. It runs one encode at a time.
func (t *sharedText) encodeText(encode func() ([]byte, error)) (*[]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	text, err := encode()
	if last := t.last.Value(); last != nil && bytes.Equal(*last, text) {
		return last, err
	}
	t.last = weak.Make(&text)
	return &text, err
}

func (s *Server) handleGetRoster(response http.ResponseWriter, _ *http.Request, _ *parameters) error {
	text, err := s.rosterText.encodeText(s.getSource().GetRosterFile().Encode)
	if err == nil {
		writeBody(response, http.StatusOK, jsonContentType, *text)
		runtime.KeepAlive(text)
	}
	return err
}

func (s *Server) handleApplyRoster(response http.ResponseWriter, request *http.Request, query *parameters) error {
	body := s.newUpload(request)
	defer body.releaseBytes()
	text, err := body.readBody(response, request, maxRosterSize)
	if err != nil {
		return err
	}
	file, err := evidence.ParseRosterFile(text)
	if err != nil {
		return toProblem(err, client.CodeInvalidRequest)
	}
	timeout := query.readTimeout()
	if query.err != nil {
		return query.err
	} else if err := s.admitOperation(request, "roster "+file.Roster.GetDigest().String()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	if err := extendWriteDeadline(response, timeout); err != nil {
		return err
	}
	if err := s.getBackend().ApplyRoster(ctx, file); err != nil {
		return toProblem(err, client.CodeInvalidRequest)
	}
	return s.handleGetRoster(response, request, query)
}

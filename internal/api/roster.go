package api

import (
	"context"
	"net/http"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// maxRosterSize leaves room for a closing within the size of a file that a node reads.
const maxRosterSize = textfile.MaxSize - 1<<20

func (s *Server) handleGetRoster(response http.ResponseWriter, _ *http.Request, _ *parameters) error {
	text, err := s.getSource().GetRosterFile().Encode()
	if err == nil {
		writeBody(response, http.StatusOK, jsonContentType, text)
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

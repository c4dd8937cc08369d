package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

var statusByCode = map[client.Code]int{
	client.CodeInvalidRequest:     http.StatusBadRequest,
	client.CodeUnauthorized:       http.StatusUnauthorized,
	client.CodeForbidden:          http.StatusForbidden,
	client.CodeReadOnly:           http.StatusForbidden,
	client.CodeNotFound:           http.StatusNotFound,
	client.CodeNotDelivered:       http.StatusNotFound,
	client.CodeMethodNotAllowed:   http.StatusMethodNotAllowed,
	client.CodeIDConflict:         http.StatusConflict,
	client.CodeRosterConflict:     http.StatusConflict,
	client.CodeCursorInvalid:      http.StatusGone,
	client.CodeExpired:            http.StatusGone,
	client.CodeNotStored:          http.StatusGone,
	client.CodePositionInvalid:    http.StatusGone,
	client.CodeTooLarge:           http.StatusRequestEntityTooLarge,
	client.CodeOverloaded:         http.StatusTooManyRequests,
	client.CodeInternalError:      http.StatusInternalServerError,
	client.CodeNoQuorum:           http.StatusServiceUnavailable,
	client.CodeTimeUnavailable:    http.StatusServiceUnavailable,
	client.CodeCatchingUp:         http.StatusServiceUnavailable,
	client.CodeStorageUnavailable: http.StatusServiceUnavailable,
	client.CodeOutcomeUnknown:     http.StatusGatewayTimeout,
}

// codeByCause is searched in order. An unknown outcome comes first, since it may wrap the cause of a refusal.
var codeByCause = []struct {
	cause error
	code  client.Code
}{
	{nodeerror.ErrOutcomeUnknown, client.CodeOutcomeUnknown},
	{nodeerror.ErrIDConflict, client.CodeIDConflict},
	{evidence.ErrTwoSuccessors, client.CodeRosterConflict},
	{node.ErrNoSyncLog, client.CodeNotFound},
	{nodeerror.ErrOverloaded, client.CodeOverloaded},
	{nodeerror.ErrNoQuorum, client.CodeNoQuorum},
	{nodeerror.ErrTimeUnavailable, client.CodeTimeUnavailable},
	{nodeerror.ErrCatchingUp, client.CodeCatchingUp},
	{nodeerror.ErrStorageUnavailable, client.CodeStorageUnavailable},
	{store.ErrNotFetched, client.CodeCatchingUp},
	{store.ErrNotStored, client.CodeNotStored},
	{store.ErrCursorMalformed, client.CodeInvalidRequest},
	{store.ErrCursorInvalid, client.CodeCursorInvalid},
}

func newProblem(code client.Code, format string, arguments ...any) *client.Problem {
	status, detail := statusByCode[code], strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD")
	return &client.Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: detail}
}

func newInvalidRequest(format string, arguments ...any) error {
	return newProblem(client.CodeInvalidRequest, format, arguments...)
}

// toProblem classifies err. An error of no known cause gets defaultCode.
func toProblem(err error, defaultCode client.Code) *client.Problem {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return problem
	}
	for _, entry := range codeByCause {
		if errors.Is(err, entry.cause) {
			return newProblem(entry.code, "%v", err)
		}
	}
	return newProblem(defaultCode, "%v", err)
}

// toStorageProblem classifies an error of a read from the data directory. Damage is never a 404.
func toStorageProblem(err error) error { return toProblem(err, client.CodeStorageUnavailable) }

func (s *Server) writeProblem(response http.ResponseWriter, request *http.Request, err error) {
	problem := toProblem(err, client.CodeInternalError)
	switch problem.Status {
	case http.StatusUnauthorized:
		response.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		response.Header().Set("Retry-After", "1")
	case http.StatusInternalServerError:
		s.logger.Error("request failed", "path", request.URL.Path, "error", err)
	}
	if !errors.Is(request.Context().Err(), context.Canceled) { // Otherwise the client has left.
		s.metrics.problemCount.WithLabelValues(string(problem.Code)).Inc()
	}
	body, _ := jsonline.Marshal(problem) // newProblem ensures valid UTF-8.
	// The request may have outlasted WriteTimeout. Only a closed connection fails.
	_ = extendWriteDeadline(response, 0)
	writeBody(response, problem.Status, problemContentType, body)
}

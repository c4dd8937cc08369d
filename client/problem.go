package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// Code is the stable identifier of an API error.
type Code string

// Error codes, with their HTTP status.
const (
	CodeInvalidRequest     Code = "invalid_request"     // 400
	CodeUnauthorized       Code = "unauthorized"        // 401: the token is missing, unknown or expired
	CodeForbidden          Code = "forbidden"           // 403: the request is beyond the token's rights
	CodeReadOnly           Code = "read_only"           // 403: the node is a follower
	CodeNotFound           Code = "not_found"           // 404: unknown path, member or round
	CodeNotDelivered       Code = "not_delivered"       // 404: no honest node had delivered it by CompleteThrough
	CodeMethodNotAllowed   Code = "method_not_allowed"  // 405
	CodeIDConflict         Code = "id_conflict"         // 409
	CodeRosterConflict     Code = "roster_conflict"     // 409: the group has chosen another successor
	CodeCursorInvalid      Code = "cursor_invalid"      // 410
	CodeExpired            Code = "expired"             // 410: dropped, because it was not stamped by not_after
	CodeNotStored          Code = "not_stored"          // 410: before this node's checkpoint, or lost by every member
	CodePositionInvalid    Code = "position_invalid"    // 410: of another cluster, ahead of the group, or after a lost bulletin
	CodeTooLarge           Code = "too_large"           // 413
	CodeOverloaded         Code = "overloaded"          // 429: also above the token's rate
	CodeInternalError      Code = "internal_error"      // 500: the outcome of a publish is unknown
	CodeNoQuorum           Code = "no_quorum"           // 503
	CodeTimeUnavailable    Code = "time_unavailable"    // 503
	CodeCatchingUp         Code = "catching_up"         // 503
	CodeStorageUnavailable Code = "storage_unavailable" // 503
	CodeOutcomeUnknown     Code = "outcome_unknown"     // 504
)

const (
	maxProblemSize      = 64 << 10
	foreignResponseText = "response is not from a quorate node"
)

// Problem is an error response in the format of RFC 9457.
type Problem struct { //nolint:errname // The RFC calls it a problem.
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Code is empty if the response came from something other than a node, such as a proxy.
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// IDPrefix or MaxBatchCount is set with CodeForbidden if a publish has violated that limit of its token.
	IDPrefix      string `json:"id_prefix,omitzero"`
	MaxBatchCount int    `json:"max_batch_count,omitzero"`
	// Completeness is set with CodeNotDelivered, and if a node that is not live knows no sender of that name.
	Completeness
}

// Error returns the detail, the status and the code, with control characters escaped.
func (p *Problem) Error() string {
	if p.Code == "" {
		return terminal.EscapeControls(fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status))
	}
	return terminal.EscapeControls(fmt.Sprintf("%s (HTTP %d %s)", p.Detail, p.Status, p.Code))
}

// HasCode reports whether err is or wraps a *Problem with code.
func HasCode(err error, code Code) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Code == code
}

// readProblem consumes the body of an error response. The result is a *Problem, unless the connection fails within the body.
func readProblem(response *http.Response) error {
	var problem Problem
	body, err := io.ReadAll(io.LimitReader(response.Body, maxProblemSize))
	switch location := response.Header.Get("Location"); {
	case location != "" && response.StatusCode < http.StatusBadRequest:
		problem.Detail = fmt.Sprintf("the server redirects to %.200q, which a node never does: use the node's own URL", location)
	case err != nil:
		return fmt.Errorf("read the error response (HTTP %d): %w", response.StatusCode, err)
	case json.Unmarshal(body, &problem) != nil || problem.Code == "":
		problem = Problem{Detail: fmt.Sprintf("%s: %.200q", foreignResponseText, body)}
	}
	problem.Status = response.StatusCode
	return &problem
}

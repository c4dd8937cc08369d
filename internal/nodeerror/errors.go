// Package nodeerror has the errors by which the API classifies a failed request.
package nodeerror

import (
	"errors"
	"fmt"
)

// All errors but ErrOutcomeUnknown mean that the call accepted nothing.
var (
	ErrOverloaded         = errors.New("the node's publish queue is full: retry later")
	ErrNoQuorum           = errors.New("the node reaches fewer members than a quorum")
	ErrTimeUnavailable    = errors.New("the node has no trusted time")
	ErrCatchingUp         = errors.New("the node is catching up")
	ErrFenced             = fmt.Errorf("%w: it is a standby until the other process with this member's key ends", ErrCatchingUp)
	ErrIdle               = NewCaused(ErrNoQuorum, "the roster of the current epoch lacks the node's key, or has another peer protocol")
	ErrEpochClosing       = fmt.Errorf("%w: the group is changing its roster", ErrCatchingUp)
	ErrUploadInProgress   = fmt.Errorf("%w: a request that may have this id is still being uploaded", ErrCatchingUp)
	ErrUnsettled          = fmt.Errorf("%w: the group has yet to settle what the node sent earlier", ErrCatchingUp)
	ErrSuperseded         = NewCaused(ErrCatchingUp, "a process with this member's key took over during this request: send it again")
	ErrReportedDropped    = NewCaused(ErrCatchingUp, "an id was reported as dropped while this request was arriving: send it again")
	ErrStorageUnavailable = errors.New("the node cannot use its data directory")
	ErrIDConflict         = errors.New("id was already published with other content")
	ErrOutcomeUnknown     = errors.New("the bulletin may or may not be delivered: retry with the same id")
)

type causedError struct {
	cause   error
	message string
}

// NewCaused returns an error that is classified as cause, and has a message of its own.
func NewCaused(cause error, format string, arguments ...any) error {
	return &causedError{cause: cause, message: fmt.Sprintf(format, arguments...)}
}

func (e *causedError) Error() string { return e.message }
func (e *causedError) Unwrap() error { return e.cause }

// ErrRolledBack is the result of a member's or a follower's Run after a rollback. The caller reloads the rosters, and opens it again.
var ErrRolledBack = errors.New("a restore of the group has rolled back the node's epoch")

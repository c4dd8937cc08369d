package store

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// ReadOutcome is what the result of a read proves about the stored bytes.
type ReadOutcome int

const (
	// ReadUnknown proves nothing, so no loss, fork or supersession may follow from it. A later read may succeed.
	ReadUnknown ReadOutcome = iota
	// ReadValid means that the bytes have passed their checks.
	ReadValid
	// ReadWrong means that the bytes were read and have failed their checks, or that a recovery has declared the link lost.
	ReadWrong
)

// transientCauses are the causes of an ErrDamaged, other than an I/O error, that end without a repair of the link.
var transientCauses = []error{periodfile.ErrMissing, periodfile.ErrChanging, errNoDirectory, errUnchecked, errIndexDamaged, fs.ErrClosed}

// ClassifyRead returns the outcome of a read of a link or a period file of s that has returned err.
// Every I/O error is ReadUnknown, since a volume that is offline returns EIO as a bad sector does.
func (s *Store) ClassifyRead(err error) ReadOutcome {
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isErrno := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		return ReadValid
	case errors.Is(err, errDeclaredLost):
		return ReadWrong
	case isPathError || isErrno || slices.ContainsFunc(transientCauses, func(cause error) bool { return errors.Is(err, cause) }):
		return ReadUnknown
	case errors.Is(err, ErrDamaged) && s.IsRebuilding(): // The rebuild may find the link.
		return ReadUnknown
	case errors.Is(err, ErrDamaged) || errors.Is(err, periodfile.ErrInvalid):
		return ReadWrong
	}
	return ReadUnknown
}

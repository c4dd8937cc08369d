package disk

import (
	"context"
	"errors"
)

// ErrUnavailable reports that a storage service has failed or refused a request. That says nothing about any file.
var ErrUnavailable = errors.New("the object store is unavailable")

// ArchiveFS is an FS whose calls have timeouts.
type ArchiveFS interface {
	FS
	// SetSyncContext makes each later call that stores a whole file give up when ctx ends.
	SetSyncContext(ctx context.Context)
}

// SupersededSuffix follows the name of a file in that of its tombstone, an empty file which hides it.
const SupersededSuffix = ".superseded"

// WriteOnceFS is an FS that can neither rename nor remove a stored file.
type WriteOnceFS interface {
	FS
	// SupersedeFile durably omits the file at path from List, by writing its tombstone.
	SupersedeFile(path string) error
	// ListEmptySuperseded returns the names of the empty files in the directory at path that List omits.
	ListEmptySuperseded(path string) ([]string, error)
}

package node

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// adoptedFile is the data directory's file of the adopted rosters. On an unwritable disk the node enters a new epoch
// before it has stored them. No store then recovers until it has, so a restart never begins in an epoch before that of a write.
type adoptedFile struct {
	path string

	mutex sync.Mutex
	// pendingText is nil if the file is up to date.
	pendingText []byte
}

func (f *adoptedFile) setText(text []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pendingText = text
}

// storePendingText is the store.Options.PrepareWrites of every epoch.
func (f *adoptedFile) storePendingText() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pendingText == nil {
		return nil
	}
	if err := textfile.Store(f.path, f.pendingText); err != nil {
		// The name of a temporary file differs in each attempt, and would make each a new line of the log.
		if pathError, hasPath := errors.AsType[*fs.PathError](err); hasPath {
			err = pathError.Err
		}
		return fmt.Errorf("store the adopted rosters in %s: %w", f.path, err)
	}
	f.pendingText = nil
	return nil
}

package disk

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
)

// WriteFailures keeps the failed writes that do not stop a node, for its status. The zero value is
// ready to use and safe for concurrent use. A nil one only logs.
type WriteFailures struct {
	mutex    sync.Mutex
	messages map[string]string
}

// RecordResult takes the result of the latest write of subject, such as "the synchronization log", and logs a new failure.
func (f *WriteFailures) RecordResult(logger *slog.Logger, subject string, err error) {
	if f == nil {
		f = new(WriteFailures)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		delete(f.messages, subject)
		return
	}
	if f.messages == nil {
		f.messages = map[string]string{}
	}
	if f.messages[subject] == "" {
		logger.Error("cannot write "+subject, "error", err)
	}
	f.messages[subject] = fmt.Sprintf("%s: %v", subject, err)
}

// ListFailures returns the subject and the error of each latest write that has failed, sorted.
func (f *WriteFailures) ListFailures() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Values(f.messages))
}

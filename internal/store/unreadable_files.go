package store

import (
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// maxUnreadableCount bounds the ordinals that wait for the first check of their files. Reads find the others again.
const maxUnreadableCount = 64

// unreadableFile is a period file that a read of ordinal has found damaged or missing.
type unreadableFile struct {
	ordinal uint64
	cause   error
	// failedSpan is empty until an attempt to restore the file has failed, and then that of the file.
	failedSpan periodfile.Span
}

func (f unreadableFile) hasFailed() bool { return f.failedSpan.First < f.failedSpan.End }

// addUnreadable reports whether no other file was known to be unreadable.
func (r *retentionState) addUnreadable(ordinal uint64, cause error) (isFirst bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	newCount := 0
	for index, file := range r.unreadable {
		if file.ordinal == ordinal || file.failedSpan.Contains(ordinal) {
			r.unreadable[index].cause = cause // The operator may have replaced the file.
			return false
		} else if !file.hasFailed() {
			newCount++
		}
	}
	if newCount < maxUnreadableCount {
		r.unreadable = append(r.unreadable, unreadableFile{ordinal: ordinal, cause: cause})
	}
	return len(r.unreadable) == 1
}

// listUnreadable returns the ordinals of the files that are new, and then of the maxAttemptCount that have failed least recently.
func (r *retentionState) listUnreadable() (ordinals []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var failed []uint64
	for _, file := range r.unreadable {
		if !file.hasFailed() {
			ordinals = append(ordinals, file.ordinal)
		} else if len(failed) < maxAttemptCount {
			failed = append(failed, file.ordinal)
		}
	}
	return append(ordinals, failed...)
}

// postponeUnreadable replaces the entries of span, whose restore has failed, by one for ordinal at the end of the queue.
func (r *retentionState) postponeUnreadable(ordinal uint64, span periodfile.Span) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.unreadable, func(file unreadableFile) bool { return file.ordinal == ordinal })
	if index < 0 {
		return
	}
	postponed := unreadableFile{ordinal: ordinal, cause: r.unreadable[index].cause, failedSpan: span}
	r.unreadable = append(slices.DeleteFunc(r.unreadable, func(file unreadableFile) bool {
		return file.ordinal == ordinal || span.Contains(file.ordinal)
	}), postponed)
}

func (r *retentionState) removeUnreadable(span periodfile.Span) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unreadable = slices.DeleteFunc(r.unreadable, func(file unreadableFile) bool { return span.Contains(file.ordinal) })
}

// hasFailedToRestore reports whether ArchivePeriods has tried to restore the file of ordinal.
func (r *retentionState) hasFailedToRestore(ordinal uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.unreadable, func(file unreadableFile) bool { return file.failedSpan.Contains(ordinal) })
}

// getReadError returns why an unreadable file is listed, or nil.
func (r *retentionState) getReadError() (selected error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range r.unreadable {
		selected = selectRetentionError(selected, file.cause)
	}
	return selected
}

// selectRetentionError returns first, unless that is nil or only reports an invalid file. A restore gives up such a file,
// and waits for one that is missing or unreadable.
func selectRetentionError(first, second error) error {
	if first == nil || second != nil && errors.Is(first, periodfile.ErrInvalid) && !errors.Is(second, periodfile.ErrInvalid) {
		return second
	}
	return first
}

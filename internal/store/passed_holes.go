package store

import (
	"context"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// A recovery declares a hole lost only after the import, and the links above the hole can fill the disk before that.
// The Retention then writes the hole's loss file early. It counts as a damaged file until the hole is declared or restored.

// mayPassHoles reports whether a loss file may stand for lost rows that are not declared lost.
func (r *archiver) mayPassHoles() bool { return r.isDetached && r.store.isCopy }

// findPassedHole returns the span of the loss file that has ordinal, if the data directory has none of its links.
func (r *archiver) findPassedHole(ctx context.Context, ordinal uint64) (_ periodfile.Span, isFound bool) {
	file, err := r.files.FindFile(ordinal)
	if isFound = err == nil && file.IsLoss(); isFound {
		err = r.visitRows(ctx, file.Span, func(next *row) (bool, error) {
			isFound = next.isLost()
			return isFound, nil
		})
	}
	return file.Span, isFound && err == nil
}

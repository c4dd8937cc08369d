package store

import (
	"context"
	"errors"
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// CopyAllLinks writes each link that has no file yet to Retention.Directory, also before the end of its period or its review.
// It replaces ArchivePeriods for an owner that has neither peers nor trusted time, and removes no local link.
// It omits a damaged link, and then returns an error.
func (s *Store) CopyAllLinks(ctx context.Context) error {
	if s.retention.Directory == "" {
		return nil
	}
	err := s.copyOwnLinks(ctx)
	s.retention.recordResult(ctx, err)
	for _, older := range s.listOlderStores() {
		err = errors.Join(err, older.CopyAllLinks(ctx))
	}
	return err
}

// copyOwnLinks is CopyAllLinks for the links above the base.
func (s *Store) copyOwnLinks(ctx context.Context) error {
	s.retention.fs.SetSyncContext(ctx)
	s.retention.fileMutex.Lock()
	defer s.retention.fileMutex.Unlock()
	writer, err := s.getWriter()
	if err != nil {
		return err
	}
	fetch := func(context.Context, []uint64) ([]evidence.Delivery, error) { return nil, errNotSupplied }
	copier := &archiver{store: s, writer: writer, files: writer.archive.periodFiles, fetch: fetch, skipsReview: true, skipsDamage: true}
	for isCopied := true; isCopied && err == nil; {
		isCopied, err = copier.copyNextFile(ctx, math.MaxInt64)
	}
	if err != nil && !errors.Is(err, errNotSupplied) || err == nil && s.retention.isListed.Load() {
		return err
	}
	// A new directory lacks the links below copiedCount, and copyNextFile stops at a damaged link.
	current := writer.archive.getProgress()
	err = copier.restoreMissingFiles(ctx, periodfile.Span{First: current.base.linkCount, End: current.linkCount})
	s.retention.isListed.Store(err == nil)
	return err
}

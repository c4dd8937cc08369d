package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// HasAllLinks reports whether the store is known to hold every delivered link, locally or in a period file. It makes no system call.
func (s *Store) HasAllLinks() bool {
	if older := s.older.Load(); older != nil && !older.HasAllLinks() {
		return false
	}
	hasAll, _ := readArchive(s, func(a *archive) (bool, error) { // A closed store has none.
		// A repair ends its damage before it requests a rebuild, and a rebuild lists damage before it ends.
		isRebuilding := a.checkTrust(0) != nil || s.damage.isIndexDamaged.Load()
		_, hasUnindexed := a.getRuns()
		return !isRebuilding && !hasUnindexed && !s.damage.hasHoles() && a.countUnfetched() == 0 &&
			(!a.hasRemovedLinks() || s.retention.hasAllFiles()), nil
	})
	return hasAll && s.getWriteError() == nil
}

// CanRepairLinks reports whether the store lacks links only for want of a peer's copy, if at all. It makes no system call.
func (s *Store) CanRepairLinks() bool {
	if older := s.older.Load(); older != nil && !older.CanRepairLinks() {
		return false
	}
	needsFiles, err := readArchive(s, func(a *archive) (bool, error) {
		return a.hasRemovedLinks() && !s.retention.hasAllFiles(), a.checkTrust(0)
	})
	return err == nil && s.getWriteError() == nil && !s.damage.isIndexDamaged.Load() &&
		(!needsFiles || errors.Is(s.retention.getFailure(), errNotSupplied) && !s.retention.hasUnprobedGap.Load())
}

func (a *archive) hasRemovedLinks() bool { return a.localStart.Load() > a.progress.base.linkCount }

// ScrubLinks reads local links with their certificates for about duration, each at most once, and lists the damaged ones for
// repair. The next call continues. It waits for the repair of known damage. Call it from one goroutine.
func (s *Store) ScrubLinks(duration time.Duration) {
	if older := s.older.Load(); older != nil {
		duration /= 2
		older.ScrubLinks(duration)
	}
	if s.damage.isIndexDamaged.Load() || s.damage.hasHoles() {
		return
	}
	_, _ = readArchive(s, func(a *archive) (_ struct{}, err error) { // Each read reports the damage that it meets.
		first, end := max(a.progress.base.linkCount, a.localStart.Load()), a.getLinkCount()
		if first >= end {
			return
		} else if s.damage.scrubOrdinal == 0 { // A node that restarts often must not read only its oldest links.
			s.damage.scrubOrdinal = first + rand.Uint64N(end-first)
		}
		cache, deadline := a.newReadCache(), time.Now().Add(duration)
		for range end - first {
			if s.damage.scrubOrdinal < first || s.damage.scrubOrdinal >= end {
				s.damage.scrubOrdinal = first
			}
			if row, err := a.readRow(s.damage.scrubOrdinal); err == nil {
				_, _ = a.readDelivery(row, cache)
			}
			if s.damage.scrubOrdinal++; time.Now().After(deadline) {
				break
			}
		}
		return
	})
}

// CheckLinks reads each link once, the local ones first, and lists the damaged ones. It reports false if ctx has ended or
// shouldContinue has returned false before that, and at a period file that the operator must still restore or give up.
// It omits the moved links after one that is unreadable without archive_dir, or until a migration has checked it.
func (s *Store) CheckLinks(ctx context.Context, shouldContinue func() bool) (isComplete bool) {
	for _, isMoved := range []bool{false, true} {
		for _, holder := range append(s.listOlderStores(), s) {
			span, _ := readArchive(holder, func(a *archive) (periodfile.Span, error) { // A closed store has none.
				if isMoved {
					return periodfile.Span{First: a.progress.base.linkCount, End: a.localStart.Load()}, nil
				}
				return periodfile.Span{First: max(a.progress.base.linkCount, a.localStart.Load()), End: a.getLinkCount()}, nil
			})
			for span.First < span.End {
				if ctx.Err() != nil || !shouldContinue() {
					return false
				}
				var err error
				if span.First, err = holder.readFirstLinks(span); err == nil {
					continue
				} else if errors.Is(err, errNoDirectory) || isMoved && errors.Is(err, errUnchecked) {
					break
				} else if isMoved && s.ClassifyRead(err) == ReadUnknown {
					return false
				}
				suspect := holder.findSuspectSpan(span.First)
				s.recheckLinks(ctx, holder, suspect)
				span.First = max(span.First+1, suspect.End)
			}
		}
	}
	return true
}

// readFirstLinks reads the links of span for some milliseconds, and returns the ordinal of the first one that it has not read intact.
func (s *Store) readFirstLinks(span periodfile.Span) (next uint64, err error) {
	const stepTime = 20 * time.Millisecond
	next = span.First
	_, err = readArchive(s, func(a *archive) (none struct{}, _ error) {
		cache, deadline := a.newReadCache(), time.Now().Add(stepTime)
		for ; next < span.End && (next == span.First || time.Now().Before(deadline)); next++ {
			if row, err := a.readRow(next); err != nil {
				return none, err
			} else if _, err := a.readDelivery(row, cache); err != nil && !errors.Is(err, errDeclaredLost) {
				return none, err
			}
		}
		return none, nil
	})
	return next, err
}

// scrubFiles finds and restores files that no read has asked for. A call lists all groups until it has found them
// complete, and from then on one. Every 60th reads one random file, and has the revisions checked.
func (r *archiver) scrubFiles(ctx context.Context) (err error) {
	const readInterval = 60
	state, current := &r.store.retention, r.writer.archive.getProgress()
	first, end := current.base.linkCount, current.copiedCount
	if first < end && state.isListed.Load() {
		if state.scrubOrdinal < first || state.scrubOrdinal >= end {
			state.scrubOrdinal = first
		}
		span := periodfile.Span{First: state.scrubOrdinal, End: min(end, r.files.ComputeGroupEnd(state.scrubOrdinal))}
		state.scrubOrdinal, err = r.files.FindMissing(span)
		state.isListed.Store(err == nil && state.scrubOrdinal == span.End)
	}
	if !state.isListed.Load() {
		if err = r.restoreMissingFiles(ctx, periodfile.Span{First: first, End: end}); err == nil {
			if state.getReadError() == nil {
				state.failure.Store(nil) // It may name a file that is now restored.
			}
			state.isListed.Store(true)
		}
	}
	if state.callCount++; state.callCount%readInterval == 0 {
		r.files.RecheckRosters()
	}
	if first < end && state.callCount%readInterval == 0 {
		r.writer.archive.hasCheckedRevisions.Store(false)
		_, checkError := r.ensureFile(ctx, first+rand.Uint64N(end-first))
		err = selectError(err, checkError)
	}
	return err
}

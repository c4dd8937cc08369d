package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// ensureFile makes each file that has ordinal intact, or fills the gap around it, and returns that span.
func (r *archiver) ensureFile(ctx context.Context, ordinal uint64) (periodfile.Span, error) {
	files, err := r.files.FindCandidates(ordinal)
	if err != nil {
		return periodfile.Span{First: ordinal, End: ordinal + 1}, err
	}
	var file periodfile.File
	var damage error
	for index := 0; index < len(files) && damage == nil; index++ {
		file, damage = files[index], r.checkFile(ctx, files[index])
	}
	if damage == nil || ctx.Err() != nil || errors.Is(damage, disk.ErrUnavailable) {
		return file.Span, damage
	}
	span := r.limitToCopied(file.Span)
	if r.writer.archive.isRemoved(span.First) {
		r.store.retention.isListed.Store(false)
	}
	if file.Name == "" {
		_, err = r.fillGap(ctx, span, nil)
		return span, err
	}
	if hasChanged, err := r.supersedeStaleFiles(ctx, file.Span); err != nil {
		return span, err
	} else if hasChanged {
		return r.ensureFile(ctx, ordinal)
	}
	return span, r.replaceDamagedFile(ctx, file, damage)
}

func (r *archiver) limitToCopied(span periodfile.Span) periodfile.Span {
	current := r.writer.archive.getProgress()
	return periodfile.Span{First: max(span.First, current.base.linkCount), End: min(span.End, current.copiedCount)}
}

// replaceDamagedFile writes those links of file again that no intact file has, as far as they are supplied.
// file serves its intact segments until it is replaced completely.
func (r *archiver) replaceDamagedFile(ctx context.Context, file periodfile.File, damage error) error {
	span := r.limitToCopied(file.Span)
	existing, failure := r.files.ListFilesInSpan(span)
	if failure != nil {
		return failure
	}
	r.probedCount = 0 // The size of the file bounds this search.
	for _, gap := range r.listUncoveredSpans(ctx, file, existing) {
		_, err := r.fillGap(ctx, gap, damage)
		failure = selectError(failure, err)
	}
	overlapping, err := r.files.ListOverlapping(span)
	if failure = selectError(failure, err); failure != nil || !slices.Contains(overlapping, file) || r.checkFile(ctx, file) == nil {
		return failure
	} else if span.First < r.writer.archive.getMigration().uncheckedEnd { // The file may be right, and the rows wrong.
		return nil
	}
	if file.GetRevision() > 0 && len(existing) > 1 { // A backup keeps the earlier revision, which has later release times.
		if err := r.requestCopyReview(span); err != nil {
			return err
		}
	}
	_, err = r.files.SupersedeFile(file)
	return err
}

// listUncoveredSpans returns the copied ordinals of file that no other intact file of existing, which is in ascending order, has.
func (r *archiver) listUncoveredSpans(ctx context.Context, file periodfile.File, existing []periodfile.File) (spans []periodfile.Span) {
	rest := r.limitToCopied(file.Span)
	for _, other := range existing {
		if other != file && other.OverlapsSpan(rest) && r.checkFile(ctx, other) == nil {
			spans, rest.First = append(spans, periodfile.Span{First: rest.First, End: other.First}), other.End
		}
	}
	return slices.DeleteFunc(append(spans, rest), func(span periodfile.Span) bool { return span.First >= span.End })
}

// mayHaveOnlyCopy reports whether file may have a copied link that matches its row, and that no other intact file has.
// A file of a discarded delivery order matches the rows up to the link count of the restored backup.
func (r *archiver) mayHaveOnlyCopy(ctx context.Context, file periodfile.File) bool {
	existing, err := r.files.ListFilesInSpan(file.Span)
	if err != nil {
		return true
	}
	uncovered, hasMatch, cache := r.listUncoveredSpans(ctx, file, existing), false, r.writer.archive.newReadCache()
	if len(uncovered) == 0 {
		return false
	}
	err = r.files.CheckFile(file, func(ordinal uint64, link evidence.Delivery) (err error) {
		if !hasMatch && slices.ContainsFunc(uncovered, func(span periodfile.Span) bool { return span.Contains(ordinal) }) {
			hasMatch, err = readOwnArchive(r, func(a *archive) (bool, error) {
				expected, err := a.readRow(ordinal)
				return err == nil && !errors.Is(a.checkCopy(expected, link, cache), errOtherLinks), err
			})
		}
		return cmp.Or(err, ctx.Err())
	})
	return hasMatch || err != nil
}

// requestCopyReview durably makes the review of the files of span due.
func (r *archiver) requestCopyReview(span periodfile.Span) error {
	return r.updateProgress(func(p *removalProgress) { includeOrdinals(&p.unreviewedCopies, span.First, span.End) })
}

func (r *archiver) recordRestoredFile(damage error) {
	r.restoredCount++
	r.store.retention.hasProbedAll.Store(false)
	if r.store.retention.resumeOrdinal > 0 {
		r.store.retention.hasUnprobedGap.Store(true)
	}
	r.store.damage.totalCount.Add(1)
	r.store.logger.Warn("wrote an archive file again", "cause", damage)
}

// supersedeStaleFiles moves aside each file with links of span that overlaps another, and has other links than the rows or
// only links of intact files of at least its revision. A crash or a backup to which files are only added leaves those.
// One that may have the only copy of a link stays, and is listed for restoreFiles. It reports whether it has moved any.
func (r *archiver) supersedeStaleFiles(ctx context.Context, span periodfile.Span) (hasChanged bool, err error) {
	files, err := r.files.ListOverlapping(r.limitToCopied(span))
	if err != nil || r.writer.archive.checkTrust(span.First) != nil {
		return false, err
	}
	slices.SortStableFunc(files, func(first, second periodfile.File) int { return cmp.Compare(second.GetRevision(), first.GetRevision()) })
	var intact, unverified, redundant []periodfile.File
	for _, file := range files {
		if slices.ContainsFunc(intact, file.IsDuplicate) {
			unverified = append(unverified, file)
		} else if isCoveredByRevisions(file, intact, file.GetRevision()+1) {
			redundant = append(redundant, file)
		} else if cause := r.checkFile(ctx, file); cause == nil {
			intact = append(intact, file)
		} else if !errors.Is(cause, errOtherLinks) {
			unverified = append(unverified, file)
		} else if copied := r.limitToCopied(file.Span); r.mayHaveOnlyCopy(ctx, file) {
			r.store.retention.addUnreadable(copied.First, cause)
		} else if isMoved, err := r.supersedeStaleFile(file, cause); err != nil {
			return hasChanged, err
		} else {
			hasChanged = hasChanged || isMoved
		}
	}
	for _, file := range unverified {
		if isCoveredByRevisions(file, intact, file.GetRevision()) { // It may be unreadable, and the only one of them that had a review.
			if err := r.requestCopyReview(r.limitToCopied(file.Span)); err != nil {
				return hasChanged, err
			}
			redundant = append(redundant, file)
		}
	}
	hasMoved, err := r.supersedeRedundantFiles(ctx, redundant, intact)
	return hasChanged || hasMoved, err
}

func (r *archiver) supersedeStaleFile(file periodfile.File, cause error) (isMoved bool, err error) {
	if isMoved, err = r.files.SupersedeFile(file); isMoved {
		r.store.retention.isListed.Store(false)
	}
	if isMoved && err == nil {
		r.store.logger.Warn("moved a stale archive file to superseded/", "cause", cause)
	}
	return isMoved, err
}

// isCoveredByRevisions reports whether each link of file is in one of others that lies within file, and has at least minRevision.
func isCoveredByRevisions(file periodfile.File, others []periodfile.File, minRevision uint64) bool {
	for ordinal := file.First; ordinal < file.End; {
		index := slices.IndexFunc(others, func(other periodfile.File) bool {
			return other.Contains(ordinal) && file.ContainsSpan(other.Span) && other.GetRevision() >= minRevision
		})
		if index < 0 {
			return false
		}
		ordinal = others[index].End
	}
	return true
}

// restoreFiles checks or restores the files that reads have found unreadable. One that fails does not keep it from the others.
func (r *archiver) restoreFiles(ctx context.Context) (failure error) {
	state, attempted := &r.store.retention, []periodfile.Span{}
	for _, ordinal := range state.listUnreadable() {
		if ctx.Err() != nil || slices.ContainsFunc(attempted, func(span periodfile.Span) bool { return span.Contains(ordinal) }) {
			continue
		}
		// restoreMissingFiles has a pass over the gaps in progress.
		if gap, err := r.files.FindFile(ordinal); err != nil {
			return err
		} else if gap.Name == "" && !state.isListed.Load() {
			state.postponeUnreadable(ordinal, gap.Span)
			continue
		}
		span, err := r.ensureFile(ctx, ordinal)
		if attempted = append(attempted, span); err != nil {
			failure = selectError(failure, err)
			state.postponeUnreadable(ordinal, span)
		} else {
			state.removeUnreadable(span)
			r.restoredCount++ // The operator may have put it back.
		}
	}
	if r.restoredCount > 0 {
		r.writer.archive.reindexRestoredLinks()
	}
	return selectError(failure, ctx.Err())
}

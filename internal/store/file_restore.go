package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
	if damage == nil || ctx.Err() != nil {
		return file.Span, damage
	}
	span := r.limitToCopied(file.Span)
	if r.writer.archive.isRemoved(span.First) {
		r.store.retention.isListed.Store(false)
	}
	if file.Name == "" {
		_, err = r.fillGap(ctx, span, nil, nil)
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
	intact := slices.DeleteFunc(slices.Clone(existing), func(other periodfile.File) bool {
		return other == file || r.checkFile(ctx, other) != nil
	})
	r.probedCount = 0 // The size of the file bounds this search.
	first := span.First
	for _, next := range append(intact, periodfile.File{Span: periodfile.Span{First: span.End}}) {
		_, err := r.fillGap(ctx, periodfile.Span{First: first, End: next.First}, damage, existing)
		first, failure = max(first, next.End), selectError(failure, err)
	}
	overlapping, err := r.files.ListOverlapping(span)
	if failure = selectError(failure, err); failure != nil || !slices.Contains(overlapping, file) || r.checkFile(ctx, file) == nil {
		return failure
	}
	if file.GetRevision() > 0 && len(intact) > 0 { // A backup keeps the earlier revision, which has later release times.
		if err := r.requestCopyReview(span); err != nil {
			return err
		}
	}
	return r.files.SupersedeFile(file)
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
// It reports whether it has moved any.
func (r *archiver) supersedeStaleFiles(ctx context.Context, span periodfile.Span) (hasChanged bool, err error) {
	files, err := r.files.ListOverlapping(r.limitToCopied(span))
	if err != nil {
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
		} else if errors.Is(cause, errOtherLinks) {
			r.store.retention.isListed.Store(false)
			if err := r.files.SupersedeFile(file); err != nil {
				return hasChanged, err
			}
			r.store.logger.Warn("moved a stale archive file to superseded/", "cause", cause)
			hasChanged = true
		} else {
			unverified = append(unverified, file)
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

package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// ensureFile makes the file that has ordinal intact, or fills the gap around it, and returns that span.
func (r *archiver) ensureFile(ctx context.Context, ordinal uint64) (periodfile.Span, error) {
	file, err := r.files.FindFile(ordinal)
	if err != nil {
		return periodfile.Span{First: ordinal, End: ordinal + 1}, err
	}
	damage := r.checkFile(ctx, file)
	if damage == nil || ctx.Err() != nil {
		return file.Span, damage
	}
	span := r.limitToCopied(file.Span)
	if r.writer.archive.isRemoved(span.First) {
		r.store.retention.isListed.Store(false)
	}
	if file.Name == "" {
		_, err = r.fillGap(ctx, span)
		return span, err
	}
	if hasChanged, err := r.supersedeStaleFiles(ctx, file.Span); err != nil {
		return span, err
	} else if hasChanged {
		return r.ensureFile(ctx, ordinal)
	}
	return span, r.replaceDamagedFile(ctx, span, damage)
}

func (r *archiver) limitToCopied(span periodfile.Span) periodfile.Span {
	current := r.writer.archive.getProgress()
	return periodfile.Span{First: max(span.First, current.base.linkCount), End: min(span.End, current.copiedCount)}
}

// replaceDamagedFile writes span again. It keeps the intact files that overlap span, since they may have the only copy of other links.
func (r *archiver) replaceDamagedFile(ctx context.Context, span periodfile.Span, damage error) error {
	overlapping, err := r.files.ListOverlapping(span)
	intact := slices.DeleteFunc(overlapping, func(other periodfile.File) bool { return r.checkFile(ctx, other) != nil })
	for err == nil && span.First < span.End {
		var plan *periodfile.Plan
		var source *linkSource
		if plan, source, err = r.planFile(ctx, span); err == nil {
			plan.Retained, span.First = intact, plan.End
			err = r.writePlan(ctx, plan, source)
		}
	}
	if err != nil {
		return fmt.Errorf("%w; restore it: %w", damage, err)
	}
	r.recordRestoredFile(damage)
	return nil
}

func (r *archiver) recordRestoredFile(damage error) {
	r.hasRestoredFile = true
	r.store.retention.hasProbedAll.Store(false)
	r.store.damage.totalCount.Add(1)
	r.store.logger.Warn("wrote an archive file again", "cause", damage)
}

// supersedeStaleFiles moves aside each file with links of span that overlaps another, and has other links than the rows.
// A backup to which files are only added keeps those that a restore has superseded. It reports whether it has moved any.
func (r *archiver) supersedeStaleFiles(ctx context.Context, span periodfile.Span) (hasChanged bool, err error) {
	files, err := r.files.ListOverlapping(r.limitToCopied(span))
	for _, file := range files {
		if cause := r.checkFile(ctx, file); errors.Is(cause, errOtherLinks) {
			r.store.retention.isListed.Store(false)
			if err := r.files.SupersedeFile(file); err != nil {
				return hasChanged, err
			}
			r.store.logger.Warn("moved a stale archive file to superseded/", "cause", cause)
			hasChanged = true
		}
	}
	return hasChanged, err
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
			r.hasRestoredFile = true // The operator may have put it back.
		}
	}
	if r.hasRestoredFile {
		r.writer.archive.reindexRestoredLinks()
	}
	return selectError(failure, ctx.Err())
}

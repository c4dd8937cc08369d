package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// maxAttemptCount bounds, in one call of ArchivePeriods, both the periods that are probed and the unreadable files that are
// tried again. Each can wait for fetches that time out, and delays the copies and removals. The next call continues.
const maxAttemptCount = 16

// selectError returns the first of errs that is not due to the peers, or else the first that is not nil.
func selectError(errs ...error) error {
	for _, err := range errs {
		if err != nil && !errors.Is(err, errNotSupplied) {
			return err
		}
	}
	return cmp.Or(errs...)
}

// restoreMissingFiles continues the pass over span that fills each gap between its files, as far as the peers have the links.
func (r *archiver) restoreMissingFiles(ctx context.Context, span periodfile.Span) error {
	state := &r.store.retention
	if span.First = max(span.First, state.resumeOrdinal); state.resumeOrdinal == 0 {
		state.passError = nil
	}
	for span.First < span.End && ctx.Err() == nil {
		if r.probedCount >= maxAttemptCount {
			state.resumeOrdinal = span.First
			state.hasUnprobedGap.Store(!state.hasProbedAll.Load())
			return state.passError
		}
		group := periodfile.Span{First: span.First, End: min(span.End, r.files.ComputeGroupEnd(span.First))}
		gap, err := r.findGap(ctx, group)
		if err != nil {
			return err
		}
		span.First, err = r.fillGap(ctx, gap, nil, nil)
		state.passError = selectError(state.passError, err)
	}
	state.resumeOrdinal = 0
	state.hasUnprobedGap.Store(false)
	state.hasProbedAll.Store(ctx.Err() == nil && state.passError != nil)
	return cmp.Or(state.passError, ctx.Err())
}

// findGap returns the first ordinals of span, which lies in one group, that no file has, or else the empty span at its end.
func (r *archiver) findGap(ctx context.Context, span periodfile.Span) (periodfile.Span, error) {
	if _, err := r.supersedeStaleFiles(ctx, span); err != nil {
		return span, err
	}
	missing, err := r.files.FindMissing(span)
	if span.First = missing; err != nil || missing == span.End {
		return span, err
	}
	gap, err := r.files.FindFile(missing)
	return periodfile.Span{First: missing, End: min(gap.End, span.End)}, err
}

// fillGap writes the files of gap around the links that no peer supplies. It returns the ordinal at which it has
// stopped, which is gap.End unless r.probedCount has reached maxAttemptCount. If the gap is
// in a damaged file, damage describes that, and retained is as in periodfile.Plan.
func (r *archiver) fillGap(ctx context.Context, gap periodfile.Span, damage error, retained []periodfile.File) (end uint64, failure error) {
	for gap.First < gap.End && (failure == nil || r.probedCount < maxAttemptCount) {
		plan, source, err := r.planFile(ctx, gap)
		if plan.First < plan.End && (err == nil || errors.Is(err, errNotSupplied)) {
			plan.Retained = retained
			if writeError := r.writePlan(ctx, plan, source); writeError != nil {
				err = writeError
			} else {
				r.recordRestoredFile(cmp.Or(damage, r.describeGap(plan.First)))
				gap.First = plan.End
			}
		}
		if err == nil {
			continue
		}
		failure = selectError(failure, fmt.Errorf("%w; restore it: %w", cmp.Or(damage, r.describeGap(gap.First)), err))
		if !errors.Is(err, errNotSupplied) {
			return gap.End, failure
		}
		remaining := periodfile.Span{First: gap.First + 1, End: gap.End}
		if gap.First, err = r.findSuppliedLink(ctx, remaining, r.listHintedOrdinals(err)); err != nil {
			return gap.End, err
		}
	}
	return gap.First, failure
}

func (r *archiver) describeGap(first uint64) error {
	return errors.New(r.files.DescribeFile(periodfile.File{Span: periodfile.Span{First: first}}) + ": the file is missing")
}

// findSuppliedLink returns the ordinal of span, which follows a link that no peer supplies, from which they supply links again.
// Without one it returns the end of what it has probed. A peer loses whole files, but those have other bounds than this
// node's, so it probes hintedOrdinals, a random link and the last one of each period, and bisects below the first that it gets.
func (r *archiver) findSuppliedLink(ctx context.Context, span periodfile.Span, hintedOrdinals []uint64) (uint64, error) {
	for r.probedCount++; span.First < span.End; r.probedCount++ {
		end, err := r.findPeriodEnd(ctx, span)
		if err != nil {
			return span.End, err
		}
		probes := append([]uint64{span.First + rand.Uint64N(end-span.First), end - 1}, hintedOrdinals...)
		slices.Sort(probes)
		for _, probed := range slices.Compact(probes) {
			if span.First <= probed && probed < end && r.isSupplied(ctx, probed) {
				return r.bisectSupplied(ctx, periodfile.Span{First: span.First, End: probed}), ctx.Err()
			}
		}
		if span.First = end; r.probedCount >= maxAttemptCount {
			break
		}
	}
	return span.First, ctx.Err()
}

// bisectSupplied returns a supplied ordinal from span.First to span.End whose predecessor is not supplied. span.End is supplied.
func (r *archiver) bisectSupplied(ctx context.Context, span periodfile.Span) uint64 {
	for span.First < span.End {
		if middle := span.First + (span.End-span.First)/2; r.isSupplied(ctx, middle) {
			span.End = middle
		} else {
			span.First = middle + 1
		}
	}
	return span.End
}

// isSupplied reports whether this node or a peer has the link at ordinal.
func (r *archiver) isSupplied(ctx context.Context, ordinal uint64) bool {
	found, err := readOwnArchive(r, func(a *archive) (*row, error) { return a.readRow(ordinal) })
	if err == nil {
		_, err = r.newLinkSource().readLink(ctx, found)
	}
	return err == nil
}

// findPeriodEnd returns the first ordinal of span that is in a later period than its start, or else span.End.
func (r *archiver) findPeriodEnd(ctx context.Context, span periodfile.Span) (uint64, error) {
	end, periodEnd := span.First, evidence.Time(0)
	err := r.visitRows(ctx, span, func(next *row) (bool, error) {
		switch {
		case next.isLost():
		case periodEnd == 0:
			periodEnd = r.store.retention.computePeriodEnd(next.interval.Latest)
		case next.interval.Latest >= periodEnd:
			return false, nil
		}
		end++
		return true, nil
	})
	return end, err
}

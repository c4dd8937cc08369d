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
	rest, isResumed := periodfile.Span{First: max(span.First, state.resumeOrdinal), End: span.End}, state.resumeOrdinal > 0
	if !isResumed {
		state.passError = nil
	}
	for rest.First < rest.End && ctx.Err() == nil && r.probedCount < maxAttemptCount {
		gap, err := r.findGap(ctx, rest)
		if err != nil {
			return err
		}
		rest.First, err = r.fillGap(ctx, gap, nil)
		state.passError = selectError(state.passError, err)
	}
	isPaused, hasProbedAll := rest.First < rest.End && ctx.Err() == nil, state.hasProbedAll.Load()
	if state.resumeOrdinal = rest.First; !isPaused {
		state.resumeOrdinal, hasProbedAll = 0, ctx.Err() == nil && state.passError != nil
	}
	// A pass of several calls can take hours, so its result may be outdated.
	if hasProbedAll && (isPaused || isResumed) && r.recheckGaps(ctx, span) {
		state.resumeOrdinal, isPaused, hasProbedAll = 0, true, false
	}
	state.hasProbedAll.Store(hasProbedAll)
	state.hasUnprobedGap.Store(isPaused && !hasProbedAll)
	return cmp.Or(state.passError, ctx.Err())
}

// recheckGaps probes the next maxAttemptCount gaps of span for the links of a member that has returned, and reports whether
// it has restored any. A peer that only answers a probe thus changes nothing.
func (r *archiver) recheckGaps(ctx context.Context, span periodfile.Span) (hasRestored bool) {
	state := &r.store.retention
	state.recheckOrdinal = max(state.recheckOrdinal, span.First)
	defer func() {
		if state.recheckOrdinal >= span.End { // span may have grown by the next call.
			state.recheckOrdinal = 0
		}
	}()
	for gapCount := 0; gapCount < maxAttemptCount && state.recheckOrdinal < span.End && ctx.Err() == nil; {
		gap, err := r.findGap(ctx, periodfile.Span{First: state.recheckOrdinal, End: span.End})
		if err != nil {
			return false // The pass reports it.
		} else if state.recheckOrdinal = gap.End; gap.First == gap.End {
			continue
		}
		gapCount++
		// What a member has of a gap includes its first or last link, or else that member names its start.
		if err := r.probeLink(ctx, gap.First); err != nil {
			unsupplied := periodfile.Span{First: gap.First + 1, End: gap.End}
			gap.First = r.probeOrdinals(ctx, unsupplied, append(r.listHintedOrdinals(err), gap.End-1))
		}
		if gap.First < gap.End {
			restoredCount := r.restoredCount
			_, err := r.fillGap(ctx, gap, nil)
			state.passError = selectError(state.passError, err)
			return r.restoredCount > restoredCount
		}
	}
	return false
}

// findGap returns the first ordinals of span in the group of its start that no file has, or else the empty span after those.
func (r *archiver) findGap(ctx context.Context, span periodfile.Span) (periodfile.Span, error) {
	span.End = min(span.End, r.files.ComputeGroupEnd(span.First))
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
// in a damaged file, damage describes that.
func (r *archiver) fillGap(ctx context.Context, gap periodfile.Span, damage error) (end uint64, failure error) {
	for gap.First < gap.End && (failure == nil || r.probedCount < maxAttemptCount) {
		plan, source, err := r.planFile(ctx, gap)
		if plan.First < plan.End && (err == nil || errors.Is(err, errNotSupplied)) {
			plan.RetainsAll = true // An operator can put a file back at any time, and it may have the only copy of its other links.
			switch writeError := r.writePlan(ctx, plan, source); {
			case r.skipsDamage && errors.Is(writeError, errNotSupplied) && plan.End-plan.First > 1:
				// A damaged link after the plan has the certificate of one in it. The first half may not need that link.
				gap.First, err = r.fillGap(ctx, periodfile.Span{First: plan.First, End: plan.First + (plan.End-plan.First)/2}, damage)
				failure = selectError(failure, err)
				continue
			case writeError != nil:
				err = writeError
			default:
				r.recordRestoredFile(cmp.Or(damage, r.describeGap(plan.Span)))
				gap.First = plan.End
			}
		}
		if err == nil {
			continue
		}
		failure = selectError(failure, fmt.Errorf("%w; restore it: %w", cmp.Or(damage, r.describeGap(gap)), err))
		if !errors.Is(err, errNotSupplied) {
			return gap.End, failure
		}
		if gap.First, err = r.findSuppliedLink(ctx, gap, r.listHintedOrdinals(err)); err != nil {
			return gap.End, err
		}
	}
	return gap.First, failure
}

func (r *archiver) describeGap(gap periodfile.Span) error {
	return errors.New(r.files.DescribeFile(periodfile.File{Span: gap}) + ": the file is missing")
}

// findSuppliedLink returns the ordinal of span, whose first link no peer supplies, from which they supply links again.
// Without one it returns the end of what it has probed. A peer loses whole files, but those have other bounds than this
// node's, so it probes hintedOrdinals, a random link and the last one of each period, and bisects below the first that it gets.
func (r *archiver) findSuppliedLink(ctx context.Context, span periodfile.Span, hintedOrdinals []uint64) (uint64, error) {
	lostOrdinal := span.First
	span.First++
	for r.probedCount++; span.First < span.End; r.probedCount++ {
		end, err := r.findPeriodEnd(ctx, span)
		if err != nil {
			return span.End, err
		}
		probes := append([]uint64{span.First + rand.Uint64N(end-span.First), end - 1}, hintedOrdinals...)
		if span.First == lostOrdinal+1 { // A link is also unsupplied if only a later one of its sender, with their certificate, is lost.
			probes = append(probes, r.findOtherSender(ctx, periodfile.Span{First: lostOrdinal, End: end}))
		}
		if supplied := r.probeOrdinals(ctx, periodfile.Span{First: span.First, End: end}, probes); supplied < end {
			return supplied, ctx.Err()
		}
		if span.First = end; r.probedCount >= maxAttemptCount {
			break
		}
	}
	return span.First, ctx.Err()
}

// findOtherSender returns the first ordinal of span that has another sender than its start, or else span.End.
func (r *archiver) findOtherSender(ctx context.Context, span periodfile.Span) uint64 {
	ordinal, firstSender := span.First, 0
	_ = r.visitRows(ctx, span, func(next *row) (bool, error) { // findPeriodEnd has read the same rows.
		if next.ordinal == span.First {
			firstSender = next.sender
		} else if next.sender != firstSender {
			return false, nil
		}
		ordinal++
		return true, nil
	})
	return ordinal
}

// probeOrdinals bisects span below the lowest of probes that it contains and that is supplied. Without one it returns span.End.
func (r *archiver) probeOrdinals(ctx context.Context, span periodfile.Span, probes []uint64) uint64 {
	slices.Sort(probes)
	for _, probed := range slices.Compact(probes) {
		if span.Contains(probed) && r.probeLink(ctx, probed) == nil {
			return r.bisectSupplied(ctx, periodfile.Span{First: span.First, End: probed})
		}
	}
	return span.End
}

// bisectSupplied returns a supplied ordinal from span.First to span.End whose predecessor is not supplied. span.End is supplied.
func (r *archiver) bisectSupplied(ctx context.Context, span periodfile.Span) uint64 {
	for span.First < span.End {
		if middle := span.First + (span.End-span.First)/2; r.probeLink(ctx, middle) == nil {
			span.End = middle
		} else {
			span.First = middle + 1
		}
	}
	return span.End
}

// probeLink returns an error unless this node or a peer has the link at ordinal.
func (r *archiver) probeLink(ctx context.Context, ordinal uint64) error {
	found, err := readOwnArchive(r, func(a *archive) (*row, error) { return a.readRow(ordinal) })
	if err == nil {
		_, err = r.newLinkSource().readLink(ctx, found)
	}
	return err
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

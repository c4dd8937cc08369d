package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

var errOtherLinks = periodfile.MarkInvalid(errors.New("the file has other links than the data directory, or another delivery order"))

var errIsHead = errors.New("the link has no successor in the store")

// archiver is one call of ArchivePeriods.
type archiver struct {
	store  *Store
	writer *writer
	files  *periodfile.Directory
	fetch  FetchFunc
	// isDetached is true if the store has no writer. writer then only holds the last checkpoint, which no other goroutine uses.
	isDetached bool
	// skipsReview is true if no review of release times will follow, so no copy waits for one.
	skipsReview bool
	// skipsDamage is true if no repair will follow, so a damaged link counts as one that no peer supplies.
	skipsDamage bool
	// copyCertificates is not nil in reviewCopy. It has the certificate of each reviewed link, by the digest of its ready entry.
	copyCertificates map[evidence.Digest]*evidence.Certificate
	// probedCount is the number of periods in which findSuppliedLink has searched.
	probedCount int
	// restoredCount is the number of files that were unreadable and are now intact.
	restoredCount int
	// hasTakenLink is true once a linkSource has used a peer's link, whose review may not be final.
	hasTakenLink bool
}

// readOwnArchive is readArchive that fails if a recovery has replaced the archive, whose order may then differ.
func readOwnArchive[T any](r *archiver, read func(*archive) (T, error)) (T, error) {
	if r.isDetached {
		return read(r.writer.archive)
	}
	return readArchive(r.store, func(a *archive) (result T, err error) {
		if a != r.writer.archive {
			return result, errors.New("the store has recovered meanwhile")
		}
		return read(a)
	})
}

// visitRows calls visit with the rows of span, until it returns false.
func (r *archiver) visitRows(ctx context.Context, span periodfile.Span, visit func(*row) (bool, error)) error {
	for first, rowCount := span.First, uint64(r.store.tuning.roundLinkCount); first < span.End && ctx.Err() == nil; {
		end := min(span.End, first+rowCount)
		rows, err := readOwnArchive(r, func(a *archive) ([]row, error) { return a.readRows(first, end) })
		if r.isDetached && err != nil && rowCount > 1 { // No rebuild can run, and visit may not need the damaged row.
			rowCount = 1
			continue
		}
		for index := 0; index < len(rows) && err == nil; index++ {
			var shouldContinue bool
			if shouldContinue, err = visit(&rows[index]); !shouldContinue {
				return err
			}
		}
		if first = end; err != nil {
			return err
		}
	}
	return ctx.Err()
}

// copyNextFile copies the next links if their period has ended by now, and reports whether it did.
func (r *archiver) copyNextFile(ctx context.Context, now evidence.Time) (bool, error) {
	current := r.writer.archive.getProgress()
	first := max(current.copiedCount, current.base.linkCount)
	if err := r.files.Create(); err != nil {
		return false, fmt.Errorf("create archive directory %s: %w", r.files.GetPath(), err)
	}
	if first == current.linkCount {
		return false, nil
	}
	firstRow, err := readOwnArchive(r, func(a *archive) (*row, error) { return a.readRow(first) })
	if err != nil || firstRow.isLost() && !r.store.isDeclaredLost(firstRow) && !r.mayPassHoles() {
		return false, err
	}
	periodEnd := r.store.retention.computePeriodEnd(firstRow.interval.Latest)
	if !firstRow.isLost() && min(now, r.findUnreviewedTime(ctx, first, current.unreviewed)) < periodEnd &&
		!r.hasOutdatedFutureStamp(firstRow, current.linkCount, now) {
		return false, nil
	}
	// A crash or a restore can leave a file that the manifest does not count.
	files, err := r.files.ListFilesInSpan(periodfile.Span{First: first, End: first + 1})
	if err != nil {
		return false, err
	}
	var file periodfile.File
	if index := slices.IndexFunc(files, func(other periodfile.File) bool { return other.First == first }); index >= 0 {
		file, files = files[index], files[:index]
	}
	end, isReviewed := file.End, false
	if err = periodfile.ErrMissing; file.Name != "" {
		if err = r.checkFile(ctx, file); err == nil {
			err = r.files.VerifyFile(ctx, file)
		}
	}
	if errors.Is(err, disk.ErrUnavailable) { // A write-once bucket would keep a needless second copy.
		return false, err
	} else if err != nil || end > current.linkCount {
		r.hasTakenLink = false
		// files start below first, and may have the only copy of those links.
		if end, err = r.writeFile(ctx, periodfile.Span{First: first, End: current.linkCount}, files); err != nil {
			return false, err
		}
		// A derived row can locate a record that a review has replaced.
		isReviewed = !r.hasTakenLink && len(r.store.damage.getDerivedRows()) == 0 &&
			current.unreviewed.First >= min(end, current.unreviewed.End)
	}
	err = r.updateProgress(func(p *removalProgress) {
		if p.copiedCount = end; !isReviewed {
			includeOrdinals(&p.unreviewedCopies, first, end)
		}
	})
	if err == nil {
		_, err = r.supersedeStaleFiles(ctx, periodfile.Span{First: first, End: end})
	}
	return true, err
}

// checkFile reads file from its disk, and compares it with the rows and the local links.
func (r *archiver) checkFile(ctx context.Context, file periodfile.File) error {
	if file.Name != "" && file.End > r.writer.archive.getLinkCount() {
		return fmt.Errorf("%s: %w", r.files.DescribeFile(file), errOtherLinks)
	} else if file.IsLoss() {
		return r.visitRows(ctx, file.Span, func(next *row) (bool, error) {
			if !r.store.isDeclaredLost(next) {
				return false, fmt.Errorf("%s: %w", r.files.DescribeFile(file), errOtherLinks)
			}
			return true, nil
		})
	}
	var rows []row
	cache := r.writer.archive.newReadCache()
	return r.files.CheckFile(file, func(ordinal uint64, delivery evidence.Delivery) (err error) {
		if len(rows) == 0 {
			end := min(file.End, ordinal+uint64(r.store.tuning.roundLinkCount))
			if rows, err = readOwnArchive(r, func(a *archive) ([]row, error) { return a.readRows(ordinal, end) }); err != nil {
				return err
			}
		}
		_, err = readOwnArchive(r, func(a *archive) (struct{}, error) { return struct{}{}, a.checkCopy(&rows[0], delivery, cache) })
		rows = rows[1:]
		return cmp.Or(err, ctx.Err())
	})
}

// checkCopy returns an error unless copied is the link of expected. It compares the digests while the local link is readable.
func (a *archive) checkCopy(expected *row, copied evidence.Delivery, cache *readCache) error {
	if !a.matchesRow(copied, expected) {
		return errOtherLinks
	} else if a.isRemoved(expected.ordinal) {
		return nil
	}
	local, err := a.readDelivery(expected, cache)
	switch {
	case err != nil && expected.isLost():
		return err
	case err == nil && local.Ready.Digest != copied.Ready.Digest:
		return errOtherLinks
	}
	return nil
}

// writeFile writes one file from the start of span, and returns its end: that of span, of the period, of the group or of a size limit.
// retained is as in periodfile.Plan.
func (r *archiver) writeFile(ctx context.Context, span periodfile.Span, retained []periodfile.File) (end uint64, err error) {
	plan, source, err := r.planFile(ctx, span)
	if err != nil {
		return 0, err
	}
	plan.Retained = retained
	return plan.End, r.writePlan(ctx, plan, source)
}

// planFile reads the links of the file that writeFile writes. With an error, the plan has those before the failure.
// The period and the size end a file only between runs, since the loss of a certificate's file takes the whole run with it.
func (r *archiver) planFile(ctx context.Context, span periodfile.Span) (*periodfile.Plan, *linkSource, error) {
	span.End = min(span.End, r.files.ComputeGroupEnd(span.First))
	revisions := r.writer.archive.getProgress().revisions
	plan := &periodfile.Plan{
		Span: periodfile.Span{First: span.First, End: span.First}, Ranges: make([]evidence.SequenceRange, r.store.roster.GetMemberCount()),
		MinRevision: revisions.computeMinRevision(span.First),
	}
	source, size, counted, periodEnd := r.newLinkSource(), 0, map[evidence.Digest]bool{}, evidence.Time(math.MaxInt64)
	runs := newOpenRuns(source)
	err := r.visitRows(ctx, span, func(row *row) (bool, error) {
		isAbandoned, err := readOwnArchive(r, func(a *archive) (bool, error) { return a.isAbandoned(row), nil })
		isAbandoned = isAbandoned || row.isLost() && r.mayPassHoles()
		if isAbandoned && (plan.IsLoss || row.ordinal == span.First) {
			plan.IsLoss, plan.End = true, row.ordinal+1
			return true, nil
		} else if isAbandoned || plan.IsLoss || err != nil {
			return false, err
		}
		// An unreadable link must not keep the previous period from being copied.
		isBetweenRuns := len(runs.endHeights) == 0
		if isBetweenRuns && r.copyCertificates == nil && !row.isLost() && row.interval.Latest >= periodEnd {
			return false, nil
		}
		delivery, err := source.readLink(ctx, row)
		switch isFitting := err == nil && runs.addLink(ctx, delivery); {
		case err != nil:
			return false, err
		case row.ordinal == span.First:
			plan.StartTime, periodEnd = delivery.Stamp.Latest, r.store.retention.computePeriodEnd(delivery.Stamp.Latest)
		case r.copyCertificates != nil && isFitting: // A revision keeps the bounds of its file, whatever the settings are now.
		case isBetweenRuns && (delivery.Stamp.Latest >= periodEnd || size >= r.store.tuning.periodFileSize) || !isFitting:
			return false, nil
		}
		plan.End, size = row.ordinal+1, size+computeDeliverySize(delivery, counted)
		if batch := delivery.GetBatch(); batch != nil {
			plan.Ranges[row.sender].Include(batch.FirstSequence)
			plan.Ranges[row.sender].Include(batch.GetLastSequence())
		}
		return true, nil
	})
	return plan, source, err
}

func (r *archiver) writePlan(ctx context.Context, plan *periodfile.Plan, source *linkSource) error {
	return r.files.WriteFile(
		ctx,
		plan,
		func(write func(evidence.Delivery) error) error { return r.writeLinks(ctx, plan.Span, source, write) },
	)
}

// writeLinks passes the links of span to write, and then each sender's further ones up to a certificate.
// planned has read span before, and what it has fetched is not fetched again.
func (r *archiver) writeLinks(ctx context.Context, span periodfile.Span, planned *linkSource, write func(evidence.Delivery) error) error {
	source, tips := r.newLinkSource(), make([]evidence.Delivery, r.store.roster.GetMemberCount())
	source.taken = planned.taken
	writeLink := func(row *row) (_ bool, err error) {
		if tips[row.sender], err = source.readLink(ctx, row); err == nil {
			err = write(tips[row.sender])
		}
		return err == nil, err
	}
	err := r.visitRows(ctx, span, writeLink)
	for sender := range tips {
		for err == nil && tips[sender].Link != nil && tips[sender].Certificate == nil {
			var next *row
			next, err = readOwnArchive(r, func(a *archive) (*row, error) {
				if height := tips[sender].Ready.Height; height < a.getHead(sender).Height {
					return a.findRowByHeight(sender, height+1)
				}
				return nil, errIsHead
			})
			if errors.Is(err, errIsHead) {
				tips[sender], err = evidence.Delivery{}, r.writeParentLinks(tips[sender].Ready, write)
			} else if err == nil {
				_, err = writeLink(next)
			}
		}
	}
	return err
}

// writeParentLinks passes to write the links that certify head, the last one of its sender in an older store.
func (r *archiver) writeParentLinks(head *evidence.Ready, write func(evidence.Delivery) error) error {
	links, err := r.store.readParentLinks(head.Sender, head.Height)
	for index := 0; index < len(links) && err == nil; index++ {
		err = write(links[index])
	}
	return err
}

// removeNextCut removes the links before the first cut if they are old enough, and reports whether it did.
// Their files may have been written long ago, so it reads each of them again first.
func (r *archiver) removeNextCut(ctx context.Context, now evidence.Time) (bool, error) {
	current, age := r.writer.archive.getProgress(), r.store.retention.LocalDuration
	if age == 0 || len(current.cuts) == 0 || current.cuts[0].linkCount > current.copiedCount || now < current.cuts[0].timeFloor.Add(age) {
		return false, r.deleteRemovedSegments(ctx)
	}
	for ordinal := max(current.removed.linkCount, current.base.linkCount); ordinal < current.cuts[0].linkCount; {
		span, isHole := r.findPassedHole(ctx, ordinal)
		if !isHole {
			var err error
			if span, err = r.ensureFile(ctx, ordinal); err != nil {
				return false, err
			}
		}
		ordinal = span.End
	}
	if err := r.updateProgress(func(p *removalProgress) { p.removed, p.cuts = p.cuts[0], p.cuts[1:] }); err != nil {
		return false, err
	}
	return true, r.deleteRemovedSegments(ctx)
}

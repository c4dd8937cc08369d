package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

var errUnreadableCopy = errors.New("a link of the archive file is unreadable")

// reviewNextCopy is ReviewReleases for the first period file that was written without a review. It replaces the
// file if it is outdated. The local records of the same links have their own review.
func (r *archiver) reviewNextCopy(ctx context.Context, improve ImproveFunc) (hasAdvanced bool, err error) {
	a := r.writer.archive
	failure := r.store.retention.getFailure()
	lacksFile := errors.Is(failure, errNotSupplied)
	if r.files == nil || failure != nil && !lacksFile || a.checkTrust(0) != nil {
		return false, nil
	} else if err := r.checkRevisions(); err != nil {
		return false, err
	}
	pending := a.getProgress().unreviewedCopies
	if pending.First >= pending.End {
		r.store.retention.rewriteFailure.Store(nil)
		return false, nil
	}
	file, err := r.files.FindFile(pending.First)
	if err != nil {
		return false, err
	}
	isOutdated, err := r.reviewCopy(ctx, file, improve)
	if err == nil && isOutdated {
		r.store.retention.fileMutex.Lock()
		err = r.replaceCopy(ctx, file)
		r.store.retention.fileMutex.Unlock()
		// The shorter files of new periods may still fit, so that ArchivePeriods reports nothing.
		if isUnwritable(err) && r.store.retention.rewriteFailure.Swap(new(err)) == nil {
			r.store.logger.Warn("cannot write an archive file again with earlier release times: the node tries again", "error", err)
		}
	}
	// The fetch that restores a file reviews it, so one that no peer supplies need not block the later ones.
	if err != nil && (!lacksFile || !errors.Is(err, errUnreadableCopy)) {
		return false, err
	}
	r.store.retention.rewriteFailure.Store(nil)
	var reviewed []periodfile.File
	for ordinal := pending.First; ordinal < file.End; ordinal = reviewed[len(reviewed)-1].End {
		next, err := r.files.FindFile(ordinal)
		if reviewed = append(reviewed, next); err != nil {
			return false, err
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.progress.revisions.recordReview(file, reviewed)
	if current := &a.progress.unreviewedCopies; current.First == pending.First {
		current.First = min(file.End, pending.End) // The next checkpoint saves it.
	}
	return true, nil
}

// reviewCopy prepares r for replaceCopy, and reports whether a certificate of file changes, or its runs may exceed a segment.
func (r *archiver) reviewCopy(ctx context.Context, file periodfile.File, improve ImproveFunc) (isOutdated bool, err error) {
	if file.IsLoss() {
		return false, nil
	}
	r.copyCertificates = map[evidence.Digest]*evidence.Certificate{}
	r.fetch = func(context.Context, []uint64) ([]evidence.Delivery, error) { return nil, errUnreadableCopy }
	files, err := r.files.ListFilesInSpan(file.Span)
	if err != nil {
		return false, err
	} else if len(files) > 1 {
		improve = r.addFileCertificates(ctx, files, improve)
	}
	if isOutdated, err = r.improveCopy(ctx, file.Span, improve); isOutdated || err != nil || r.limitToCopied(file.Span) != file.Span {
		return isOutdated, err
	} else if len(files) > 1 && !r.hasReviewedCertificates(ctx, file) { // The reads may have used another one.
		return true, nil
	}
	plan, _, err := r.planFile(ctx, file.Span)
	return plan.End < file.End, err
}

// improveCopy fills r.copyCertificates for the links of span, and reports whether their file would change.
func (r *archiver) improveCopy(ctx context.Context, span periodfile.Span, improve ImproveFunc) (hasChanged bool, err error) {
	current, lastHeights := r.writer.archive.getProgress(), map[int]uint64{}
	rest := periodfile.Span{First: max(span.First, current.base.linkCount), End: min(span.End, current.copiedCount)}
	for rest.First < rest.End {
		review := r.newReleaseReview()
		if rest.First, err = review.collectLinks(ctx, rest); err != nil {
			return false, err
		} else if review.hasUnreadLink {
			return false, errUnreadableCopy
		}
		if maps.Copy(lastHeights, review.lastHeights); rest.First == rest.End {
			review.addConfirmingLinks(lastHeights)
		}
		improved, isFinal := improve(ctx, review.links)
		if !isFinal {
			return false, errors.New("too few peers have answered")
		}
		for _, link := range review.prependUnconfirmed(improved) {
			stored := review.stored[link.Ready.Digest]
			hasChanged = hasChanged || stored.certificate != link.Certificate && stored.row.ordinal >= span.First
			r.copyCertificates[link.Ready.Digest] = link.Certificate
		}
		if review.indexError != nil {
			return false, review.indexError
		}
	}
	return hasChanged, nil
}

// addConfirmingLinks continues each sender after lastHeights up to a prompt confirmation, from which the links below can
// inherit their release time. It adds at most one window and the rest of its last run.
func (r *releaseReview) addConfirmingLinks(lastHeights map[int]uint64) {
	roster := r.store.roster
	for sender, height := range lastHeights {
		link, isRead := r.rereadLink(sender, height)
		for start := len(r.links); isRead && !releasetime.HasPromptRelease(roster, link) &&
			chain.FitsWindow(roster, chain.UnwrapLinks(r.links[start:])); {
			added := r.addRun(sender, link.Ready.Height+1)
			if isRead = len(added) > 0; isRead {
				link = added[len(added)-1]
			}
		}
	}
}

// rereadLink is readLink that keeps the stored certificate of a link that r has, since those are compared by identity.
func (r *releaseReview) rereadLink(sender int, height uint64) (link evidence.Delivery, isRead bool) {
	for _, link := range r.links {
		if link.Ready.Sender == sender && link.Ready.Height == height {
			return link, true
		}
	}
	return r.readLink(sender, height)
}

// readReviewedLink is readDelivery with the certificate that the review has so far. The review of a period file reads that file.
func (r *archiver) readReviewedLink(a *archive, found *row, cache *readCache) (link evidence.Delivery, err error) {
	if r.copyCertificates != nil && a.isCopied(found.ordinal) {
		link, _, err = a.readRemovedLink(found.ordinal, found)
	} else {
		link, err = a.readDelivery(found, cache)
	}
	if err != nil {
		return link, err
	} else if certificate, isReviewed := r.copyCertificates[link.Ready.Digest]; isReviewed {
		link.Certificate = certificate
	} else if r.isDetached {
		return r.store.detachedReview.improveLink(link), nil
	}
	return link, nil
}

// isCopied reports whether a period file has the link at ordinal.
func (a *archive) isCopied(ordinal uint64) bool {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.base.linkCount <= ordinal && ordinal < a.progress.copiedCount
}

// replaceCopy writes the links of file again with r.copyCertificates, as several files if its runs need that. file may have
// the only copy of them, so it stays until the last of those is durable. The caller holds fileMutex.
func (r *archiver) replaceCopy(ctx context.Context, file periodfile.File) error {
	existing, err := r.files.ListFilesInSpan(file.Span)
	if err != nil || !slices.Contains(existing, file) {
		return errors.Join(err, errors.New("the archive file has been restored meanwhile"))
	}
	var revision uint64
	for _, other := range existing {
		revision = max(revision, other.GetRevision()+1)
	}
	replaced := slices.DeleteFunc(slices.Clone(existing), func(other periodfile.File) bool { return !file.ContainsSpan(other.Span) })
	for rest := file.Span; rest.First < rest.End; {
		// An attempt that fails again and again must not fill superseded/ with its first parts.
		if index := slices.IndexFunc(existing, func(part periodfile.File) bool {
			return part.First == rest.First && file.IsEarlierRevision(part) && r.hasReviewedCertificates(ctx, part)
		}); index >= 0 {
			rest.First = existing[index].End
			replaced = slices.DeleteFunc(replaced, func(other periodfile.File) bool { return other == existing[index] })
			continue
		}
		plan, source, err := r.planFile(ctx, rest)
		if err != nil {
			return err
		}
		plan.Retained, plan.MinRevision, rest.First = existing, revision, plan.End
		if err := r.writePlan(ctx, plan, source); err != nil {
			return err
		}
	}
	r.store.logger.Info("wrote an archive file again with earlier release times", "file", r.files.DescribeFile(file))
	return r.supersedeRemainingFiles(replaced)
}

// hasReviewedCertificates reports whether file is readable, and r.copyCertificates has each of its links with the same certificate.
func (r *archiver) hasReviewedCertificates(ctx context.Context, file periodfile.File) bool {
	return r.files.CheckFile(file, func(_ uint64, link evidence.Delivery) error {
		reviewed, exists := r.copyCertificates[link.Ready.Digest]
		if !exists || (reviewed == nil) != (link.Certificate == nil) || reviewed != nil && reviewed.Digest != link.Certificate.Digest {
			return errOtherLinks
		}
		return ctx.Err()
	}) == nil
}

// supersedeRemainingFiles moves aside those of files that no write has moved yet.
func (r *archiver) supersedeRemainingFiles(files []periodfile.File) error {
	for _, file := range files {
		current, err := r.files.ListFilesInSpan(file.Span)
		if err == nil && slices.Contains(current, file) {
			_, err = r.files.SupersedeFile(file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package store

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// addFileCertificates returns improve, preceded by the earliest confirmations of those of files that are readable.
// The files of a restored backup can have the same links with different certificates, which no peer may have.
func (r *archiver) addFileCertificates(ctx context.Context, files []periodfile.File, improve ImproveFunc) ImproveFunc {
	copies := make([]map[evidence.Digest]*evidence.Certificate, len(files))
	for index, file := range files {
		copies[index] = map[evidence.Digest]*evidence.Certificate{}
		_ = r.files.CheckFile(file, func(_ uint64, link evidence.Delivery) error {
			copies[index][link.Ready.Digest] = link.Certificate
			return ctx.Err()
		})
		trailing, _ := r.files.ReadTrailingLinks(file) // Its last links can have their release times from those.
		for _, link := range trailing {
			copies[index][link.Ready.Digest] = link.Certificate
		}
	}
	return func(ctx context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) {
		review := releasetime.NewReview(r.store.roster, links)
		indexes, answers := make([]int, len(links)), make([]*evidence.Certificate, len(links))
		for _, certificates := range copies {
			for index, link := range links {
				indexes[index], answers[index] = index, certificates[link.Ready.Digest]
			}
			_ = review.AddAnswers(indexes, answers) // It applies no invalid certificate.
		}
		return improve(ctx, review.GetLinks())
	}
}

// mergeCertificates replaces kept if a file that overlaps it has an earlier release time.
func (r *archiver) mergeCertificates(ctx context.Context, kept periodfile.File) error {
	if current, err := r.files.ListFilesInSpan(kept.Span); err != nil || !slices.Contains(current, kept) {
		return err // The merge of a file that contains kept has moved it aside.
	}
	merger := &archiver{store: r.store, writer: r.writer, files: r.files, isDetached: r.isDetached}
	keepLinks := func(_ context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) { return links, true }
	if isOutdated, err := merger.reviewCopy(ctx, kept, keepLinks); err != nil || !isOutdated {
		return err
	} else if err := r.requestCopyReview(r.limitToCopied(kept.Span)); err != nil { // That review records the revision.
		return err
	}
	return merger.replaceCopy(ctx, kept)
}

// supersedeRedundantFiles moves aside each of redundant, once those of intact that have its links have its release times too.
// Those of intact that overlap with other bounds stay, each with the earliest release times of them all.
// It reports whether it has moved any.
func (r *archiver) supersedeRedundantFiles(ctx context.Context, redundant, intact []periodfile.File) (hasChanged bool, err error) {
	for _, kept := range intact {
		containsKept := func(file periodfile.File) bool { return file.ContainsSpan(kept.Span) }
		overlapsKept := func(file periodfile.File) bool { return file != kept && file.OverlapsSpan(kept.Span) }
		sharesLinks := r.limitToCopied(kept.Span) == kept.Span && slices.ContainsFunc(intact, overlapsKept)
		if !sharesLinks && !slices.ContainsFunc(redundant, containsKept) {
			continue
		} else if err := r.mergeCertificates(ctx, kept); err != nil { // It must not block the repair that it may wait for.
			r.store.logger.Warn("kept several archive files of the same links", "file", r.files.DescribeFile(kept), "error", err)
			redundant = slices.DeleteFunc(redundant, containsKept)
			if err := r.requestCopyReview(r.limitToCopied(kept.Span)); err != nil {
				return false, err
			}
		}
	}
	if redundant = slices.DeleteFunc(redundant, r.files.MustKeep); len(redundant) == 0 || ctx.Err() != nil {
		return false, ctx.Err()
	}
	r.store.retention.isListed.Store(false)
	if err := r.supersedeRemainingFiles(redundant); err != nil {
		return false, err
	}
	for _, file := range redundant {
		r.store.logger.Warn("moved a stale archive file to superseded/",
			"cause", r.files.DescribeFile(file)+": an intact file of the same or a later revision has the same links")
	}
	return true, nil
}

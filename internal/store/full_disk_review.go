package store

import (
	"context"
	"maps"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// detachedReview is the result of ReviewReleases on a full disk. Only the period files receive its certificates, so
// the manifest still lists the links as unreviewed. It outlasts a recovery, whose writer may fail at once.
type detachedReview struct {
	// endOrdinal is above the reviewed links.
	endOrdinal uint64
	// improved has the certificates that replace the stored ones, by the digest of the link's ready entry.
	improved map[evidence.Digest]storedCertificate
}

func (d *detachedReview) improveLink(link evidence.Delivery) evidence.Delivery {
	if improved, exists := d.improved[link.Ready.Digest]; exists {
		link.Certificate = improved.certificate
	}
	return link
}

// reviewWithoutWriter is ReviewReleases for the links that archiveWithoutWriter waits for. It waits while that
// cannot copy, since the certificates stay in memory until then.
func (s *Store) reviewWithoutWriter(ctx context.Context, improve ImproveFunc) (hasAdvanced bool, err error) {
	if s.retention.LocalDuration == 0 || s.retention.getFailure() != nil {
		return false, nil //nolint:nilerr // Stats.RetentionError reports it.
	}
	return s.useCheckpoint(nil, func(r *archiver) (bool, error) {
		copiedCount, unreviewed := r.writer.manifest.copiedCount, r.writer.manifest.unreviewed
		maps.DeleteFunc(s.detachedReview.improved, func(_ evidence.Digest, link storedCertificate) bool {
			return link.row.ordinal < copiedCount
		})
		if unreviewed.First = max(unreviewed.First, s.detachedReview.endOrdinal); unreviewed.First >= unreviewed.End {
			return false, nil
		}
		return r.reviewLinks(ctx, unreviewed, improve)
	})
}

// discardDetachedReview follows the review of all links with a writer. Only the reviewing goroutine changes s.detachedReview.
func (s *Store) discardDetachedReview() {
	if s.detachedReview.endOrdinal > 0 || s.detachedReview.improved != nil {
		s.commitMutex.Lock()
		defer s.commitMutex.Unlock()
		s.detachedReview = detachedReview{}
	}
}

// keepCertificates is storeCertificates for a detached archiver.
func (r *releaseReview) keepCertificates(links []evidence.Delivery) {
	review := &r.store.detachedReview
	if review.improved == nil {
		review.improved = map[evidence.Digest]storedCertificate{}
	}
	for _, link := range links {
		if stored := r.stored[link.Ready.Digest]; stored.certificate != link.Certificate {
			review.improved[link.Ready.Digest] = storedCertificate{row: stored.row, certificate: link.Certificate}
		}
	}
}

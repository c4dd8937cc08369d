package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// ImproveFunc returns a copy of links with the earliest confirmations that the peers have. isFinal is
// false if too few peers have answered.
type ImproveFunc func(ctx context.Context, links []evidence.Delivery) (improved []evidence.Delivery, isFinal bool)

// markUnreviewed extends the unreviewed ordinals over deliveries, which are appended next, unless their release times are
// prompt. The caller holds a.mutex.
func (a *archive) markUnreviewed(deliveries []evidence.Delivery) {
	isSuspect := releasetime.HasSuspectLink(a.roster, deliveries)
	if !a.roster.IsTwoPhase() { // A confirmation can give a release time to the unconfirmed links below it.
		for _, link := range deliveries {
			isSuspect = isSuspect || link.Ready.Height > 1 && !a.isHeadConfirmed[link.Ready.Sender]
		}
		for _, link := range deliveries {
			a.isHeadConfirmed[link.Ready.Sender] = !isSuspect || a.roster.IsConfirmed(link)
		}
	}
	if isSuspect {
		includeOrdinals(&a.progress.unreviewed, a.progress.linkCount, a.progress.linkCount+uint64(len(deliveries)))
	}
}

func includeOrdinals(span *periodfile.Span, first, end uint64) {
	if span.First < span.End {
		first, end = min(first, span.First), max(end, span.End)
	}
	*span = periodfile.Span{First: first, End: end}
}

// repeatReview follows the loss of the row at ordinal, which may have located a record with a better certificate.
func (a *archive) repeatReview(ordinal uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isRemoved(ordinal) {
		includeOrdinals(&a.progress.unreviewed, ordinal, ordinal+1)
	}
}

func (a *archive) getUnreviewed() periodfile.Span {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.unreviewed
}

// findUnreviewedTime returns the stamp of the first link that keeps its period from being copied, or the largest time.
// If its row is unreadable, the result is the largest time if the period of firstOrdinal ends before that row, and otherwise 0.
func (r *archiver) findUnreviewedTime(ctx context.Context, firstOrdinal uint64, unreviewed periodfile.Span) evidence.Time {
	if r.isDetached {
		unreviewed.First = max(unreviewed.First, r.store.detachedReview.endOrdinal)
	}
	if !r.store.retention.WaitsForReview || r.skipsReview || unreviewed.First >= unreviewed.End {
		return math.MaxInt64
	}
	first, err := readOwnArchive(r, func(a *archive) (*row, error) { return a.readRow(unreviewed.First) })
	if err == nil && !first.isLost() {
		return first.interval.Latest
	}
	end, err := r.findPeriodEnd(ctx, periodfile.Span{First: firstOrdinal, End: unreviewed.First})
	if err != nil || end >= unreviewed.First {
		return 0
	}
	return math.MaxInt64
}

// releaseReview is the links of one call of ReviewReleases.
type releaseReview struct {
	*archiver
	cache *readCache
	// links has consecutive links of each sender, up to a certificate. lastHeights has the end of each chain.
	links       []evidence.Delivery
	lastHeights map[int]uint64
	// stored has the row and the certificate of each link that was read, by the digest of its ready entry.
	stored map[evidence.Digest]storedCertificate
	// indexError is the first failure to locate a link.
	indexError error
	// hasUnreadLink is true if collectLinks has ended at an unreadable link.
	hasUnreadLink bool
}

type storedCertificate struct {
	row         *row
	certificate *evidence.Certificate
}

// ReviewReleases passes the next links that may lack a prompt release time to improve, and stores the certificates that it
// returns. It reports whether it has finished some links. Call it from one goroutine. It may run beside all other methods,
// and continues after an error or a restart.
func (s *Store) ReviewReleases(ctx context.Context, improve ImproveFunc) (hasAdvanced bool, err error) {
	writer, writeError := s.getWriter()
	if writeError != nil { // Stats.WriteError reports it.
		if hasAdvanced, err = s.reviewWithoutWriter(ctx, improve); hasAdvanced || err != nil {
			return hasAdvanced, err
		}
	} else if unreviewed := writer.archive.getUnreviewed(); unreviewed.First < unreviewed.End {
		return (&archiver{store: s, writer: writer}).reviewLinks(ctx, unreviewed, improve)
	} else {
		s.discardDetachedReview()
	}
	if older := s.older.Load(); older != nil {
		if hasAdvanced, err = older.ReviewReleases(ctx, improve); hasAdvanced {
			return true, err
		}
	}
	if writeError != nil {
		return false, err
	}
	hasAdvanced, copyError := (&archiver{store: s, writer: writer, files: writer.archive.periodFiles}).reviewNextCopy(ctx, improve)
	return hasAdvanced, cmp.Or(err, copyError)
}

// reviewLinks is ReviewReleases for the first links of unreviewed, which is not empty.
func (r *archiver) reviewLinks(ctx context.Context, unreviewed periodfile.Span, improve ImproveFunc) (hasAdvanced bool, err error) {
	a, review := r.writer.archive, r.newReleaseReview()
	end, err := review.collectLinks(ctx, unreviewed)
	// Without a writer no rebuild can run. The run of the link before end may include the damaged row.
	if r.isDetached && errors.Is(err, ErrDamaged) && end > unreviewed.First+1 {
		return r.reviewLinks(ctx, periodfile.Span{First: unreviewed.First, End: end - 1}, improve)
	} else if err != nil {
		return false, err
	}
	improved, isFinal := improve(ctx, review.links)
	if improved = review.prependUnconfirmed(improved); r.isDetached {
		review.keepCertificates(improved)
	} else {
		err = review.storeCertificates(improved)
	}
	if err := cmp.Or(err, review.indexError); err != nil || !isFinal {
		return false, err
	} else if r.isDetached {
		r.store.detachedReview.endOrdinal = end
		return true, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if current := &a.progress.unreviewed; current.First == unreviewed.First {
		current.First = end // The next checkpoint saves it.
	}
	return true, nil
}

func (r *archiver) newReleaseReview() *releaseReview {
	return &releaseReview{
		archiver: r, cache: r.writer.archive.newReadCache(),
		lastHeights: map[int]uint64{}, stored: map[evidence.Digest]storedCertificate{},
	}
}

// collectLinks adds the first links of span, and returns the ordinal after them.
func (r *releaseReview) collectLinks(ctx context.Context, span periodfile.Span) (end uint64, err error) {
	end, size, totalSize := span.First, int64(0), int64(0)
	err = r.visitRows(ctx, span, func(next *row) (bool, error) {
		const maxSize, maxTotalSize = 2 << 20, 32 << 20
		if next.isLost() && r.store.isDeclaredLost(next) && len(r.links) == 0 {
			end = next.ordinal + 1
			return true, nil
		}
		for index, link := range r.addRun(next.sender, next.height) {
			if totalSize += chain.EstimateSize(link); index == 0 {
				size += chain.EstimateSize(link)
			}
		}
		// The successors of an unreadable link would not continue r.links.
		end, r.hasUnreadLink = next.ordinal+1, next.height > r.lastHeights[next.sender]
		return size < maxSize && totalSize < maxTotalSize && !r.hasUnreadLink, r.indexError
	})
	return end, err
}

// addRun adds sender's links from firstHeight up to a certificate, unless r has them, and returns them. It ends
// before an unreadable link, whose repair fetches its certificates anew.
func (r *releaseReview) addRun(sender int, firstHeight uint64) []evidence.Delivery {
	count := len(r.links)
	for height := firstHeight; height > r.lastHeights[sender]; height++ {
		link, isRead := r.readLink(sender, height)
		if !isRead {
			break
		}
		if r.links, r.lastHeights[sender] = append(r.links, link), height; link.Certificate != nil {
			break
		}
	}
	return r.links[count:]
}

func (r *releaseReview) readLink(sender int, height uint64) (link evidence.Delivery, isRead bool) {
	link, err := readOwnArchive(r.archiver, func(a *archive) (evidence.Delivery, error) {
		if height <= a.progress.base.getLength(sender).Height {
			return evidence.Delivery{}, ErrNotFound
		} else if height > a.getHead(sender).Height {
			return evidence.Delivery{}, errIsHead
		}
		found, err := a.findRowByHeight(sender, height)
		if err != nil {
			r.indexError = cmp.Or(r.indexError, err)
			return evidence.Delivery{}, err
		}
		link, err := r.readReviewedLink(a, found, r.cache)
		if err == nil {
			r.stored[link.Ready.Digest] = storedCertificate{row: found, certificate: link.Certificate}
		}
		return link, err
	})
	if errors.Is(err, errIsHead) { // The parent reviews its own links, so r.stored omits them.
		link, err = r.store.readParentLink(sender, height)
	}
	return link, err == nil
}

// prependUnconfirmed adds the stored links that can inherit a confirmation of links, and lets them.
// It then removes the links of an older store's parent.
func (r *releaseReview) prependUnconfirmed(links []evidence.Delivery) []evidence.Delivery {
	roster, firstHeights, isConfirmed := r.store.roster, map[int]uint64{}, map[int]bool{}
	for _, link := range slices.Backward(links) {
		sender := link.Ready.Sender
		firstHeights[sender], isConfirmed[sender] = link.Ready.Height, isConfirmed[sender] || roster.IsConfirmed(link)
	}
	var earlier []evidence.Delivery
	for sender, height := range firstHeights {
		for start := len(earlier); isConfirmed[sender] && chain.FitsWindow(roster, chain.UnwrapLinks(earlier[start:])); height-- {
			link, isRead := r.readLink(sender, height-1)
			if !isRead || roster.IsConfirmed(link) {
				break
			}
			earlier = slices.Insert(earlier, start, link)
		}
	}
	links = append(earlier, links...)
	releasetime.InheritConfirmations(roster, links)
	return slices.DeleteFunc(links, func(link evidence.Delivery) bool { return r.stored[link.Ready.Digest].row == nil })
}

// storeCertificates replaces the record of each of links whose certificate differs from the stored one. Any subset of those
// changes leaves valid chains, since each sender's last link keeps a certificate.
func (r *releaseReview) storeCertificates(links []evidence.Delivery) error {
	s, a := r.store, r.writer.archive
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if s.writer.Load() != r.writer || !r.writer.rowMutex.TryLock() {
		return errors.New("the store has recovered meanwhile, or its index is being rebuilt")
	}
	defer r.writer.rowMutex.Unlock()
	var rows []row
	encoder := a.newEncoder()
	for _, link := range links {
		stored := r.stored[link.Ready.Digest]
		if stored.certificate == link.Certificate || a.isRemoved(stored.row.ordinal) {
			continue
		}
		current, err := a.findRowByHeight(link.Ready.Sender, link.Ready.Height)
		if err := cmp.Or(err, a.checkEvidence(link)); err != nil {
			return err
		}
		rows = append(rows, a.appendReplacement(encoder, current, link))
	}
	if len(rows) == 0 {
		return nil
	}
	s.logger.Info("stored earlier release times", "link_count", len(rows))
	return r.writer.replaceRows(rows)
}

// FindConfirmations answers the first of questions, as many as a bounded read allows. A link that it cannot read has no certificate.
func (s *Store) FindConfirmations(ctx context.Context, questions []releasetime.Question) (reply releasetime.Reply, _ error) {
	const maxReadSize, maxReplySize, segmentCost = 4 << 20, 512 << 10, 512 << 10
	reader, readSize, replySize, isListed := s.NewLinkReader(), int64(0), 0, map[evidence.Digest]bool{}
	for _, question := range questions {
		if readSize+int64(reader.countSegments())*segmentCost > maxReadSize || replySize > maxReplySize {
			break
		}
		link, err := reader.readQuestionedLink(ctx, question)
		switch {
		case err == nil:
			readSize += chain.GetPayloadSize(link.Subject)
		case ctx.Err() != nil || errors.Is(err, ErrClosed):
			return releasetime.Reply{}, err
		case errors.Is(err, ErrDamaged):
			readSize += segmentCost
		}
		if err != nil || releasetime.ComputeRelease(s.roster, link) >= question.Release {
			link.Certificate = nil
		} else if !isListed[link.Certificate.Digest] {
			isListed[link.Certificate.Digest], replySize = true, replySize+link.Certificate.EstimateSize()
		}
		reply.Answers = append(reply.Answers, link.Certificate)
	}
	return reply, nil
}

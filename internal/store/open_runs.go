package store

import (
	"context"
	"errors"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A segment of a period file holds at least maxSpanSize bytes by computeDeliverySize, and maxSpanSize/minLinkCharge links.
const (
	maxSpanSize   = 7 << 20
	minLinkCharge = maxSpanSize / 4096
)

// openRuns measures the links of a period file since the last ordinal at which each sender's last link had a certificate.
// They must share a segment with their certificates, or the file does not prove their release times. The order of the
// ordinals is fixed, but a file's last links are followed at once by the rest of their runs. So a file ends before they exceed a segment.
type openRuns struct {
	source *linkSource
	// endHeights has, for each sender whose last link lacks a certificate, the height up to which size includes its run.
	endHeights map[int]uint64
	size       int
	counted    map[evidence.Digest]bool
}

func newOpenRuns(source *linkSource) *openRuns {
	return &openRuns{source: source, endHeights: map[int]uint64{}, counted: map[evidence.Digest]bool{}}
}

// addLink adds the last link that o.source has read, and reports false if the file must end before it. The first link always fits.
func (o *openRuns) addLink(ctx context.Context, link evidence.Delivery) (isFitting bool) {
	sender, isFirst := link.Ready.Sender, len(o.endHeights) == 0
	if isFirst {
		o.size = 0
		clear(o.counted)
	}
	isCounted := link.Ready.Height <= o.endHeights[sender]
	for next, isRead := link, !isCounted; isRead; next, isRead = o.source.peekSuccessor(ctx, next) {
		o.size, o.endHeights[sender] = o.size+max(minLinkCharge, computeDeliverySize(next, o.counted)), next.Ready.Height
		if next.Certificate != nil {
			break
		}
	}
	if link.Certificate != nil {
		delete(o.endHeights, sender)
	}
	return isFirst || isCounted || o.size <= maxSpanSize
}

// peekSuccessor returns the link above link if it is readable or already fetched. A later readLink reports any error.
func (s *linkSource) peekSuccessor(ctx context.Context, link evidence.Delivery) (next evidence.Delivery, isRead bool) {
	sender, height := link.Ready.Sender, link.Ready.Height+1
	if fetched := s.fetched[sender]; len(fetched) > 0 && height-fetched[0].Ready.Height < uint64(len(fetched)) {
		return fetched[height-fetched[0].Ready.Height], true
	}
	next, err := readOwnArchive(s.archiver, func(a *archive) (evidence.Delivery, error) {
		if height > a.getHead(sender).Height {
			return evidence.Delivery{}, errIsHead
		}
		found, err := a.findRowByHeight(sender, height)
		if err != nil {
			return evidence.Delivery{}, err
		}
		return s.readReviewedLink(a, found, s.cache)
	})
	if errors.Is(err, errIsHead) {
		next, err = s.store.readParentLink(sender, height)
	}
	return next, err == nil && ctx.Err() == nil
}

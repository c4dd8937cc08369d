package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// SequenceRange is the sequences First to Last of one sender, inclusive.
type SequenceRange struct {
	Sender      int
	First, Last uint64
}

// maxLookupCount bounds the ordinals of a chainSpan.
const maxLookupCount = 128

// chainSpan is the part of one sender's chain that a deliveryScan has yet to read.
type chainSpan struct {
	sender int
	// The span runs from nextHeight to the first link at or above lastHeight that has a ready certificate.
	nextHeight, lastHeight uint64
	// ordinals are those of the links from nextHeight on, as far as they were looked up.
	ordinals []uint64
	// isInRun is true if the last link read has no certificate.
	isInRun bool
}

// deliveryScan merges the spans of several senders in delivery order.
type deliveryScan struct {
	spans []chainSpan
	// joinsRuns continues a sender whose last link has no certificate, whatever lies between in delivery order.
	joinsRuns bool
	// archive is the one that the ordinals and cache belong to.
	archive *archive
	cache   *readCache
}

// readNext returns the next delivery. spans must not be empty. After an error, the failed sender's span is gone.
func (s *deliveryScan) readNext(a *archive) (evidence.Delivery, error) {
	if s.archive != a {
		s.archive, s.cache = a, a.newReadCache()
		for index := range s.spans {
			s.spans[index].ordinals = nil
		}
	}
	var delivery evidence.Delivery
	index, err := s.findNextSpan(a)
	span := &s.spans[index]
	if err == nil {
		delivery, err = span.readLink(a, s.cache)
		span.ordinals = span.ordinals[1:]
	}
	if span.nextHeight++; err != nil || (span.nextHeight > span.lastHeight && delivery.Certificate != nil) {
		s.spans = slices.Delete(s.spans, index, index+1)
	} else {
		span.isInRun = delivery.Certificate == nil
	}
	return delivery, err
}

// findNextSpan returns the index of the span with the lowest ordinal, of the one that joinsRuns continues, or of one whose lookup failed.
func (s *deliveryScan) findNextSpan(a *archive) (lowest int, err error) {
	for index := range s.spans {
		span := &s.spans[index]
		if len(span.ordinals) == 0 {
			if span.nextHeight > a.getHead(span.sender).Height { // An adopted file can end within a run.
				return index, ErrNotFetched
			}
			count := min(maxLookupCount, max(span.lastHeight, span.nextHeight)-span.nextHeight+1)
			if span.ordinals, err = a.findOrdinals(span.sender, span.nextHeight, int(count)); err != nil {
				return index, err
			}
		}
		if s.joinsRuns && span.isInRun {
			return index, nil
		} else if span.ordinals[0] < s.spans[lowest].ordinals[0] {
			lowest = index
		}
	}
	return lowest, nil
}

// readLink returns the link at nextHeight. ordinals must not be empty.
func (s *chainSpan) readLink(a *archive, cache *readCache) (evidence.Delivery, error) {
	row, err := a.readListedRow(s.ordinals[0], s.sender, s.nextHeight)
	if err != nil {
		return evidence.Delivery{}, err
	}
	return a.readDelivery(row, cache)
}

// ReadDeliveries returns links above heights[sender], in delivery order and gapless per
// sender, where each sender's last has a Certificate. Their encoding is at most maxBytes
// long, unless they are the one shortest such run. A sender with damage ends before it;
// the error is returned only if there is nothing else to return.
func (s *Store) ReadDeliveries(heights []uint64, maxBytes int) ([]evidence.Delivery, error) {
	if len(heights) != s.roster.GetMemberCount() {
		return nil, fmt.Errorf("heights has %d items, expected %d", len(heights), s.roster.GetMemberCount())
	} else if unsorted := s.readUnsortedDeliveries(heights, maxBytes); len(unsorted) > 0 {
		return unsorted, nil
	}
	return readArchive(s, func(a *archive) ([]evidence.Delivery, error) {
		var scan deliveryScan
		for sender, head := range a.getProgress().heads {
			if heights[sender] < head.Height {
				scan.spans = append(scan.spans, chainSpan{sender: sender, nextHeight: heights[sender] + 1, lastHeight: head.Height})
			}
		}
		deliveries, err := scan.readUpTo(a, maxBytes)
		if deliveries = dropUncertified(deliveries); len(deliveries) > 0 {
			return deliveries, nil
		}
		return nil, err
	})
}

// readUpTo reads while the size is at most maxBytes, and beyond that until one link has a certificate.
func (s *deliveryScan) readUpTo(a *archive, maxBytes int) (deliveries []evidence.Delivery, damage error) {
	size, hasCertificate, counted := 0, false, map[evidence.Digest]bool{}
	for len(s.spans) > 0 {
		delivery, err := s.readNext(a)
		if err != nil {
			damage = errors.Join(damage, err)
			continue
		}
		// The links of a quiet sender can each be in another segment of a period file, which takes milliseconds to decode.
		const segmentCost = 128 << 10
		size += computeDeliverySize(delivery, counted)
		if hasCertificate && max(size, (s.cache.countSegments()-1)*segmentCost) > maxBytes {
			break
		}
		deliveries, hasCertificate = append(deliveries, delivery), hasCertificate || delivery.Certificate != nil
		if size > maxBytes {
			s.spans = slices.DeleteFunc(s.spans, func(span chainSpan) bool {
				return hasCertificate || span.sender != delivery.Ready.Sender
			})
		}
	}
	return deliveries, damage
}

// ComputeDeliveriesSize bounds the size of the encoding of evidence.AppendDeliveries.
func ComputeDeliveriesSize(deliveries []evidence.Delivery) (size int) {
	counted := map[evidence.Digest]bool{}
	for _, delivery := range deliveries {
		size += computeDeliverySize(delivery, counted)
	}
	return size
}

// computeDeliverySize bounds what delivery adds to the encoding of evidence.AppendDeliveries.
func computeDeliverySize(delivery evidence.Delivery, counted map[evidence.Digest]bool) int {
	size := 400 // two entries, two certificate indexes, and the list's counts
	if batch := delivery.GetBatch(); batch != nil {
		size += len(batch.Payload)
	}
	for _, certificate := range [...]*evidence.Certificate{delivery.Echo, delivery.Certificate} {
		if certificate != nil && !counted[certificate.Digest] {
			counted[certificate.Digest] = true
			size += certificate.EstimateSize()
			for index := range certificate.Votes {
				size += len(certificate.Votes[index].Rejected)
			}
		}
	}
	return size
}

// findSpan returns the span that holds sequences, which it clamps to the sender's head. It returns ErrNotFound if that leaves none.
func (a *archive) findSpan(sequences SequenceRange) (chainSpan, error) {
	if sequences.First > sequences.Last {
		return chainSpan{}, ErrNotFound
	}
	first, err := a.findRowBySequence(sequences.Sender, sequences.First)
	if err != nil {
		return chainSpan{}, err
	}
	last := first
	if sequences.Last > first.getLastSequence() {
		if last, err = a.findRowBySequence(sequences.Sender, min(sequences.Last, a.getHead(sequences.Sender).LastSequence)); err != nil {
			return chainSpan{}, err
		}
	}
	if height := a.progress.base.getLength(sequences.Sender).Height; first.height <= height && height < last.height {
		_, err = a.findOrdinals(sequences.Sender, height, 1) // The links before the base must all be fetched.
	}
	return chainSpan{sender: sequences.Sender, nextHeight: first.height, lastHeight: last.height}, err
}

// GetProofChain returns the link that holds a bulletin and its descendants up to the first ready certificate.
func (s *Store) GetProofChain(sender int, sequence uint64) ([]evidence.Delivery, error) {
	if chain := dropUncertified(s.findUnsortedChain(sender, sequence)); len(chain) > 0 {
		return chain, nil
	}
	var chain []evidence.Delivery
	ranges := []SequenceRange{{Sender: sender, First: sequence, Last: sequence}}
	err := s.ScanDeliveries(context.Background(), ranges, func(delivery evidence.Delivery) error {
		chain = append(chain, delivery)
		return nil
	})
	if err != nil {
		return nil, err
	} else if len(chain) == 0 {
		return nil, ErrNotFound
	}
	return chain, nil
}

// ScanDeliveries visits, in delivery order, the links that hold the delivered part of ranges,
// and continues each sender up to a link with a Certificate. ranges has at most one
// range per sender. visit may block. Its error ends the scan. A link without a Certificate is followed
// by its successor, since an export proves a release time only within a segment.
func (s *Store) ScanDeliveries(ctx context.Context, ranges []SequenceRange, visit func(evidence.Delivery) error) error {
	scan := deliveryScan{joinsRuns: true}
	for _, sequences := range ranges {
		span, err := readArchive(s, func(a *archive) (chainSpan, error) { return a.findSpan(sequences) })
		if err == nil {
			scan.spans = append(scan.spans, span)
		} else if !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	for len(scan.spans) > 0 {
		if err := acquireSlice(ctx); err != nil {
			return err
		}
		delivery, err := readArchive(s, scan.readNext)
		if err != nil {
			return err
		}
		if err := visit(delivery); err != nil {
			return err
		}
	}
	return nil
}

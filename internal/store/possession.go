package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// errSearchTimeout reports that FindSuppliedLink has reached its deadline. The next call continues.
var errSearchTimeout = errors.New("the search for a readable link has not ended")

var errNoHole = errors.New("the first link of the hole is readable, or above the head")

// FindSuppliedLink returns the lowest link of sender above height with which ReadDeliveries starts a reply, or nil if there is none.
// It lists the damaged links that it passes. It fails at a link that may be intact, such as one on an absent volume.
func (s *Store) FindSuppliedLink(sender int, height uint64, deadline time.Time) (*evidence.Link, error) {
	for head, skippedHeight := s.GetHead(sender), s.GetSkippedHeight(sender); height < head.Height; {
		link, err := s.readSuppliedLink(sender, height+1)
		switch {
		case err == nil:
			return link, nil
		case errors.Is(err, s.getAbsenceError()) && !errors.Is(err, errDeclaredLost):
			// Of the skipped links that follow, the store may have only the last.
			height = max(height+1, max(skippedHeight, 1)-1)
			continue
		case s.ClassifyRead(err) != ReadWrong:
			return nil, err
		}
		holder := s
		if height < skippedHeight {
			holder = cmp.Or(s.findOlderHolder(sender), s)
		}
		// Only new damage is progress for the next call. A listed hole of an older store can precede another one.
		isListed := holder.hasListedDamage(sender, height+1)
		if height = holder.listUnsuppliedLinks(sender, height+1); !isListed && height < head.Height && time.Now().After(deadline) {
			if link, err = s.readSuppliedLink(sender, height+1); err != nil {
				return nil, errSearchTimeout
			}
			return link, nil
		}
	}
	return nil, nil //nolint:nilnil // No link is a result.
}

// readSuppliedLink returns the link of sender at height, which is not above the head, if its chain is readable up to a certificate.
func (s *Store) readSuppliedLink(sender int, height uint64) (*evidence.Link, error) {
	links, err := dropUncertified(s.readUnsortedLinks(sender, height-1, 1)), error(nil)
	if len(links) == 0 {
		scan := deliveryScan{spans: []chainSpan{{sender: sender, nextHeight: height, lastHeight: height}}}
		links, err = readArchive(s, func(a *archive) ([]evidence.Delivery, error) { return scan.readUpTo(a, 1) })
		links = dropUncertified(links)
	}
	if len(links) > 0 {
		return links[0].Link, nil
	} else if errors.Is(err, ErrNotFetched) && height > s.GetSkippedHeight(sender) && s.isHeadUnsupplied(sender) {
		return nil, fmt.Errorf("%w: no certificate follows the link at height %d of sender %d", ErrDamaged, height, sender)
	}
	return nil, cmp.Or(err, ErrNotFound)
}

// hasListedDamage reports whether the link of sender at height is listed as damaged in s itself, or declared lost.
func (s *Store) hasListedDamage(sender int, height uint64) bool {
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	return s.damage.holes.hasLink(sender, height) || s.getLosses().holes.hasLink(sender, height)
}

// isHeadUnsupplied reports whether the head of sender is listed as damaged, or declared lost.
func (s *Store) isHeadUnsupplied(sender int) bool {
	return s.hasListedDamage(sender, s.GetHead(sender).Height)
}

// reportUncertifiedHeads lists each head without a certificate as damaged. An adoption leaves one if its last file ends inside a run,
// since that file lacks the payloads of the run's further links. No peer accepts such a head, so a restored group would wait for it.
func (s *Store) reportUncertifiedHeads() {
	for sender, head := range s.GetHeads() {
		if head.Height <= s.GetSkippedHeight(sender) || s.parent != nil {
			continue
		} else if _, err := s.readSuppliedLink(sender, head.Height); errors.Is(err, ErrNotFetched) {
			s.addDamage(Hole{sender, head.Height, head.Height})
		}
	}
}

// listUnsuppliedLinks lists the link of sender at height as damaged, with the later ones in a period file of which nothing is
// readable. It returns the last height of their hole.
func (s *Store) listUnsuppliedLinks(sender int, height uint64) uint64 {
	count, _ := readArchive(s, func(a *archive) (int, error) { // After an error, only the link at height is known to be damaged.
		found, err := a.findRowByHeight(sender, height)
		if err != nil || a.periodFiles == nil || !a.isRemoved(found.ordinal) || a.isDeclaredLost(found) {
			return 0, err
		}
		end := min(a.periodFiles.FindUnreadableEnd(found.ordinal), a.localStart.Load())
		return sort.Search(int(a.getHead(sender).Height-height), func(distance int) bool {
			next, err := a.findRowByHeight(sender, height+uint64(distance)+1)
			return err != nil || next.ordinal >= end
		}), nil
	})
	last := height + uint64(count)
	s.addDamage(Hole{sender, height, last})
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	return s.getLosses().holes.skipHole(sender, s.damage.holes.skipHole(sender, last))
}

// ListDamagedLinks returns the links of the first maxCount results of ListDamage, with the links below them that have lost their
// certificate. It omits a hole whose bounds it cannot read. isProvisional is true if that ends by itself,
// or once the operator has restored or given up a period file.
func (s *Store) ListDamagedLinks(maxCount int) (missing []evidence.Loss, isProvisional bool) {
	holes := s.ListDamage()
	for _, hole := range holes[:min(len(holes), maxCount)] {
		if loss, err := s.describeHole(hole); err == nil {
			missing = append(missing, loss)
		} else if errors.Is(err, errSearchTimeout) || errors.Is(err, periodfile.ErrChanging) || errors.Is(err, periodfile.ErrMissing) {
			isProvisional = true
		}
	}
	return missing, isProvisional
}

// ListUnsuppliedLinks returns the links of ListDamagedLinks that are not declared lost, by sender and in ascending order.
// A hole that ends at the head includes the next height, since that link may have the head's certificate.
func (s *Store) ListUnsuppliedLinks() map[int][]Hole {
	var unsupplied holeSet
	for _, hole := range s.ListDamage() {
		if loss, err := s.describeHole(hole); err == nil {
			if loss.LastHeight == s.GetHead(hole.Sender).Height {
				loss.LastHeight++
			}
			unsupplied = unsupplied.addHole(Hole{hole.Sender, loss.After.Height + 1, loss.LastHeight})
		}
	}
	for _, lost := range s.getLosses().holes {
		unsupplied = unsupplied.removeHole(lost)
	}
	bySender := map[int][]Hole{}
	for _, hole := range unsupplied {
		bySender[hole.Sender] = append(bySender[hole.Sender], hole)
	}
	return bySender
}

// IsRebuilding reports whether an index is being rebuilt. Until that ends, the store cannot tell which links it lacks.
func (s *Store) IsRebuilding() bool {
	return slices.ContainsFunc(append(s.listOlderStores(), s), func(each *Store) bool { return each.damage.isIndexDamaged.Load() })
}

func (s *Store) describeHole(hole Hole) (evidence.Loss, error) {
	sender, head := hole.Sender, s.GetHead(hole.Sender)
	next, err := s.FindSuppliedLink(sender, hole.FirstHeight-1, time.Now())
	if err != nil || hole.FirstHeight > head.Height || next != nil && next.Ready.Height == hole.FirstHeight {
		return evidence.Loss{}, cmp.Or(err, errNoHole)
	}
	loss := evidence.Loss{
		Epoch: s.roster.Epoch, Sender: s.roster.Members[sender].Name, LastHeight: head.Height, LastSequence: head.LastSequence,
	}
	if next != nil {
		loss.LastHeight, loss.LastSequence = next.Ready.Height-1, newLinkRecord(0, evidence.Delivery{Link: next}).firstSequence-1
	}
	for height := hole.FirstHeight - 1; height > 0; height-- {
		switch previous, err := s.readSuppliedLink(sender, height); {
		case err == nil:
			loss.After = previous.GetHead().Position
			return loss, nil
		case errors.Is(err, s.getAbsenceError()) && height == s.GetSkippedHeight(sender):
			loss.After.Height = height
			loss.After.LastSequence, err = readArchive(s, func(a *archive) (uint64, error) {
				return a.progress.base.getLength(sender).LastSequence, nil
			})
			return loss, err
		case s.ClassifyRead(err) != ReadWrong:
			return evidence.Loss{}, err
		}
	}
	loss.After.LastSequence = s.starts.getSequence(sender)
	return loss, nil
}

// FindIntactHeads returns, for each sender whose head is damaged, the head of its last link that the store can supply.
func (s *Store) FindIntactHeads(ctx context.Context) map[int]evidence.Head {
	heads, reader := map[int]evidence.Head{}, s.NewLinkReader()
	for _, hole := range s.ListDamage() {
		if hole.LastHeight != s.GetHead(hole.Sender).Height {
			continue
		}
		if loss, err := s.describeHole(hole); err != nil {
			continue
		} else if loss.After.Height == 0 {
			heads[hole.Sender] = evidence.Head{Position: loss.After}
		} else if link, err := reader.ReadLink(ctx, hole.Sender, loss.After.Height); err == nil {
			heads[hole.Sender] = link.GetHead()
		}
	}
	return heads
}

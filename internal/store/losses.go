package store

import (
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// errDeclaredLost is the error of a read of a link that the store lacks, and that the group has given up.
var errDeclaredLost = fmt.Errorf("a recovery has declared the link lost%.0w", ErrNotStored)

// declaredLosses has the same links in two forms. It is immutable.
type declaredLosses struct {
	ranges []evidence.Loss
	holes  holeSet
}

var noLosses declaredLosses

// SetLosses takes the result of RosterFile.ListLosses for the store's epoch. No fetch, read or copy waits for a link in losses.
func (s *Store) SetLosses(losses []evidence.Loss) {
	if slices.Equal(losses, s.getLosses().ranges) {
		return
	}
	declared := &declaredLosses{ranges: losses}
	for _, loss := range losses {
		if sender, isMember := s.roster.FindMember(loss.Sender); isMember {
			declared.holes = declared.holes.addHole(Hole{sender, loss.After.Height + 1, loss.LastHeight})
		}
	}
	s.losses.Store(declared)
	for _, each := range append(s.listOlderStores(), s) {
		for _, hole := range declared.holes {
			each.damage.removeHole(hole)
		}
		_, _ = readArchive(each, func(a *archive) (none struct{}, _ error) { // A closed store has no index.
			a.reindexRestoredLinks()
			return none, nil
		})
	}
}

func (e *environment) getLosses() *declaredLosses {
	if e.parent != nil {
		return e.parent.store.getLosses()
	} else if declared := e.losses.Load(); declared != nil {
		return declared
	}
	return &noLosses
}

func (e *environment) isDeclaredLost(link *row) bool {
	return e.getLosses().holes.hasLink(link.sender, link.height)
}

// isAbandoned reports whether link is declared lost, and the store cannot read it up to a certificate. No period file has such a link.
func (a *archive) isAbandoned(link *row) bool {
	if !a.isDeclaredLost(link) {
		return false
	}
	for cache := a.newReadCache(); ; {
		delivery, err := a.readDelivery(link, cache)
		if err != nil || delivery.Certificate != nil || link.height == a.getHead(link.sender).Height {
			return err != nil
		} else if link, err = a.findRowByHeight(link.sender, link.height+1); err != nil {
			return false
		}
	}
}

// skipLostLinks returns length, extended over the lost links of sender that directly follow it.
func (e *environment) skipLostLinks(sender int, length evidence.ChainLength) evidence.ChainLength {
	for _, loss := range e.getLosses().ranges {
		if loss.Sender == e.roster.Members[sender].Name && loss.After.Height <= length.Height && length.Height < loss.LastHeight {
			length = evidence.ChainLength{Height: loss.LastHeight, LastSequence: loss.LastSequence}
		}
	}
	return length
}

// ListUnfetchedLinks returns each sender's skipped links that neither the older store nor a head file has, unless all of them
// are declared lost. It omits a sender whose head file may be intact and is unreadable.
func (s *Store) ListUnfetchedLinks() (missing []evidence.Loss) {
	if s.older.Load() == nil {
		return nil // An older store that could not be opened may have every link.
	}
	skipped, _ := readArchive(s, func(a *archive) (base, error) { return a.progress.base, nil }) // A closed store has none.
	for sender, length := range skipped.lengths {
		holder := s.findOlderHolder(sender)
		if holder == nil {
			return nil
		}
		head := holder.GetHead(sender)
		fetchedHeight := s.skipLostLinks(sender, head.GetLength()).Height
		if fetchedHeight >= length.Height {
			continue
		}
		saved, err := s.readSavedHead(sender)
		if len(saved) > 0 {
			length = evidence.ChainLength{Height: length.Height - 1, LastSequence: newLinkRecord(0, saved[0]).firstSequence - 1}
		}
		if err == nil && fetchedHeight < length.Height {
			missing = append(missing, evidence.Loss{
				Epoch: s.roster.Epoch, Sender: s.roster.Members[sender].Name,
				After: head.Position, LastHeight: length.Height, LastSequence: length.LastSequence,
			})
		}
	}
	return missing
}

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

// ListUnfetchedLinks returns each sender's skipped links that the older store lacks, unless all of them are declared lost.
func (s *Store) ListUnfetchedLinks() []evidence.Loss {
	missing, _ := readArchive(s, func(a *archive) (missing []evidence.Loss, _ error) { // A closed store has none.
		if a.older.Load() == nil {
			return nil, nil // An older store that could not be opened may have every link.
		}
		for sender, head := range a.getFetchedProgress().heads {
			if holder := a.findOlderHolder(sender); holder != nil {
				head = holder.GetHead(sender)
			}
			if skipped := a.progress.base.getLength(sender); a.skipLostLinks(sender, head.GetLength()).Height < skipped.Height {
				missing = append(missing, evidence.Loss{
					Epoch: a.roster.Epoch, Sender: a.roster.Members[sender].Name,
					After: head.Position, LastHeight: skipped.Height, LastSequence: skipped.LastSequence,
				})
			}
		}
		return missing, nil
	})
	return missing
}

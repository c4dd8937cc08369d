package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// A chain can continue above links that no member supplies. Each of those gets a lost row, as a link whose record and row were
// both damaged does. So it has an ordinal, reads stop before it, and Repair stores it if a copy appears. Once a recovery
// declares it lost, reads and the Retention pass it.

// AllowHole lets the fetches continue above hole. The caller has found that no member supplies a link of it.
func (s *Store) AllowHole(hole Hole) {
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	s.damage.allowed = s.damage.allowed.addHole(hole)
}

// SkipHoles returns the height above which a chain of sender that ends at height continues.
// It passes the links that are declared lost, and those of AllowHole.
func (s *Store) SkipHoles(sender int, height uint64) uint64 {
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	for {
		next := s.damage.allowed.skipHole(sender, s.getLosses().holes.skipHole(sender, height))
		if next == height {
			return height
		}
		height = next
	}
}

// CanFollow reports whether link extends head, or is the first link above a hole that SkipHoles passes.
func (s *Store) CanFollow(head evidence.Head, link evidence.Delivery) bool {
	sender, skippedHeight := link.Ready.Sender, link.Ready.Height-1
	if skippedHeight <= head.Height {
		return link.Extends(head)
	}
	return !s.contradictsLoss(sender, head) && skippedHeight == s.SkipHoles(sender, head.Height)
}

// contradictsLoss reports whether a declared loss of sender follows another link than head at its height.
func (s *Store) contradictsLoss(sender int, head evidence.Head) bool {
	return slices.ContainsFunc(s.getLosses().ranges, func(loss evidence.Loss) bool {
		return loss.Sender == s.roster.Members[sender].Name && loss.After.Height == head.Height &&
			loss.After.Digest != head.Digest && loss.After.Digest != evidence.Digest{}
	})
}

// CrossesHole reports whether one of links, the next deliveries, is more than one above its sender's previous link.
func (s *Store) CrossesHole(links []evidence.Delivery) bool {
	heads := s.GetHeads()
	return slices.ContainsFunc(links, func(link evidence.Delivery) bool {
		head := &heads[link.Ready.Sender]
		head.Height++
		return link.Ready.Height > head.Height
	})
}

// CommitAcrossHoles is Recover that atomically delivers links, each of which extends its sender's chain or starts above a hole.
// The caller has verified that the group has delivered them. isOmission is true if links of other senders may precede them.
func (s *Store) CommitAcrossHoles(links []evidence.Delivery, isOmission bool) error {
	return s.commitHoles(links, func(a *archive) ([]Hole, error) {
		if isOmission {
			a.progress.markOmission()
		}
		return a.appendAcrossHoles(links, a.flushLostRows)
	})
}

// unknownIncarnation is that of a head whose link the store has never had.
const unknownIncarnation = math.MaxUint64

// CommitLostTail is Recover that ends the chain of sender with a hole up to end, which is the retained head of a closed epoch.
// The caller has found that no member supplies a link of that hole.
func (s *Store) CommitLostTail(sender int, end evidence.Position) error {
	return s.commitHoles(nil, func(a *archive) ([]Hole, error) {
		hole := Hole{sender, a.getHead(sender).Height + 1, end.Height}
		if hole.FirstHeight > hole.LastHeight {
			return nil, nil
		} else if err := a.appendHole(hole, end.LastSequence, a.flushLostRows); err != nil {
			return nil, err
		}
		a.progress.heads[sender] = evidence.Head{Position: end, Incarnation: unknownIncarnation}
		a.progress.unsortedEnd = a.progress.linkCount
		return []Hole{hole}, nil
	})
}

// commitHoles checks links, calls appendLinks within a recovery, and lists its result as damage.
func (s *Store) commitHoles(links []evidence.Delivery, appendLinks func(*archive) ([]Hole, error)) error {
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	writer, err := s.loadWriter()
	if err != nil {
		return err
	}
	tracker := newHeadTracker(writer.heads)
	tracker.allowsHoles = true
	if err := writer.archive.checkWrites(tracker, []Write{{Deliveries: links}}); err != nil {
		return fmt.Errorf("commit across a hole: %w", err)
	}
	s.openedState = nil
	var holes []Hole
	_, err = s.recoverState(func(a *archive) (err error) {
		holes, err = appendLinks(a)
		return err
	})
	for index := 0; index < len(holes) && err == nil; index++ {
		s.addDamage(holes[index])
	}
	return err
}

// appendAcrossHoles appends links, and a lost row for each link that they skip. Nothing else uses a yet.
// It calls flush when the lost rows fill the memtable.
func (a *archive) appendAcrossHoles(links []evidence.Delivery, flush func() error) (holes []Hole, _ error) {
	for _, link := range links {
		hole := Hole{link.Ready.Sender, a.getHead(link.Ready.Sender).Height + 1, link.Ready.Height - 1}
		if hole.FirstHeight <= hole.LastHeight {
			if err := a.appendHole(hole, newLinkRecord(0, link).firstSequence-1, flush); err != nil {
				return nil, err
			}
			holes = append(holes, hole)
		}
		a.appendDeliveries([]evidence.Delivery{link})
	}
	a.progress.unsortedEnd = a.progress.linkCount
	return holes, nil
}

// appendHole appends the lost rows of hole, whose bulletins end at lastSequence.
func (a *archive) appendHole(hole Hole, lastSequence uint64, flush func() error) error {
	a.memtables[0].InsertEntry(index.KindSequence|index.Term(hole.Sender), lastSequence, a.progress.linkCount)
	for height := hole.FirstHeight; height <= hole.LastHeight; height++ {
		lost := newLostRow(a.progress.linkCount, hole.Sender, height)
		a.hasUnindexed = a.indexUnreadLink(a.memtables[0], &lost) || a.hasUnindexed
		if a.appendRow(&lost); a.getMemtableCount() >= a.tuning.maxMemtableCount {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushLostRows writes a part of a long hole to disk, which counts only once a manifest names it.
func (a *archive) flushLostRows() error {
	if _, err := a.flushMemtable(); err != nil {
		return errors.Join(errors.New("index a hole"), err)
	} else if err := a.rows.flushBuffer(); err != nil {
		return errors.Join(errors.New("write the rows of a hole"), err)
	}
	return nil
}

// indexUnreadLink lists the link of unread by height. Unless it is declared lost, it becomes a candidate for every filter.
func (a *archive) indexUnreadLink(table *index.Memtable, unread *row) (isUnindexed bool) {
	table.InsertEntry(index.KindHeight|index.Term(unread.sender), unread.height, unread.ordinal)
	if isUnindexed = !a.isDeclaredLost(unread); isUnindexed {
		table.InsertEntry(index.KindUnindexed, unread.ordinal, 0)
	}
	return isUnindexed
}

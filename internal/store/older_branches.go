package store

import (
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A restore of the group can discard certified links. The older store receives its links in ascending order,
// so only the last one below the base proves that they are on the branch of the links above it.

// removeOtherBranches returns fetched without the senders whose links do not continue heads, or do not lead to the link above skipped.
// The error names one of those senders.
func (s *Store) removeOtherBranches(fetched []evidence.Delivery, heads []evidence.Head, skipped *base) (_ []evidence.Delivery, err error) {
	isRemoved := map[int]bool{}
	for _, link := range fetched {
		sender, height := link.Ready.Sender, link.Ready.Height
		if height <= heads[sender].Height || height > skipped.lengths[sender].Height {
			continue
		}
		if height == heads[sender].Height+1 && !link.Extends(heads[sender]) ||
			height == skipped.lengths[sender].Height && s.hasOtherSuccessor(sender, link.GetHead()) {
			isRemoved[sender] = true
			err = fmt.Errorf("a peer's link at height %d of %s is on another branch than this node's links",
				height, s.roster.Members[sender].Name)
		}
	}
	return slices.DeleteFunc(slices.Clone(fetched), func(link evidence.Delivery) bool { return isRemoved[link.Ready.Sender] }), err
}

// hasOtherSuccessor reports whether the link of sender above head is readable and does not extend it.
func (s *Store) hasOtherSuccessor(sender int, head evidence.Head) bool {
	scan := deliveryScan{spans: []chainSpan{{sender: sender, nextHeight: head.Height + 1, lastHeight: head.Height + 1}}}
	successor, err := readArchive(s, scan.readNext)
	return err == nil && !successor.Extends(head)
}

// checkOlderHeads finds the chains of another branch that an earlier release has fetched up to the base.
func (s *Store) checkOlderHeads(fill *backfill, skipped *base) {
	for sender, head := range fill.heads {
		if head.Height > 0 && head.Height == skipped.lengths[sender].Height && s.hasOtherSuccessor(sender, head) {
			fill.hasSeenOtherBranch.Store(true)
		}
	}
}

// HasSeenOtherBranch reports whether FetchOlderLinks has met a link that contradicts the store's, since Open.
func (s *Store) HasSeenOtherBranch() bool {
	older := s.older.Load()
	return older != nil && older.backfill.hasSeenOtherBranch.Load()
}

// ListOlderHeads returns the older store's heads, or nil. A head above the base is zero, since it proves its ancestors.
func (s *Store) ListOlderHeads() []evidence.Head {
	older, skippedHeights := s.older.Load(), s.ListSkippedHeights()
	if older == nil {
		return nil
	}
	heads := slices.Clone(older.GetHeads())
	for sender, head := range heads {
		if head.Height > skippedHeights[sender] {
			heads[sender] = evidence.Head{}
		}
	}
	return heads
}

// ListSkippedHeights returns GetSkippedHeight of each sender.
func (s *Store) ListSkippedHeights() []uint64 {
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	skipped := s.archive.getProgress().base
	return skipped.listHeights(s.roster.GetMemberCount())
}

package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A restore of the group can discard certified links. The older store receives its links in ascending order,
// so only the last one below the base proves that they are on the branch of the links above it.

var errOtherBranch = errors.New("it is on another branch than this node's links")

// removeOtherBranches returns fetched without the senders whose links do not continue fill.heads, or reach
// the base and are not known to lead to the link above it. The error names one of those senders.
func (s *Store) removeOtherBranches(fetched []evidence.Delivery, fill *backfill, skipped *base) (_ []evidence.Delivery, lastError error) {
	isRemoved := map[int]bool{}
	for _, link := range fetched {
		sender, height := link.Ready.Sender, link.Ready.Height
		var err error
		switch head := fill.heads[sender]; {
		case height <= head.Height || height > skipped.lengths[sender].Height:
		case height == head.Height+1 && !link.Extends(head):
			err = errOtherBranch
		case link.Certificate == nil && height == s.GetHead(sender).Height:
			err = errors.New("it has no certificate, and this node has no link above it yet")
		case height == skipped.lengths[sender].Height:
			err = s.proveOlderHead(fill, sender, link.GetHead())
		}
		if err != nil {
			isRemoved[sender] = true
			lastError = fmt.Errorf("a peer's link at height %d of %s is not stored: %w", height, s.roster.Members[sender].Name, err)
		}
	}
	return slices.DeleteFunc(slices.Clone(fetched), func(link evidence.Delivery) bool { return isRemoved[link.Ready.Sender] }), lastError
}

// checkSuccessor returns nil if head is that of the store or the link above it extends it, errOtherBranch if not, or the error of its read.
// A digest that proveOlderHead has saved counts only if that read fails. If the link above is declared lost, its Loss.After decides.
func (s *Store) checkSuccessor(fill *backfill, sender int, head evidence.Head) error {
	if proven, _ := fill.provenDigests.Load(sender); proven == head.Digest {
		return nil
	}
	if own := s.GetHead(sender); own.Position == head.Position {
		return nil
	} else if own.Height == head.Height {
		return errOtherBranch
	}
	scan := deliveryScan{spans: []chainSpan{{sender: sender, nextHeight: head.Height + 1, lastHeight: head.Height + 1}}}
	successor, err := readArchive(s, scan.readNext)
	switch {
	case err != nil && s.hasSavedProof(sender, head):
		return nil
	case errors.Is(err, errDeclaredLost):
		if s.contradictsLoss(sender, head) {
			return errOtherBranch
		}
	case err != nil:
		return fmt.Errorf("read the link above it: %w", err)
	case !successor.Extends(head):
		return errOtherBranch
	}
	fill.provenDigests.Store(sender, head.Digest)
	return nil
}

// proveOlderHead is checkSuccessor, and saves an accepted digest, since retention may move the link above head to an absent volume.
// A failed write is not an error: the next call repeats it.
func (s *Store) proveOlderHead(fill *backfill, sender int, head evidence.Head) error {
	err := s.checkSuccessor(fill, sender, head)
	if older := s.older.Load(); err == nil && older != nil && &older.backfill == fill && !s.hasSavedProof(sender, head) {
		_ = errors.Join(older.directory.overwriteFile(provenPrefix, uint64(sender), func(file io.WriterAt) error {
			_, err := file.WriteAt(head.Digest[:], 0)
			return err
		}), older.directory.syncEntries())
	}
	return err
}

// hasSavedProof reports whether proveOlderHead has saved the digest of head. A damaged file matches no link.
func (s *Store) hasSavedProof(sender int, head evidence.Head) (isSaved bool) {
	older := s.findOlderHolder(sender)
	return older != nil && older.directory.readFile(provenPrefix, uint64(sender), func(file io.ReaderAt, _ int64) error {
		var saved evidence.Digest
		_, err := file.ReadAt(saved[:], 0)
		isSaved = saved == head.Digest
		return err
	}) == nil && isSaved
}

// proveOlderHeads calls proveOlderHead for each chain that has reached the base. HasProvenOlderChain reports a failure.
func (s *Store) proveOlderHeads(fill *backfill, skipped *base) {
	for sender, head := range fill.heads {
		if head.Height > 0 && head.Height == skipped.lengths[sender].Height {
			_ = s.proveOlderHead(fill, sender, head)
		}
	}
}

// HasProvenOlderChain reports whether the store has all skipped links of sender, and knows that they lead to the link above them.
func (s *Store) HasProvenOlderChain(sender int) bool {
	older, skippedHeight := s.findOlderHolder(sender), s.GetSkippedHeight(sender)
	if older == nil || skippedHeight == 0 {
		return skippedHeight == 0
	}
	head := older.GetHead(sender)
	if head.Height < skippedHeight && s.skipLostLinks(sender, head.GetLength()).Height >= skippedHeight {
		return true // No link can connect head to the later ones.
	}
	return head.Height > skippedHeight || head.Height == skippedHeight && s.checkSuccessor(&older.backfill, sender, head) == nil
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
	skipped := s.archive.progress.base
	return skipped.listHeights(s.roster.GetMemberCount())
}

// MatchesIndex reports whether the index has the sequences and the stamp of link at its height. It does not read the stored link.
func (s *Store) MatchesIndex(link evidence.Delivery) bool {
	found, err := readArchive(s, func(a *archive) (*row, error) { return a.findRowByHeight(link.Ready.Sender, link.Ready.Height) })
	return err == nil && found.matchesDelivery(link)
}

package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
)

// backfill has the fetched links below the base that wait for earlier ones of other senders.
type backfill struct {
	// heads is indexed by sender: the end of the older store's chain with held. It is nil until it is read from that store.
	heads []evidence.Head
	held  *linkorder.Queue
	// writer is the older store's as of the read of heads. A recovery can change that store's heads.
	writer *writer
	// provenDigests has, by sender, the evidence.Digest that checkSuccessor has accepted.
	provenDigests sync.Map
}

// FetchOlderLinks does one fetch of links below the base, and stores them. It reports whether none is left to fetch.
// With Options.OmitsOlderLinks it fetches only this member's links, which have its ids.
// Call it from one goroutine. It may run beside all other methods, and continues after an error or a restart.
func (s *Store) FetchOlderLinks(ctx context.Context, fetch FetchFunc) (isComplete bool, err error) {
	skipped, err := readArchive(s, func(a *archive) (base, error) { return a.progress.base, nil })
	if err != nil || skipped.linkCount == 0 {
		return err == nil, err
	}
	older, err := s.prepareOlderStore()
	if err != nil {
		return false, err
	}
	if own := s.own.Load(); own != nil && s.omitsOlderLinks {
		older = own // ArchivePeriods recovers it.
	}
	fill := &older.backfill
	if writer := older.writer.Load(); fill.heads == nil || fill.writer != writer {
		fill.heads, fill.held, fill.writer = older.GetHeads(), linkorder.NewQueue(len(skipped.lengths)), writer
	}
	isFetched := func(sender int) bool {
		isSelected := !s.omitsOlderLinks || sender == s.self
		return isSelected && s.skipLostLinks(sender, fill.heads[sender].GetLength()).Height < skipped.lengths[sender].Height
	}
	s.proveOlderHeads(fill, &skipped)
	var fetchError error
	if heights := s.listFetchHeights(fill, isFetched); slices.Min(heights) != SkipSender {
		var deliveries []evidence.Delivery
		if deliveries, fetchError = s.readOrFetchLinks(ctx, heights, fetch); fetchError == nil {
			deliveries, fetchError = s.removeOtherBranches(deliveries, fill, &skipped)
			fill.addLinks(deliveries, &skipped, isFetched, s.CanFollow)
		}
		fill.held.StopWaiting(ListDeniedSenders(fetchError))
	}
	if links, _ := fill.held.TakeLinks(isFetched, linkorder.NoHorizon); len(links) > 0 {
		if err := older.CommitFetchedLinks(links, fill.held.HasDenials()); err != nil {
			fill.heads = nil
			return false, err
		}
	}
	if slices.Min(s.listFetchHeights(fill, isFetched)) != SkipSender {
		return false, fetchError
	}
	older.ReleaseBuffers()
	return true, nil
}

// readOrFetchLinks prefers the own store, and a head file above a declared loss, to fetch, since no peer need have their links.
func (s *Store) readOrFetchLinks(ctx context.Context, heights []uint64, fetch FetchFunc) ([]evidence.Delivery, error) {
	if s.own.Load() != nil && !s.omitsOlderLinks {
		if links := dropUncertified(s.readUnsortedLinks(s.self, heights[s.self], maxReadSize)); len(links) > 0 {
			return links, nil
		}
	}
	for sender, height := range heights {
		if s.getLosses().holes.hasLink(sender, height) && height+1 == s.GetSkippedHeight(sender) {
			if saved, _ := s.readSavedHead(sender); len(saved) > 0 {
				return saved, nil
			}
		}
	}
	return fetch(ctx, heights)
}

// prepareOlderStore returns the older store, after a recovery if it needs one. An empty store replaces one whose files are lost.
func (s *Store) prepareOlderStore() (*Store, error) {
	if older := s.older.Load(); older != nil {
		if err := older.recoverFailedWriter(); !errors.Is(err, errFilesLost) {
			return older, err
		}
	}
	// The directory of the older store must not be created where that of s has disappeared.
	if err := s.CheckFiles(); err != nil {
		return nil, err
	}
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	writer, err := s.getWriter()
	if err != nil {
		return nil, err
	}
	if older := s.older.Load(); older != nil && errors.Is(older.getWriteError(), errFilesLost) {
		s.logger.Error("the older history has lost its files: the node fetches it again", "directory", older.directory.path)
		_ = s.closeOlderStore() // Nothing reads its files again.
	}
	if err := s.openOlderStore(writer.archive); err != nil {
		return nil, err
	}
	return s.older.Load(), nil
}

// recoverFailedWriter calls Recover if Commit would fail.
func (s *Store) recoverFailedWriter() (err error) {
	if s.getWriteError() != nil {
		_, err = s.Recover()
	}
	return err
}

func (s *Store) listFetchHeights(b *backfill, isFetched func(sender int) bool) (heights []uint64) {
	for sender, head := range b.heads {
		if head.Height = s.SkipHoles(sender, head.Height); !isFetched(sender) {
			head.Height = SkipSender
		}
		heights = append(heights, b.held.GetFetchHeight(sender, head.Height))
	}
	return heights
}

func (b *backfill) addLinks(
	deliveries []evidence.Delivery, skipped *base, isFetched func(sender int) bool, canFollow func(evidence.Head, evidence.Delivery) bool,
) {
	b.held.RecordRandomReply(deliveries)
	for _, delivery := range skipped.dropUnproven(deliveries) {
		if sender := delivery.Ready.Sender; isFetched(sender) && !b.held.IsFull(sender) && canFollow(b.heads[sender], delivery) {
			b.held.AddLink(delivery)
			b.heads[sender] = delivery.GetHead()
		}
	}
}

// readParentLink returns sender's link at height, for an older store that has all skipped links of sender.
func (e *environment) readParentLink(sender int, height uint64) (evidence.Delivery, error) {
	if e.parent == nil || e.parent.store.GetHead(sender).Height < height {
		return evidence.Delivery{}, fmt.Errorf("a peer's copy of the last link of %s has no certificate", e.roster.Members[sender].Name)
	}
	scan := deliveryScan{spans: []chainSpan{{sender: sender, nextHeight: height, lastHeight: height}}}
	return readArchive(e.parent.store, scan.readNext)
}

// readParentLinks returns sender's links above height up to the next certificate, for an older store whose head is at height.
func (e *environment) readParentLinks(sender int, height uint64) (links []evidence.Delivery, err error) {
	for link := (evidence.Delivery{}); link.Certificate == nil; links = append(links, link) {
		height++
		if link, err = e.readParentLink(sender, height); err != nil {
			return nil, err
		}
	}
	return links, nil
}

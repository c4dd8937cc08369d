package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
)

// backfill has the fetched links below the base that wait for a descendant that can end a chain.
type backfill struct {
	// heads is indexed by sender: the end of the older store's chain with pending. It is nil until it is read from that store.
	heads   []evidence.Head
	pending []evidence.Delivery
	// writer is the older store's as of the read of heads. A recovery can change that store's heads.
	writer *writer
	// hasSeenOtherBranch is true once a fetched link has contradicted the older store or the link above the base.
	hasSeenOtherBranch atomic.Bool
	// hasUnprovenHead is the result of the last checkOlderHeads.
	hasUnprovenHead atomic.Bool
	// provenDigests has, by sender, the evidence.Digest that checkSuccessor has accepted.
	provenDigests sync.Map
}

// FetchOlderLinks does one fetch of links below the base, and stores them. It reports whether none is left to fetch.
// With Options.OmitsOlderLinks it is FetchOwnOlderLinks.
// Call it from one goroutine. It may run beside all other methods, and continues after an error or a restart.
func (s *Store) FetchOlderLinks(ctx context.Context, fetch FetchFunc) (isComplete bool, err error) {
	return s.fetchOlderLinks(ctx, fetch, func(sender int) bool { return !s.omitsOlderLinks || sender == s.self })
}

// FetchOwnOlderLinks is FetchOlderLinks for this member's links, which have its ids. Call both from one goroutine.
func (s *Store) FetchOwnOlderLinks(ctx context.Context, fetch FetchFunc) (isComplete bool, err error) {
	return s.fetchOlderLinks(ctx, fetch, func(sender int) bool { return sender == s.self })
}

func (s *Store) fetchOlderLinks(ctx context.Context, fetch FetchFunc, isSelected func(sender int) bool) (isComplete bool, err error) {
	skipped, err := readArchive(s, func(a *archive) (base, error) { return a.progress.base, nil })
	if err != nil || skipped.linkCount == 0 {
		return err == nil, err
	}
	older, err := s.prepareOlderStore()
	if err != nil {
		return false, err
	}
	fill := &older.backfill
	if writer := older.writer.Load(); fill.heads == nil || fill.writer != writer {
		fill.heads, fill.pending, fill.writer = older.GetHeads(), nil, writer
	}
	isFetched := func(sender int) bool {
		return isSelected(sender) && s.skipLostLinks(sender, fill.heads[sender].GetLength()).Height < skipped.lengths[sender].Height
	}
	s.checkOlderHeads(fill, &skipped)
	var branchError error
	if heights, isNeeded := fill.listNeededHeights(&skipped, isFetched); isNeeded {
		deliveries, err := fetch(ctx, heights)
		if err != nil {
			return false, err
		}
		deliveries, branchError = s.removeOtherBranches(deliveries, fill, &skipped)
		fill.addLinks(deliveries, &skipped, isFetched)
	}
	_, isNeeded := fill.listNeededHeights(&skipped, isFetched)
	if links := skipped.dropUnproven(fill.pending); len(links) > 0 {
		if err := older.Commit([]Write{{IsSnapshot: older.NeedsSnapshot(), Deliveries: links}}); err != nil {
			fill.heads = nil
			return false, err
		}
	}
	stored := older.GetHeads()
	fill.pending = slices.DeleteFunc(
		fill.pending,
		func(link evidence.Delivery) bool { return link.Ready.Height <= stored[link.Ready.Sender].Height },
	)
	if isNeeded {
		return false, branchError
	}
	older.ReleaseBuffers()
	return true, nil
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

func (b *backfill) listNeededHeights(skipped *base, isFetched func(sender int) bool) (heights []uint64, isNeeded bool) {
	for sender, head := range b.heads {
		if heights = append(heights, SkipSender); isFetched(sender) && head.Height < skipped.lengths[sender].Height {
			heights[sender], isNeeded = head.Height, true
		}
	}
	return heights, isNeeded
}

func (b *backfill) addLinks(deliveries []evidence.Delivery, skipped *base, isFetched func(sender int) bool) {
	for _, delivery := range deliveries {
		sender := delivery.Ready.Sender
		if isFetched(sender) && delivery.Ready.Height <= skipped.lengths[sender].Height && delivery.Extends(b.heads[sender]) {
			b.pending, b.heads[sender] = append(b.pending, delivery), delivery.GetHead()
		}
	}
	b.pending = releasetime.JoinRuns(b.pending)
}

// readParentLink returns sender's link at height, for an older store that has all skipped links of sender.
func (e *environment) readParentLink(sender int, height uint64) (evidence.Delivery, error) {
	if e.parent == nil || e.parent.store.GetHeads()[sender].Height < height {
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

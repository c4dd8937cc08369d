package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// copyHistory returns only an error. It is the only writer of new links.
func (f *Follower) copyHistory(current *session) (err error) {
	defer func() {
		if errors.Is(err, errStorage) {
			f.recordStorageFailure(err)
		}
	}()
	for err == nil {
		var offered *evidence.RosterFile
		if err = f.recoverStores(); err == nil {
			offered, err = current.FetchRoster(current.ctx)
		}
		if err == nil && upstream.IsRival(f.GetRosterFile(), offered) {
			return f.confirmRollback(current, offered)
		} else if err == nil {
			err = cmp.Or(f.adoptEpochs(current, offered), f.recoverStores())
		}
		for _, part := range f.history.ListParts() {
			for err == nil && part.IsClosed() && part.NeedsLinks() {
				err = f.fetchClosedLinks(current, part)
			}
		}
		if f.freshness.updateState(); err == nil {
			err = f.copyOpenEpoch(current, f.history.GetLastPart())
		}
		if err == nil && !wait.ForDuration(current.ctx, retryInterval/5) {
			err = current.ctx.Err()
		}
	}
	return err
}

// recordStorageFailure logs err once until the next commit. Each recovery can succeed on a full disk, and the next write fail.
func (f *Follower) recordStorageFailure(err error) {
	clear(f.recovered)
	f.hasStorageFailed.Store(true)
	for _, part := range f.history.ListParts() {
		part.Store.ReportWriteFailure(err) // Any epoch may have the links whose removal frees the disk.
	}
	if !f.isStorageFailureLogged {
		f.isStorageFailureLogged = true
		f.logger.Error("the follower stores nothing until its disk recovers", "error", err)
	}
}

func wrapStorageError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

// recoverStores recovers the stores that are new, that were closed, or that have failed.
func (f *Follower) recoverStores() (err error) {
	for _, part := range f.history.ListParts() {
		switch {
		case f.recovered[part] && part.Store.CheckFiles() == nil:
		case part.IsClosed() && part.NeedsLinks():
			_, err = part.DeliverStoredLinks()
		default:
			_, err = part.Store.Recover()
			f.held = linkorder.NewQueue(f.GetRoster().GetMemberCount())
		}
		if f.recovered[part] = err == nil; err != nil {
			return wrapStorageError(err)
		}
	}
	f.hasStorageFailed.Store(false)
	return nil
}

// fetchClosedLinks does one fetch for a closed part.
func (f *Follower) fetchClosedLinks(current *session, part *history.Part) (err error) {
	var links []evidence.Delivery
	if heights := part.ListMissingHeights(linkorder.SkipSender); slices.Min(heights) != linkorder.SkipSender {
		if links, err = current.FetchLinks(current.ctx, part.File.Roster, heights); err != nil {
			return err
		}
	}
	links, err = part.DeliverLinks(links)
	if err == nil && len(links) == 0 {
		wait.ForDuration(current.ctx, retryInterval/5)
	}
	return cmp.Or(wrapStorageError(err), current.ctx.Err())
}

// copyOpenEpoch returns nil if the upstream may have a later epoch.
//
// It stores a link only while an attestation is fresh, and after all earlier links that this one names. So an upstream can change
// the order across senders only within the maximal lag, as at a live member. An epoch with three phases has no attestations, so its
// links wait for its closing, without which their certificates prove no delivery.
func (f *Follower) copyOpenEpoch(current *session, part *history.Part) error {
	for {
		switch state := f.freshness.getState(); {
		case f.freshness.isFresh(state.covered) && state.covered.part == part:
			f.held = linkorder.NewQueue(part.File.Roster.GetMemberCount())
			return f.streamLinks(current, state.covered)
		case f.freshness.isFresh(state.latest) && state.latest.part == part:
			if err := f.fetchAttestedLinks(current, state.latest); err != nil {
				return err
			}
		default:
			timeout, cancel := context.WithTimeout(current.ctx, 10*retryInterval)
			_, hasChanged := wait.ForValue(timeout, state.changed)
			if cancel(); !hasChanged {
				return nil
			}
		}
	}
}

// fetchAttestedLinks does one fetch towards the heads of target, and stores the links that no missing one precedes.
func (f *Follower) fetchAttestedLinks(current *session, target *attested) error {
	part := target.part
	tips := slices.Clone(part.Store.GetHeads())
	isAwaited := func(sender int) bool { return tips[sender].Height < target.Lengths[sender].Height }
	heights := make([]uint64, len(tips))
	for sender := range tips {
		if held := f.held.ListLinks(sender); len(held) > 0 {
			tips[sender] = held[len(held)-1].GetHead()
		}
		if heights[sender] = linkorder.SkipSender; isAwaited(sender) {
			heights[sender] = tips[sender].Height
		}
		heights[sender] = f.held.GetFetchHeight(sender, heights[sender])
	}
	if slices.Min(heights) != linkorder.SkipSender {
		links, err := current.FetchLinks(current.ctx, part.File.Roster, heights)
		if err != nil {
			return err
		}
		f.held.RecordRandomReply(links)
		for _, link := range links {
			if sender := link.Ready.Sender; !f.held.IsFull(sender) && link.Extends(tips[sender]) {
				f.held.AddLink(link)
				tips[sender] = link.GetHead()
			}
		}
	} else if f.held.IsEmpty() && !target.isCovered() {
		return errors.New("a quorum attests other links than this follower has: keep data_dir, and start with an empty one")
	}
	if !f.freshness.isFresh(target) {
		return nil
	}
	links, _ := f.held.TakeLinks(isAwaited, linkorder.NoHorizon)
	return cmp.Or(f.commitLinks(part, links), current.ctx.Err())
}

// streamLinks stores links as they arrive, while the follower is live. The links that arrive during a commit share the next one.
func (f *Follower) streamLinks(current *session, covered *attested) error {
	const maxQueuedFrameCount = 16
	part := covered.part
	ctx, cancel := context.WithCancelCause(current.ctx)
	frames := make(chan []evidence.Delivery, maxQueuedFrameCount)
	tips, heights := slices.Clone(part.Store.GetHeads()), []uint64(nil)
	for _, tip := range tips {
		heights = append(heights, tip.Height)
	}
	var readError error
	go func() {
		defer close(frames)
		readError = current.StreamLinks(ctx, part.File.Roster, heights, covered.Earliest, func(links []evidence.Delivery) bool {
			select {
			case frames <- links:
				return true
			case <-ctx.Done():
				return false
			}
		})
	}()
	defer cancel(nil)
	for links := range frames {
		for range len(frames) {
			links = append(links, <-frames...)
		}
		for _, link := range links {
			if sender := link.Ready.Sender; link.Extends(tips[sender]) {
				tips[sender] = link.GetHead()
			} else {
				return fmt.Errorf("the upstream's link of %s at height %d does not extend the stored chain, of height %d",
					part.File.Roster.Members[sender].Name, link.Ready.Height, tips[sender].Height)
			}
		}
		if !f.freshness.isLive() {
			return nil
		} else if err := f.commitLinks(part, links); err != nil {
			return err
		}
	}
	return readError
}

func (f *Follower) commitLinks(part *history.Part, links []evidence.Delivery) error {
	if len(links) > 0 {
		if err := part.Store.Commit([]store.Write{{Deliveries: links, IsSnapshot: part.Store.NeedsSnapshot()}}); err != nil {
			return wrapStorageError(err)
		}
		f.isStorageFailureLogged = false
	}
	f.freshness.updateState()
	return nil
}

package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// findRestoreSource returns the peer of restore_from, if part's store is to start where that peer's does. Skipped links are fetched
// oldest first, so a store that started later would never get those between a gap in the group's history and its own start.
// peer is -1 if the roster no longer has that member. A new store then waits until the setting is changed.
func (n *Node) findRestoreSource(part *history.Part) (peer int, exists bool) {
	peer, exists = n.roster.FindMember(n.settings.RestoreFrom)
	if !exists {
		return -1, n.settings.RestoreFrom != "" && n.isNewStore(part)
	}
	// A restart can fall between the starts of two closed epochs, so the earlier stores need not be empty.
	return peer, peer != n.self && (n.isNewStore(part) || part.IsClosed() && part.Store.IsEmpty())
}

// recoverAtSource is recoverStore for a node with restore_from. state is that of part's empty store.
func (n *Node) recoverAtSource(ctx context.Context, part *history.Part, source int, state store.State) (store.State, error) {
	point, anchors, err := n.fetchSourceAnchors(ctx, part, source)
	if err != nil || len(anchors) == 0 {
		return state, err
	}
	return point.StartStore(anchors)
}

// startClosedEpochAtSource is startClosedEpoch for a node with restore_from.
func (n *Node) startClosedEpochAtSource(ctx context.Context, part *history.Part, source int) bool {
	point, anchors, err := n.fetchSourceAnchors(ctx, part, source)
	if err == nil && len(anchors) > 0 {
		err = n.service.closed.startAt(point, anchors)
		n.service.closed.deliverLinks(part, nil) // It logs a failed disk.
	}
	return err == nil
}

// fetchSourceAnchors returns no anchors if source reports no gap in part. It fails only if ctx ends.
func (n *Node) fetchSourceAnchors(ctx context.Context, part *history.Part, source int) (*history.StartPoint, []evidence.Delivery, error) {
	point := n.fetchSourceStart(ctx, part, source)
	if point == nil {
		return nil, nil, ctx.Err()
	}
	search := history.NewAnchorSearch(point)
	for heights := search.ListHeights(); slices.Min(heights) != wire.SkipSender; heights = search.ListHeights() {
		reply, err := n.backfiller.fetchLinks(ctx, part, &wire.Fetch{Heights: heights})
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		} else if err == nil {
			search.AddReply(reply)
			continue
		}
		n.logger.Warn("the node waits for a peer that has the links from which it starts", "error", err)
		// A failed fetch can reveal further damage to source, which then answers with a higher start.
		// The anchors of the other senders stay, since a fetch also fails if none of its random peers is source.
		if answer := n.fetchSourceStart(ctx, part, source); answer != nil {
			point.SkippedHeights = answer.SkippedHeights
		}
	}
	if len(search.Anchors) == 0 {
		n.queries.unskippedEpochs.Store(part.File.Roster.Epoch, true)
	}
	return point, search.Anchors, nil
}

// fetchSourceStart returns the start of source's store of part, or nil if ctx ends. It proves nothing, so an anchor
// needs a confirmation or the closing.
func (n *Node) fetchSourceStart(ctx context.Context, part *history.Part, source int) *history.StartPoint {
	const warningInterval = 30 * time.Second
	roster := part.File.Roster
	point := &history.StartPoint{Part: part, Heights: make([]uint64, roster.GetMemberCount())}
	if part.IsClosed() {
		for sender, head := range part.GetRetainedHeads() {
			point.Heights[sender] = head.Height
		}
	}
	for warnAt := n.counter.Read() + n.roster.Limits.BlockLifetime; wait.ForDuration(ctx, minBackfillTimeout); {
		var answer []byte
		if source >= 0 {
			answer = n.queries.fetchAnswer(ctx, source, kindStartQuery, codec.AppendUint64(nil, roster.Epoch))
		}
		reader := codec.NewReader(answer)
		point.SkippedHeights = make([]uint64, len(point.Heights))
		for sender := range point.SkippedHeights {
			point.SkippedHeights[sender] = reader.ReadUint64()
		}
		if reader.Finish() == nil {
			return point
		} else if now := n.counter.Read(); now >= warnAt {
			warnAt = now + warningInterval
			n.logger.Warn("the node waits for the member of restore_from: start that node, name a current member, or remove the setting",
				"member", n.settings.RestoreFrom)
		}
	}
	return nil
}

// isStartPending reports whether part's store may still start at links of the peer of restore_from.
func (n *Node) isStartPending(part *history.Part) bool {
	_, hasSource := n.findRestoreSource(part)
	_, isUnskipped := n.queries.unskippedEpochs.Load(part.File.Roster.Epoch)
	return hasSource && !isUnskipped && !part.Store.IsFinished()
}

// buildStartAnswer reads the arguments of a kindStartQuery. The answer is empty while the start is pending, so the peer asks again.
func (n *Node) buildStartAnswer(reader *codec.Reader) (answer []byte, _ error) {
	epoch, parts := reader.ReadUint64(), n.history.ListParts()
	if err := reader.Finish(); err != nil {
		return nil, err
	} else if epoch == 0 || epoch > uint64(len(parts)) {
		return nil, fmt.Errorf("start query has epoch %d, expected 1 to %d", epoch, len(parts))
	}
	part := parts[epoch-1]
	if n.isStartPending(part) {
		return nil, nil
	}
	for sender := range part.File.Roster.Members {
		answer = codec.AppendUint64(answer, part.Store.GetGapHeight(sender))
	}
	return answer, nil
}

package node

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// limitBytesPerBulletin converts catch_up_limit to a size, so that it also bounds a history of few
// bulletins that are large or share no certificates. It is below the size of a bulletin of the reference load.
const limitBytesPerBulletin = 512

// computeMinStartCount returns the sum of the senders' last sequences from which an empty store of part starts near its end.
func (n *Node) computeMinStartCount(part *history.Part) (count uint64) {
	for _, sequence := range part.File.ComputeStartSequences() {
		count += sequence
	}
	return count + n.settings.CatchUpLimit + 1
}

// countEmptyEpochs returns the number of epochs before the first one whose store has a link.
func countEmptyEpochs(parts []*history.Part) (count uint64) {
	for count < uint64(len(parts)) && parts[count].Store.IsEmpty() {
		count++
	}
	return count
}

// isNewStore reports whether part's store is empty, as those before it were at the start. A node that has kept an earlier epoch
// was only absent, and fetches all that it has missed.
func (n *Node) isNewStore(part *history.Part) bool {
	return part.File.Roster.Epoch <= n.backfiller.emptyEpochCount && part.Store.IsEmpty()
}

// maySkipLinks reports whether part's store may start near its end.
func (n *Node) maySkipLinks(part *history.Part) bool {
	return n.settings.CatchUpLimit > 0 && n.isNewStore(part)
}

// recoverStore is Recover for the current epoch's store. If that is empty and the history is long, it starts from the peers' checkpoint.
// It decides before the engine delivers anything, so that no delivered link is discarded, and a crash repeats the decision.
func (n *Node) recoverStore(ctx context.Context) (store.State, error) {
	state, err := n.store.Recover()
	part := n.history.ListParts()[n.roster.Epoch-1]
	if err != nil {
		return state, err
	}
	if n.driver.hasStorageFailed.Store(false); !n.maySkipLinks(part) {
		return n.adoptArchive(ctx, state)
	}
	threshold := checkpoint.Threshold{
		BulletinCount: n.computeMinStartCount(part),
		HistoryBytes:  min(n.settings.CatchUpLimit, math.MaxUint64/limitBytesPerBulletin) * limitBytesPerBulletin,
	}
	// A faulty peer can offer a checkpoint whose links a restore of the group has lost.
	// ignoredPeers are the last f whose offer no peer could serve. isDenied is true if the last attempt was denied, and no awaited
	// peer was absent.
	for ignoredPeers, isDenied := []int(nil), false; ; {
		offer := n.checkpoints.surveyPeers(ctx, threshold, ignoredPeers)
		switch {
		case ctx.Err() != nil:
			return state, ctx.Err()
		case offer.Checkpoint == nil && offer.HasTimedOut && !isDenied && slices.ContainsFunc(ignoredPeers, n.network.IsReachable):
			// The fetch may have failed only because too few peers were there to prove its links.
			ignoredPeers = nil
			continue
		case offer.Checkpoint == nil:
			return n.adoptArchive(ctx, state)
		}
		point := history.StartPoint{Part: part, Latest: offer.Checkpoint.Latest}
		for _, length := range offer.Checkpoint.Lengths {
			point.Heights = append(point.Heights, length.Height)
		}
		hasAbsentPeer := slices.ContainsFunc(n.listAwaitedPeers(), func(peer int) bool { return !n.network.IsReachable(peer) })
		anchors, err := n.fetchAnchors(ctx, &point)
		if err == nil {
			if state, err = point.StartStore(anchors); err != nil {
				return state, err
			}
			return n.adoptArchive(ctx, state)
		} else if ctx.Err() != nil {
			return state, err
		}
		unsupplied, isUnsupplied := errors.AsType[*store.UnsuppliedError](err)
		isDenied = !hasAbsentPeer && isUnsupplied && len(unsupplied.DenyingPeers) > 0
		if ignoredPeers = append(ignoredPeers, offer.Peer); len(ignoredPeers) > n.roster.GetFaultBound() {
			if isDenied && !n.isGroupIntact() { // After a restore, honest peers have such offers too.
				return n.adoptArchive(ctx, state)
			}
			ignoredPeers = ignoredPeers[1:]
		}
	}
}

// surveyPeers returns the latest checkpoint of all but ignoredPeers if the history reaches threshold, and otherwise none.
func (d *checkpointDriver) surveyPeers(ctx context.Context, threshold checkpoint.Threshold, ignoredPeers []int) checkpoint.Start {
	// The survey of a large group lasts as long as its handshakes.
	const pollTimePerMember = 500 * time.Microsecond
	var result checkpoint.Start
	d.applyInput(func(member *checkpoint.Member, _ time.Duration) { member.StartSurvey(threshold, ignoredPeers...) })
	wait.SendSignal(d.signal)
	wait.ForCondition(ctx, time.Duration(d.node.roster.GetMemberCount())*pollTimePerMember, func() (isComplete bool) {
		d.applyInput(func(member *checkpoint.Member, now time.Duration) { result, isComplete = member.FinishSurvey(now) })
		return isComplete
	})
	d.isHistoryLarge.Store(result.IsLarge)
	return result
}

// findClosingStart returns the end of a closed part if it may skip links and its history is long, and otherwise nil.
func (n *Node) findClosingStart(part *history.Part) *history.StartPoint {
	point, count := n.history.GetClosingStart(part), uint64(0)
	for _, head := range part.GetRetainedHeads() {
		count += head.LastSequence
	}
	isLong := count >= n.computeMinStartCount(part) || n.checkpoints.isHistoryLarge.Load()
	if !isLong || !n.maySkipLinks(part) {
		return nil
	}
	n.logStartPoint(point)
	return point
}

func (n *Node) logStartPoint(point *history.StartPoint) {
	n.logger.Info("the history is longer than catch_up_limit: the node starts from a checkpoint",
		"epoch", point.Part.File.Roster.Epoch, "checkpoint", point.Latest.String(), "fetch_history", n.settings.FetchesHistory)
}

// fetchAnchors returns the result of an history.AnchorSearch. It fails if ctx ends, or no peer serves a fetch.
func (n *Node) fetchAnchors(ctx context.Context, point *history.StartPoint) (anchors []evidence.Delivery, err error) {
	n.logStartPoint(point)
	search := history.NewAnchorSearch(point)
	for slices.Min(search.ListHeights()) != wire.SkipSender {
		reply, err := n.backfiller.fetchLinks(ctx, point.Part, &wire.Fetch{Heights: search.ListHeights()})
		if ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			n.logger.Warn("the node waits for a peer that has the links from which it starts", "error", err)
			return nil, err
		}
		search.AddReply(reply)
	}
	return search.Anchors, nil
}

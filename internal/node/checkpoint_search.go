package node

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// FindCheckpoint returns the result of search among all epochs, or nil. If the node's own logs have
// a gap there, as after an absence or the loss of its disk, it also asks its peers.
func (n *Node) FindCheckpoint(ctx context.Context, search checkpoint.Search) (*evidence.Checkpoint, *history.Part) {
	result := n.searchCheckpoints(ctx, search)
	return result.found, result.part
}

func (n *Node) searchCheckpoints(ctx context.Context, search checkpoint.Search) searchResult {
	result := n.searchCheckpointLogs(search)
	result.isFinal = search.IsNear(result.found)
	if now, hasTime := n.timekeeper.GetInterval(); hasTime && search.Limit < now.Earliest && !result.isFinal {
		result = n.backfiller.checkpoints.askPeers(ctx, result)
	}
	return result
}

// searchResult is a checkpoint of part's epoch. Both are nil if there is none.
type searchResult struct {
	checkpoint.Search
	found *evidence.Checkpoint
	part  *history.Part
	// isFinal is true if found is stored, and is near the limit or the best of n-f members.
	isFinal bool
	// mayImprove is true if found is not near the limit, and a peer has not answered.
	mayImprove bool
}

func (n *Node) searchCheckpointLogs(search checkpoint.Search) searchResult {
	parts := n.history.ListParts()
	if parts = slices.Clone(parts[:min(len(parts), int(n.roster.Epoch))]); !search.IsForward {
		slices.Reverse(parts)
	}
	for _, part := range parts {
		isAccepted := func(signed *evidence.Checkpoint) bool { return n.isPlausible(part, signed) }
		if found := n.getCheckpointLog(part.File.Roster).FindAccepted(search, isAccepted); found != nil {
			return searchResult{Search: search, found: found, part: part}
		}
	}
	return searchResult{Search: search}
}

// isPlausible reports whether signed, a checkpoint of part's epoch, agrees with trusted time, the delivered links and the closings.
// A log can have one that does not, if the node stored it before it knew of the closing.
func (n *Node) isPlausible(part *history.Part, signed *evidence.Checkpoint) bool {
	return !n.isPostdated(signed) && (part.IsClosed() || isCheckpointCovered(part, signed)) &&
		n.history.GetLastPart().File.CheckCheckpointBounds(part.File.Roster, signed) == nil
}

// checkpointFinder has one search at the peers at a time.
type checkpointFinder struct {
	node *Node
	// turn holds a value while no search is in progress.
	turn   chan struct{}
	active atomic.Pointer[peerSearch]
}

type peerSearch struct {
	checkpoint.Search
	// results has space for the first one of each peer. hasReplied is indexed by peer.
	results    chan searchResult
	hasReplied []atomic.Bool
}

func newCheckpointFinder(node *Node) *checkpointFinder {
	created := &checkpointFinder{node: node, turn: make(chan struct{}, 1)}
	created.turn <- struct{}{}
	return created
}

// askPeers returns best, or a peer's better result, which it stores. A faulty peer can only withhold one.
func (f *checkpointFinder) askPeers(ctx context.Context, best searchResult) searchResult {
	if _, ok := wait.ForValue(ctx, f.turn); !ok {
		return best
	}
	defer wait.SendSignal(f.turn)
	node, own, pendingCount, replyCount := f.node, best.found, 0, 0
	memberCount := node.roster.GetMemberCount()
	active := &peerSearch{Search: best.Search, results: make(chan searchResult, memberCount), hasReplied: make([]atomic.Bool, memberCount)}
	f.active.Store(active)
	defer f.active.Store(nil)
	message := best.Append(encodeBackfillPrefix(node.history.ListParts()[0]))
	for peer := range memberCount {
		if node.network.IsReachable(peer) && node.send(peer, message) {
			pendingCount++
		}
	}
	ctx, cancel := context.WithTimeout(ctx, node.roster.Limits.BlockLifetime)
	defer cancel()
	for ; pendingCount > 0 && !best.IsNear(best.found); pendingCount-- {
		offered, ok := wait.ForValue(ctx, active.results)
		if !ok {
			break
		}
		replyCount++
		if roster := offered.part.File.Roster; best.IsImprovement(roster, offered.found, best.found) &&
			node.isPlausible(offered.part, offered.found) && roster.VerifyCheckpoint(offered.found) == nil {
			best = offered
		}
	}
	isStored := best.found == own || node.getCheckpointLog(best.part.File.Roster).Append(best.found) == nil
	best.isFinal = isStored && (best.IsNear(best.found) || replyCount >= memberCount-node.roster.GetFaultBound()-1)
	best.mayImprove = !best.IsNear(best.found) && replyCount < memberCount-1
	return best
}

func (f *checkpointFinder) handleResult(peer int, part *history.Part, data []byte) error {
	search, found, err := checkpoint.ParseSearch(part.File.Roster, data)
	if active := f.active.Load(); err == nil && active != nil && active.Search == search && !active.hasReplied[peer].Swap(true) {
		active.results <- searchResult{Search: search, found: found, part: part}
	}
	return err
}

// checkpointRequest is a peer's search in all epochs.
type checkpointRequest struct {
	checkpoint.Search
	node *Node
}

func (b *backfiller) handleCheckpointSearch(peer int, data []byte) error {
	search, _, err := checkpoint.ParseSearch(b.node.roster, data)
	if err == nil {
		b.checkpointSupplier.enqueueFetch(peer, checkpointRequest{Search: search, node: b.node})
	}
	return err
}

func (r checkpointRequest) buildReply(context.Context) ([]byte, error) {
	result := r.node.searchCheckpointLogs(r.Search)
	prefix := encodeBackfillPrefix(cmp.Or(result.part, r.node.history.ListParts()[0]))
	return r.AppendResult(prefix, result.found), nil
}

func (checkpointRequest) getProgress() uint64 { return 1 }

func (checkpointRequest) computeMinCharge(buildTime time.Duration) int {
	return storeFetch{}.computeMinCharge(buildTime)
}

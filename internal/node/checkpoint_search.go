package node

import (
	"cmp"
	"context"
	"sync"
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
	found, part := n.getCheckpointStore().FindCheckpoint(search, n.roster.Epoch)
	return searchResult{Search: search, found: found, part: part}
}

// checkpointFinder runs concurrent searches at the peers. A peer queues only one, so they take turns there, and a silent peer
// delays no question to another.
type checkpointFinder struct {
	node *Node
	// peers is indexed by member.
	peers []searchedPeer
}

type searchedPeer struct {
	// turn holds a value while the peer has no question.
	turn     chan struct{}
	question atomic.Pointer[peerSearch]
}

type peerSearch struct {
	checkpoint.Search
	// result has space for one element.
	result chan searchResult
}

func newCheckpointFinder(node *Node) *checkpointFinder {
	created := &checkpointFinder{node: node, peers: make([]searchedPeer, node.roster.GetMemberCount())}
	for peer := range created.peers {
		created.peers[peer].turn = make(chan struct{}, 1)
		wait.SendSignal(created.peers[peer].turn)
	}
	return created
}

// askPeer returns peer's unverified result, whose part is nil if it has not replied.
func (f *checkpointFinder) askPeer(ctx context.Context, peer int, search checkpoint.Search) (result searchResult) {
	state, node := &f.peers[peer], f.node
	if _, ok := wait.ForValue(ctx, state.turn); !ok {
		return result
	}
	defer wait.SendSignal(state.turn)
	question := &peerSearch{Search: search, result: make(chan searchResult, 1)}
	state.question.Store(question)
	if node.network.IsReachable(peer) && node.send(peer, search.Append(encodeBackfillPrefix(node.history.ListParts()[0]))) {
		result, _ = wait.ForValue(ctx, question.result)
	}
	return result
}

// askPeers returns best, or a peer's better result, which it stores. A faulty peer can only withhold one, for one block lifetime.
func (f *checkpointFinder) askPeers(ctx context.Context, best searchResult) searchResult {
	node, search, own, replyCount := f.node, best.Search, best.found, 0
	var questions sync.WaitGroup
	defer questions.Wait()
	ctx, cancel := context.WithTimeout(ctx, node.roster.Limits.BlockLifetime)
	defer cancel()
	results := make(chan searchResult, len(f.peers))
	for peer := range f.peers {
		questions.Go(func() { results <- f.askPeer(ctx, peer, search) })
	}
	for pendingCount := len(f.peers); pendingCount > 0 && !best.IsNear(best.found); pendingCount-- {
		if offered := <-results; offered.part != nil {
			if replyCount++; best.IsImprovement(offered.part.File.Roster, offered.found, best.found) &&
				node.getCheckpointStore().IsGenuine(offered.part, offered.found) {
				best = offered
			}
		}
	}
	isStored := best.found == own || node.storeCheckpoint(best.part.File.Roster, best.found) == nil
	best.isFinal = isStored && (best.IsNear(best.found) || replyCount >= len(f.peers)-node.roster.GetFaultBound()-1)
	best.mayImprove = !best.IsNear(best.found) && replyCount < len(f.peers)-1
	return best
}

func (f *checkpointFinder) handleResult(peer int, part *history.Part, data []byte) error {
	search, found, err := checkpoint.ParseSearch(part.File.Roster, data)
	state := &f.peers[peer]
	if asked := state.question.Load(); err == nil && asked != nil && asked.Search == search && state.question.CompareAndSwap(asked, nil) {
		asked.result <- searchResult{Search: search, found: found, part: part}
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

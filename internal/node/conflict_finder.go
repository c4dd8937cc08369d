package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// conflictFinder compares the delivered links of the current epoch with the peers', and answers their queries.
type conflictFinder struct {
	node     *Node
	part     *history.Part
	supplier *supplier
	// isAsked is indexed by peer. replies has space for one of each.
	isAsked []atomic.Bool
	replies chan conflictReply
	// conflicts is immutable, and never nil.
	conflicts atomic.Pointer[[]conflict.Conflict]
}

type conflictReply struct {
	peer   int
	claims []conflict.Claim
}

func newConflictFinder(node *Node, part *history.Part) *conflictFinder {
	memberCount := node.roster.GetMemberCount()
	created := &conflictFinder{
		node: node, part: part, supplier: newSupplier(node),
		isAsked: make([]atomic.Bool, memberCount), replies: make(chan conflictReply, memberCount),
	}
	created.conflicts.Store(new([]conflict.Conflict))
	return created
}

// visitPeersInTurn calls visit for one reachable peer after another until ctx ends. The period
// grows with the group, so that a message with one item for each sender takes a constant bandwidth.
func (n *Node) visitPeersInTurn(ctx context.Context, visit func(peer int)) {
	const minPeriod, periodPerMember = 100 * time.Millisecond, 4 * time.Millisecond
	rotation := rand.Perm(n.roster.GetMemberCount())
	for index := 0; wait.ForDuration(ctx, max(minPeriod, time.Duration(len(rotation))*periodPerMember)); index++ {
		if peer := rotation[index%len(rotation)]; n.network.IsReachable(peer) {
			visit(peer)
		}
	}
}

func (f *conflictFinder) runQueries(ctx context.Context) {
	tracker := conflict.NewTracker(f.node.roster)
	f.node.visitPeersInTurn(ctx, func(peer int) {
		for range len(f.replies) {
			f.recordReply(tracker, <-f.replies)
		}
		if query := tracker.BuildQuery(f.part.Store.GetHeads()); query != nil {
			f.isAsked[peer].Store(true)
			f.node.send(peer, conflict.AppendMessage(encodeBackfillPrefix(f.part), conflict.KindQuery, query))
		}
	})
}

func (f *conflictFinder) recordReply(tracker *conflict.Tracker, reply conflictReply) {
	members := f.node.roster.Members
	for _, claim := range tracker.RecordReply(reply.peer, reply.claims, f.getChains()) {
		f.node.logger.Warn("a peer reports another delivered link than this node's", "peer", members[reply.peer].Name,
			"sender", members[claim.Sender].Name, "height", claim.Height, "peer_digest", claim.Digest)
	}
	f.conflicts.Store(new(tracker.ListConflicts()))
}

func (f *conflictFinder) getChains() conflict.Chains {
	heads := f.part.Store.GetHeads()
	return conflict.Chains{Heads: heads, ReadDigest: func(sender int, height uint64) (evidence.Digest, bool) {
		heights := slices.Repeat([]uint64{wire.SkipSender}, len(heads))
		heights[sender] = height - 1
		links, err := f.part.Store.ReadDeliveries(heights, 0)
		if err != nil || len(links) == 0 || links[0].Ready.Height != height {
			return evidence.Digest{}, false
		}
		return links[0].Ready.Digest, true
	}}
}

// handleMessage takes a message of package conflict about part.
func (f *conflictFinder) handleMessage(peer int, part *history.Part, content []byte) error {
	isQuery := content[0] == conflict.KindQuery
	if part != f.part || !isQuery && !f.isAsked[peer].Swap(false) {
		return nil
	}
	claims, err := conflict.DecodeMessage(f.node.roster, content)
	switch {
	case err != nil:
	case isQuery:
		f.supplier.enqueueFetch(peer, conflictRequest{finder: f, query: claims})
	default:
		select {
		case f.replies <- conflictReply{peer: peer, claims: claims}:
		default:
		}
	}
	return err
}

// hasConfirmedConflict takes no lock.
func (f *conflictFinder) hasConfirmedConflict() bool {
	return slices.ContainsFunc(*f.conflicts.Load(), func(each conflict.Conflict) bool { return each.IsConfirmed })
}

// omitConflicts returns fetch without the senders that have a confirmed conflict, whose links an empty peer would accept.
func (f *conflictFinder) omitConflicts(fetch storeFetch) storeFetch {
	for _, each := range *f.conflicts.Load() {
		if each.IsConfirmed && fetch.store == f.part.Store {
			fetch.Fetch = new(*fetch.Fetch)
			fetch.Heights = slices.Clone(fetch.Heights)
			fetch.Heights[each.Sender] = wire.SkipSender
		}
	}
	return fetch
}

// conflictRequest is a peer's query.
type conflictRequest struct {
	finder *conflictFinder
	query  []conflict.Claim
}

func (r conflictRequest) buildReply(context.Context) ([]byte, error) {
	return conflict.AppendMessage(encodeBackfillPrefix(r.finder.part), conflict.KindReply, r.finder.getChains().Compare(r.query)), nil
}

// A query can name an old link of every sender, so its whole time is charged.
func (conflictRequest) computeMinCharge(buildTime time.Duration) int {
	return max(minReplyCharge, int(buildTime.Seconds()*4*supplyBytesPerSecond))
}

func (conflictRequest) getProgress() uint64 { return 1 }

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
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// conflictFinder compares the delivered links of each epoch with the peers', and answers their queries.
type conflictFinder struct {
	node     *Node
	supplier *supplier
	// epochs is indexed as the parts of the history.
	epochs []*epochConflicts
	// replies has space for one of each peer.
	replies chan conflictReply
	// conflicts has those of all epochs, with the history's sender indexes. It is immutable, and never nil.
	conflicts atomic.Pointer[[]conflict.Conflict]
	first     *firstComparison
	// mayBeForked is true if every quorum has a peer whose head this node cannot compare. That peer's heights then prove no currency.
	mayBeForked atomic.Bool
}

type epochConflicts struct {
	*conflict.Epoch
	// isAsked is indexed by peer.
	isAsked []atomic.Bool
}

type conflictReply struct {
	peer   int
	epoch  *epochConflicts
	claims []conflict.Claim
}

// newConflictFinder starts with the confirmed conflicts of the stopped node of the previous epoch, or else with the stored ones.
func newConflictFinder(node *Node) *conflictFinder {
	created := &conflictFinder{node: node, supplier: newSupplier(node), replies: make(chan conflictReply, node.roster.GetMemberCount())}
	for index, part := range node.history.ListParts() {
		var previous *conflict.Epoch
		if stopped := node.service.GetNode(); stopped != nil && index < len(stopped.conflicts.epochs) {
			previous = stopped.conflicts.epochs[index].Epoch
		}
		created.epochs = append(created.epochs, &epochConflicts{
			Epoch: conflict.OpenEpoch(part, previous, node.roster, node.self), isAsked: make([]atomic.Bool, node.roster.GetMemberCount()),
		})
	}
	created.updateConflicts()
	created.first = newFirstComparison(created)
	return created
}

// computeVisitPeriod grows with the group, so that a message with one item for each sender takes a constant bandwidth.
func computeVisitPeriod(roster *evidence.Roster) time.Duration {
	const minPeriod, periodPerMember = 100 * time.Millisecond, 4 * time.Millisecond
	return max(minPeriod, time.Duration(roster.GetMemberCount())*periodPerMember)
}

// visitPeersInTurn calls visit for one reachable peer after another until ctx ends.
func (n *Node) visitPeersInTurn(ctx context.Context, visit func(peer int)) {
	rotation := rand.Perm(n.roster.GetMemberCount())
	for index := 0; wait.ForPeriod(ctx, computeVisitPeriod(n.roster)); index++ {
		if peer := rotation[index%len(rotation)]; n.network.IsReachable(peer) {
			visit(peer)
		}
	}
}

// runQueries asks each peer about one epoch after another.
func (f *conflictFinder) runQueries(ctx context.Context) {
	f.first.compareHeads(ctx)
	// lastIndexes has, by peer, the index of the epoch of the last query.
	lastIndexes := make([]int, f.node.roster.GetMemberCount())
	f.node.visitPeersInTurn(ctx, func(peer int) {
		if !f.recordReplies(ctx, func(conflictReply) {}) {
			return
		}
		for range f.epochs {
			lastIndexes[peer] = (lastIndexes[peer] + 1) % len(f.epochs)
			epoch := f.epochs[lastIndexes[peer]]
			if query := epoch.BuildQuery(peer); query != nil {
				f.sendQuery(peer, epoch, encodeConflictQuery(epoch, query))
				break
			}
		}
	})
}

func encodeConflictQuery(epoch *epochConflicts, query []conflict.Claim) []byte {
	return conflict.AppendMessage(encodeBackfillPrefix(epoch.Part), conflict.KindQuery, query)
}

func (f *conflictFinder) sendQuery(peer int, epoch *epochConflicts, message []byte) {
	epoch.isAsked[peer].Store(true)
	f.node.send(peer, message)
}

// recordReplies records and visits the queued replies, and updates the conflicts. It returns false if ctx has ended.
func (f *conflictFinder) recordReplies(ctx context.Context, visit func(conflictReply)) bool {
	for range len(f.replies) {
		reply := <-f.replies
		f.recordReply(ctx, reply)
		visit(reply)
	}
	if ctx.Err() != nil {
		return false // An interrupted read may have removed a peer from a conflict.
	}
	f.updateConflicts()
	return true
}

// recordReply works in time slices, since reply can name an old link of every sender.
func (f *conflictFinder) recordReply(ctx context.Context, reply conflictReply) {
	part, task := reply.epoch.Part, f.node.history.GetScheduler().NewTask(timeslice.Peer)
	added := reply.epoch.RecordReply(timeslice.WithTask(ctx, task), reply.peer, reply.claims)
	task.ReleaseSlice()
	for _, claim := range added {
		f.node.logger.Warn("a peer reports another delivered link than this node's", "peer", f.node.roster.Members[reply.peer].Name,
			"epoch", part.File.Roster.Epoch, "sender", part.File.Roster.Members[claim.Sender].Name,
			"height", claim.Height, "peer_digest", claim.Digest)
	}
}

// updateConflicts stores the conflicts after it has published them, so that a stalled disk delays no refusal.
func (f *conflictFinder) updateConflicts() {
	var conflicts []conflict.Conflict
	for _, epoch := range f.epochs {
		for _, each := range epoch.UpdateConflicts() {
			each.Sender = epoch.Part.GetSender(each.Sender)
			conflicts = append(conflicts, each)
		}
	}
	f.conflicts.Store(&conflicts)
	roster := f.node.roster
	f.mayBeForked.Store(f.epochs[len(f.epochs)-1].CountUnverifiedPeers() > roster.GetMemberCount()-roster.GetQuorumSize())
	for _, epoch := range f.epochs {
		epoch.StoreConfirmed()
	}
}

// handleMessage takes a message of package conflict about part.
func (f *conflictFinder) handleMessage(peer int, part *history.Part, content []byte) error {
	isQuery, epoch := content[0] == conflict.KindQuery, f.epochs[part.File.Roster.Epoch-1]
	if !isQuery && !epoch.isAsked[peer].Swap(false) {
		return nil
	}
	claims, err := conflict.DecodeMessage(part.File.Roster, content)
	switch {
	case err != nil:
	case isQuery:
		f.supplier.enqueueFetch(peer, conflictRequest{part: part, query: claims})
	default:
		select {
		case f.replies <- conflictReply{peer: peer, epoch: epoch, claims: claims}:
		default:
		}
	}
	return err
}

// hasConfirmedConflict takes no lock.
func (f *conflictFinder) hasConfirmedConflict() bool {
	return slices.ContainsFunc(*f.conflicts.Load(), func(each conflict.Conflict) bool { return each.IsConfirmed })
}

// isForked reports whether the chain of the member at index member of part has a confirmed conflict.
func (f *conflictFinder) isForked(part *history.Part, member int) bool {
	return slices.ContainsFunc(f.epochs, func(epoch *epochConflicts) bool {
		return epoch.Part == part && slices.Contains(epoch.ListConfirmed(), member)
	})
}

// omitConflicts returns fetch without the senders that have a confirmed conflict, whose links an empty peer would accept.
func (f *conflictFinder) omitConflicts(fetch storeFetch) storeFetch {
	for _, epoch := range f.epochs {
		if members := epoch.ListConfirmed(); len(members) > 0 && fetch.store == epoch.Part.Store {
			fetch.Fetch = new(*fetch.Fetch)
			fetch.Heights = slices.Clone(fetch.Heights)
			for _, member := range members {
				fetch.Heights[member] = wire.SkipSender
			}
		}
	}
	return fetch
}

// conflictRequest is a peer's query.
type conflictRequest struct {
	part  *history.Part
	query []conflict.Claim
}

func (r conflictRequest) buildReply(ctx context.Context) ([]byte, error) {
	reply := conflict.ReadChains(ctx, r.part).Compare(r.query)
	return conflict.AppendMessage(encodeBackfillPrefix(r.part), conflict.KindReply, reply), ctx.Err()
}

// A query can name an old link of every sender, so its whole time is charged.
func (conflictRequest) computeMinCharge(buildTime time.Duration) int {
	return max(minReplyCharge, int(buildTime.Seconds()*4*supplyBytesPerSecond))
}

func (conflictRequest) getProgress() uint64 { return 1 }

package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/repair"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// newRepairLoop connects the repair of holes with n.
func (n *Node) newRepairLoop() *repair.Loop {
	parts := n.history.ListParts()
	return repair.NewLoop(n.roster, repair.Config{
		Parts: parts[:min(n.roster.Epoch, uint64(len(parts)))], Peers: n.listAwaitedPeers(), NewFetch: n.newFetchFunc,
		NewAdoption: n.newAdoption, GetHealth: n.GetHealth, Logger: n.logger,
		AskPeer: func(ctx context.Context, peer int, query []byte) []byte {
			return n.queries.fetchAnswer(ctx, peer, kindPossessionQuery, query)
		},
		IsReachable:  func(peer int) bool { return n.network.IsReachable(peer) },
		HasEngine:    func() bool { return n.driver.state.Load().generation > 0 },
		HasLostVotes: func() bool { return !n.getVoterState().HasAllVotes() },
		MayLowerHead: func(sender int, height uint64) (isAbove bool) {
			n.driver.inspectEngine(func(engine *broadcast.Engine) { isAbove = engine.GetStreamStatus(sender).Head.Height > height })
			return isAbove && !n.getVoterState().HasAllVotes()
		},
		AbsorbLinks: func(links []evidence.Delivery) (confirmedHeights []uint64) {
			n.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) { confirmedHeights = engine.AbsorbLinks(now, links) })
			return confirmedHeights
		},
		ListPeersWithLostState: func() (peers []int) {
			n.driver.inspectEngine(func(engine *broadcast.Engine) { peers = engine.ListPeersWithLostState() })
			return peers
		},
		RestartEngine: func(restart repair.Restart) {
			select {
			case n.restarts <- restart:
			default: // The loop finds the hole again.
			}
		},
		Closed: closedStores{closedEpochs: n.service.closed, findStart: n.findClosingStart},
	})
}

// listAwaitedPeers returns the peers outside restore_without.
func (n *Node) listAwaitedPeers() (peers []int) {
	for peer := range n.roster.Members {
		if peer != n.self && !slices.Contains(n.listSkippedPeers(), peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// newAdoption checks the links of a file as it would a peer's. A marked restore waits for archive_dir, which may have the only copy.
func (n *Node) newAdoption(part *history.Part) store.Adoption {
	adoption := store.Adoption{
		Now: evidence.Time(time.Now().UnixNano()), AddProcessors: n.service.environment.AddProcessors,
		WaitsForAccess: n.superblock.IsCopy(), IsGroupIntact: n.isGroupIntact, WaitForMemory: n.service.environment.WaitForMemory,
		IsOnBranch: func(ctx context.Context, links []evidence.Delivery) bool { return n.isOnBranch(ctx, part, links) },
	}
	if n.pinLogs[part.File.Roster.Epoch].RequiresProofs() {
		adoption.SelectProven = func(ctx context.Context, links []evidence.Delivery) []evidence.Delivery {
			return n.selectProven(ctx, part, links)
		}
	}
	return adoption
}

// isGroupIntact reports whether n-q+1+f peers have caught up and vote, which suffices for the rejoin of a copy.
func (n *Node) isGroupIntact() bool {
	votingCount := 0
	for member, peer := range n.network.GetPeers() {
		// A restored peer reports a failed source before it has caught up.
		if member != n.self && peer.Reachable && isContributing(peer.ServiceState) {
			votingCount++
		}
	}
	return votingCount >= n.roster.GetMemberCount()-n.roster.GetQuorumSize()+1+n.roster.GetFaultBound()
}

// selectProven waits for every peer while the node is not live: after a restore, one backup may have the only proof of links.
func (n *Node) selectProven(ctx context.Context, part *history.Part, links []evidence.Delivery) []evidence.Delivery {
	for {
		proven, hasAnswered := n.backfiller.prover.SelectProven(ctx, n.backfiller.proofEpochs[part], links, part.GetRetainedHeads())
		isAwaited := slices.ContainsFunc(n.listAwaitedPeers(), func(peer int) bool { return !hasAnswered(peer) })
		if len(proven) == len(links) || !isAwaited || n.GetHealth().Live || !wait.ForDuration(ctx, minBackfillTimeout) {
			return proven
		}
	}
}

// isOnBranch repeats the comparison of links until enough peers have answered, since the store refuses a file for good.
func (n *Node) isOnBranch(ctx context.Context, part *history.Part, links []evidence.Delivery) bool {
	prover, epoch := n.backfiller.prover, n.backfiller.proofEpochs[part]
	var ends []evidence.Position
	if part.IsClosed() {
		ends = part.GetRetainedHeads()
	}
	for {
		wait.ForCondition(ctx, minBackfillTimeout, func() bool { return n.GetHealth().HasQuorum || n.roster.GetQuorumSize() == 1 })
		if retained, isRefuted := prover.CompareBranches(ctx, epoch, links, ends); len(retained) == len(links) {
			return true
		} else if isRefuted || !wait.ForDuration(ctx, minBackfillTimeout) {
			return false
		}
	}
}

// adoptArchive returns state after the store of the current epoch, which no engine uses, has adopted what archive_dir has of it.
// If the files may have the only copy of a link, it succeeds only once each of them is accounted for.
func (n *Node) adoptArchive(ctx context.Context, state store.State) (store.State, error) {
	if n.getVoterState().HasAllVotes() {
		return state, nil
	}
	defer func() { // A recovery declares only known damage.
		for _, part := range n.history.ListParts() {
			part.Store.RecheckDamage(ctx)
		}
	}()
	adoption, hasTried := n.newAdoption(n.history.ListParts()[n.roster.Epoch-1]), false
	adoption.WaitsForAccess = adoption.WaitsForAccess || n.store.HasImportedFiles() || n.store.HasLaterArchiveFiles()
	for lastMessage := ""; ; {
		hasAdvanced, err := n.runAdoptionStep(ctx, adoption, !hasTried || lastMessage != "")
		if err != nil && ctx.Err() == nil && err.Error() != lastMessage {
			n.logger.Warn("the adoption of archive_dir has failed", "error", err, "is_repeated", adoption.WaitsForAccess)
		}
		if lastMessage = ""; err != nil {
			lastMessage = err.Error()
		}
		hasTried = hasTried || hasAdvanced || err != nil
		switch {
		case hasAdvanced:
		case !hasTried:
			return state, nil
		case err == nil || !adoption.WaitsForAccess:
			return n.store.Recover()
		case n.store.GetStats().WriteError != nil || !wait.ForDuration(ctx, storageRetryInterval):
			return state, err // The next attempt to start an engine continues.
		}
	}
}

// runAdoptionStep is AdoptFiles. If needsEpochCheck, it first looks for a later epoch, and then waits for the end of the node.
func (n *Node) runAdoptionStep(ctx context.Context, adoption store.Adoption, needsEpochCheck bool) (hasAdvanced bool, _ error) {
	if needsEpochCheck && adoption.WaitsForAccess {
		if hasAdopted, err := n.adoptArchivedEpochs(); err != nil {
			n.store.ReportArchiveResult(store.TaskAdoption, err)
			return false, err
		} else if hasAdopted {
			<-ctx.Done()
			return false, ctx.Err()
		}
	}
	return n.store.AdoptFiles(ctx, adoption)
}

// holeError ends an engine for a repair.Restart.
type holeError struct{ repair.Restart }

func (*holeError) Error() string { return "no member has the links at or above a head" }

// lowerHeads replaces the heads of state that intactHeads has, and removes the locks above them.
func lowerHeads(state *store.State, intactHeads map[int]evidence.Head) {
	state.Heads, state.Certified, state.Links = slices.Clone(state.Heads), slices.Clone(state.Certified), slices.Clone(state.Links)
	for sender, head := range intactHeads {
		state.Heads[sender] = head
		state.Certified = slices.DeleteFunc(state.Certified, func(lock evidence.Delivery) bool { return lock.Ready.Sender == sender })
		state.Links = slices.DeleteFunc(state.Links, func(lock *evidence.Link) bool { return lock.Ready.Sender == sender })
	}
}

// closedStores is a repair.ClosedEpochs.
type closedStores struct {
	*closedEpochs
	findStart func(*history.Part) *history.StartPoint
}

func (c closedStores) FindStart(part *history.Part) *history.StartPoint { return c.findStart(part) }

func (c closedStores) StartStore(point *history.StartPoint, anchors []evidence.Delivery) error {
	err := c.startAt(point, anchors)
	c.deliverLinks(point.Part, nil) // It logs a failed disk.
	return err
}

func (c closedStores) DeliverLinks(part *history.Part, fetched []evidence.Delivery) bool {
	return c.deliverLinks(part, fetched)
}

func (c closedStores) CommitLostTail(part *history.Part, member int, height uint64) (bool, error) {
	return c.commitLostTail(part, member, height)
}

// possessionRequest is a peer's kindPossessionQuery.
type possessionRequest struct {
	repair.Query
	nonce uint64
	node  *Node
}

func (r possessionRequest) buildReply(context.Context) ([]byte, error) {
	isForked := func(sender int) bool { return r.node.conflicts.isForked(r.Part, sender) }
	return r.AppendAnswer(encodePeerQuery(kindPeerReply, r.nonce, nil), isForked, r.node.service.closed.mayLackStoredLinks(r.Part)), nil
}

func (possessionRequest) getProgress() uint64 { return 1 }

func (possessionRequest) computeMinCharge(buildTime time.Duration) int {
	return storeFetch{}.computeMinCharge(buildTime)
}

func (n *Node) pickReachablePeer() (peer int, found bool) {
	for _, peer := range rand.Perm(n.roster.GetMemberCount()) {
		if n.network.IsReachable(peer) {
			return peer, true
		}
	}
	return 0, false
}

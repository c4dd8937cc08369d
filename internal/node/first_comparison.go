package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// firstComparisonTimeout bounds the wait for f+1 connections, and then that for the replies. A node serves its disk without a quorum.
const firstComparisonTimeout = 3 * time.Second

// firstComparison compares the heads with which a process has started with the chains of all peers at once. The disk
// may have a discarded branch, so the node serves no link until q-1 peers agree with it or the conflict is confirmed.
type firstComparison struct {
	finder *conflictFinder
	// queries has one item for each epoch with undecided heads.
	queries []*firstQuery
	// isPending is true while reads and supplies must wait.
	isPending atomic.Bool
	// hasEnded is read by the next node, once this one has stopped.
	hasEnded bool
}

type firstQuery struct {
	epoch *epochConflicts
	// message is the encoded query, which has 42 bytes for each sender.
	message []byte
	// hasReplied and resendAt are indexed by peer.
	hasReplied []bool
	resendAt   []time.Duration
}

func newFirstComparison(finder *conflictFinder) *firstComparison {
	created, node := &firstComparison{finder: finder}, finder.node
	if stopped := node.service.GetNode(); node.settings.IsIdle || stopped != nil && stopped.conflicts.first.hasEnded {
		return created
	}
	for _, epoch := range finder.epochs {
		if claims, count := epoch.BuildQuery(node.self), node.roster.GetMemberCount(); claims != nil {
			query := &firstQuery{epoch: epoch, message: encodeConflictQuery(epoch, claims)}
			query.hasReplied, query.resendAt = make([]bool, count), make([]time.Duration, count)
			created.queries = append(created.queries, query)
		}
	}
	created.isPending.Store(!created.isDecided())
	return created
}

// compareHeads returns once isDecided, or firstComparisonTimeout after f+1 peers have connected. Fewer cannot confirm a conflict.
func (c *firstComparison) compareHeads(ctx context.Context) {
	const pollInterval = 10 * time.Millisecond
	node := c.finder.node
	deadline, hasConnected := node.counter.Read()+firstComparisonTimeout, false
	c.hasEnded = wait.ForCondition(ctx, pollInterval, func() bool {
		if !c.finder.recordReplies(ctx, c.markReply) {
			return false
		}
		now := node.counter.Read()
		if reachableCount := c.sendQueries(now); !hasConnected && reachableCount > node.roster.GetFaultBound() {
			deadline, hasConnected = now+firstComparisonTimeout, true
		}
		hasEnded := c.isDecided() || hasConnected && now >= deadline
		isCutOff := !hasConnected && (now >= deadline || node.successors.hasFewAnswers.Load())
		c.isPending.Store(!hasEnded && !isCutOff)
		return hasEnded
	})
}

func (c *firstComparison) markReply(reply conflictReply) {
	for _, query := range c.queries {
		if query.epoch == reply.epoch {
			query.hasReplied[reply.peer] = true
		}
	}
}

// sendQueries asks each peer about one epoch at a time, since a supplier keeps only a peer's latest request.
func (c *firstComparison) sendQueries(now time.Duration) (reachableCount int) {
	node := c.finder.node
	for peer := range node.roster.Members {
		if peer == node.self || !node.network.IsReachable(peer) {
			continue
		}
		reachableCount++
		index := slices.IndexFunc(c.queries, func(query *firstQuery) bool { return !query.hasReplied[peer] })
		if index >= 0 && now >= c.queries[index].resendAt[peer] {
			c.queries[index].resendAt[peer] = now + max(firstComparisonTimeout/3, computeVisitPeriod(node.roster))
			c.finder.sendQuery(peer, c.queries[index].epoch, c.queries[index].message)
		}
	}
	return reachableCount
}

// isDecided reports whether each sender has a confirmed conflict, or q-1 peers that have compared its link and agree.
func (c *firstComparison) isDecided() bool {
	isOpen := func(query *firstQuery, contradictingPeers []int) bool {
		agreeingCount, uncomparedPeers := 0, query.epoch.ListUncomparedPeers()
		for peer, hasReplied := range query.hasReplied {
			if hasReplied && !slices.Contains(contradictingPeers, peer) && !slices.Contains(uncomparedPeers, peer) {
				agreeingCount++
			}
		}
		return agreeingCount < c.finder.node.roster.GetQuorumSize()-1
	}
	return !slices.ContainsFunc(c.queries, func(query *firstQuery) bool {
		return isOpen(query, nil) || slices.ContainsFunc(query.epoch.ListClaimedConflicts(), func(each conflict.Conflict) bool {
			return !each.IsConfirmed && isOpen(query, each.Peers)
		})
	})
}

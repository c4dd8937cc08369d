package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	// releaseWaveInterval is the time after which a search asks more peers, or ends without the slowest ones.
	releaseWaveInterval  = minBackfillTimeout
	releaseSearchTimeout = maxBackfillTimeout
	// maxReleasePeerCount bounds the peers that a search asks. In a larger group they are a random sample.
	maxReleasePeerCount = 100
)

// releaseFinder asks the peers for the confirmations that a faulty supplier may have omitted. It has one search at a time.
type releaseFinder struct {
	node *Node
	// turn holds a value while no search is in progress.
	turn   chan struct{}
	active atomic.Pointer[releaseSearch]
}

// releaseSearch has at most one query at each peer.
type releaseSearch struct {
	node   *Node
	part   *history.Part
	review *releasetime.Review
	// nonces is indexed by peer: that of its outstanding query, or 0. replies has space for one of each peer.
	nonces  []atomic.Uint64
	replies chan releaseReply
	// askedIndexes has, for each peer that was asked, the indexes of the links in its last query.
	askedIndexes map[int][]int
	// Of those peers, answeredCount have answered every question, and failedCount have sent an invalid reply.
	answeredCount, failedCount int
}

type releaseReply struct {
	*releasetime.Reply
	peer int
}

func newReleaseFinder(node *Node) *releaseFinder {
	created := &releaseFinder{node: node, turn: make(chan struct{}, 1)}
	created.turn <- struct{}{}
	return created
}

// improveReleases is a store.ImproveFunc for verified links of part. It asks no peer if all their release times are prompt.
func (f *releaseFinder) improveReleases(
	ctx context.Context, part *history.Part, links []evidence.Delivery,
) (improved []evidence.Delivery, isFinal bool) {
	if !releasetime.HasSuspectLink(part.File.Roster, links) {
		return links, true
	}
	review, memberCount := releasetime.NewReview(part.File.Roster, links), f.node.roster.GetMemberCount()
	if _, ok := wait.ForValue(ctx, f.turn); !ok {
		return review.GetLinks(), false
	}
	defer wait.SendSignal(f.turn)
	search := &releaseSearch{
		node: f.node, part: part, review: review, nonces: make([]atomic.Uint64, memberCount),
		replies: make(chan releaseReply, memberCount), askedIndexes: map[int][]int{},
	}
	f.active.Store(search)
	defer f.active.Store(nil)
	ctx, cancel := context.WithTimeout(ctx, releaseSearchTimeout)
	defer cancel()
	// One honest peer usually has all that is missing, and each further one would send it again.
	for waveSize := 1; review.HasQuestions() && ctx.Err() == nil; waveSize = min(4*waveSize, maxReleasePeerCount) {
		if search.askPeers(waveSize) == 0 && (search.hasEnoughAnswers() || !search.isReplyDue()) {
			break
		}
		search.applyReplies(ctx)
	}
	return review.GetLinks(), !review.HasQuestions() || search.hasEnoughAnswers()
}

// hasEnoughAnswers holds without any faulty peer's answer. Any n-f-1 peers include one of f+1 that have a better certificate.
func (s *releaseSearch) hasEnoughAnswers() bool {
	roster := s.node.roster
	if roster.GetMemberCount() > maxReleasePeerCount {
		return s.answeredCount >= maxReleasePeerCount/2
	}
	return s.answeredCount >= roster.GetMemberCount()-roster.GetFaultBound()-1
}

func (s *releaseSearch) isReplyDue() bool { return s.answeredCount+s.failedCount < len(s.askedIndexes) }

// askPeers asks up to maxCount more peers, and returns their number.
func (s *releaseSearch) askPeers(maxCount int) (count int) {
	for _, peer := range rand.Perm(len(s.nonces)) {
		_, isAsked := s.askedIndexes[peer]
		if count < maxCount && len(s.askedIndexes) < maxReleasePeerCount && !isAsked && s.node.network.IsReachable(peer) {
			s.sendQuery(peer, 0)
			count++
		}
	}
	return count
}

// sendQuery asks peer about the links from index first on.
func (s *releaseSearch) sendQuery(peer, first int) {
	query := releasetime.Query{Nonce: rand.Uint64() | 1}
	if query.Questions, s.askedIndexes[peer] = s.review.ListQuestions(first); len(query.Questions) == 0 {
		s.answeredCount++
		return
	}
	s.nonces[peer].Store(query.Nonce)
	s.node.send(peer, query.Append(encodeBackfillPrefix(s.part)))
}

// applyReplies returns when no reply is due, or after releaseWaveInterval.
func (s *releaseSearch) applyReplies(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, releaseWaveInterval)
	defer cancel()
	for s.isReplyDue() && s.review.HasQuestions() && ctx.Err() == nil {
		reply, ok := wait.ForValue(ctx, s.replies)
		if !ok {
			return
		}
		indexes := s.askedIndexes[reply.peer]
		if s.review.AddAnswers(indexes, reply.Answers) != nil {
			s.failedCount++
		} else {
			s.sendQuery(reply.peer, indexes[len(reply.Answers)-1]+1)
		}
	}
}

// handleReply reports whether data answers an outstanding query.
func (f *releaseFinder) handleReply(peer int, part *history.Part, data []byte) (isAwaited bool, err error) {
	search := f.active.Load()
	if search == nil || search.part != part || search.nonces[peer].Load() == 0 {
		return false, nil
	}
	reply, err := releasetime.ParseReply(part.File.Roster, data)
	if err != nil || reply.Nonce == 0 || !search.nonces[peer].CompareAndSwap(reply.Nonce, 0) {
		return false, err
	}
	search.replies <- releaseReply{Reply: reply, peer: peer}
	return true, nil
}

// releaseRequest is a peer's query for confirmations in one epoch.
type releaseRequest struct {
	*releasetime.Query
	part *history.Part
}

func (b *backfiller) handleReleaseQuery(peer int, part *history.Part, data []byte) error {
	query, err := releasetime.ParseQuery(part.File.Roster, data)
	if err == nil {
		b.releaseSupplier.enqueueFetch(peer, releaseRequest{Query: query, part: part})
	}
	return err
}

func (r releaseRequest) buildReply(ctx context.Context) ([]byte, error) {
	reply, err := r.part.Store.FindConfirmations(ctx, r.Questions)
	reply.Nonce = r.Nonce
	return reply.Append(encodeBackfillPrefix(r.part)), err
}

func (releaseRequest) getProgress() uint64 { return 1 }

func (releaseRequest) computeMinCharge(buildTime time.Duration) int {
	return storeFetch{}.computeMinCharge(buildTime)
}

// runReleaseReviews improves the release times of stored links. It works for at most half of the time.
func (n *Node) runReleaseReviews(ctx context.Context) {
	// A review can make maxReleasePeerCount peers read its links, which takes them about half of groupInterval in total.
	const idleInterval, groupInterval = 250 * time.Millisecond, 500 * time.Millisecond
	parts := n.history.ListParts()[:n.roster.Epoch]
	for delay := idleInterval; wait.ForDuration(ctx, delay) && n.getBackgroundPacer().waitForTurn(ctx, groupInterval); {
		startedAt, hasAdvanced := n.counter.Read(), false
		for _, part := range parts {
			improve := func(ctx context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) {
				return n.backfiller.releases.improveReleases(ctx, part, links)
			}
			isReviewed, err := part.Store.ReviewReleases(ctx, improve)
			if hasAdvanced = hasAdvanced || isReviewed; err != nil {
				n.logger.Debug("the review of release times is postponed", "epoch", part.File.Roster.Epoch, "error", err)
			}
		}
		if delay = min(n.counter.Read()-startedAt, maintenanceInterval); !hasAdvanced {
			delay = max(delay, wait.ComputePeriodDelay(idleInterval))
		}
	}
}

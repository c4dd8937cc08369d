package broadcast

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxLockRequestsPerPeer bounds the requests that one pass sends to one peer.
const maxLockRequestsPerPeer = 8

// tipRequests paces a rejoining node's requests for one chain. Most peers report the same
// tips, and a chain can have megabytes, so the node asks one random peer at a time.
type tipRequests struct {
	// allowedCount is the number of peers that may be asked before nextAt.
	allowedCount int
	nextAt       time.Duration
	attemptCount int
	// pendingPeers have been asked, and have not replied.
	pendingPeers []int
}

// missingLock is a tip in peer's answer whose chain this node lacks.
type missingLock struct {
	peer    int
	request wire.LockRequest
}

// requestMissingLocks asks the peers that have answered for the locks that this node has not met in current blocks.
func (e *Engine) requestMissingLocks() {
	var missing []missingLock
	for peer, answer := range e.rejoin.answers {
		if answer != nil && !answer.isMerged() && e.reachable[peer] {
			missing = append(missing, e.listMissingLocks(peer, answer)...)
			e.recordClaim(peer, claim{heights: answer.listHeights(len(e.streams))})
		}
	}
	reporterCounts := e.countReporters(missing)
	for _, index := range rand.New(e.random).Perm(len(missing)) {
		e.requestLock(missing[index], reporterCounts[missing[index].request])
	}
}

// countReporters returns, for each request of missing, the number of reachable peers whose answers wait for it.
func (e *Engine) countReporters(missing []missingLock) map[wire.LockRequest]int {
	counts := map[wire.LockRequest]int{}
	for _, lock := range missing {
		counts[lock.request] = 0
	}
	for peer, answer := range e.rejoin.answers {
		if answer == nil || !e.reachable[peer] {
			continue
		}
		for index := range answer.summaries {
			if summary := &answer.summaries[index]; len(summary.Tips) > 0 {
				request := e.rejoin.buildLockRequest(summary)
				if _, isMissing := counts[request]; isMissing {
					counts[request]++
				}
			}
		}
	}
	return counts
}

// listHeights returns the heads that this node must reach before the answer counts.
func (a *answer) listHeights(memberCount int) []uint64 {
	heights := make([]uint64, memberCount)
	copy(heights, a.heights)
	for _, summary := range a.summaries {
		heights[summary.Sender] = summary.Height
	}
	return heights
}

// listMissingLocks returns at most maxLockRequestsPerPeer locks, from a random sender on.
func (e *Engine) listMissingLocks(peer int, answer *answer) (missing []missingLock) {
	start := int(e.random.Uint64() % uint64(max(1, len(answer.summaries))))
	for offset := 0; offset < len(answer.summaries) && len(missing) < maxLockRequestsPerPeer; offset++ {
		summary := &answer.summaries[(start+offset)%len(answer.summaries)]
		if summary.Height <= e.streams[summary.Sender].head.Height && len(summary.Tips) > 0 {
			missing = append(missing, missingLock{peer: peer, request: e.rejoin.buildLockRequest(summary)})
		}
	}
	return missing
}

// buildLockRequest returns the request for the first tip of summary.
func (r *rejoin) buildLockRequest(summary *wire.SenderSummary) wire.LockRequest {
	return wire.LockRequest{Nonce: r.nonce, Sender: summary.Sender, Tip: summary.Tips[0].Digest}
}

// requestLock doubles the number of peers at each retry, until one of them is likely to be honest.
// Otherwise f silent liars could hide the only honest one among the reporterCount peers for about f retries.
func (e *Engine) requestLock(lock missingLock, reporterCount int) {
	state := e.rejoin.tipRequests[lock.request]
	if state.allowedCount == 0 && e.now.Counter < state.nextAt {
		return
	}
	state.nextAt = e.now.Counter + computeBackoff(e.getTimeout(), state.attemptCount, e.timing.answerWindow)
	if state.allowedCount > 0 {
		state.allowedCount--
	} else {
		honestCount := max(1, reporterCount-e.roster.GetFaultBound())
		state.allowedCount = min(1<<min(state.attemptCount, 16), reporterCount/honestCount) - 1
		state.attemptCount++
	}
	state.pendingPeers = append(state.pendingPeers, lock.peer)
	e.rejoin.tipRequests[lock.request] = state
	e.send(lock.peer, new(lock.request))
}

// recordLockReply allows two further requests for the tip that peer was asked for. If the peers have
// released that lock, each must say so. Faulty ones are under a third, so their replies alone multiply nothing.
func (r *rejoin) recordLockReply(peer int, summary *wire.SenderSummary) {
	if len(summary.Tips) == 0 {
		return
	}
	request := r.buildLockRequest(summary)
	state := r.tipRequests[request]
	if index := slices.Index(state.pendingPeers, peer); index >= 0 {
		state.pendingPeers = slices.Delete(state.pendingPeers, index, index+1)
		state.allowedCount += 2
		r.tipRequests[request] = state
	}
}

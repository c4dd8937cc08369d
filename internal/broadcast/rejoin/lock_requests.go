package rejoin

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxLockRequestsPerPeer bounds the requests that one pass sends to one peer, and those of one peer that wait for a load.
const maxLockRequestsPerPeer = 8

// lockRequests paces the requests of one query for locked chains. Most peers report the same
// tips, and a chain can have megabytes, so the member asks one random peer at a time.
type lockRequests struct {
	member *local.Member
	nonce  evidence.Digest
	byTip  map[wire.LockRequest]tipRequests
}

type tipRequests struct {
	// allowedCount is the number of peers that may be asked before nextAt.
	allowedCount int
	nextAt       time.Duration
	attemptCount int
	// pendingPeers have been asked, and have not replied.
	pendingPeers []int
}

// missingLock is a tip in peer's answer whose chain this member lacks.
type missingLock struct {
	peer    int
	request wire.LockRequest
}

func newLockRequests(member *local.Member, nonce evidence.Digest) lockRequests {
	return lockRequests{member: member, nonce: nonce, byTip: map[wire.LockRequest]tipRequests{}}
}

// requestMissingLocks makes one pass over answers, which is indexed by peer.
func (l *lockRequests) requestMissingLocks(answers []*answer, getHead func(sender int) evidence.Head) {
	var missing []missingLock
	reporterCounts := map[wire.LockRequest]int{}
	for peer, answer := range answers {
		if answer == nil || len(answer.summaries) == 0 || !l.member.IsReachablePeer(peer) {
			continue
		}
		start, requestCount := l.member.Random.IntN(len(answer.summaries)), 0
		for offset := range answer.summaries {
			summary := &answer.summaries[(start+offset)%len(answer.summaries)]
			if len(summary.Tips) == 0 {
				continue
			}
			request := l.buildRequest(summary)
			reporterCounts[request]++
			if requestCount < maxLockRequestsPerPeer && summary.Height <= getHead(summary.Sender).Height {
				missing = append(missing, missingLock{peer: peer, request: request})
				requestCount++
			}
		}
	}
	for _, index := range l.member.Random.Perm(len(missing)) {
		l.requestLock(missing[index], reporterCounts[missing[index].request])
	}
}

// buildRequest returns the request for the first tip of summary.
func (l *lockRequests) buildRequest(summary *wire.SenderSummary) wire.LockRequest {
	return wire.LockRequest{Nonce: l.nonce, Sender: summary.Sender, Tip: summary.Tips[0].Digest}
}

// requestLock doubles the number of peers at each retry, until one of them is likely to be honest.
// Otherwise f silent liars could hide the only honest one among the reporterCount peers for about f retries.
func (l *lockRequests) requestLock(lock missingLock, reporterCount int) {
	member, state := l.member, l.byTip[lock.request]
	if state.allowedCount == 0 && member.Now.Counter < state.nextAt {
		return
	}
	state.nextAt = member.Now.Counter + local.ComputeBackoff(member.GetReplyTimeout(), state.attemptCount, member.Timing.AnswerWindow)
	if state.allowedCount > 0 {
		state.allowedCount--
	} else {
		honestCount := max(1, reporterCount-member.Roster.GetFaultBound())
		state.allowedCount = min(1<<min(state.attemptCount, 16), reporterCount/honestCount) - 1
		state.attemptCount++
	}
	state.pendingPeers = append(state.pendingPeers, lock.peer)
	l.byTip[lock.request] = state
	member.Send(lock.peer, new(lock.request))
}

// recordReply allows two further requests for the tip that peer was asked for. If the peers have
// released that lock, each must say so. Faulty ones are under a third, so their replies alone multiply nothing.
func (l *lockRequests) recordReply(peer int, summary *wire.SenderSummary) {
	if len(summary.Tips) == 0 {
		return
	}
	request := l.buildRequest(summary)
	state := l.byTip[request]
	if index := slices.Index(state.pendingPeers, peer); index >= 0 {
		state.pendingPeers = slices.Delete(state.pendingPeers, index, index+1)
		state.allowedCount += 2
		l.byTip[request] = state
	}
}

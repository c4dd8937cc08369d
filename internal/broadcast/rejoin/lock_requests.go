package rejoin

import (
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxLockRequestsPerPeer bounds the requests that one pass sends to one peer.
const maxLockRequestsPerPeer = 8

// lockRequests paces the requests for locked chains. Most peers report the same tips, and a chain can have
// megabytes, so the member asks one random peer at a time. A transfer can outlast a query, and so does this state.
type lockRequests struct {
	member *local.Member
	ports  Ports
	nonce  evidence.Digest
	byTip  map[senderTip]tipRequests
	// hasProbed is true once a late reply has caused a measurement of the links during the current query.
	hasProbed bool
	// congestedUntil is some windows after slow links last showed a queue, since the round trip of a full link can fall for seconds.
	congestedUntil time.Duration
	// byteTime is the measured Links.ByteTime. It does not fall before congestedUntil, since a lasting queue lowers a probe's result.
	byteTime time.Duration
}

type senderTip struct {
	sender int
	digest evidence.Digest
}

type tipRequests struct {
	// allowedCount is the number of peers that may be asked before nextAt.
	allowedCount int
	nextAt       time.Duration
	attemptCount int
	// pendingPeers have been asked, and have not replied.
	pendingPeers []int
	// nonceByPeer has the query in which each peer was last asked.
	nonceByPeer map[int]evidence.Digest
	// requestedAt is the time of the last request, and missingAt that of the last pass in which an answer had the tip.
	requestedAt, missingAt time.Duration
	// transferBytes bounds the size of the chains that have shared the downlink during the current attempt, this one included.
	transferBytes int64
	// maxReporterCount is the largest number of answers to one query that had the tip.
	maxReporterCount int
}

// missingLock is a tip in peer's answer whose chain this member lacks.
type missingLock struct {
	peer int
	tip  senderTip
	// maxBytes bounds the payloads of the chain.
	maxBytes int64
}

func newLockRequests(member *local.Member, ports Ports) lockRequests {
	return lockRequests{member: member, ports: ports, byTip: map[senderTip]tipRequests{}}
}

// startQuery keeps the timeouts of the tips that were recently missing.
func (l *lockRequests) startQuery(nonce evidence.Digest) {
	l.nonce, l.hasProbed = nonce, false
	maps.DeleteFunc(l.byTip, func(_ senderTip, state tipRequests) bool {
		return l.member.Now.Counter-state.missingAt > getMaxQueryLifetime(l.member)
	})
}

// requestMissingLocks makes one pass over answers, which is indexed by peer. More can arrive if isWindowOpen.
func (l *lockRequests) requestMissingLocks(answers []*answer, isWindowOpen bool) {
	var missing []missingLock
	reporterCounts := map[senderTip]int{}
	unansweredCount := 0
	for peer, answer := range answers {
		if answer == nil && l.member.IsReachablePeer(peer) {
			unansweredCount++
		}
		if answer == nil || len(answer.summaries) == 0 || !l.member.IsReachablePeer(peer) {
			continue
		}
		start, requestCount := l.member.Random.IntN(len(answer.summaries)), 0
		for offset := range answer.summaries {
			summary := &answer.summaries[(start+offset)%len(answer.summaries)]
			if len(summary.Tips) == 0 {
				continue
			}
			tip, height := getFirstTip(summary), l.ports.GetFinalHeight(summary.Sender)
			reporterCounts[tip]++
			if requestCount < maxLockRequestsPerPeer && summary.Height <= height {
				linkCount := int64(min(summary.Tips[len(summary.Tips)-1].Height-summary.Height, wire.MaxChainLength))
				maxBytes := min(linkCount*evidence.MaxPayloadSize, l.member.Roster.Limits.WindowBytes)
				missing = append(missing, missingLock{peer: peer, tip: tip, maxBytes: maxBytes})
				requestCount++
			}
		}
	}
	for tip, count := range reporterCounts {
		// On a full link some answers miss the window. That does not make the tip one of few reporters.
		reporterCounts[tip] = max(count, min(l.byTip[tip].maxReporterCount, count+unansweredCount))
	}
	l.observeLinks(missing)
	for _, index := range l.member.Random.Perm(len(missing)) {
		// A liar that answers first would otherwise get the request of every query, and restart the timeout with it.
		if lock := missing[index]; !isWindowOpen || unansweredCount == 0 || !l.wasAskedInEarlierQuery(lock) {
			l.requestLock(lock, reporterCounts[lock.tip])
		}
	}
	for _, lock := range missing {
		// Unused requests lapse, or the replies of a tip's only reporter would accumulate to a burst.
		state := l.byTip[lock.tip]
		state.allowedCount = 0
		l.byTip[lock.tip] = state
	}
	l.updateTransferBytes(missing, reporterCounts)
}

func (l *lockRequests) wasAskedInEarlierQuery(lock missingLock) bool {
	nonce, wasAsked := l.byTip[lock.tip].nonceByPeer[lock.peer]
	return wasAsked && nonce != l.nonce
}

// observeLinks has the links measured once a reply is late, which does not tell a silent peer from a slow link.
func (l *lockRequests) observeLinks(missing []missingLock) {
	const congestedWindowCount = 4
	member := l.member
	if !l.hasProbed && slices.ContainsFunc(missing, func(lock missingLock) bool { return len(l.byTip[lock.tip].pendingPeers) > 0 }) {
		l.hasProbed = true
		l.ports.MeasureLinks()
	}
	if member.Now.Counter >= l.congestedUntil {
		l.byteTime = 0
	}
	l.byteTime = max(l.byteTime, member.GetLinks().GetMeasuredByteTime())
	if l.byteTime > 0 && member.Now.RoundTrip-member.Distance > member.Timing.TickInterval/2 {
		l.congestedUntil = member.Now.Counter + congestedWindowCount*member.Timing.AnswerWindow
	}
}

func getFirstTip(summary *wire.SenderSummary) senderTip {
	return senderTip{sender: summary.Sender, digest: summary.Tips[0].Digest}
}

// updateTransferBytes counts the chains that over f peers report, since liars can invent other tips without end.
// Only a first attempt on slow links, where a copy costs most, counts all missing chains, up to f+1 windows.
func (l *lockRequests) updateTransferBytes(missing []missingLock, reporterCounts map[senderTip]int) {
	faultBound, sizes := l.member.Roster.GetFaultBound(), map[senderTip]int64{}
	for _, lock := range missing {
		sizes[lock.tip] = max(sizes[lock.tip], lock.maxBytes)
	}
	var totalBytes, attestedBytes int64
	for tip, size := range sizes {
		if totalBytes += size; reporterCounts[tip] > faultBound {
			attestedBytes += size
		}
	}
	for tip, size := range sizes {
		state := l.byTip[tip]
		byteCount := max(size, attestedBytes)
		if state.attemptCount == 1 && l.byteTime > 0 {
			byteCount = min(totalBytes, int64(faultBound+1)*l.member.Roster.Limits.WindowBytes)
		}
		state.transferBytes, state.missingAt = max(state.transferBytes, byteCount), l.member.Now.Counter
		state.maxReporterCount = max(state.maxReporterCount, reporterCounts[tip])
		l.byTip[tip] = state
	}
}

// mayBeInTransfer reports whether the links can still be carrying the reply to the last request of state.
func (l *lockRequests) mayBeInTransfer(state tipRequests) bool {
	// A probe omits two round trips and the protocols' overhead, and other messages share the link.
	const slackFactor = 3
	member := l.member
	transferTime := time.Duration(state.transferBytes) * max(slackFactor*l.byteTime, member.GetSlowByteTime())
	// Most chains are far below their bound, so a silent peer must not delay a retry by much while the link has capacity.
	idleTimeout := local.ComputeBackoff(member.Timing.AnswerWindow, max(0, state.attemptCount-1), local.Never)
	deadline := min(state.requestedAt+transferTime, max(state.requestedAt+idleTimeout, l.congestedUntil))
	isEarly := member.GetLinks().IsSuspect || member.Now.Counter < deadline
	return isEarly && slices.ContainsFunc(state.pendingPeers, member.IsReachablePeer)
}

// requestLock doubles the number of peers at each retry, until one of them is likely to be honest.
// Otherwise f silent liars could hide the only honest one among the reporterCount peers for about f retries.
func (l *lockRequests) requestLock(lock missingLock, reporterCount int) {
	member, state := l.member, l.byTip[lock.tip]
	if state.allowedCount == 0 && (member.Now.Counter < state.nextAt || l.mayBeInTransfer(state)) {
		return
	}
	state.requestedAt = member.Now.Counter
	state.nextAt = state.requestedAt + local.ComputeBackoff(member.GetReplyTimeout(), state.attemptCount, getMaxQueryLifetime(member))
	if state.allowedCount > 0 {
		state.allowedCount--
	} else {
		honestCount := max(1, reporterCount-member.Roster.GetFaultBound())
		state.allowedCount = min(1<<min(state.attemptCount, 16), reporterCount/honestCount) - 1
		state.attemptCount++
		state.transferBytes = 0
	}
	if state.nonceByPeer == nil {
		state.nonceByPeer = map[int]evidence.Digest{}
	}
	state.pendingPeers, state.nonceByPeer[lock.peer] = append(state.pendingPeers, lock.peer), l.nonce
	l.byTip[lock.tip] = state
	member.Send(lock.peer, &wire.LockRequest{Nonce: l.nonce, Sender: lock.tip.sender})
}

// recordReply allows two further requests for the tip that peer was asked for. If the peers have
// released that lock, each must say so. Faulty ones are under a third, so their replies alone multiply nothing.
func (l *lockRequests) recordReply(peer int, summary *wire.SenderSummary) {
	if len(summary.Tips) == 0 {
		return
	}
	tip := getFirstTip(summary)
	state := l.byTip[tip]
	if index := slices.Index(state.pendingPeers, peer); index >= 0 {
		state.pendingPeers = slices.Delete(state.pendingPeers, index, index+1)
		state.allowedCount += 2
		l.byTip[tip] = state
	}
}

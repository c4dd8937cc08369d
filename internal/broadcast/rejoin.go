package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// rejoin is the one start-up path. A node cannot tell whether its disk is current, so
// before it votes it merges the state of q-1 peers, among which is an honest co-signer
// of every certificate that its forgotten votes can be part of.
type rejoin struct {
	waitEnd    time.Duration
	isComplete bool
	// linkedAt is when a peer last became reachable, and noQuorumAt when this node last lacked a quorum.
	linkedAt, noQuorumAt time.Duration

	nonce     evidence.Digest
	queriedAt time.Duration
	// answers is indexed by peer. It is nil while no query is open.
	answers     []*answer
	tipRequests map[wire.LockRequest]tipRequests
	// extensionCount counts the queries that had enough answers and too little time to merge them.
	extensionCount int
	// nextQueryAt is when the query is repeated to silent peers, and nextRequestAt when locks are requested.
	nextQueryAt, nextRequestAt time.Duration
	// finishAt is when the node stops waiting for answers beyond the required ones, or 0.
	finishAt time.Duration
}

// answer is the part of a peer's answer that this node has not merged yet.
type answer struct {
	// processID identifies the start of the peer that answered. Only its replies may replace a summary:
	// a later start may have lost the state, without counting among the f at the time of the query.
	processID uint64
	// heights is wire.Report.Heights until this node has reached them all, and then nil.
	heights []uint64
	// summaries is in ascending order of sender.
	summaries []wire.SenderSummary
}

// isMerged reports whether the answer counts.
func (a *answer) isMerged() bool { return a.heights == nil && len(a.summaries) == 0 }

// IsRejoined reports whether the node has caught up after its start, and votes.
func (e *Engine) IsRejoined() bool { return e.rejoin.isComplete }

func (e *Engine) maintainRejoin() {
	rejoin := &e.rejoin
	if !e.HasQuorum() {
		rejoin.noQuorumAt = e.now.Counter
	}
	if rejoin.isComplete || !e.hasWaited() {
		return
	}
	answeredCount, _ := rejoin.countAnswers()
	hasEnough := answeredCount >= e.roster.GetQuorumSize()-1
	lifetime := e.timing.answerWindow
	if hasEnough {
		lifetime = computeBackoff(lifetime, rejoin.extensionCount, 8*lifetime)
	}
	isExpired := e.now.Counter-rejoin.queriedAt >= lifetime && rejoin.finishAt == 0
	if (rejoin.nonce == (evidence.Digest{}) || isExpired) && e.areLinksSettled() {
		if hasEnough {
			rejoin.extensionCount++
		}
		rejoin.nonce = e.generateNonce()
		rejoin.queriedAt = e.now.Counter
		rejoin.nextQueryAt, rejoin.nextRequestAt = 0, 0
		rejoin.answers = make([]*answer, len(e.streams))
		rejoin.tipRequests = map[wire.LockRequest]tipRequests{}
	}
	e.advanceRejoin()
	// A peer answers as soon as it may, so only a lost message needs a repetition.
	if e.now.Counter >= rejoin.nextQueryAt {
		rejoin.nextQueryAt = e.now.Counter + max(e.getTimeout(), e.timing.answerWindow/2)
		for peer := range rejoin.answers {
			e.sendQuery(peer)
		}
	}
	if e.now.Counter >= rejoin.nextRequestAt {
		rejoin.nextRequestAt = e.now.Counter + e.getTimeout()
		e.requestMissingLocks()
	}
}

// areLinksSettled reports whether a query is likely to get its answers in time. In a large group that starts on
// busy hosts they would compete with the handshakes. Peers that reconnect can postpone a query by two windows at most.
func (e *Engine) areLinksSettled() bool {
	isQuiet := e.now.Counter-e.rejoin.linkedAt >= e.timing.minTimeout || e.reachableCount == len(e.streams)
	return e.HasQuorum() && (isQuiet || e.now.Counter-e.rejoin.noQuorumAt >= 2*e.timing.answerWindow)
}

func (r *rejoin) countAnswers() (answeredCount, mergedCount int) {
	for _, answer := range r.answers {
		if answer != nil {
			answeredCount++
			if answer.isMerged() {
				mergedCount++
			}
		}
	}
	return answeredCount, mergedCount
}

func (e *Engine) isAnswerWindowOpen() bool {
	return e.rejoin.answers != nil && e.now.Counter-e.rejoin.queriedAt < e.timing.answerWindow
}

// sendQuery sends the open query, if there is one, to a reachable peer that has not answered it.
func (e *Engine) sendQuery(peer int) {
	if e.isAnswerWindowOpen() && peer != e.self && e.reachable[peer] && e.rejoin.answers[peer] == nil {
		e.send(peer, &wire.Query{Nonce: e.rejoin.nonce})
	}
}

func (e *Engine) handleAnswer(peer int, message *wire.Answer) {
	if !e.isAnswerWindowOpen() || message.Nonce != e.rejoin.nonce || e.rejoin.answers[peer] != nil {
		return
	}
	received := &answer{processID: message.ProcessID, heights: message.Heights, summaries: slices.Clone(message.Locked)}
	e.mergeAnswer(received)
	e.rejoin.answers[peer] = received
	e.finishRejoin()
}

func (e *Engine) handleLockReply(peer int, reply *wire.LockReply) {
	if e.rejoin.isComplete {
		if reply.Sender == e.self && e.sender.retry.attemptCount > 0 {
			e.handleRefusal(reply)
		}
		return
	}
	if e.rejoin.answers == nil || reply.Nonce != e.rejoin.nonce || e.rejoin.answers[peer] == nil {
		return
	}
	answer := e.rejoin.answers[peer]
	if reply.ProcessID != answer.processID {
		return
	}
	e.absorbLinks(reply.Chain)
	for index, summary := range answer.summaries {
		if summary.Sender == reply.Sender {
			e.rejoin.recordLockReply(peer, &summary)
			answer.summaries[index].Summary = reply.Summary
		}
	}
	e.mergeAnswer(answer)
	e.finishRejoin()
}

// mergeSummary merges as much of summary as this node can verify, and reports whether that is all of it.
func (e *Engine) mergeSummary(summary *wire.SenderSummary) bool {
	stream := e.streams[summary.Sender]
	if summary.Height > stream.head.Height {
		return false
	}
	for _, opening := range summary.Promises {
		if !stream.isObsolete(opening) && stream.mergePromise(opening) {
			e.storePromise(opening)
		}
	}
	e.mergeFork(stream, summary.Fork)
	// Stopping at the first missing chain keeps the cost of a pass independent of the number of false tips.
	for len(summary.Tips) > 0 && e.mergeTip(stream, summary.Tips[0]) {
		summary.Tips = summary.Tips[1:]
	}
	for _, batch := range summary.EchoLocks {
		if stream.canMergeEchoLock(batch) {
			e.detectEquivocation(stream, batch)
			e.lockBatch(stream, batch)
		}
	}
	// An honest peer's echo locks are not above the promises just merged, so no later pass could merge more.
	summary.EchoLocks = nil
	return len(summary.Tips) == 0
}

// mergeTip locks the chain of tip. It returns false if tip is above the head and its chain is not held.
func (e *Engine) mergeTip(stream *stream, tip wire.Tip) bool {
	if tip.Height <= stream.head.Height {
		return true
	}
	chain, isHeld := e.findChain(stream, tip.Digest)
	if isHeld {
		e.mergeChain(stream, chain)
	}
	return isHeld
}

func (e *Engine) mergeAnswer(answer *answer) {
	if e.hasReached(answer.heights) {
		answer.heights = nil
	}
	remaining := answer.summaries[:0]
	for _, summary := range answer.summaries {
		if !e.mergeSummary(&summary) {
			remaining = append(remaining, summary)
		}
	}
	if len(remaining) < cap(remaining)/2 {
		// A node of a large group holds n answers, so it frees their merged parts.
		remaining = append([]wire.SenderSummary(nil), remaining...)
	}
	answer.summaries = remaining
}

// advanceRejoin merges what new deliveries and candidates have made verifiable.
func (e *Engine) advanceRejoin() {
	for _, answer := range e.rejoin.answers {
		if answer != nil {
			e.mergeAnswer(answer)
		}
	}
	e.finishRejoin()
}

// finishRejoin completes the rejoin once q-1 answers are merged and on disk. For slack
// beyond the fault bound, it first gives the other reachable peers a little more time.
func (e *Engine) finishRejoin() {
	rejoin := &e.rejoin
	_, mergedCount := rejoin.countAnswers()
	if rejoin.answers == nil || mergedCount < e.roster.GetQuorumSize()-1 {
		return
	}
	if rejoin.finishAt == 0 {
		rejoin.finishAt = e.now.Counter + 2*e.getTimeout()
	}
	if mergedCount >= e.reachableCount-1 || e.now.Counter >= rejoin.finishAt {
		rejoin.answers, rejoin.tipRequests = nil, nil
		e.runAfterSync(func() { rejoin.isComplete = true })
	}
}

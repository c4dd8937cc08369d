// Package rejoin is the one start-up path. A member cannot tell whether its disk is current, so
// before it votes it merges the state of q-1 peers, among which is an honest co-signer
// of every certificate that its forgotten votes can be part of.
package rejoin

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Ports are the other roles that a Rejoin uses.
type Ports struct {
	// GetHead returns the end of sender's locked chain, and GetFinalHeight the height that a wire.Summary states.
	GetHead        func(sender int) evidence.Head
	GetFinalHeight func(sender int) uint64
	// MergeSummary removes what this member has merged of summary, and reports whether that was all.
	MergeSummary func(summary *wire.SenderSummary) bool
	AbsorbLinks  func(links []evidence.Delivery) bool
	// IsContradicted reports whether links prove that tip of sender is outranked or excluded here.
	IsContradicted func(sender int, tip wire.Tip, links []*evidence.Link) bool
	// FetchCertified has the links up to heights, which is indexed by sender, fetched from peer.
	FetchCertified func(peer int, heights []uint64)
	// MeasureLinks has Member.GetLinks updated, unless it is recent.
	MeasureLinks func()
}

// Rejoin restores the votes that this member may have forgotten.
type Rejoin struct {
	member *local.Member
	writes *commit.Queue
	ports  Ports
	wait   expiryWait
	guard  restoreGuard
	// awaitedPeers is the last result of guard.computeVerdict while q-1 answers were merged.
	awaitedPeers []int
	// hasMergedAll is true once the state that has led to verdictRecover is on disk.
	hasMergedAll bool
	// isDiskIntact is true if the disk had all votes at the start.
	isDiskIntact bool
	// connectedAt is when a peer last became reachable, and noQuorumAt when this member last lacked a quorum.
	connectedAt, noQuorumAt time.Duration

	// reportDigest is that of this member's final heights when it drew nonce. It has merged any answer with that report.
	nonce, reportDigest evidence.Digest
	queriedAt           time.Duration
	// answers is indexed by peer. It is nil while no query is open.
	answers []*answer
	// answerCount counts the elements of answers that are not nil. unaskedPeers await the query in this pass.
	answerCount  int
	unaskedPeers []int
	requests     lockRequests
	// extensionCount counts the queries that had enough answers and too little time to merge them.
	extensionCount int
	// retryDelay is the time from the end of the answer window to the next query, if this one gets too few answers.
	retryDelay time.Duration
	queryCount int
	// nextQueryAt is when the query is repeated to silent peers, and nextRequestAt when locks are requested.
	nextQueryAt, nextRequestAt time.Duration
	// finishAt is when the member stops waiting for answers beyond the required ones, or 0.
	finishAt time.Duration
}

// answer is the part of a peer's answer that this member has not merged yet.
type answer struct {
	// processID identifies the start of the peer that answered. Only its replies may replace a summary:
	// a later start may have lost the state, without counting among the f at the time of the query.
	processID uint64
	state     wire.VoterState
	// heights is wire.Report.Heights until this member has reached them all, and then nil.
	heights []uint64
	// summaries is in ascending order of sender. pages has those of the further senders.
	summaries []wire.SenderSummary
	pages     []*offload.Blob
}

// isMerged reports whether the answer counts.
func (a *answer) isMerged() bool { return a.heights == nil && len(a.summaries)+len(a.pages) == 0 }

// listHeights returns the heads that this member must reach before the answer counts.
func (a *answer) listHeights(memberCount int) []uint64 {
	heights := make([]uint64, memberCount)
	copy(heights, a.heights)
	for _, summary := range a.summaries {
		heights[summary.Sender] = summary.Height
	}
	return heights
}

// New starts the wait.
func New(member *local.Member, writes *commit.Queue, ports Ports) *Rejoin {
	return &Rejoin{
		member: member, writes: writes, ports: ports, wait: newExpiryWait(member, member.Now),
		guard: newRestoreGuard(member, ports.GetHead), requests: newLockRequests(member, ports),
		isDiskIntact: member.VoterState.HasAllVotes(),
	}
}

// RestartWait counts the wait from start, which is before New.
func (r *Rejoin) RestartWait(start local.Now) { r.wait = newExpiryWait(r.member, start) }

// IsComplete reports whether the member may vote.
func (r *Rejoin) IsComplete() bool { return r.member.VoterState == wire.VoterRejoined }

// HasWaited reports whether every block that this member voted on before its start has expired. Only then does it report
// its state to others, or ask for theirs.
func (r *Rejoin) HasWaited() bool {
	hasWaited := r.wait.updateState()
	r.admitNewRecovery()
	return hasWaited
}

// GetStartedBy returns a time after which this member has lost no state. It requires HasWaited.
func (r *Rejoin) GetStartedBy() evidence.Time { return r.wait.startedBy }

// HandleConnection follows peer's becoming reachable.
func (r *Rejoin) HandleConnection(peer int) {
	r.connectedAt = r.member.Now.Counter
	r.sendQuery(peer)
}

// Tick opens, repeats and advances the query.
func (r *Rejoin) Tick() {
	member, now := r.member, r.member.Now.Counter
	if !member.HasQuorum() {
		r.noQuorumAt = now
	}
	if r.IsComplete() || !r.HasWaited() {
		return
	}
	r.MergeAnswers()
	pendingVerdict, _ := r.guard.computeVerdict(r.answers)
	hasEnough := r.answerCount >= member.Roster.GetQuorumSize()-1 &&
		(pendingVerdict == verdictVote || pendingVerdict == verdictRecover && !r.hasMergedAll)
	lifetime := member.Timing.AnswerWindow + r.retryDelay
	if hasEnough {
		lifetime = local.ComputeBackoff(member.Timing.AnswerWindow, r.extensionCount, getMaxQueryLifetime(member))
	}
	isExpired := now-r.queriedAt >= lifetime && r.finishAt == 0
	if (r.nonce == (evidence.Digest{}) || isExpired) && member.Now.HasTime && r.areConnectionsSettled() {
		if hasEnough {
			r.extensionCount++
		}
		// A peer whose trusted time is less precise would postpone its answer to a query of the present time.
		queryTime := max(member.Now.Time.Earliest.Add(-member.Timing.MinTimeout), r.wait.getLastExpiry())
		r.nonce, r.queriedAt, r.nextQueryAt, r.nextRequestAt = wire.BuildQueryNonce(member.GenerateNonce(), queryTime), now, 0, 0
		r.answers, r.answerCount, r.unaskedPeers = make([]*answer, member.Roster.GetMemberCount()), 0, nil
		r.reportDigest = new(wire.BuildReport(len(r.answers), func(sender int) wire.Summary {
			return wire.Summary{Height: r.ports.GetFinalHeight(sender)}
		})).ComputeDigest()
		r.retryDelay = r.drawRetryDelay()
		r.requests.startQuery(r.nonce)
		r.guard.startQuery()
		r.queryCount++
	}
	// A peer answers as soon as it may, so only a lost message needs a repetition. Each answer postpones that.
	if now >= r.nextQueryAt && len(r.unaskedPeers) == 0 {
		r.unaskedPeers = member.Random.Perm(len(r.answers))
	}
	r.sendQueries()
	if now >= r.nextRequestAt && r.answers != nil {
		r.nextRequestAt = now + member.GetReplyTimeout()
		r.requestMissingState()
	}
}

// getMaxQueryLifetime bounds the time for the merge of a query's answers.
func getMaxQueryLifetime(member *local.Member) time.Duration { return 8 * member.Timing.AnswerWindow }

// drawRetryDelay thins out the queries of a large group that starts on busy hosts. All at once,
// their 2n² messages can take longer than the answer window, and would do so again at each retry.
func (r *Rejoin) drawRetryDelay() time.Duration {
	const membersPerStep, stepsPerWindow, maxWindowCount = 100, 10, 3
	step := r.member.Timing.AnswerWindow / stepsPerWindow
	limit := local.ComputeBackoff(time.Duration(r.member.Roster.GetMemberCount()/membersPerStep)*step, r.queryCount,
		maxWindowCount*r.member.Timing.AnswerWindow)
	if limit == 0 {
		return 0
	}
	return time.Duration(r.member.Random.Int64N(int64(limit)))
}

// areConnectionsSettled reports whether a query is likely to get its answers in time. In a large group that starts on
// busy hosts they would compete with the handshakes. Peers that reconnect can postpone a query by two windows at most.
func (r *Rejoin) areConnectionsSettled() bool {
	member, now := r.member, r.member.Now.Counter
	isQuiet := now-r.connectedAt >= member.Timing.MinTimeout || member.GetReachableCount() == member.Roster.GetMemberCount()
	return member.HasQuorum() && (isQuiet || now-r.noQuorumAt >= 2*member.Timing.AnswerWindow)
}

// sendQueries continues the pass. Busy hosts spread it over a quarter of the window, and let an overdue time round go first.
func (r *Rejoin) sendQueries() {
	member, count := r.member, len(r.unaskedPeers)
	if count == 0 || member.IsYieldingToRound() {
		return
	}
	if member.Now.IsHostBusy {
		count = min(count, 1+int(4*time.Duration(len(r.answers))*member.Timing.TickInterval/member.Timing.AnswerWindow))
	}
	for _, peer := range r.unaskedPeers[:count] {
		r.sendQuery(peer)
	}
	r.unaskedPeers = r.unaskedPeers[count:]
	r.nextQueryAt = member.Now.Counter + r.limitWait(max(member.GetReplyTimeout(), member.Timing.AnswerWindow/2))
}

// limitWait lets a busy host repeat a query within its window. Its round trip is from the handshakes, and can be seconds too long.
func (r *Rejoin) limitWait(duration time.Duration) time.Duration {
	if r.member.Now.IsHostBusy {
		return min(duration, r.member.Timing.AnswerWindow/5)
	}
	return duration
}

func (r *Rejoin) isAnswerWindowOpen() bool {
	return r.answers != nil && r.member.Now.Counter-r.queriedAt < r.member.Timing.AnswerWindow
}

// sendQuery sends the open query, if there is one, to a reachable peer that has not answered it.
func (r *Rejoin) sendQuery(peer int) {
	if r.isAnswerWindowOpen() && r.member.IsReachablePeer(peer) && r.answers[peer] == nil {
		r.member.Send(peer, &wire.Query{Nonce: r.nonce, ReportDigest: r.reportDigest})
	}
}

// requestMissingState asks the peers that have answered for the links that this member has not met in current blocks.
func (r *Rejoin) requestMissingState() {
	aheadCount := 0
	for peer, answer := range r.answers {
		if answer != nil && answer.heights != nil {
			aheadCount++
		}
		if answer != nil && !answer.isMerged() && r.member.IsReachablePeer(peer) {
			r.ports.FetchCertified(peer, answer.listHeights(len(r.answers)))
		}
	}
	// The rejoin needs the catch-up to an honest peer first. That delivers most locks of the peers that lag too.
	if aheadCount <= r.member.Roster.GetFaultBound() {
		r.requests.requestMissingLocks(r.answers, r.isAnswerWindowOpen())
	}
}

// HandleAnswer keeps an answer that arrives within the window.
func (r *Rejoin) HandleAnswer(peer int, message *wire.Answer) {
	if !r.isAnswerWindowOpen() || message.Nonce != r.nonce || r.answers[peer] != nil {
		return
	}
	r.answers[peer] = &answer{
		processID: message.ProcessID, state: message.State, heights: message.Heights, summaries: slices.Clone(message.Locked),
	}
	r.nextQueryAt = max(r.nextQueryAt, r.member.Now.Counter+r.limitWait(2*r.member.GetReplyTimeout()))
	r.mergeAnswer(r.answers[peer])
	// tryFinish takes n steps. Tick covers the other counts.
	if r.answerCount++; r.answerCount == r.member.Roster.GetQuorumSize()-1 || r.answerCount >= r.member.GetReachableCount()-1 {
		r.tryFinish()
	}
}

// HandleLockReply replaces a part of peer's answer by a later state of the same process. Of a reply
// to an earlier query it keeps only the chain, whose links prove themselves.
func (r *Rejoin) HandleLockReply(peer int, reply *wire.LockReply) {
	if r.answers == nil {
		return
	}
	r.ports.AbsorbLinks(reply.Chain)
	answer := r.answers[peer]
	if reply.Nonce != r.nonce || answer == nil || reply.ProcessID != answer.processID {
		r.requests.recordReply(peer, &wire.SenderSummary{Sender: reply.Sender, Summary: reply.Summary})
		return
	}
	for index, summary := range answer.summaries {
		if summary.Sender == reply.Sender {
			r.requests.recordReply(peer, &summary)
			answer.summaries[index].Summary = reply.Summary
			answer.summaries[index].Tips = r.listMissingTips(reply)
		}
	}
	r.mergeAnswer(answer)
	r.tryFinish()
}

// listMissingTips returns the tips of reply that its chain does not show to be outranked or excluded.
func (r *Rejoin) listMissingTips(reply *wire.LockReply) []wire.Tip {
	links := chain.UnwrapLinks(reply.Chain)
	return slices.DeleteFunc(slices.Clone(reply.Summary.Tips), func(tip wire.Tip) bool {
		return r.ports.IsContradicted(reply.Sender, tip, links)
	})
}

// MergeAnswers merges what new links have made verifiable. It takes up to n² steps.
func (r *Rejoin) MergeAnswers() {
	for _, answer := range r.answers {
		if answer != nil {
			r.mergeAnswer(answer)
		}
	}
	r.tryFinish()
}

func (r *Rejoin) mergeAnswer(answer *answer) {
	isReached := true
	for sender, height := range answer.heights {
		isReached = isReached && height <= r.ports.GetFinalHeight(sender)
	}
	if isReached {
		answer.heights = nil
	}
	r.mergeSummaries(answer)
}

// tryFinish completes the rejoin once q-1 answers are merged and on disk, and the guard needs no others. For slack
// beyond the fault bound, it first gives the other reachable peers a little more time.
func (r *Rejoin) tryFinish() {
	member, mergedCount := r.member, 0
	for peer, answer := range r.answers {
		if answer != nil && answer.isMerged() {
			mergedCount++
			r.guard.sources[peer].recordAnswer(answer.state)
		}
	}
	if r.answers == nil || mergedCount < member.Roster.GetQuorumSize()-1 {
		return
	}
	current, awaitedPeers := r.guard.computeVerdict(nil)
	if r.awaitedPeers = awaitedPeers; current == verdictRecover && !r.hasMergedAll {
		r.writes.RunAfterSync(func() { r.hasMergedAll = true })
	}
	hasAllReachable := mergedCount >= member.GetReachableCount()-1
	if current != verdictVote || !hasAllReachable && r.guard.isFetching(r.answers) {
		r.finishAt = 0
		return
	}
	if r.finishAt == 0 {
		r.finishAt = member.Now.Counter + r.limitWait(2*member.GetReplyTimeout())
	}
	if hasAllReachable || member.Now.Counter >= r.finishAt {
		r.answers, r.answerCount, r.requests = nil, 0, newLockRequests(member, r.ports)
		r.writes.RunAfterSync(r.allowVotes)
	}
}

// allowVotes follows the sync of the merged state. An echo vote follows no sync, so the disk first records that it has all votes.
// After a restart, the signers of a certificate would otherwise report lost state, which liars can turn into a recovery.
func (r *Rejoin) allowVotes() {
	setRejoined := func() { r.member.VoterState = wire.VoterRejoined }
	if r.isDiskIntact {
		setRejoined()
		return
	}
	r.writes.EditWrite(0).EndsRejoin = true
	r.writes.RunAfterSync(setRejoined)
}

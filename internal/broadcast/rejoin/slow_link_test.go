package rejoin

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// At 400 kB/s, a chain of 4 links of 250 kB takes chainTransferTime.
const chainTransferTime = 2500 * time.Millisecond

var largeLock = wire.Summary{Tips: []wire.Tip{{Height: 4, Digest: evidence.Digest{1}}}}

// unknownChain is the chain of unknownLock.
var unknownChain = []evidence.Delivery{{Link: &evidence.Link{Ready: &evidence.Ready{Header: evidence.Header{Digest: evidence.Digest{1}}}}}}

// startSlowQuery returns a member of 13 whose measurement shows a slow link, with a queue of queueDelay.
func startSlowQuery(t *testing.T, queueDelay time.Duration) *testedRejoin {
	t.Helper()
	r := startQuery(t, 13)
	r.Member.Now.RoundTrip = r.Member.Distance + queueDelay
	r.requests.ports.MeasureLinks = func() { r.Member.SpreadTime = r.Limits.BlockLifetime }
	return r
}

// runQueries has all peers report largeLock for chainCount senders in each query, and returns the lock requests of duration.
func (r *testedRejoin) runQueries(chainCount int, duration time.Duration) (requests []roletest.Sent[*wire.LockRequest]) {
	report := wire.BuildReport(r.GetMemberCount(), func(sender int) wire.Summary {
		return map[bool]wire.Summary{true: largeLock}[sender < chainCount]
	})
	r.RunTicks(duration, func() {
		for _, peer := range listPeers(r.GetMemberCount() - 1) {
			r.HandleAnswer(peer, &wire.Answer{Nonce: r.nonce, Report: report})
		}
		r.Tick()
		requests = append(requests, roletest.TakeSent[*wire.LockRequest](r.Fixture)...)
	})
	return requests
}

func TestRejoinOnASlowLinkRequestsEachChainOnce(t *testing.T) {
	for _, chainCount := range []int{1, 4} {
		r := startSlowQuery(t, 100*time.Millisecond)
		requests := r.runQueries(chainCount, time.Duration(chainCount)*chainTransferTime)
		roletest.RequireEqual(t, "request count", len(requests), chainCount)
		roletest.RequireEqual(t, "expiry of the first query", r.nonce != r.query, true)
		requests = r.runQueries(chainCount, time.Duration(3*chainCount)*chainTransferTime)
		roletest.RequireEqual(t, "count of retries after silence", len(requests), chainCount)
	}
}

func TestSilentPeerDelaysARetryByOneWindowIfTheLinkHasNoQueue(t *testing.T) {
	r := startSlowQuery(t, 0)
	roletest.RequireEqual(t, "request count", len(r.runQueries(4, r.Member.Timing.AnswerWindow*5/4)), 8)
}

func TestLockRequestIsRepeatedOnceItsPeerIsUnreachable(t *testing.T) {
	r := startSlowQuery(t, 100*time.Millisecond)
	r.Member.SetReachable(r.runQueries(1, chainTransferTime)[0].To, false)
	roletest.RequireEqual(t, "count of retries", len(r.runQueries(1, 2*r.Member.GetReplyTimeout())), 1)
}

func TestReplyToAnEarlierQuerySuppliesItsChainAndReplacesNoSummary(t *testing.T) {
	r := startQuery(t, 4)
	earlierNonce := r.query
	r.waitForQuery()
	r.answer(wire.Summary{}, 1)
	r.answer(unknownLock, 2)
	r.HandleLockReply(2, &wire.LockReply{Nonce: earlierNonce, Sender: roletest.Sender, Chain: unknownChain})
	roletest.RequireEqual(t, "count of absorbed links", r.absorbedCount, len(unknownChain))
	r.requireComplete(false)
}

func TestTipThatNoAnswerNamesIsForgotten(t *testing.T) {
	r := startQuery(t, 4)
	r.runQueries(1, time.Second)
	roletest.RequireEqual(t, "tip count", len(r.requests.byTip), 1)
	r.RunTicks(2*getMaxQueryLifetime(r.Member), r.Tick)
	roletest.RequireEqual(t, "tip count after later queries", len(r.requests.byTip), 0)
}

func TestInventedTipsDelayNoRetryOnFastLinks(t *testing.T) {
	r := startQuery(t, 13)
	r.answer(unknownLock, listPeers(11)...)
	invented := wire.Summary{Tips: []wire.Tip{{Height: wire.MaxChainLength, Digest: evidence.Digest{2}}}}
	report := wire.BuildReport(r.GetMemberCount(), func(int) wire.Summary { return invented })
	r.HandleAnswer(12, &wire.Answer{Nonce: r.query, Report: report})
	r.RunTicks(r.Member.Timing.AnswerWindow/2, r.Tick)
	requests := slices.DeleteFunc(roletest.TakeSent[*wire.LockRequest](r.Fixture), func(sent roletest.Sent[*wire.LockRequest]) bool {
		return sent.To == 12
	})
	roletest.RequireBetween(t, "count of requests for the true tip", len(requests), 2, math.MaxInt)
}

func TestBriefFallOfTheRoundTripCausesNoRetry(t *testing.T) {
	r := startSlowQuery(t, 100*time.Millisecond)
	r.runQueries(4, 2*chainTransferTime)
	r.Member.Now.RoundTrip = r.Member.Distance
	roletest.RequireEqual(t, "count of early retries", len(r.runQueries(4, 2*chainTransferTime)), 0)
	roletest.RequireEqual(t, "count of retries on an idle link", len(r.runQueries(4, 2*chainTransferTime)), 4)
}

func TestLateAnswersDoNotWidenARetry(t *testing.T) {
	r := startSlowQuery(t, 100*time.Millisecond)
	r.Member.SetReachable(r.runQueries(1, time.Second)[0].To, false)
	r.answers = make([]*answer, r.GetMemberCount())
	r.waitForQuery()
	report := wire.BuildReport(r.GetMemberCount(), func(sender int) wire.Summary { return map[int]wire.Summary{0: largeLock}[sender] })
	for _, peer := range listPeers(4) {
		r.HandleAnswer(peer, &wire.Answer{Nonce: r.query, Report: report})
	}
	r.RunTicks(2*r.Member.GetReplyTimeout(), r.Tick)
	roletest.RequireSent[*wire.LockRequest](r.Fixture, 1)
}

func TestLowerMeasurementOfACongestedLinkCausesNoRetry(t *testing.T) {
	r := startSlowQuery(t, 100*time.Millisecond)
	r.runQueries(4, chainTransferTime)
	r.requests.ports.MeasureLinks, r.Member.SpreadTime = func() {}, 0
	roletest.RequireEqual(t, "count of retries", len(r.runQueries(4, 3*chainTransferTime)), 0)
}

// runEarlyLiar has peer 1 of four members report a true tip before the honest peers do, and returns the number
// of lock requests that those get within duration. They can be asked only once this member has reached height 1.
// Peer 1 sends replies without a chain while the query is at most replyPeriod old.
func (r *testedRejoin) runEarlyLiar(duration, replyPeriod time.Duration) (honestRequestCount int) {
	const liar = 1
	tips := []wire.Tip{{Height: 2, Digest: evidence.Digest{1}}}
	r.RunTicks(duration, func() {
		r.Tick()
		r.query = r.nonce
		r.answer(wire.Summary{Tips: tips}, liar)
		queryAge := r.Member.Now.Counter - r.queriedAt
		if queryAge <= replyPeriod {
			r.HandleLockReply(liar, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender, Summary: wire.Summary{Tips: tips}})
		}
		if queryAge >= r.Member.Timing.AnswerWindow/4 {
			r.answer(wire.Summary{Height: 1, Tips: tips}, 2, 3)
		}
		for _, sent := range roletest.TakeSent[*wire.LockRequest](r.Fixture) {
			if sent.To != liar {
				honestRequestCount++
			}
		}
	})
	return honestRequestCount
}

func TestLiarThatAnswersFirstDoesNotGetEveryLockRequest(t *testing.T) {
	r := startQuery(t, 4)
	r.runEarlyLiar(time.Minute, 0)
	r.height = 1
	roletest.RequireBetween(t, "count of requests to honest peers", r.runEarlyLiar(10*time.Minute, 0), 10, math.MaxInt)
}

func TestRepliesOfALiarDoNotAccumulateToABurstOfLockRequests(t *testing.T) {
	r := startQuery(t, 4)
	r.runEarlyLiar(time.Minute-r.Member.Timing.AnswerWindow, time.Minute)
	r.height = 1
	// One pass can follow the last reply, and one a timeout.
	roletest.RequireBetween(t, "count of requests to honest peers", r.runEarlyLiar(5*r.Member.GetReplyTimeout(), -1), 1, 3)
}

func TestChainOfAReplyToAnEarlierQueryIsMerged(t *testing.T) {
	r := startQuery(t, 4)
	earlierNonce := r.query
	r.waitForQuery()
	r.ports.MergeSummary = func(*wire.SenderSummary) bool { return r.absorbedCount > 0 }
	r.answer(unknownLock, 1, 2)
	r.requireComplete(false)
	r.HandleLockReply(3, &wire.LockReply{Nonce: earlierNonce, Sender: roletest.Sender, Chain: unknownChain})
	r.requireComplete(true)
}

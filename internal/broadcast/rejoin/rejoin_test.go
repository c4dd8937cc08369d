package rejoin

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// testedRejoin has ports that know the chain of roletest.Sender up to height, and no locked chain.
type testedRejoin struct {
	*roletest.Fixture
	*Rejoin
	height        uint64
	absorbedCount int
	// isContradicted is true if any chain shows that a tip is outranked.
	isContradicted bool
	// fetched is keyed by peer.
	fetched map[int][]uint64
	query   evidence.Digest
}

func newTestedRejoin(t *testing.T, memberCount int) *testedRejoin {
	t.Helper()
	r := &testedRejoin{Fixture: roletest.New(t, memberCount), fetched: map[int][]uint64{}}
	r.Rejoin = New(r.Member, r.Writes, Ports{
		GetHead: func(int) evidence.Head { return evidence.Head{Position: evidence.Position{Height: r.height}} },
		MergeSummary: func(summary *wire.SenderSummary) bool {
			isMissing := func(tip wire.Tip) bool { return tip.Height > r.height }
			return summary.Height <= r.height && !slices.ContainsFunc(summary.Tips, isMissing)
		},
		AbsorbLinks: func(links []evidence.Delivery) bool {
			r.absorbedCount += len(links)
			return false
		},
		IsContradicted: func(_ int, _ wire.Tip, links []*evidence.Link) bool { return r.isContradicted && len(links) > 0 },
		GetFinalHeight: func(int) uint64 { return r.height },
		FetchCertified: func(peer int, heights []uint64) { r.fetched[peer] = heights },
		MeasureLinks:   func() {},
	})
	return r
}

func startQuery(t *testing.T, memberCount int) *testedRejoin {
	t.Helper()
	r := newTestedRejoin(t, memberCount)
	r.waitForQuery()
	return r
}

// waitForQuery runs until a query has a new nonce, and returns how long that took.
func (r *testedRejoin) waitForQuery() time.Duration {
	r.T.Helper()
	startedAt, previous := r.Member.Now.Counter, r.query
	for r.query == previous {
		r.RunTicks(1, r.Tick)
		for _, sent := range roletest.TakeSent[*wire.Query](r.Fixture) {
			r.query = sent.Message.Nonce
		}
		roletest.RequireBetween(r.T, "wait for a query", r.Member.Now.Counter-startedAt, 0, 100*r.Limits.BlockLifetime)
	}
	return r.Member.Now.Counter - startedAt
}

func (r *testedRejoin) answer(summary wire.Summary, peers ...int) {
	for _, peer := range peers {
		report := wire.BuildReport(r.GetMemberCount(), func(sender int) wire.Summary {
			return map[int]wire.Summary{roletest.Sender: summary}[sender]
		})
		r.HandleAnswer(peer, &wire.Answer{Nonce: r.query, Report: report})
	}
}

// requireComplete first allows for the slack beyond the required answers.
func (r *testedRejoin) requireComplete(expected bool) {
	r.T.Helper()
	r.RunTicks(4*r.Member.GetReplyTimeout(), r.Tick)
	if !r.isDiskIntact && r.Writes.HasWrite() {
		r.SyncWrite()
	}
	roletest.RequireEqual(r.T, "IsComplete", r.IsComplete(), expected)
}

func listPeers(count int) (peers []int) {
	for peer := range count {
		peers = append(peers, peer+1)
	}
	return peers
}

var unknownLock = wire.Summary{Tips: []wire.Tip{{Height: 1, Digest: evidence.Digest{1}}}}

func TestQueryFollowsOneBlockLifetimeOnAFastCounter(t *testing.T) {
	r := newTestedRejoin(t, 4)
	roletest.RequireBetween(t, "wait", r.waitForQuery(), r.Limits.BlockLifetime*101/100, 2*r.Limits.BlockLifetime)
}

// The counter overstates a suspend by up to seconds, so the wait must not count it.
func TestSuspendRestartsTheWait(t *testing.T) {
	r := newTestedRejoin(t, 4)
	suspend := func() {
		r.AdvanceTime(5 * time.Second)
		r.Member.Now.SuspendCount++
	}
	suspend()
	roletest.RequireEqual(t, "HasWaited", r.HasWaited(), false)
	roletest.RequireBetween(t, "wait", r.waitForQuery(), r.Limits.BlockLifetime, 2*r.Limits.BlockLifetime)
	suspend()
	roletest.RequireEqual(t, "HasWaited after a later suspend", r.HasWaited(), true)
	r.answer(wire.Summary{}, 1, 2, 3)
	r.requireComplete(false)
}

func TestRejoinNeedsAQuorumOfTimelyAnswersToItsQuery(t *testing.T) {
	for name, addAnswer := range map[string]func(*testedRejoin){
		"timely":   func(r *testedRejoin) { r.answer(wire.Summary{}, 4) },
		"repeated": func(r *testedRejoin) { r.answer(wire.Summary{}, 3) },
		"late on a slow counter": func(r *testedRejoin) {
			r.AdvanceTime(r.Limits.BlockLifetime * 99 / 100)
			r.answer(wire.Summary{}, 4)
		},
		"for another query": func(r *testedRejoin) {
			r.query[0]++
			r.answer(wire.Summary{}, 4)
		},
		"in the next query": func(r *testedRejoin) {
			r.waitForQuery()
			r.answer(wire.Summary{}, 4)
		},
		"unmerged, and then empty": func(r *testedRejoin) {
			r.answer(unknownLock, 4)
			r.answer(wire.Summary{}, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startQuery(t, 7)
			r.answer(wire.Summary{}, 1, 2, 3)
			addAnswer(r)
			r.requireComplete(name == "timely")
		})
	}
}

func TestRejoinGivesTheOtherPeersTimeAndWaitsForTheSync(t *testing.T) {
	r := startQuery(t, 4)
	r.answer(wire.Summary{}, 1, 2)
	roletest.RequireEqual(t, "IsComplete before the last answer", r.IsComplete(), false)
	r.Writes.EditWrite(0)
	r.answer(wire.Summary{}, 3)
	roletest.RequireEqual(t, "IsComplete before the sync", r.IsComplete(), false)
	r.SyncWrite()
	roletest.RequireEqual(t, "IsComplete", r.IsComplete(), true)
	r.RunTicks(time.Minute, r.Tick)
	r.HandleConnection(roletest.Other)
	r.HandleLockReply(roletest.Other, &wire.LockReply{Nonce: r.query})
	roletest.RequireSent[*wire.Query](r.Fixture, 0)
}

func TestAnswerCountsOnceItsHeadsAreDeliveredHere(t *testing.T) {
	for _, summary := range []wire.Summary{{Height: 5}, {Height: 5, Tips: []wire.Tip{{Height: 5}}}} {
		r := startQuery(t, 4)
		r.answer(wire.Summary{}, 1)
		r.answer(summary, 2)
		r.requireComplete(false)
		roletest.RequireElements(t, "fetched heights", r.fetched[2], 0, 5, 0, 0)
		roletest.RequireEqual(t, "count of asked peers", len(r.fetched), 1)
		r.height = 5
		r.requireComplete(true)
	}
}

func TestLocksAreRequestedOnlyOnceAtMostFPeersAreAhead(t *testing.T) {
	for aheadCount, isRequestExpected := range []bool{true, true, true, false} {
		r := startQuery(t, 7)
		r.answer(wire.Summary{Height: 5}, listPeers(aheadCount)...)
		r.answer(wire.Summary{Tips: []wire.Tip{{Height: 6, Digest: evidence.Digest{1}}}}, 6)
		hasRequested := func() bool {
			r.RunTicks(4*r.Member.GetReplyTimeout(), r.Tick)
			return len(roletest.TakeSent[*wire.LockRequest](r.Fixture)) > 0
		}
		roletest.RequireEqual(t, "request before the catch-up", hasRequested(), isRequestExpected)
		if r.height = 5; !isRequestExpected {
			roletest.RequireEqual(t, "request after the catch-up", hasRequested(), true)
		}
	}
}

func TestOnlyTheAnsweringProcessCanReplaceItsSummary(t *testing.T) {
	r := startQuery(t, 4)
	r.answer(wire.Summary{}, 1)
	r.answer(unknownLock, 2)
	r.HandleLockReply(2, &wire.LockReply{Nonce: r.query, ProcessID: 1, Sender: roletest.Sender})
	r.HandleLockReply(2, &wire.LockReply{Sender: roletest.Sender})
	r.HandleLockReply(2, &wire.LockReply{Nonce: r.query, Sender: roletest.Other})
	r.HandleLockReply(3, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender})
	r.requireComplete(false)
	r.HandleLockReply(2, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender, Chain: make([]evidence.Delivery, 2)})
	roletest.RequireEqual(t, "count of absorbed links", r.absorbedCount, 2)
	r.requireComplete(true)
}

func TestQueryIsRepeatedOnlyToSilentAndNewPeers(t *testing.T) {
	r := startQuery(t, 4)
	r.answer(wire.Summary{}, 1)
	r.HandleConnection(1)
	r.HandleConnection(2)
	roletest.RequireSent[*wire.Query](r.Fixture, 1)
	r.Member.SetReachable(3, false)
	r.RunTicks(r.Limits.BlockLifetime*3/4, r.Tick)
	roletest.RequireEqual(t, "peer", roletest.RequireSent[*wire.Query](r.Fixture, 1)[0].To, 2)
}

func TestQueryIsNotRepeatedWhileAnswersArrive(t *testing.T) {
	r := startQuery(t, 301)
	for peer := 1; r.isAnswerWindowOpen(); peer++ {
		r.answer(wire.Summary{}, peer)
		r.RunTicks(r.Member.Timing.TickInterval, r.Tick)
	}
	for _, sent := range roletest.TakeSent[*wire.Query](r.Fixture) {
		roletest.RequireEqual(t, "repetition of the query", sent.Message.Nonce == r.query, false)
	}
}

func TestLargeGroupSpreadsTheRetriesOfFailedQueries(t *testing.T) {
	const retryCount = 20
	for memberCount, expected := range map[int][2]time.Duration{61: {1, 1}, 1000: {2, 3}} {
		r := startQuery(t, memberCount)
		var total time.Duration
		for range retryCount {
			total += r.waitForQuery()
		}
		windowCount := total / retryCount / r.Member.Timing.AnswerWindow
		roletest.RequireBetween(t, "answer windows between two queries", windowCount, expected[0], expected[1])
	}
}

func TestEachQueryThatCouldNotBeMergedGivesTheNextMoreTime(t *testing.T) {
	r := startQuery(t, 4)
	unanswered := r.waitForQuery()
	roletest.RequireEqual(t, "lifetime of an unanswered query", r.waitForQuery(), unanswered)
	r.answer(unknownLock, 1, 2)
	first := r.waitForQuery()
	r.answer(unknownLock, 1, 2)
	roletest.RequireBetween(t, "lifetime of the second query", r.waitForQuery(), first*3/2, 3*first)
}

func TestQueryWaitsForAQuorumAndBrieflyForQuietConnections(t *testing.T) {
	r := newTestedRejoin(t, 7)
	for _, peer := range listPeers(3) {
		r.Member.SetReachable(peer, false)
	}
	r.RunTicks(time.Minute, r.Tick)
	r.Member.SetReachable(1, true)
	reconnect := func() {
		r.HandleConnection(1)
		r.Tick()
	}
	r.RunTicks(r.Limits.BlockLifetime, reconnect)
	roletest.RequireSent[*wire.Query](r.Fixture, 0)
	r.RunTicks(2*r.Limits.BlockLifetime, reconnect)
	roletest.RequireBetween(t, "query count", len(roletest.TakeSent[*wire.Query](r.Fixture)), 1, math.MaxInt)
}

func TestRejoinRequestsDifferentChainsFromItsPeers(t *testing.T) {
	r := startQuery(t, 61)
	report := wire.BuildReport(r.GetMemberCount(), func(int) wire.Summary { return unknownLock })
	for _, peer := range listPeers(59) {
		r.HandleAnswer(peer, &wire.Answer{Nonce: r.query, Report: report})
	}
	r.AdvanceTime(r.Limits.BlockLifetime / 2)
	r.Tick()
	senders := map[int]bool{}
	for _, request := range roletest.TakeSent[*wire.LockRequest](r.Fixture) {
		senders[request.Message.Sender] = true
	}
	roletest.RequireBetween(t, "count of requested senders", len(senders), r.GetFaultBound(), r.GetMemberCount())
}

func TestLockRequestsAreBoundedForEachPeerAndWaitForTheHead(t *testing.T) {
	r := startQuery(t, 61)
	summary := wire.Summary{Height: 1, Tips: []wire.Tip{{Height: 2}}}
	r.HandleAnswer(1, &wire.Answer{Nonce: r.query, Report: wire.BuildReport(r.GetMemberCount(), func(int) wire.Summary { return summary })})
	r.RunTicks(2*r.Member.GetReplyTimeout(), r.Tick)
	roletest.RequireSent[*wire.LockRequest](r.Fixture, 0)
	r.height = 1
	r.RunTicks(r.Member.GetReplyTimeout(), r.Tick)
	roletest.RequireSent[*wire.LockRequest](r.Fixture, maxLockRequestsPerPeer)
}

func TestRejoinAsksOnePeerForAChainUntilItIsReleased(t *testing.T) {
	r := startQuery(t, 61)
	r.answer(unknownLock, listPeers(59)...)
	for _, expected := range []int{1, 2, 4, 8} {
		r.AdvanceTime(r.Limits.BlockLifetime / 8)
		r.Tick()
		for _, request := range roletest.RequireSent[*wire.LockRequest](r.Fixture, expected) {
			r.HandleLockReply(request.To, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender})
		}
		// A reply that was not requested allows nothing.
		for _, peer := range listPeers(59) {
			r.HandleLockReply(peer, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender, Summary: unknownLock})
		}
	}
}

// Among f+1 peers that report a tip, f can be silent liars. Among 2f+1, most are honest.
func TestRejoinWidensItsRetriesIfMostReportersOfATipCanBeFaulty(t *testing.T) {
	for reporterCount, expected := range map[int][]int{21: {1, 2, 4, 8}, 41: {1, 1, 1, 1, 1}} {
		r := startQuery(t, 61)
		r.answer(unknownLock, listPeers(reporterCount)...)
		var requestCounts []int
		r.RunTicks(r.Limits.BlockLifetime*3/4, func() {
			r.Tick()
			if count := len(roletest.TakeSent[*wire.LockRequest](r.Fixture)); count > 0 {
				requestCounts = append(requestCounts, count)
			}
		})
		roletest.RequireElements(t, "request counts of the attempts", requestCounts, expected...)
	}
}

func TestRejoinCompletesWithTheLastAnswer(t *testing.T) {
	r := startQuery(t, 4)
	r.answer(wire.Summary{}, 1, 2)
	r.answer(unknownLock, 3)
	r.HandleLockReply(3, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender})
	roletest.RequireEqual(t, "IsComplete", r.IsComplete(), true)
}

func TestQueryStartsOnceAllPeersAreConnectedOrNoneIsNew(t *testing.T) {
	for _, isPeerMissing := range []bool{false, true} {
		r := newTestedRejoin(t, 4)
		r.Member.SetReachable(1, false)
		r.Member.SetReachable(2, false)
		r.RunTicks(time.Minute, r.Tick)
		r.Member.SetReachable(1, true)
		r.Member.SetReachable(2, !isPeerMissing)
		r.HandleConnection(1)
		maxWait := r.Member.Timing.TickInterval
		if isPeerMissing {
			maxWait = 2 * r.Member.Timing.MinTimeout
		}
		roletest.RequireBetween(t, "wait", r.waitForQuery(), 0, maxWait)
	}
}

func TestLockReplyForASummaryWithoutTipsIsHandled(t *testing.T) {
	r := startQuery(t, 4)
	r.answer(wire.Summary{}, 1)
	r.answer(unknownLock, 2)
	r.HandleLockReply(2, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender, Summary: wire.Summary{Height: 5}})
	r.requireComplete(false)
	r.HandleLockReply(2, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender})
	r.requireComplete(true)
}

func TestUnreachablePeerIsAskedForNothing(t *testing.T) {
	r := startQuery(t, 4)
	r.answer(unknownLock, 2)
	r.Member.SetReachable(2, false)
	r.requireComplete(false)
	roletest.RequireSent[*wire.LockRequest](r.Fixture, 0)
	roletest.RequireEqual(t, "count of asked peers", len(r.fetched), 0)
}

func TestWaitCanCountFromAnEarlierStart(t *testing.T) {
	r := newTestedRejoin(t, 4)
	r.RestartWait(local.Now{Counter: r.Member.Now.Counter - 2*r.Limits.BlockLifetime})
	roletest.RequireEqual(t, "HasWaited", r.HasWaited(), true)
	r.Member.Now.SuspendCount++
	r.RestartWait(local.Now{Counter: r.Member.Now.Counter - 2*r.Limits.BlockLifetime})
	roletest.RequireEqual(t, "HasWaited after a suspend", r.HasWaited(), false)
}

func TestRepeatedReplyAllowsNoFurtherRequests(t *testing.T) {
	r := startQuery(t, 61)
	r.answer(unknownLock, listPeers(59)...)
	r.RunTicks(r.Member.GetReplyTimeout(), r.Tick)
	liar := roletest.RequireSent[*wire.LockRequest](r.Fixture, 1)[0].To
	for range 10 {
		r.HandleLockReply(liar, &wire.LockReply{Nonce: r.query, Sender: roletest.Sender, Summary: unknownLock})
	}
	r.RunTicks(r.Member.GetReplyTimeout(), r.Tick)
	roletest.RequireSent[*wire.LockRequest](r.Fixture, 2)
}

func TestQueryWithEnoughMergedAnswersDoesNotExpire(t *testing.T) {
	r := startQuery(t, 4)
	r.AdvanceTime(r.Member.Timing.AnswerWindow - 1)
	r.answer(wire.Summary{}, 1, 2)
	r.requireComplete(true)
	roletest.RequireEqual(t, "count of retained answers", len(r.answers), 0)
}

func TestTipCountsAsMergedOnceItsChainShowsThatItIsOutranked(t *testing.T) {
	for _, isContradicted := range []bool{false, true} {
		r := startQuery(t, 4)
		r.isContradicted = isContradicted
		r.answer(wire.Summary{}, 1)
		r.answer(unknownLock, 2)
		reply := &wire.LockReply{Nonce: r.query, Sender: roletest.Sender, Summary: unknownLock}
		r.HandleLockReply(2, reply)
		r.requireComplete(false)
		reply.Chain = r.CertifyChain(r.BuildOpeningLink(roletest.Sender, 1, nil))
		r.HandleLockReply(2, reply)
		r.requireComplete(isContradicted)
	}
}

package rejoin

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startQueryAs returns member 0 of 7 in state, whose heads have height. It does not reach the members 5 and 6.
func startQueryAs(t *testing.T, state wire.VoterState, height uint64) *testedRejoin {
	t.Helper()
	r := newTestedRejoin(t, 7)
	r.Member.VoterState, r.height = state, height
	r.Rejoin = New(r.Member, r.Writes, r.ports)
	r.Member.SetReachable(5, false)
	r.Member.SetReachable(6, false)
	r.waitForQuery()
	return r
}

// answerAs answers for the members from 1 on.
func (r *testedRejoin) answerAs(states ...wire.VoterState) {
	report := wire.Report{Heights: make([]uint64, r.GetMemberCount())}
	for index, state := range states {
		r.HandleAnswer(index+1, &wire.Answer{Nonce: r.query, State: state, Report: report})
	}
}

func TestAbsentPeersAreAwaitedOnlyIfTooFewMembersHaveAllVotes(t *testing.T) {
	const rejoined = wire.VoterRejoined
	for name, test := range map[string]struct {
		states     []wire.VoterState
		height     uint64
		isComplete bool
	}{
		"one restored member in a running group":       {[]wire.VoterState{restored, rejoined, rejoined, rejoined, rejoined}, 1, true},
		"f false claims after a power loss":            {[]wire.VoterState{intact, intact, intact, restored, restored}, 1, true},
		"f false claims in a new group":                {[]wire.VoterState{empty, empty, empty, restored, restored}, 0, true},
		"all restored":                                 {[]wire.VoterState{restored, restored, restored, restored, restored}, 1, false},
		"an empty member beside backups without links": {[]wire.VoterState{empty, empty, restored, restored, restored}, 0, false},
		"f intact members":                             {[]wire.VoterState{intact, rejoined, restored, empty, restored}, 1, false},
		"an empty member beside one backup":            {[]wire.VoterState{empty, empty, empty, empty, restored}, 1, false},
		"backups from before the present epoch":        {[]wire.VoterState{restored, restored, restored, restored, restored}, 0, false},
		"f+1 members that have merged all others":      {[]wire.VoterState{restored, rejoined, rejoined, rejoined, restored}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := startQueryAs(t, test.states[0], test.height)
			r.answerAs(test.states[1:]...)
			r.requireComplete(test.isComplete)
			if !test.isComplete {
				roletest.RequireElements(t, "awaited peers", r.ListAwaitedPeers(), 5, 6)
			}
		})
	}
}

func TestWaitForAnAbsentPeerEndsWithItsAnswerOrAtTheOperatorsRequest(t *testing.T) {
	r := startQueryAs(t, wire.VoterRestored, 1)
	r.SkipPeer(6)
	for _, answerCount := range []int{4, 4, 5} {
		r.requireComplete(false)
		roletest.RequireBetween(t, "wait for the next query", r.waitForQuery(), 0, r.Limits.BlockLifetime)
		states := make([]wire.VoterState, answerCount)
		for index := range states {
			states[index] = wire.VoterRestored
		}
		r.answerAs(states...)
	}
	r.requireComplete(false)
	roletest.RequireEqual(t, "NeedsRecovery", r.NeedsRecovery(), true)
	roletest.RequireElements(t, "awaited peers", r.ListAwaitedPeers())
}

func TestAnswersOfAFirstStartCauseNoRecovery(t *testing.T) {
	r := startQueryAs(t, wire.VoterEmpty, 0)
	r.SkipPeer(5)
	r.SkipPeer(6)
	r.height = 1 // The first link is certified while the answers are in transit.
	for _, needsRecovery := range []bool{false, true} {
		r.answerAs(wire.VoterEmpty, wire.VoterEmpty, wire.VoterEmpty, wire.VoterEmpty)
		r.requireComplete(false)
		roletest.RequireEqual(t, "NeedsRecovery", r.NeedsRecovery(), needsRecovery)
		r.waitForQuery()
	}
}

func TestLostStateEndsOnlyWithARecoveryAfterTheStart(t *testing.T) {
	for offset, expected := range map[time.Duration]wire.VoterState{time.Second: wire.VoterIntact, -time.Second: wire.VoterRestored} {
		r := startQueryAs(t, wire.VoterRestored, 0)
		r.Member.Roster.SequenceFloor = evidence.ComputeSequenceLimit(r.GetStartedBy().Add(offset))
		r.Tick()
		roletest.RequireEqual(t, "VoterState", r.Member.VoterState, expected)
	}
}

func TestPostdatedFloorEndsNoLostState(t *testing.T) {
	r := startQueryAs(t, wire.VoterRestored, 0)
	floorTime := r.Member.Now.Time.Latest.Add(time.Second)
	r.Member.Roster.SequenceFloor = evidence.ComputeSequenceLimit(floorTime)
	for r.Tick(); r.Member.Now.Time.Earliest <= floorTime; {
		r.waitForQuery()
		roletest.RequireEqual(t, "VoterState", r.Member.VoterState, wire.VoterRestored)
	}
}

func TestUnlockedLinksDelayARejoinOnlyWhileTheGroupDoesNotVote(t *testing.T) {
	for state, isComplete := range map[wire.VoterState]bool{wire.VoterIntact: false, wire.VoterRejoined: true} {
		r := startQuery(t, 7)
		r.RecordUnlockedLink()
		r.answerAs(state, state, state, state)
		r.requireComplete(isComplete)
	}
}

// An echo vote follows no sync. A voter that restarted would otherwise report an empty directory, although it has lost nothing.
func TestFirstStartVotesOnlyOnceTheDiskRecordsTheRejoin(t *testing.T) {
	r := startQueryAs(t, empty, 0)
	r.answerAs(empty, empty, empty, empty)
	r.RunTicks(4*r.Member.GetReplyTimeout(), r.Tick)
	roletest.RequireEqual(t, "IsComplete before a sync", r.IsComplete(), false)
	roletest.RequireEqual(t, "EndsRejoin", r.SyncWrite().EndsRejoin, true)
	roletest.RequireEqual(t, "IsComplete after the sync", r.IsComplete(), true)
}

// The members 5 and 6 are faulty. No answer is merged, so the query stays open.
func TestEmptyPeerHasLostStateOnlyInAGroupThatNeedsARecovery(t *testing.T) {
	for name, test := range map[string]struct {
		states   []wire.VoterState
		expected []int
	}{
		"first start in a running group": {[]wire.VoterState{empty, intact, intact, intact, restored, restored}, []int{5, 6}},
		"absent answers":                 {[]wire.VoterState{empty, intact, empty}, nil},
		"lost disks":                     {[]wire.VoterState{empty, empty, empty, restored, intact, intact}, []int{1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			r := startQueryAs(t, empty, 1)
			report := wire.Report{Heights: slices.Repeat([]uint64{2}, r.GetMemberCount())}
			for index, state := range test.states {
				r.HandleAnswer(index+1, &wire.Answer{Nonce: r.query, State: state, Report: report})
			}
			roletest.RequireElements(t, "peers with lost state", r.ListPeersWithLostState(), test.expected...)
		})
	}
}

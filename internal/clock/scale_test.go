//go:build !race

// The simulation has one goroutine, so the race detector would only slow these tests tenfold.

package clock

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestColdStartOf61(t *testing.T) { checkColdStart(t, 61) }

func TestTwentyByzantineMembersOf61(t *testing.T) { checkBehaviors(t, 61) }

func TestExcludedMemberOpensRoundInTime(t *testing.T) {
	for _, memberCount := range []int{61, evidence.MaxSmallGroupSize + 1} {
		s := startGroup(t, memberCount)
		opener, excluded := s.hosts[0], 0
		opener.isFaulty, opener.tamper = true, dropIf(func(peer int, _ Message) bool { return peer == excluded })
		s.scheduleRepeatedly(s.maxRoundAge/8, opener.forceRound)
		for excluded = 1; excluded <= 5; excluded++ {
			s.expectService(s.maxRoundAge * 3 / 2)
		}
	}
}

func TestLargeGroupCostIsLinear(t *testing.T) {
	const duration = 20 * time.Second
	s := newSimulation(t, 301, 1)
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	checkCost := func() {
		s.logStatistics(duration)
		if rate := float64(s.messageCount) / float64(len(s.getHonestHosts())) / duration.Seconds(); rate > 10 {
			t.Errorf("a node sends %.1f messages a second, expected at most 10", rate)
		}
	}
	s.expectService(duration)
	checkCost()
	if s.hosts[0].node.GetBusyUntil() != 0 {
		t.Error("node 0 is short of processors, expected an idle host")
	}
	leader := s.hosts[0].node.schedule.leader
	makeFaulty(append(slices.Clone(s.hosts[:99]), s.hosts[leader]), func(h *host) { h.pausedUntil = h.elapsed + time.Hour })
	s.expectService(duration)
	checkCost()
}

// The hosts are as slow as 1,000 nodes on 32 cores: a round takes 2 s of each, so overlapping ones cannot keep up.
func TestBusyLargeGroupKeepsTimeUnderFreshRequests(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			checkBusyLargeGroup(t, seed)
		})
	}
}

func checkBusyLargeGroup(t *testing.T, seed uint64) {
	t.Helper()
	const memberCount = 130
	s := newSimulation(t, memberCount, seed)
	for _, host := range s.hosts {
		host.signatureTime = 2 * time.Second * 3 / (7 * memberCount)
	}
	s.startHosts(s.hosts)
	s.expectRecovery(time.Minute)
	s.runForDuration(20 * time.Second)
	if s.hosts[0].node.GetBusyUntil() < s.hosts[0].readCounter() {
		t.Error("node 0 is not short of processors, expected it to be")
	}
	s.scheduleRepeatedly(time.Second, func() {
		host := s.hosts[s.random.IntN(memberCount)]
		host.scheduleCall(0, host.node.RequestRound)
	})
	s.expectService(time.Minute)
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], dropCopies)
	s.expectService(30 * time.Second)
}

func TestOldSessionsAreDropped(t *testing.T) {
	s := startGroup(t, 4)
	opener := s.hosts[0].node.schedule.leader
	observer := s.hosts[(opener+1)%4]
	s.stopHosts(s.hosts[opener : opener+1])
	if s.runForDuration(3 * s.maxRoundAge); observer.node.members[opener].session != nil {
		t.Errorf("node %d holds a session of the stopped member %d, expected none", observer.index, opener)
	}
}

// The peers adopt the faulty openers' rounds too, so the excluded member must keep to the budget of a member that does not lead.
func TestExcludedMemberKeepsToItsBudget(t *testing.T) {
	s := startGroup(t, 61)
	opener, excluded := s.hosts[0], s.hosts[60]
	opener.isFaulty, opener.tamper = true, dropIf(func(peer int, _ Message) bool { return peer == excluded.index })
	s.scheduleRepeatedly(s.maxRoundAge/8, opener.forceRound)
	s.expectService(2 * time.Second)
	const duration = 10 * time.Second
	firstCount := excluded.getStatus().OpenedRounds
	s.expectService(duration)
	if count, limit := excluded.getStatus().OpenedRounds-firstCount, uint64(duration/excluded.node.timing.takeoverAge)+2; count > limit {
		t.Errorf("the excluded member opened %d rounds in %s, expected at most %d", count, duration, limit)
	}
}

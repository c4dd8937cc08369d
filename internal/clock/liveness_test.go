package clock

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (s *statistics) getWidthPercentile(percent int) time.Duration {
	slices.Sort(s.widths)
	return s.widths[(len(s.widths)-1)*percent/100]
}

func (s *simulation) logStatistics(duration time.Duration) {
	s.t.Helper()
	nodeSeconds := float64(len(s.getHonestHosts())) * duration.Seconds()
	s.t.Logf("width p50 %s, p99 %s; a node and second: %.1f messages, %.0f signature checks",
		s.getWidthPercentile(50), s.getWidthPercentile(99), float64(s.messageCount)/nodeSeconds, float64(s.checkCount)/nodeSeconds)
}

func checkColdStart(t *testing.T, memberCount int) {
	t.Helper()
	for seed := range uint64(3) {
		s := newSimulation(t, memberCount, seed)
		agreementSize := s.roster.GetAgreementSize()
		s.startHosts(s.hosts[:agreementSize-1])
		s.expectRefusal(time.Second)
		s.startHosts(s.hosts[agreementSize-1 : agreementSize])
		s.expectRecovery(500 * time.Millisecond)
		s.expectService(3 * time.Second)
		s.expectVerdicts(nil)
	}
}

func TestColdStart(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 4, 5, 6, 7, 9, 16} {
		t.Run(fmt.Sprintf("n=%d", memberCount), func(t *testing.T) { checkColdStart(t, memberCount) })
	}
}

// checkBehaviors gives each behavior to the first f members, the leader among them.
func checkBehaviors(t *testing.T, memberCount int) {
	t.Helper()
	const duration = 10 * time.Second
	for _, behavior := range append(slices.Clip(behaviors), behavior{"none", func(*host) {}}) {
		t.Run(fmt.Sprintf("n=%d/%s", memberCount, behavior.name), func(t *testing.T) {
			t.Parallel()
			s := startGroup(t, memberCount)
			s.hosts[0].forceRound()
			s.expectService(300 * time.Millisecond)
			makeFaulty(s.hosts[:s.roster.GetFaultBound()], behavior.apply)
			s.expectService(duration)
			s.logStatistics(duration)
			if width := s.getWidthPercentile(99); width > 2*time.Millisecond {
				t.Errorf("p99 width is %s, expected at most 2ms", width)
			}
			// 5,000 checks take a tenth of a core.
			if rate := s.checkCount / len(s.getHonestHosts()) / int(duration.Seconds()); rate > 5000 {
				t.Errorf("a node makes %d signature checks a second, expected at most 5000", rate)
			}
			s.expectNoHonestSourceNamed()
		})
	}
}

func TestByzantineMembersKeepTimeLiveAndNarrow(t *testing.T) {
	checkBehaviors(t, 4)
	checkBehaviors(t, 9)
}

func (s *simulation) expectNoHonestSourceNamed() {
	s.t.Helper()
	for _, host := range s.getHonestHosts() {
		sources := host.getStatus().Sources
		for _, peer := range s.getHonestHosts() {
			if verdict := sources[peer.index].Verdict; verdict.IsFaulty() {
				s.t.Fatalf("node %d has the verdict %q on honest member %d", host.index, verdict, peer.index)
			}
		}
	}
}

func TestRefusalStartsWithinMaxRoundAgeOfQuorumLoss(t *testing.T) {
	s := startGroup(t, 16)
	s.stopHosts(s.hosts[:6])
	s.runForDuration(testMaxRoundAge)
	s.expectRefusal(30 * time.Second)
	s.startHosts(s.hosts[:1])
	s.expectRecovery(500 * time.Millisecond)
	s.expectService(5 * time.Second)
}

func TestPausedNodeRefusesUntilNextRound(t *testing.T) {
	s := startGroup(t, 4)
	s.hosts[0].pausedUntil = s.elapsed + 3*time.Second
	s.expectService(3*time.Second - time.Nanosecond)
	if _, err := s.hosts[0].checkTime(); err == nil {
		t.Fatal("node 0 serves time right after a pause longer than MaxRoundAge")
	}
	s.runForDuration(time.Nanosecond)
	s.expectRecovery(time.Second)
	s.expectService(5 * time.Second)
}

func TestSlowMembersGetTime(t *testing.T) {
	s := startGroup(t, 16)
	for _, host := range s.hosts[:5] {
		host.extraDelay = 40 * time.Millisecond
	}
	s.expectService(30 * time.Second)
	s.expectVerdicts(nil)
}

func TestWideAreaNetwork(t *testing.T) {
	s := newSimulation(t, 16, 1)
	for index, host := range s.hosts {
		host.extraDelay = time.Duration(1+index%4) * 10 * time.Millisecond
	}
	s.startHosts(s.hosts)
	s.expectRecovery(2 * time.Second)
	s.expectService(30 * time.Second)
	s.logStatistics(30 * time.Second)
	// Member 0 needs 10 peers: 3, 4 and 4 have round trips of 40, 60 and 80 ms.
	if roundTrip := s.hosts[0].node.GetQuorumRoundTrip(); roundTrip.Round(10*time.Millisecond) != 80*time.Millisecond {
		t.Errorf("GetQuorumRoundTrip is %s, expected about 80ms", roundTrip)
	}
}

func TestEveryHonestNodeDeliversRoundServedToOne(t *testing.T) {
	s := startGroup(t, 16)
	opener, witness := s.hosts[0], s.hosts[15]
	s.expectService(100 * time.Millisecond)
	opener.isFaulty = true
	opener.tamper = dropIf(func(peer int, message Message) bool {
		return isKind[*InventoryMessage](message) || peer != witness.index && (isReadyCertificate(message) || peer%4 == 3)
	})
	opener.forceRound()
	s.expectService(200 * time.Millisecond)
	s.stopHosts([]*host{opener})
	round := witness.getStatus().Round
	if _, isFound := s.hosts[1].node.GetRound(round.ID); round.Opener != opener.index || isFound {
		t.Fatalf("newest round is by member %d and node 1 has it: %t; expected member 0 and false", round.Opener, isFound)
	}
	s.expectService(5 * time.Second)
	for _, host := range s.getHonestHosts() {
		if _, isFound := host.node.GetRound(round.ID); !isFound {
			t.Errorf("node %d has not delivered round %s", host.index, round.ID)
		}
	}
}

func TestRoundIsRetrievableForOneMinuteAndThenDropped(t *testing.T) {
	s := startGroup(t, 4)
	roundID := s.hosts[0].getStatus().Round.ID
	for _, expected := range []bool{true, false, false} {
		s.expectService(time.Minute + testMaxRoundAge)
		if _, isFound := s.hosts[0].node.GetRound(roundID); isFound != expected {
			t.Errorf("at %s, GetRound returns %t, expected %t", s.elapsed, isFound, expected)
		}
	}
}

func TestFreshRequestsShareRounds(t *testing.T) {
	s := startGroup(t, 16)
	s.expectService(100 * time.Millisecond)
	host := s.hosts[3]
	openedCount, requestedAt := host.getStatus().OpenedRounds, time.Duration(0)
	for index := range 100 {
		host.scheduleCall(time.Duration(index)*time.Microsecond, func(now time.Duration) {
			requestedAt = now
			host.node.RequestRound(now)
		})
	}
	s.expectService(50 * time.Millisecond)
	if count := host.getStatus().OpenedRounds - openedCount; count != 2 || host.node.GetView().NonceAt < requestedAt {
		t.Errorf("node opened %d rounds, the last at %s; expected 2, the last after %s", count, host.node.GetView().NonceAt, requestedAt)
	}
}

func TestOpenerCannotHideBadSource(t *testing.T) {
	s := startGroup(t, 7)
	opener, hidden := s.hosts[0], s.hosts[6]
	opener.isFaulty = true
	opener.isIgnored = func(peer int, message Message) bool { return peer == hidden.index && isKind[*ReadingMessage](message) }
	s.scheduleRepeatedly(300*time.Millisecond, opener.forceRound)
	hidden.isSourceSilent = true
	for s.hosts[1].getStatus().Sources[hidden.index].Verdict != VerdictUnavailable {
		if s.expectService(time.Second); s.elapsed > 30*time.Second {
			t.Fatalf("node 1 has not named the silent source after %s", s.elapsed)
		}
	}
}

func TestReadingWaitsForSampleAfterStall(t *testing.T) {
	s := startGroup(t, 4)
	s.stopHosts(s.hosts[3:])
	s.expectService(100 * time.Millisecond)
	opener, stalled := s.hosts[0], s.hosts[1]
	// The state after a stall: the sample is old, and no poll has failed.
	stalled.node.source.newest.EarliestAt -= time.Second
	requestedAt := opener.readCounter()
	opener.forceRound()
	s.expectService(testPollInterval + 10*time.Millisecond)
	if status := opener.getStatus(); status.FailedRounds > 0 || opener.node.GetView().NonceAt < requestedAt {
		t.Errorf("%d rounds failed and the newest is %s old, expected the forced round to succeed", status.FailedRounds, status.RoundAge)
	}
}

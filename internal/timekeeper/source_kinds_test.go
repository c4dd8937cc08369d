package timekeeper

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

// Two precise sources of four make trusted time precise.
func TestWideSourceMakesAVoteLateOnlyAfterAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addedError, freezeLength = 100 * time.Millisecond, 250 * time.Millisecond
		machines := startMachines(t, 4)
		updateMachines(machines[:2], func(member *machine) { member.addedError = addedError })
		time.Sleep(3 * time.Second)
		member := machines[0]
		maxLead := member.keeper.config.Roster.Limits.StampWindow
		if lead := time.Duration(member.keeper.QuerySource()(member.Read()) - readBubbleTime()); lead > maxLead {
			t.Errorf("latest is %s ahead without a freeze, expected at most %s", lead, maxLead)
		}
		resumedAt := freezeMachines(machines, freezeLength)
		if lag := time.Duration(resumedAt - member.keeper.QuerySource()(member.Read())); lag > addedError {
			t.Errorf("latest is %s behind after a freeze of %s, expected at most %s", lag, freezeLength, addedError)
		}
	})
}

// The freeze leaves an overlap of 10 ms between the earlier and the later samples.
func TestEquallyWideSourcesRevealAShortFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		updateMachines(machines, func(member *machine) { member.addedError = 100 * time.Millisecond })
		time.Sleep(3 * time.Second)
		freezeMachines(machines, 190*time.Millisecond)
		for range 300 {
			member, now := machines[0], readBubbleTime()
			if latest := member.keeper.QuerySource()(member.Read()); latest != 0 && latest < now {
				t.Fatalf("latest is %s, expected at least %s", latest, now)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// The second caller waits for the query in flight, and then for its own.
func TestSourceThatAnswersWithinTheTimeoutServesEveryCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachines(t, 4)[0]
		member.updateState(func() { member.sourceDelay = sampleTimeout * 9 / 10 })
		var group sync.WaitGroup
		defer group.Wait()
		for range 2 {
			group.Go(func() {
				if member.keeper.QuerySource()(member.Read()) == 0 {
					t.Error("QuerySource gives no sample, expected one")
				}
			})
			time.Sleep(time.Millisecond)
		}
	})
}

func moveSourcesToHost(machines []*machine) {
	synctest.Wait()
	updateMachines(machines, func(member *machine) { member.hasLocalSource, member.keeper.config.IsSourceOnHost = true, true })
}

func TestMemberWithSourceOnItsHostNoticesACommonFreezeThroughItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		moveSourcesToHost(machines[:1])
		freezeMachines(machines, 5*time.Second)
		machines[0].requestTimeRepeatedly(t, time.Second)
	})
}

// The member cannot tell that its server is on the same hypervisor.
func TestMemberWithFrozenRemoteSourceNoticesACommonFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		updateMachines(machines[:1], func(member *machine) { member.hasLocalSource = true })
		freezeMachines(machines, 5*time.Second)
		machines[0].requestTimeRepeatedly(t, time.Second)
	})
}

func TestPeersWithSourcesOnTheirHostsTakeNoSampleForACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		moveSourcesToHost(machines)
		updateMachines(machines, func(member *machine) { member.sampleCount = 0 })
		machines[0].requestTimeRepeatedly(t, defaultPollInterval)
		updateMachines(machines[1:], func(member *machine) {
			if member.sampleCount > 2 {
				t.Errorf("member %d has sent %d queries, expected only its polls", member.keeper.config.Self, member.sampleCount)
			}
		})
	})
}

// runBanningServer calls QuerySource for duration. Above 20 queries in a second, the server
// applies startBan for 10 s. The result is the number of bans.
func (m *machine) runBanningServer(duration time.Duration, startBan func(member *machine)) (banCount int) {
	const maxCount, banLength = 20, 10 * time.Second
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		m.updateState(func() { m.sampleCount, m.sourceDelay, m.sourceError = 0, 0, nil })
		isOverLimit := false
		for end := time.Now().Add(time.Second); time.Now().Before(end) && !isOverLimit; time.Sleep(10 * time.Millisecond) {
			m.keeper.QuerySource()
			m.updateState(func() { isOverLimit = m.sampleCount > maxCount })
		}
		if isOverLimit {
			banCount++
			m.updateState(func() { startBan(m) })
			m.keeper.QuerySource()
			time.Sleep(banLength)
		}
	}
	return banCount
}

var banKinds = map[string]func(member *machine){
	"silent": func(member *machine) { member.sourceDelay = time.Hour },
	"DENY":   func(member *machine) { member.sourceError = timesource.ErrDenied },
}

func TestQueriesOnDemandCauseNoSecondBan(t *testing.T) {
	for name, startBan := range banKinds {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				member := startMachines(t, 4)[0]
				if banCount := member.runBanningServer(35*time.Second, startBan); banCount > 1 {
					t.Errorf("%d bans, expected at most 1", banCount)
				}
				// A silence may be an outage.
				if isResumed := member.keeper.IsSourceResponsive(member.Read() + banHoldTime); isResumed != (name == "silent") {
					t.Errorf("IsSourceResponsive is %t after %s, expected the opposite", isResumed, banHoldTime)
				}
			})
		})
	}
}

// The counter's jump stands for the hour of the suspension. An outage after a longer time says nothing about the first.
func TestBanThatRecursAtOnceEndsTheQueriesOnDemand(t *testing.T) {
	for delay, isResumed := range map[time.Duration]bool{0: false, 2 * banRecurrenceTime: true} {
		member := new(machine)
		config := newTestConfig(t, testroster.NewGroup(4), 0, nil)
		config.Counter = member
		keeper := New(config)
		keeper.requests.isSourceResponsive.Store(true)
		for range 2 {
			keeper.detectBan(nil)
			keeper.requests.hasQueriedSincePoll.Store(true)
			for range banPollCount {
				keeper.detectBan(context.DeadlineExceeded)
			}
			member.counterJump += banHoldTime + delay
		}
		if keeper.IsSourceResponsive(member.Read()) != isResumed {
			t.Errorf("IsSourceResponsive is %t with %s between the suspensions, expected %t", !isResumed, delay, isResumed)
		}
	}
}

func TestQueriesOnDemandCauseNoBan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var violation error
		if startMachines(t, 4)[0].runBanningServer(time.Second, banKinds["silent"]) > 0 {
			violation = errors.New("a server that allows the polls has banned the member")
		}
		knownbug.ExpectFailure(t, "F556", violation)
	})
}

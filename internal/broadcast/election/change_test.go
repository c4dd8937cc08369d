package election

import (
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// measureTimeout returns the time until the member asks for another relay.
func (e *testedElection) measureTimeout() time.Duration {
	startedAt := e.Member.Now.Counter
	for !e.hasRequested() && e.Member.Now.Counter < startedAt+time.Minute {
		e.runFor(time.Millisecond)
	}
	return e.Member.Now.Counter - startedAt
}

// failRelay has the relay withhold a certificate until it is replaced.
func (e *testedElection) failRelay() {
	e.HandleBlock(e.GetRelays().Current)
	e.measureTimeout()
	e.electAnother()
}

func TestShortRunOfSilentRelaysLeavesTheTimeout(t *testing.T) {
	e := startElection(t)
	initial := e.Member.RelayTimeout
	for range 2 {
		e.failRelay()
		roletest.RequireEqual(t, "timeout", e.Member.RelayTimeout, initial)
	}
	e.failRelay()
	roletest.RequireEqual(t, "timeout after three silent relays", e.Member.RelayTimeout, 2*initial)
}

func TestChangesForOthersLeaveTheTimeout(t *testing.T) {
	e := startElection(t)
	initial := e.Member.RelayTimeout
	for range 20 {
		e.runCycles(2*warmUpCycleCount, fastCycle)
		e.HandleBlock(e.GetRelays().Current)
		e.electAnother()
	}
	roletest.RequireBetween(t, "timeout", e.Member.RelayTimeout, 0, initial)
}

func TestFastTermsDoNotLowerTheAllowanceBelowTwiceTheFloor(t *testing.T) {
	e := startElection(t)
	for range referenceCount {
		e.runCycles(50, fastCycle)
		e.electAnother()
	}
	e.runCycles(1000, 7*e.monitor.getFloor()/4)
	e.requireRequest(false)
}

func TestTwoLongCyclesInARowEndNoTerm(t *testing.T) {
	e := startElection(t)
	e.runCycles(10, fastCycle)
	e.runCycles(2, e.monitor.getStallLimit()*9/10)
	e.requireRequest(false)
}

func TestOneFastTermDoesNotCondemnTheOtherRelays(t *testing.T) {
	const usualCycle = 20 * time.Millisecond
	e := startElection(t)
	e.settleOnCycles(usualCycle)
	e.electAnother()
	e.runCycles(50, usualCycle/2)
	e.electAnother()
	e.runCycles(200, usualCycle)
	e.requireRequest(false)
}

func TestNewRelayGetsTimeForItsBacklogOnlyAfterItsFirstBlock(t *testing.T) {
	for _, sendsBlocks := range []bool{false, true} {
		e := startElection(t)
		e.failRelay()
		timeout := e.Member.RelayTimeout
		if sendsBlocks {
			e.runCycles(1, timeout*5/4)
			e.runCycles(warmUpCycleCount-1, timeout*3/4)
			e.requireRequest(false)
		} else {
			roletest.RequireBetween(t, "timeout of a silent relay", e.measureTimeout(), timeout/2, timeout)
		}
	}
}

func TestFastRelayThatStopsIsReplacedSoonerThanItsAllowanceImplies(t *testing.T) {
	e := startElection(t)
	e.settleOnCycles(25 * time.Millisecond)
	e.runCycles(100, fastCycle)
	e.HandleBlock(e.GetRelays().Current)
	roletest.RequireBetween(t, "timeout", e.measureTimeout(), e.Member.RelayTimeout/3, e.Member.RelayTimeout*2/3)
}

func TestCycleWithinItsLimitCausesNoReportOfOmission(t *testing.T) {
	e := startElection(t)
	e.RecordLocalTime(2 * time.Millisecond)
	cycle := e.monitor.getFloor()
	e.runCycles(20, cycle)
	e.RecordStep(true)
	e.runCycles(cyclesPerStep, cycle)
	e.runCycles(1, e.monitor.getStallLimit()+cycle/2)
	e.RecordStep(false)
	e.requireRequest(false)
}

func TestRelayCannotSucceedItself(t *testing.T) {
	e := startElection(t)
	own := wire.Term{Number: e.agreed + 1, Ticket: buildTicket(roletest.Relay, 0)}
	e.receive(own, roletest.Relay)
	roletest.RequireEqual(t, "successor", e.GetRelays().Successor, local.NoMember)
	e.elect(roletest.Other)
	e.receive(own, roletest.Relay)
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, roletest.Other)
}

func TestTicketsThatCameWithComplaintsSaveTheHandoverWait(t *testing.T) {
	e := startElection(t)
	e.Member.SetReachable(roletest.Relay, false)
	e.runFor(time.Second)
	e.HandleBlock(roletest.Relay)
	e.startTerm(e.agreed+1, buildTicket(5, 10))
	roletest.RequireEqual(t, "relay", e.GetRelays().Current, 5)
}

func TestNobodyIsOmittedOnSlowLinks(t *testing.T) {
	e := startElection(t)
	e.transferTime = 50 * time.Millisecond
	e.ReportOmission()
	e.update()
	e.requireRequest(false)
	roletest.RequireEqual(t, "witnessed relay", e.GetWitnessedRelay(), local.NoMember)
}

func TestChallengeEndsOnlyOneTerm(t *testing.T) {
	e := startElection(t)
	e.runCycles(math.MaxInt, 3*e.monitor.getFloor()/2)
	e.HandleBlock(roletest.Relay)
	e.startTerm(e.agreed+1, buildTicket(5, 10))
	e.Tick()
	e.update()
	e.requireRequest(false)
}

func TestRarelyUsedRelayGetsNoChallenger(t *testing.T) {
	e := startElection(t)
	for range 2 * maxTermLength / time.Second {
		e.runCycles(20, 3*e.monitor.getFloor()/2)
		e.runFor(2 * maxIdleTime)
	}
	e.requireRequest(false)
}

func TestMemberStaysOmittedThroughFruitlessTerms(t *testing.T) {
	e := startElection(t)
	e.ReportOmission()
	e.update()
	for range freeFruitlessCount + 2 {
		e.failRelay()
	}
	e.runFor(2 * e.Member.RelayTimeout)
	e.HandleCertificate(e.GetRelays().Current, false)
	roletest.RequireEqual(t, "IsLeftOmitted while changes do not help", e.IsLeftOmitted(), false)
	e.runFor(e.Limits.BlockLifetime)
	roletest.RequireEqual(t, "IsLeftOmitted later", e.IsLeftOmitted(), true)
}

func TestBackoffStaysWhileTheCyclesNeedIt(t *testing.T) {
	e := startElection(t)
	for range freeFruitlessCount + 1 {
		e.failRelay()
	}
	e.runCycles(100, e.monitor.getAllowance()*3/4)
	e.requireRequest(false)
	roletest.RequireEqual(t, "BackoffCount", e.Member.BackoffCount, 1)
}

func TestSeparateSilentRelaysDoNotAddUp(t *testing.T) {
	e := startElection(t)
	for range freeFruitlessCount + 1 {
		e.failRelay()
		roletest.RequireEqual(t, "BackoffCount", e.Member.BackoffCount, 0)
		e.runCycles(10*warmUpCycleCount, 7*e.monitor.getFloor()/4)
		e.electAnother()
	}
}

func TestOneSlowTermExcusesNoLaterRelay(t *testing.T) {
	e := startElection(t)
	allowance := max(e.monitor.getAllowance(), e.Limits.StampWindow)
	e.runCycles(100, 2*allowance)
	e.electAnother()
	e.runCycles(100, 2*allowance)
	e.requireRequest(true)
}

func TestOwnSlownessOutweighsTheReferences(t *testing.T) {
	e := startElection(t)
	e.settleOnCycles(20 * time.Millisecond)
	e.RecordLocalTime(100 * time.Millisecond)
	e.runCycles(20, 100*time.Millisecond)
	e.requireRequest(false)
}

func TestOneLostRoundTripBetweenDistantSitesEndsNoTerm(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	e := startElection(t)
	e.Member.Now.RoundTrip = roundTrip
	e.runCycles(10, 2*roundTrip)
	e.runCycles(1, 3*roundTrip)
	e.requireRequest(false)
}

func TestStepAllowanceCoversWhatDelaysAnHonestRelay(t *testing.T) {
	for name, prepare := range map[string]func(*testedElection) time.Duration{
		"its backlog": func(e *testedElection) time.Duration {
			e.runCycles(1, fastCycle)
			return e.monitor.getLimit()
		},
		"the distance of the sender": func(e *testedElection) time.Duration {
			e.Member.Distance = 50 * time.Millisecond
			return e.Member.Distance
		},
		"the cause of a backoff": func(e *testedElection) time.Duration {
			e.Member.FruitlessCount = freeFruitlessCount + 2
			e.Tick()
			return cyclesPerStep * e.monitor.getFloor()
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := startElection(t)
			delay := prepare(e)
			e.RecordStep(true)
			e.runFor(cyclesPerStep*e.monitor.getFloor() + 2*e.monitor.getLimit() + delay)
			e.requireRequest(false)
		})
	}
}

// On a fast network the votes wait for the stamps, and those waits make up most of a cycle.
func TestCyclesThatWaitForTheirStampsEndNoTerm(t *testing.T) {
	e := startElection(t)
	e.Member.Now.RoundTrip = 100 * time.Microsecond
	e.runCycles(1000, e.Limits.StampWindow)
	e.requireRequest(false)
}

package election

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const heartbeatInterval, stall = 5 * time.Millisecond, 100 * time.Millisecond

// runWithHeartbeats returns how long it has run: for duration, or until the member requests another relay.
func (e *testedElection) runWithHeartbeats(duration, interval time.Duration) time.Duration {
	startedAt := e.Member.Now.Counter
	for !e.hasRequested() && e.Member.Now.Counter < startedAt+duration {
		e.receive(wire.Term{Number: e.agreed}, e.GetRelays().Current)
		e.runFor(min(interval, startedAt+duration-e.Member.Now.Counter))
	}
	return e.Member.Now.Counter - startedAt
}

// measureStall returns the time for which a relay that sends heartbeats can withhold a certificate, after some fast cycles.
func (e *testedElection) measureStall() time.Duration {
	e.runCycles(10*warmUpCycleCount, fastCycle)
	e.HandleBlock(e.GetRelays().Current)
	return e.runWithHeartbeats(time.Minute, heartbeatInterval)
}

// stallTerms has count relays in a row stall.
func (e *testedElection) stallTerms(count int) {
	for range count {
		e.runCycles(10*warmUpCycleCount, fastCycle)
		e.HandleBlock(e.GetRelays().Current)
		e.runFor(stall)
		e.electAnother()
	}
}

func TestToleranceFollowsThreeStalledTermsAndNeedsHeartbeats(t *testing.T) {
	initial := startElection(t).measureStall()
	for name, test := range map[string]struct {
		prepare  func(*testedElection)
		min, max time.Duration
	}{
		"two terms":   {func(e *testedElection) { e.stallTerms(2) }, 0, initial},
		"three terms": {func(e *testedElection) { e.stallTerms(3) }, 2 * stall, 3 * stall},
		"a term without a stall has followed": {func(e *testedElection) {
			e.stallTerms(3)
			e.runCycles(10, fastCycle)
			e.electAnother()
		}, 0, initial},
		"it has expired": {func(e *testedElection) {
			e.stallTerms(3)
			e.runFor(toleranceLifetimeCount * e.Limits.BlockLifetime)
		}, 0, initial},
	} {
		e := startElection(t)
		test.prepare(e)
		roletest.RequireBetween(t, name, e.measureStall(), test.min, test.max)
	}
	e := startElection(t)
	e.stallTerms(3)
	e.runCycles(10*warmUpCycleCount, fastCycle)
	e.HandleBlock(e.GetRelays().Current)
	roletest.RequireBetween(t, "timeout of a paused relay", e.measureTimeout(), 0, initial)
}

// The faulty members win every draw, and each relay stalls for as long as it can.
func TestFaultyRelaysGainABoundedTolerance(t *testing.T) {
	e := startElection(t)
	maxStall := e.Limits.BlockLifetime/4 + e.Member.RelayTimeout
	for range 20 {
		roletest.RequireBetween(t, "stall", e.measureStall(), 0, maxStall)
		e.electAnother()
	}
	startedAt := e.Member.Now.Counter
	for !e.hasRequested() {
		e.HandleBlock(e.GetRelays().Current)
		e.runWithHeartbeats(maxStall/2, heartbeatInterval)
		e.HandleCertificate(e.GetRelays().Current, false)
	}
	roletest.RequireBetween(t, "term of a relay that stalls in every cycle", e.Member.Now.Counter-startedAt, 0, 2*e.Limits.BlockLifetime)
}

func TestHeartbeatsExcuseAShortStallOfAnyRelay(t *testing.T) {
	roletest.RequireBetween(t, "stall", startElection(t).measureStall(), minTolerance, minTolerance+2*heartbeatInterval)
}

func TestRelaySendsOnlyTheHeartbeatsThatCanKeepItsTerm(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, min, max int
		spreadTime            time.Duration
	}{"small group": {61, 1, 1, 0}, "large group": {301, 8, 12, 0}, "slow links": {301, 0, 0, time.Second}} {
		e := startElectionOfSize(t, test.memberCount)
		e.elect(roletest.Self)
		e.Member.SpreadTime = test.spreadTime
		e.HandleBlock(roletest.Self)
		count := 0
		for range 3000 {
			e.AdvanceTime(time.Millisecond)
			e.Update()
			count += len(roletest.TakeSent[*wire.Term](e.Fixture))
		}
		roletest.RequireBetween(t, name, count, test.min, test.max)
	}
}

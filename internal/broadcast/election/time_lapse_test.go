package election

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestLargeGroupBlamesNoRelayRightAfterALapseOfTime(t *testing.T) {
	e := startElectionOfSize(t, 301)
	e.InterruptTime()
	e.HandleBlock(roletest.Relay)
	e.ReportOmission()
	e.runWithHeartbeats(e.Member.Timing.AnswerWindow-time.Second, time.Second)
	e.requireRequest(false)
	e.RecordStep(true)
	e.runFor(3 * time.Second)
	e.requireRequest(true)
}

func TestLapseOfTimeExcusesNoRelayThatSendsNothing(t *testing.T) {
	e := startElectionOfSize(t, 301)
	e.InterruptTime()
	e.RecordStep(true)
	limit := e.Limits.BlockLifetime / 4
	roletest.RequireBetween(t, "timeout", e.measureTimeout(), limit, limit+2*e.Member.Timing.TickInterval)
}

func TestLapseOfTimeExcusesNoUnreachableRelayAndNoSmallGroup(t *testing.T) {
	for memberCount, isReachable := range map[int]bool{301: false, 61: true} {
		e := startElectionOfSize(t, memberCount)
		e.InterruptTime()
		e.Member.SetReachable(roletest.Relay, isReachable)
		e.runCycles(1, time.Second)
		e.requireRequest(true)
	}
}

func TestBusyHostBlamesNoRelayForTheBacklogOfItsStart(t *testing.T) {
	e := startElectionOfSize(t, 301)
	e.Member.Now.IsHostBusy, e.Member.Now.HasTime = true, false
	e.Member.UpdateTimeLapse()
	e.Member.Now.HasTime = true
	e.runFor(2 * e.Member.Timing.AnswerWindow)
	e.ReportOmission()
	e.requireRequest(false)
	e.runFor(e.Member.Timing.AnswerWindow)
	e.RecordStep(true)
	e.runFor(3 * time.Second)
	e.requireRequest(true)
}

// interruptTime gives the election one tick without trusted time, between two with it.
func (e *testedElection) interruptTime() (limits CopyLimits) {
	for _, hasTime := range []bool{true, false, true} {
		e.Member.Now.HasTime = hasTime
		if e.Tick(); !hasTime {
			limits = e.GetCopyLimits()
		}
	}
	e.runFor(e.Limits.BlockLifetime)
	return limits
}

func TestRepeatedLapseOfTimeLimitsBlocksUntilTheNextRelay(t *testing.T) {
	e, allLimits := startElectionOfSize(t, 61), CopyLimits{LimitsRounds: true, LimitsBlocks: true}
	roletest.RequireEqual(t, "limits without time", e.interruptTime(), allLimits)
	roletest.RequireEqual(t, "limits after one lapse", e.GetCopyLimits(), CopyLimits{LimitsRounds: true})
	e.requireRequest(false)
	e.interruptTime()
	roletest.RequireEqual(t, "limits after two lapses", e.GetCopyLimits(), allLimits)
	e.requireRequest(true)
	e.electAnother()
	e.runFor(time.Second)
	roletest.RequireEqual(t, "limits under the next relay", e.GetCopyLimits(), CopyLimits{LimitsRounds: true})
	e.requireRequest(false)
}

func TestOldLapsesAndThoseOfABusyHostLimitNoCopies(t *testing.T) {
	e := startElectionOfSize(t, 301)
	e.Member.Now.IsHostBusy = true
	e.interruptTime()
	e.interruptTime()
	roletest.RequireEqual(t, "limits of a busy host", e.GetCopyLimits(), CopyLimits{})
	e.Member.Now.IsHostBusy = false
	e.interruptTime()
	e.runFor(lapseLifetime + time.Second)
	roletest.RequireEqual(t, "limits after an old lapse", e.GetCopyLimits(), CopyLimits{})
	e.interruptTime()
	e.requireRequest(false)
}

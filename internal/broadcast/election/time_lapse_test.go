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

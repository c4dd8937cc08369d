package election

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestBusyHostToleratesTheDelayThatItsOwnWaitsExplain(t *testing.T) {
	for _, test := range []struct {
		memberCount                    int
		timerDelay, syncTime, wait     time.Duration
		isRoundOverdue, expectsRequest bool
	}{
		{memberCount: 301, timerDelay: 100 * time.Millisecond, wait: time.Second},
		{memberCount: 301, timerDelay: 100 * time.Millisecond, wait: 2 * time.Second, expectsRequest: true},
		{memberCount: 301, timerDelay: 5 * time.Millisecond, wait: 250 * time.Millisecond, expectsRequest: true},
		{memberCount: 301, timerDelay: time.Minute, wait: 250 * time.Millisecond, expectsRequest: true},
		{memberCount: 301, timerDelay: 100 * time.Millisecond, wait: 5 * time.Second, isRoundOverdue: true},
		{memberCount: 301, wait: 250 * time.Millisecond, isRoundOverdue: true, expectsRequest: true},
		{memberCount: 61, timerDelay: time.Minute, wait: 100 * time.Millisecond, expectsRequest: true},
		{memberCount: 61, timerDelay: 30 * time.Millisecond, wait: 100 * time.Millisecond},
		{memberCount: 61, syncTime: 30 * time.Millisecond, wait: 100 * time.Millisecond},
		{memberCount: 61, syncTime: 5 * time.Millisecond, wait: 25 * time.Millisecond, expectsRequest: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			e := startElectionOfSize(t, test.memberCount)
			e.runCycles(10, fastCycle)
			e.Member.RecordWaits(test.timerDelay, test.syncTime)
			e.Member.Now.IsRoundOverdue = test.isRoundOverdue
			e.runCycles(1, test.wait)
			e.requireRequest(test.expectsRequest)
		})
	}
}

func TestToleranceEndsWithTheLoad(t *testing.T) {
	e := startElection(t)
	initial := e.Member.RelayTimeout
	e.Member.RecordWaits(40*time.Millisecond, 0)
	for range 3 * time.Second / e.Member.Timing.TickInterval {
		e.Member.Load.DecayAtTick()
		e.Tick()
	}
	roletest.RequireEqual(t, "timeout", e.Member.RelayTimeout, initial)
}

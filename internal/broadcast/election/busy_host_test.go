package election

import (
	"fmt"
	"testing"
	"time"
)

func TestBusyHostOfALargeGroupToleratesADelayBelowThatOfAChange(t *testing.T) {
	for _, test := range []struct {
		memberCount                    int
		pause, idleTime, wait          time.Duration
		isRoundOverdue, expectsRequest bool
	}{
		{memberCount: 301, pause: 100 * time.Millisecond, wait: time.Second},
		{memberCount: 301, pause: time.Minute, wait: 2 * time.Second, expectsRequest: true},
		{memberCount: 301, pause: 5 * time.Millisecond, wait: 250 * time.Millisecond, expectsRequest: true},
		{memberCount: 301, pause: time.Minute, idleTime: time.Minute, wait: 250 * time.Millisecond, expectsRequest: true},
		{memberCount: 301, pause: time.Minute, wait: 5 * time.Second, isRoundOverdue: true},
		{memberCount: 301, wait: 250 * time.Millisecond, isRoundOverdue: true, expectsRequest: true},
		{memberCount: 61, pause: time.Minute, wait: 100 * time.Millisecond, expectsRequest: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			e := startElectionOfSize(t, test.memberCount)
			e.runCycles(10, fastCycle)
			e.ExcusePause(test.pause)
			e.runFor(test.idleTime)
			e.Member.Now.IsRoundOverdue = test.isRoundOverdue
			e.runCycles(1, test.wait)
			e.requireRequest(test.expectsRequest)
		})
	}
}

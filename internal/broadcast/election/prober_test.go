package election

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestLinksNearTheThresholdStaySlow(t *testing.T) {
	e := startElection(t)
	e.transferTime = 50 * time.Millisecond
	e.runCycles(2, 500*time.Millisecond)
	e.transferTime = 25 * time.Millisecond
	e.runFor(10 * time.Second)
	roletest.RequireBetween(t, "SpreadTime near the threshold", e.Member.SpreadTime, 1, time.Second)
	e.transferTime = 0
	e.runFor(2 * time.Second)
	roletest.RequireEqual(t, "SpreadTime of fast links", e.Member.SpreadTime, 0)
}

func TestRelayRenewsAFastResultDuringALongCycle(t *testing.T) {
	e := startElection(t)
	e.elect(roletest.Self)
	for e.HandleBlock(roletest.Self); !e.hasRequested(); {
		e.runFor(time.Millisecond)
	}
	e.transferTime = 50 * time.Millisecond
	e.runFor(time.Second)
	roletest.RequireBetween(t, "SpreadTime", e.Member.SpreadTime, 1, time.Second)
}

// Paced shards keep the cycles long after the links have recovered.
func TestFirstFastResultEndsSlowLinksDespiteLongCycles(t *testing.T) {
	const cycleLength = 200 * time.Millisecond
	e := startElection(t)
	e.transferTime = 150 * time.Millisecond
	e.runCycles(10, cycleLength)
	slowSpreadTime := e.Member.SpreadTime
	roletest.RequireEqual(t, "SpreadTime of slow links", slowSpreadTime, e.Limits.BlockLifetime)
	for e.transferTime = 0; e.Member.SpreadTime == slowSpreadTime; {
		e.runCycles(1, cycleLength)
	}
	e.runCycles(3, cycleLength)
	roletest.RequireEqual(t, "SpreadTime of fast links", e.Member.SpreadTime, 0)
}

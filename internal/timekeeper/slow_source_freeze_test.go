package timekeeper

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// An echo's latest is the maximum of trusted time and the result of QuerySource. A stamp tolerates f stale echoes.
// The sources are correct and do not freeze, but answer after sampleTimeout.
func TestCommonFreezeWithSlowSourcesGivesNoStaleVoteTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		updateMachines(machines, sourceFaults["slow"])
		time.Sleep(3 * time.Second)
		resumedAt, staleCount := freezeMachines(machines, 5*time.Second), 0
		for _, member := range machines {
			arrivedAt := member.Read()
			interval, hasTime := member.keeper.GetInterval()
			if hasTime && max(interval.Latest, member.keeper.QuerySource()(arrivedAt)) < resumedAt {
				staleCount++
			}
		}
		var violation error
		if faultBound := machines[0].keeper.config.Roster.GetFaultBound(); staleCount > faultBound {
			violation = fmt.Errorf("%d vote times end before the resume at %s, expected at most %d", staleCount, resumedAt, faultBound)
		}
		knownbug.ExpectFailure(t, "K80", violation)
	})
}

package acceptance

import (
	"flag"
	"net/http"
	"testing"
	"time"
)

var lockReplacementTime = flag.Duration("lock-replacement-time", 0, "duration of each case of TestReplacedLocksLeaveNodesLive, such as 40s")

// The test needs a host that is not starved, and about 10 s before a backoff exceeds the maximal lag.
func TestReplacedLocksLeaveNodesLive(t *testing.T) {
	t.Parallel()
	if *lockReplacementTime == 0 {
		t.Skip("needs -lock-replacement-time")
	}
	faultyProgram := buildFaultyMember(t)
	for _, replacedLink := range []string{"root", "child"} {
		t.Run(replacedLink, func(t *testing.T) {
			t.Parallel()
			c := initCluster(t, 4)
			honest, byzantine := c.nodes[:3], c.nodes[3]
			byzantine.program, byzantine.isByzantine = faultyProgram, true
			byzantine.flags = append(byzantine.flags, "--replace-locks", replacedLink)
			startNodes(t, c.nodes...)
			waitUntilReady(t, honest...)
			sampleCount, refusalCount := 0, 0
			for start := time.Now(); time.Since(start) < *lockReplacementTime; time.Sleep(250 * time.Millisecond) {
				honest[0].publishBulletin(t, object{"body": newBody()}, http.StatusCreated) // The faulty member thus learns the relay.
				for _, n := range honest {
					if sampleCount++; n.sendRequest("/readyz", "").status != http.StatusOK {
						refusalCount++
					}
				}
			}
			if refusalCount > 0 {
				t.Errorf("%d of %d requests for /readyz are refused, expected none", refusalCount, sampleCount)
			}
		})
	}
}

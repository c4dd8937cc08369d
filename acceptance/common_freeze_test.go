package acceptance

import (
	"net/http"
	"testing"
	"time"
)

// findStaleIntervals returns those of a stamp and of /v1/time that end before their request. All machines of a new
// group have just been frozen, which advances the true time and the sources, and no counter.
func findStaleIntervals(t *testing.T, nodeCount int) (staleIntervals []interval) {
	t.Helper()
	// Each later sample overlaps the stale time, so only the widening to a new sample corrects an answer.
	const addedError, freezeLength = 1 << 16 / 10, 190 * time.Millisecond
	c := initCluster(t, nodeCount)
	for _, n := range c.nodes {
		n.source.addedError.Store(addedError)
	}
	startNodes(t, c.nodes...)
	defer killNodes(c.nodes...)
	c.nodes[0].publishBulletin(t, object{"body": "before"}, http.StatusCreated)
	for _, n := range c.nodes {
		n.source.offset.Store(int64(freezeLength))
	}
	published := c.nodes[0].sendUntilAccepted(t, "/v1/bulletins", `{"body":"after"}`)
	answered := c.nodes[0].sendUntilAccepted(t, "/v1/time", "")
	for sendTime, served := range map[time.Time]interval{
		published.sendTime: decodeResponse[record](t, published, http.StatusCreated).Interval,
		answered.sendTime:  decodeResponse[timeAnswer](t, answered, http.StatusOK).interval,
	} {
		if served.Latest.Before(sendTime.Add(freezeLength)) {
			staleIntervals = append(staleIntervals, served)
		}
	}
	return staleIntervals
}

func TestCommonFreezeGivesNoStaleStampOrTime(t *testing.T) {
	t.Parallel()
	// The promise needs sources that answer within 50 ms, which a busy host can prevent.
	const maxAttemptCount = 3
	for _, nodeCount := range []int{3, 4} {
		staleIntervals := findStaleIntervals(t, nodeCount)
		for attemptCount := 1; len(staleIntervals) > 0 && nodeCount > 3 && attemptCount < maxAttemptCount; attemptCount++ {
			staleIntervals = findStaleIntervals(t, nodeCount)
		}
		if len(staleIntervals) > 0 {
			t.Errorf("%d nodes gave the intervals %v, expected each to end after its request began", nodeCount, staleIntervals)
		}
	}
}

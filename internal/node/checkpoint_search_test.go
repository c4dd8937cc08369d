package node

import (
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
)

func TestSilentMemberDoesNotQueueCheckpointSearches(t *testing.T) {
	t.Parallel()
	const searchCount = 3
	c := startCluster(t, 4)
	c.hosts[3].droppedKind.Store(uint32(KindBackfill))
	held := c.SignCheckpoint(evidence.Interval{Earliest: 1, Latest: 1}, make([]evidence.Head, len(c.hosts)))
	c.requireNoError(c.hosts[1].getCheckpointLog(c.Roster).Append(held))
	start := time.Now()
	var searches sync.WaitGroup
	for index := range searchCount {
		searches.Go(func() {
			search := checkpoint.Search{Limit: evidence.Time(index).Add(time.Hour)}
			if result := c.hosts[0].searchCheckpoints(t.Context(), search); result.found == nil || !result.isFinal {
				t.Errorf("search %d has the result %+v, expected the answers of both honest peers", index, result)
			}
		})
	}
	searches.Wait()
	if elapsed, lifetime := time.Since(start), c.Limits.BlockLifetime; elapsed >= searchCount*lifetime {
		t.Errorf("%d concurrent searches take %s, expected one timeout of %s", searchCount, elapsed, lifetime)
	}
}

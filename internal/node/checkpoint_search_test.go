package node

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestSilentMemberDoesNotQueueCheckpointSearches(t *testing.T) {
	t.Parallel()
	const searchCount = 3
	c := startCluster(t, 4)
	c.hosts[3].droppedKind.Store(uint32(KindBackfill))
	start := time.Now()
	var searches sync.WaitGroup
	for index := range searchCount {
		searches.Go(func() { c.hosts[0].FindCheckpoint(t.Context(), checkpoint.Search{Limit: evidence.Time(index)}) })
	}
	searches.Wait()
	var violation error
	if elapsed, lifetime := time.Since(start), c.Limits.BlockLifetime; elapsed >= searchCount*lifetime {
		violation = fmt.Errorf("%d concurrent searches take %s, expected about one block lifetime of %s", searchCount, elapsed, lifetime)
	}
	knownbug.ReportRace(t, "F331", violation)
}

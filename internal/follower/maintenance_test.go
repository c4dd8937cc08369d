package follower

import (
	"context"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/checkpointstore"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// wait.ForCondition ignores an ended context while the follower is live.
func TestCheckpointCopiesOfALiveFollowerEndWithTheirContext(t *testing.T) {
	f, _ := startSession(t, testroster.NewGroup(4))
	const maxReadCount, liveReadCount = 10, 1000
	f.freshness.state.covered = &attested{part: f.history.GetLastPart(), requestedAt: liveReadCount * time.Hour}
	f.checkpoints.Store(&checkpointstore.Store{History: f.history})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f.runCheckpointCopies(ctx)
	if readCount := f.freshness.counter.Read() / time.Hour; readCount > maxReadCount {
		t.Errorf("the loop has read the counter %d times after its context ended, expected at most %d", readCount, maxReadCount)
	}
}

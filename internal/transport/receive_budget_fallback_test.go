package transport

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// On a disk without room for a scratch file, only the budget decides. Each faulty peer has been idle,
// and starts one transfer that it never ends. The time is simulated.
func TestFirstTransfersOfFaultyPeersDelayNoBlockWithoutScratchFiles(t *testing.T) {
	roster := testroster.NewGroup(61).Roster
	var waitTime time.Duration
	synctest.Test(t, func(t *testing.T) {
		budget := newReceiveBudget(computeLimits(roster))
		transferMessage := func(isStalled bool) {
			ctx, abort := context.WithCancelCause(t.Context())
			defer abort(nil)
			if reserved, err := budget.reserveBytes(ctx, new(transferHistory), MaxMessageSize, abort); err == nil {
				if isStalled {
					<-ctx.Done()
				}
				reserved.stopTimers()
				reserved.releaseBytes()
			}
		}
		for range roster.GetFaultBound() {
			go transferMessage(true)
		}
		synctest.Wait()
		startedAt := time.Now()
		transferMessage(false)
		waitTime = time.Since(startedAt)
	})
	var violation error
	if waitTime >= roster.Limits.BlockLifetime {
		violation = fmt.Errorf("an honest peer's message waits %s, expected less than %s", waitTime, roster.Limits.BlockLifetime)
	}
	knownbug.ExpectFailure(t, "F132", violation)
}

package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

func TestMemoryLimitLeavesSpaceAboveALargeLiveHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	tuneRuntime(4)
	waitForLimit := func(description string, isExpected func(limit int64) bool) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if !wait.ForCondition(ctx, 10*time.Millisecond, func() bool { runtime.GC(); return isExpected(debug.SetMemoryLimit(-1)) }) {
			t.Fatalf("memory limit is %d, expected %s", debug.SetMemoryLimit(-1), description)
		}
	}
	const liveBytes = 2 * memoryLimit
	live := make([]byte, liveBytes)
	waitForLimit("one above the live heap", func(limit int64) bool { return limit > liveBytes+liveBytes/4 })
	runtime.KeepAlive(live)
	waitForLimit("the default", func(limit int64) bool { return limit == memoryLimit+4*memoryLimitPerMember })
}

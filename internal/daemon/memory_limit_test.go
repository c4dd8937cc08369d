package daemon

import (
	"context"
	"math"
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

var lastGarbage []byte

// A disabled collector stands for one that gets no processor time.
func TestGarbageLimiterBoundsTheHeapWithoutTheCollector(t *testing.T) {
	const allocationSize = 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer minMemoryLimit.Store(minMemoryLimit.Swap(math.MaxInt64))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	for _, liveSize := range []uint64{0, 2 * memoryLimit} {
		var limiter garbageLimiter
		var before, stats runtime.MemStats
		live := make([]byte, liveSize)
		runtime.ReadMemStats(&before)
		for range 3 * memoryLimit / allocationSize {
			limiter.waitForMemory()
			lastGarbage = make([]byte, allocationSize)
			runtime.ReadMemStats(&stats)
			if maxSize := max(pacedHeapSize, liveSize+liveSize/garbageDivisor) + 32*allocationSize; stats.HeapAlloc > maxSize {
				t.Fatalf("the heap has %d bytes, expected at most %d", stats.HeapAlloc, maxSize)
			}
		}
		if count := stats.NumForcedGC - before.NumForcedGC; count > 12 {
			t.Errorf("%d live bytes cause %d collections, expected at most 12", liveSize, count)
		}
		runtime.KeepAlive(live)
	}
}

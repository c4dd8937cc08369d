package daemon

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

// pacedHeapSize leaves room below 256 MiB for what the callers of waitForMemory allocate before their next call.
const pacedHeapSize = 144 << 20

// garbageLimiter paces background work that allocates fast. Go limits its collector to half of the processor time, and then lets
// the heap outgrow the soft limit. On a starved host that happens in most collections.
type garbageLimiter struct {
	mutex sync.Mutex
	// liveBytes is the live heap after the last collection that waitForMemory has run.
	liveBytes uint64
}

// waitForMemory blocks all its callers during a collection, if the heap is above pacedHeapSize and has garbage worth one.
func (l *garbageLimiter) waitForMemory() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	l.liveBytes = min(l.liveBytes, samples[1].Value.Uint64())
	// A collection counts as live what the other callers allocate on their way here, so a high result needs a second one.
	isDue := samples[0].Value.Uint64() > l.computeMaxHeapSize()
	for count := 0; isDue && count < 2; count++ {
		runtime.GC()
		metrics.Read(samples)
		l.liveBytes = samples[1].Value.Uint64()
		isDue = l.computeMaxHeapSize() > pacedHeapSize
	}
}

func (l *garbageLimiter) computeMaxHeapSize() uint64 {
	return max(pacedHeapSize, l.liveBytes+l.liveBytes/garbageDivisor)
}

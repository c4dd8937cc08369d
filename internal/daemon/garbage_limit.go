package daemon

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

// garbageLimiter paces background work that allocates fast. Go limits its collector to half of the processor time, and then lets
// the heap outgrow the soft limit. On a starved host that happens in most collections.
type garbageLimiter struct {
	mutex sync.Mutex
	// liveBytes is the live heap after the last collection that waitForMemory has run.
	liveBytes uint64
}

// waitForMemory blocks all its callers during a collection, if the heap is above memoryLimit and has garbage worth one.
func (l *garbageLimiter) waitForMemory() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	if l.liveBytes = min(l.liveBytes, samples[1].Value.Uint64()); samples[0].Value.Uint64() > max(memoryLimit, l.liveBytes+l.liveBytes/2) {
		runtime.GC()
		metrics.Read(samples)
		l.liveBytes = samples[1].Value.Uint64()
	}
}

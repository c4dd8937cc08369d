package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// garbageDivisor leaves space for garbage of at least that part of the live heap. With less, the collector runs without
// a break: the node slows down, more requests wait and hold memory, and it does not recover while the load lasts.
const garbageDivisor = 3

var (
	minMemoryLimit atomic.Int64
	followOnce     sync.Once
)

// setMemoryLimit sets the runtime's soft limit to limit, or to what the live heap needs after each collection.
func setMemoryLimit(limit int64) {
	minMemoryLimit.Store(limit)
	debug.SetMemoryLimit(limit)
	followOnce.Do(updateMemoryLimit)
}

// updateMemoryLimit runs again after the next collection.
func updateMemoryLimit() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	liveBytes, otherBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, sample := range samples[2:] {
		otherBytes -= sample.Value.Uint64()
	}
	debug.SetMemoryLimit(max(minMemoryLimit.Load(), int64(otherBytes+liveBytes+liveBytes/garbageDivisor)))
	runAfterCollection(updateMemoryLimit)
}

func runAfterCollection(run func()) {
	// An object with a pointer shares its allocation with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) { run() }, struct{}{})
}

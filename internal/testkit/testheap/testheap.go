// Package testheap measures the heap for tests of memory limits.
package testheap

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// MeasureSize returns the allocated bytes of the heap after a garbage collection.
func MeasureSize() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// MeasurePeakSize returns the largest live heap of the garbage collections that it repeats during run.
func MeasurePeakSize(run func()) (peakSize int64) {
	var sampler sync.WaitGroup
	var isDone atomic.Bool
	sampler.Go(func() {
		for samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; !isDone.Load(); time.Sleep(20 * time.Millisecond) {
			runtime.GC()
			metrics.Read(samples)
			peakSize = max(peakSize, int64(samples[0].Value.Uint64()))
		}
	})
	defer isDone.Store(true) // A test can end within run.
	run()
	isDone.Store(true)
	sampler.Wait()
	return peakSize
}

// Package testheap measures the heap for tests of memory limits.
package testheap

import "runtime"

// MeasureSize returns the allocated bytes of the heap after a garbage collection.
func MeasureSize() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

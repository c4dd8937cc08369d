package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// maxThreadCount is enough for a node's peak load. Each further thread only spins when a
	// message arrives, which doubles a relay's processor time on a host with 32 cores.
	maxThreadCount = 4
	// The live heap is small and signature checks allocate fast, so Go's default of 100 collects
	// many times a second. memoryLimit makes collection eager again when the heap is large.
	maxGCPercent = 400
	memoryLimit  = 160 << 20
	// The live heap grows with the member count, by about 25 kB a member. The percentage falls in proportion,
	// but leaves minGarbageBytes between two collections while the heap is still small.
	gcPercentTimesMembers, minGCPercent = 60_000, 50
	minGarbageBytes                     = 16 << 20
	// memoryLimitPerMember leaves the same room above that heap at every member count.
	memoryLimitPerMember = 56 << 10
)

// tuneRuntime sets the parameters of Go's runtime that the environment leaves unset.
func tuneRuntime(memberCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxThreadCount))
	}
	if os.Getenv("GOGC") == "" {
		updateGCPercent(min(max(gcPercentTimesMembers/memberCount, minGCPercent), maxGCPercent))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		setMemoryLimit(memoryLimit + int64(memberCount)*memoryLimitPerMember)
	}
}

// addProcessors lifts maxThreadCount for work that is parallel. Calls must not overlap.
func addProcessors() (restore func()) {
	previousCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
	}
	return func() { runtime.GOMAXPROCS(previousCount) }
}

// updateGCPercent runs again after each collection, until the live heap is large enough for targetPercent.
func updateGCPercent(targetPercent int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := int(min(100*minGarbageBytes/max(1, live[0].Value.Uint64()), maxGCPercent))
	if debug.SetGCPercent(max(percent, targetPercent)); percent > targetPercent {
		runAfterCollection(func() { updateGCPercent(targetPercent) })
	}
}

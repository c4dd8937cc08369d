package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// maxThreadCount is enough for a node's peak load. Each further thread only spins when a
	// message arrives, which doubles a relay's processor time on a host with 32 cores.
	maxThreadCount = 4
	// The live heap is small and signature checks allocate fast, so Go's default of 100 collects
	// many times a second. memoryLimit makes collection eager again when the heap is large.
	maxGCPercent = 400
	memoryLimit  = 160 << 20
	// The live heap and the stacks grow with the member count, by about 35 kB a member. The percentage falls
	// in proportion, so the garbage between two collections stays at about 26 MB.
	gcPercentTimesMembers, minGCPercent = 75_000, 50
	// memoryLimitPerMember leaves the same room above that heap at every member count.
	memoryLimitPerMember = 56 << 10
)

// tuneRuntime sets the parameters of Go's runtime that the environment leaves unset.
func tuneRuntime(memberCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxThreadCount))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(min(max(gcPercentTimesMembers/memberCount, minGCPercent), maxGCPercent))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		setMemoryLimit(memoryLimit + int64(memberCount)*memoryLimitPerMember)
	}
}

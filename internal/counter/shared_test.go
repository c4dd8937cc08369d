package counter

import (
	"io"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"
	"time"
)

// New goroutines grow their stacks for the call, while the profiler's signals and the collector interrupt it.
func TestInstantEqualsSystemCall(t *testing.T) {
	if pprof.StartCPUProfile(io.Discard) == nil {
		defer pprof.StopCPUProfile()
	}
	readInstant := NewInstantReader()
	first := readInstant()
	for range 20 {
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for range 5000 {
					before, instant, after := readRawClock(), readInstant(), readRawClock()
					if instant.Raw < before || instant.Raw > after || !instant.IsComparableWith(first) {
						t.Errorf("instant is %+v, expected %d to %d and the boot offset of %+v", instant, before, after, first)
						return
					}
				}
			})
		}
		runtime.GC()
		readers.Wait()
	}
}

func TestInstantsAcrossSuspendAreNotComparable(t *testing.T) {
	var wallOffset, bootOffset time.Duration
	counter := newRawCounter(hostClocks{
		readRaw:        func() time.Duration { return time.Hour },
		readWallOffset: func() time.Duration { return wallOffset },
		readBootOffset: func() time.Duration { return bootOffset },
	})
	first := counter.readInstant()
	if wallOffset += time.Minute; !counter.readInstant().IsComparableWith(first) {
		t.Error("IsComparableWith is false after a step of the wall clock, expected true")
	}
	wallOffset, bootOffset = wallOffset+suspendResolution, bootOffset+suspendResolution
	if counter.readInstant().IsComparableWith(first) {
		t.Error("IsComparableWith is true after a suspend, expected false")
	}
}

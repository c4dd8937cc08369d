package daemon

import (
	"runtime"
	"testing"
	"time"
)

func TestReservedProcessorBlocksNeitherCollectionsNorTimers(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(0)
	reserveProcessor()
	if actual := runtime.GOMAXPROCS(0); actual != previousCount+1 {
		t.Fatalf("GOMAXPROCS is %d, expected %d", actual, previousCount+1)
	}
	// The test times out if the reserving goroutine does not yield.
	for range 20 {
		time.Sleep(time.Millisecond)
		runtime.GC()
	}
}

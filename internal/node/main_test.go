package node

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// minParallelCount is the least default of -parallel. The tests mostly wait for the nodes' timers.
const minParallelCount = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(minParallelCount, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}

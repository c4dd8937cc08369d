package clock

import (
	"flag"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testlock"
)

// The simulations occupy every processor for minutes, which would starve the 101 real nodes of a test in package node.
func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.fuzz").Value.String() == "" { // A fuzzer's workers would wait for their parent's lock.
		defer testlock.AcquireProcessors()()
	}
	m.Run()
}

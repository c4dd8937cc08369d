package sim

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testlock"
)

// The simulations occupy every processor for minutes, which would starve the 101 real nodes of a test in package node.
func TestMain(m *testing.M) {
	defer testlock.AcquireProcessors()()
	m.Run()
}

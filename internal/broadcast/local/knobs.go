package local

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func knob(name string, value int) time.Duration {
	if parsed, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return time.Duration(parsed)
	}
	return time.Duration(value)
}

// Experimental settings.
var (
	Gather   = knob("Q_GATHER", 0)
	Batches  = knob("Q_BATCHES", 1)
	MinCycle = knob("Q_MINCYCLE", 50)
	NoElect  = knob("Q_NOELECT", 0)
	Hold     = knob("Q_HOLD", 2)
	NoRepair = knob("Q_NOREPAIR", 0)
	Traces   = knob("Q_TRACE", 0)
)

// Trace prints one line.
func (m *Member) Trace(format string, arguments ...any) {
	if Traces > 0 {
		fmt.Fprintf(os.Stderr, "TRACE %.4f m%d %s\n", float64(m.Now.Time.Earliest%1e12)/1e9, m.Self, fmt.Sprintf(format, arguments...))
	}
}

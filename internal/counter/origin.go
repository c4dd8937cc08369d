package counter

import (
	"fmt"
	"os"
)

// DescribeOrigin returns a text that is equal in two processes only if the values of their counters are comparable.
// It is empty if the values of c are comparable with no others.
func DescribeOrigin(c Counter) string {
	// The time that a counter adds for a suspend is known only to its process.
	if before, value, after := readRawClock(), c.Read(), readRawClock(); value < before || value > after {
		return ""
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	// A time namespace shifts the raw clock. A kernel without them lacks the file.
	namespaceOffsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return fmt.Sprintf("%s%s%d", bootID, namespaceOffsets, readBootOffset().Round(suspendResolution))
}

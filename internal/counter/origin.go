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
	boot, err := DescribeBoot()
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%s%d", boot, readBootOffset().Round(suspendResolution))
}

// DescribeBoot returns a text that is equal in two processes only if their raw clocks have the same origin.
func DescribeBoot() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	// A time namespace shifts the raw clock. A kernel without them lacks the file.
	namespaceOffsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return string(bootID) + string(namespaceOffsets), nil
}

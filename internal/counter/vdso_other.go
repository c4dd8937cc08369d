//go:build !amd64

package counter

import "time"

func newFastClockReader() func(clockID uintptr) time.Duration { return readClock }

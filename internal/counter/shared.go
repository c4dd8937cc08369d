package counter

import (
	"time"

	"golang.org/x/sys/unix"
)

// Instant is a value of the raw clock that other processes with the same DescribeBoot can use.
type Instant struct {
	// Raw is CLOCK_MONOTONIC_RAW, and BootOffset the time that the host has spent in suspends.
	Raw, BootOffset time.Duration
}

// IsComparableWith reports whether no suspend lies between i and other.
func (i Instant) IsComparableWith(other Instant) bool {
	return (i.BootOffset - other.BootOffset).Abs() <= suspendResolution/2
}

// NewInstantReader returns a function that reads the current Instant. It is safe for concurrent use.
func NewInstantReader() func() Instant {
	readFastClock := newFastClockReader()
	return newRawCounter(hostClocks{
		readRaw: func() time.Duration { return readFastClock(unix.CLOCK_MONOTONIC_RAW) },
		// The coarse clocks do not read the hardware. A tick between them only causes a reading of the boot offset.
		readWallOffset: func() time.Duration {
			return readFastClock(unix.CLOCK_REALTIME_COARSE) - readFastClock(unix.CLOCK_MONOTONIC_COARSE)
		},
		readBootOffset: readBootOffset,
	}).readInstant
}

func (c *rawCounter) readInstant() Instant {
	raw := c.readRaw()
	c.detectSuspend()
	return Instant{Raw: raw, BootOffset: time.Duration(c.bootOffset.Load())}
}

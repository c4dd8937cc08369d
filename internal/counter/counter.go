// Package counter reads the local oscillator that every time bound is tied to.
package counter

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Counter is a free-running clock with an arbitrary origin that nothing slews.
// Implementations are safe for concurrent use.
type Counter interface {
	// Read returns the current value. It never decreases. A system suspend advances it by
	// at least the length of the suspend, so a timeout on the counter never ends late.
	Read() time.Duration
	// CountSuspends returns a number that increases with each system suspend. The difference of two
	// values of Read is a lower bound on the elapsed time only if it is the same before and after them.
	CountSuspends() uint64
}

const (
	// suspendResolution is the shortest suspend that is detected.
	suspendResolution = time.Millisecond
	// suspendMeasurementError bounds the error of the kernel's measurement of a
	// suspend, which may be the difference of two readings of a clock with whole seconds.
	suspendMeasurementError = 2 * time.Second
	// maxResolution is the largest step of the raw clock that CheckResolution accepts. It allows for a slow system call.
	maxResolution = 50 * time.Microsecond
)

// hostClocks reads the kernel's clocks.
type hostClocks struct {
	// readRaw returns CLOCK_MONOTONIC_RAW. Go's monotonic clock is unsuitable, because a time daemon can slew it by 8%.
	readRaw func() time.Duration
	// The functions return CLOCK_REALTIME and CLOCK_BOOTTIME, each minus CLOCK_MONOTONIC plus a constant.
	// The kernel adds the length of a suspend to both. The first is cheap to read, but steps move it too.
	readWallOffset, readBootOffset func() time.Duration
}

// rawCounter is the raw clock, which stops during a suspend, plus an upper bound on the time in suspends.
type rawCounter struct {
	hostClocks
	// wallOffset is the value at the last reading of the boot offset.
	wallOffset, suspendedTime atomic.Int64
	suspendCount              atomic.Uint64
	// bootOffset is the value at the last suspend.
	bootOffset atomic.Int64

	// mutex serializes the writes of all fields.
	mutex sync.Mutex
}

// NewRaw returns the host's raw counter.
func NewRaw() Counter {
	origin := time.Now()
	return newRawCounter(hostClocks{
		readRaw: readRawClock,
		readWallOffset: func() time.Duration {
			now := time.Now()
			return time.Duration(now.UnixNano()) - now.Sub(origin)
		},
		readBootOffset: readBootOffset,
	})
}

// readBootOffset returns the time that the host has spent in suspends.
func readBootOffset() time.Duration {
	// Retry if the thread was preempted between the two clocks.
	for {
		before, bootTime := readClock(unix.CLOCK_MONOTONIC), readClock(unix.CLOCK_BOOTTIME)
		if readClock(unix.CLOCK_MONOTONIC)-before < suspendResolution/4 {
			return bootTime - before
		}
	}
}

func newRawCounter(clocks hostClocks) *rawCounter {
	counter := &rawCounter{hostClocks: clocks}
	counter.wallOffset.Store(int64(clocks.readWallOffset()))
	counter.bootOffset.Store(int64(clocks.readBootOffset()))
	return counter
}

func (c *rawCounter) Read() time.Duration {
	raw := c.readRaw()
	c.detectSuspend()
	return raw + time.Duration(c.suspendedTime.Load())
}

func (c *rawCounter) CountSuspends() uint64 {
	c.detectSuspend()
	return c.suspendCount.Load()
}

// detectSuspend records every suspend that ended before the call.
func (c *rawCounter) detectSuspend() {
	if (c.readWallOffset() - time.Duration(c.wallOffset.Load())).Abs() <= suspendResolution/4 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wallOffset, bootOffset := c.readWallOffset(), c.readBootOffset()
	if length := bootOffset - time.Duration(c.bootOffset.Load()); length > suspendResolution/2 {
		c.bootOffset.Store(int64(bootOffset))
		c.suspendCount.Add(1)
		c.suspendedTime.Add(int64(length + suspendMeasurementError))
	}
	// This store is last, so no concurrent caller returns early before the suspend is recorded.
	c.wallOffset.Store(int64(wallOffset))
}

// CheckResolution returns an error if the host's counter advances in coarse steps, which no time bound allows for.
func CheckResolution() error { return checkResolution(readRawClock) }

func checkResolution(readRaw func() time.Duration) error {
	// A preemption can enlarge one step, so the resolution is the least of many.
	const stepCount = 100
	resolution := time.Hour
	for range stepCount {
		first, next := readRaw(), readRaw()
		for next == first {
			next = readRaw()
		}
		if resolution = min(resolution, next-first); resolution <= maxResolution {
			return nil
		}
	}
	return fmt.Errorf("CLOCK_MONOTONIC_RAW advances in steps of %s, expected at most %s: "+
		"select a kernel clocksource other than jiffies", resolution, maxResolution)
}

func readRawClock() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

// readClock uses a raw system call: unix.ClockGettime also notifies the scheduler, which can wake a thread.
func readClock(clockID uintptr) time.Duration {
	var value unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&value)), 0)
	if errno != 0 {
		panic("clock_gettime: " + errno.Error())
	}
	return time.Duration(value.Nano())
}

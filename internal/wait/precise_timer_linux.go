package wait

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PreciseTimer is a time.Timer without the delay of up to 2 ms in an idle process, whose poller
// waits in whole milliseconds and with the thread's timer slack. It is not safe for concurrent use, except for C.
type PreciseTimer struct {
	C     <-chan time.Time
	timer *time.Timer
	// wakeUp is a timerfd in the runtime's poller. Nothing reads it: its expiry makes the runtime run the timers that are due.
	wakeUp     *os.File
	descriptor int
}

// NewPreciseTimer returns a timer that fires at once. Without a free descriptor it is as precise as a time.Timer.
func NewPreciseTimer() *PreciseTimer {
	timer := time.NewTimer(0)
	descriptor, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return &PreciseTimer{C: timer.C, timer: timer, wakeUp: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}
}

// Reset makes the timer fire after delay.
func (t *PreciseTimer) Reset(delay time.Duration) {
	t.timer.Reset(delay)
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 0))}
	// A raw system call does not wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
	runtime.KeepAlive(t.wakeUp) // Its finalizer closes descriptor.
}

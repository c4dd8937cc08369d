package daemon

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// reserveProcessor adds one to GOMAXPROCS, and occupies that processor of Go's scheduler for the life of the process.
//
// When all processors are idle, the runtime's monitor thread sleeps, and the next blocking system call makes it
// poll every 20 µs again. A node is idle between two blocks and syncs for each, so that polling was a third of its
// context switches. With one processor occupied, the monitor keeps the period of 10 ms that it has in any
// busy process. See journal/peer-path.md.
func reserveProcessor() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	go func() {
		// The runtime's preemption signal ends a sleep early, so the timeout delays a collection only if that signal is disabled.
		timeout := unix.NsecToTimespec(int64(50 * time.Millisecond))
		for {
			// A raw system call keeps the processor, and uses no processor time.
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
			runtime.Gosched()
		}
	}()
}

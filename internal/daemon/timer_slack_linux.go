package daemon

import (
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack equals the resolution of Go's timers in an idle process.
const timerSlack = time.Millisecond

// CoarsenTimers lets the kernel delay this process's timers by timerSlack. The runtime's monitor thread otherwise wakes every 70 µs during
// each sync, which is a tenth to a third of a node's processor time in a virtual machine: see journal/block-trace.md.
//
// A thread can set only its own slack, and the monitor starts before any Go code, so the program executes itself again. Call
// it from an init function: only the main thread has the signal for the parent's death. A failure costs only speed.
func CoarsenTimers() {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	// A thread with a real-time policy has a slack of 0, and cannot change it.
	if err != nil || slack == 0 || time.Duration(slack) >= timerSlack {
		return
	}
	// The kernel names a process after the path that it executes. Under a dynamic loader, the running file is that loader.
	path, err := exec.LookPath(os.Args[0])
	if err != nil {
		return
	}
	named, _ := os.Stat(path) // SameFile is false for nil.
	running, _ := os.Stat("/proc/self/exe")
	if os.SameFile(named, running) && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil {
		_ = syscall.Exec(path, os.Args, os.Environ())
	}
}

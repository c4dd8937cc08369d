package localcluster

import (
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A host is oversubscribed above both of these numbers. The timers of a smaller group are too short for the slack.
	maxNodesPerCore, maxNodeCount = 4, 100
	oversubscribedThreadCount     = "1"
	// The timer slack is a third of the time for which a node waits if each of the others on its core runs for a millisecond.
	timerSlackPerNode = time.Millisecond / 3
)

// StartNode starts command as one of nodeCount nodes on this host. The caller has locked its thread.
// On an oversubscribed host the node gets fewer threads and coarser timers: the monitor threads of 1,000 Go
// runtimes otherwise take a tenth of 32 cores. See journal/scale-start.md.
func StartNode(command *exec.Cmd, nodeCount int) error {
	if nodeCount > maxNodesPerCore*runtime.NumCPU() && nodeCount > maxNodeCount {
		// A later value in the environment wins.
		command.Env = append([]string{"GOMAXPROCS=" + oversubscribedThreadCount}, os.Environ()...)
		// The child inherits this thread's slack. A failure costs only speed.
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlackPerNode)*uintptr(nodeCount/runtime.NumCPU()), 0, 0, 0)
		defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) //nolint:errcheck // 0 restores the default.
	}
	return command.Start()
}

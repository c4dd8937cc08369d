package process

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getInitialAffinity returns the processors of the harness before the first PinThreads.
var getInitialAffinity = sync.OnceValues(func() (allowed unix.CPUSet, err error) {
	err = unix.SchedGetaffinity(os.Getpid(), &allowed)
	return allowed, err
})

// PinThreads restricts the process with processID to the first coreCount processors of the harness, or to all of them if coreCount is 0.
func PinThreads(processID, coreCount int) error {
	allowed, err := getInitialAffinity()
	if err != nil {
		return fmt.Errorf("read the processors of the harness: %w", err)
	}
	var selected unix.CPUSet
	for core := 0; selected.Count() < allowed.Count() && (coreCount == 0 || selected.Count() < coreCount); core++ {
		if allowed.IsSet(core) {
			selected.Set(core)
		}
	}
	// The second pass covers a thread that one without the restriction has started during the first.
	for range 2 {
		threads, _ := procfs.AllThreads(processID) // fails only if the process has exited
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &selected); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin thread %d to %d processors: %w", thread.PID, selected.Count(), err)
			}
		}
	}
	return nil
}

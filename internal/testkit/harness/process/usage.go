package process

import (
	"time"

	"github.com/prometheus/procfs"
)

// ReadUsage returns the CPU time and the peak resident set size of the process with processID.
func ReadUsage(processID int) (cpuTime time.Duration, peakRSSBytes int64, err error) {
	entry, err := procfs.NewProc(processID)
	if err != nil {
		return 0, 0, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return 0, 0, err
	}
	status, err := entry.NewStatus()
	return time.Duration(stat.CPUTime() * float64(time.Second)), int64(status.VmHWM), err
}

package faultnode

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/timefile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// TimeFileRead is a successful read of the time file, between two values of the host's raw counter.
type TimeFileRead struct {
	Before, After time.Duration
	Interval      evidence.Interval
}

// NewTimeFileMachine returns a machine that has the counter c. Unless isPhysical, the host's raw counter is its hypervisor's clock.
func (c *Counter) NewTimeFileMachine(isPhysical bool) *timefile.Machine {
	return &timefile.Machine{
		ReadInstant: func() counter.Instant { return counter.Instant{Raw: c.Read()} },
		// The values of c have a meaning only in this process.
		DescribeBoot: func() (string, error) { return fmt.Sprintf("%d %p", os.Getpid(), c), nil },
		OpenHostClock: func(string) (readHostClock timefile.HostClock, _ error) {
			if !isPhysical {
				readHostClock = func() (time.Duration, error) { return c.Counter.Read(), nil }
			}
			return readHostClock, nil
		},
	}
}

// LogTimeFileReads reads the time file at path until ctx ends, and appends each result to the file at logPath.
// It runs in the node's process, so that it shares the node's counter and its freezes.
func (c *Counter) LogTimeFileReads(ctx context.Context, machine *timefile.Machine, path, logPath string) error {
	const readInterval = 10 * time.Millisecond
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	var reader *timefile.Reader
	for wait.ForDuration(ctx, readInterval) {
		if reader == nil {
			reader, _ = timefile.OpenReader(path, machine) // It fails until the node has created the file.
			continue
		}
		before := c.Counter.Read()
		if interval, err := reader.GetTime(); err == nil {
			if _, err := fmt.Fprintf(log, "%d %d %d %d\n", before, c.Counter.Read(), interval.Earliest, interval.Latest); err != nil {
				return err
			}
		}
	}
	return nil
}

// LoadTimeFileReads returns the complete lines that LogTimeFileReads has written to logPath.
func LoadTimeFileReads(logPath string) (reads []TimeFileRead) {
	text, _ := os.ReadFile(logPath) // No reads can only fail the run.
	for line := range strings.Lines(string(text)) {
		var read TimeFileRead
		_, err := fmt.Sscan(line, &read.Before, &read.After, &read.Interval.Earliest, &read.Interval.Latest)
		if err == nil && strings.HasSuffix(line, "\n") {
			reads = append(reads, read)
		}
	}
	return reads
}

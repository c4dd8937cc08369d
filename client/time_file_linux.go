package client

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timefile"
)

// ErrTimeUnavailable is wrapped by each refusal of a TimeFile. A later call succeeds once the cause has ended.
var ErrTimeUnavailable = timefile.ErrUnavailable

// TimeFile reads the trusted time of a node on this machine from shared memory, without a request. It is safe for
// concurrent use, and continues across restarts of the node. The garbage collector releases it.
//
// It refuses while the node is down or has no time, once the node's last record has expired, and after a suspend or a freeze.
type TimeFile struct {
	reader *timefile.Reader
}

// OpenTimeFile opens the file that the node's setting time_file names. On a virtual machine
// the node must have a host_clock_device, which this process must be able to read.
func OpenTimeFile(path string) (*TimeFile, error) {
	reader, err := timefile.OpenReader(path, timefile.NewLocalMachine())
	if err != nil {
		return nil, err
	}
	return &TimeFile{reader: reader}, nil
}

// GetTime returns an interval that contains the true time at some instant during the call.
func (f *TimeFile) GetTime() (evidence.Interval, error) { return f.reader.GetTime() }

// After reports whether the true time is certainly after instant when the call returns.
func (f *TimeFile) After(instant evidence.Time) (bool, error) {
	now, err := f.reader.GetTime()
	return err == nil && now.Earliest > instant, err
}

// Before reports whether the true time was certainly before instant when the call began.
func (f *TimeFile) Before(instant evidence.Time) (bool, error) {
	now, err := f.reader.GetTime()
	return err == nil && now.Latest < instant, err
}

// WaitUntilAfter returns nil once After(instant) is true. For the Latest of GetTime that is a commit wait:
// every interval that a correct node or reader gives afterwards has a greater Latest.
func (f *TimeFile) WaitUntilAfter(ctx context.Context, instant evidence.Time) error {
	return f.reader.WaitUntilAfter(ctx, instant)
}

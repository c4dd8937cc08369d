package timesource

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// OpenHostClock returns a function that reads the PTP clock device at path, or nil if path is empty.
// The device stays open while the function is reachable.
func OpenHostClock(path string) (func() (evidence.Time, error), error) {
	if path == "" {
		return nil, nil //nolint:nilnil // The setting is optional.
	}
	device, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("host_clock_device: %w", err)
	}
	clockID := unix.FdToClockID(int(device.Fd()))
	readClock := func() (evidence.Time, error) {
		defer runtime.KeepAlive(device)
		var value unix.Timespec
		if err := unix.ClockGettime(clockID, &value); err != nil {
			return 0, fmt.Errorf("host_clock_device is %s, expected a readable PTP clock: clock_gettime: %w", path, err)
		}
		return evidence.Time(value.Nano()), nil
	}
	if _, err := readClock(); err != nil {
		_ = device.Close()
		return nil, err
	}
	return readClock, nil
}

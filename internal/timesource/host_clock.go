package timesource

import (
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// OpenHostClock returns a function that reads the PTP clock device at path, or nil if path is empty.
// The device stays open while the function is reachable.
func OpenHostClock(path string) (func() (evidence.Time, error), error) {
	if path == "" {
		return nil, nil //nolint:nilnil // The setting is optional.
	}
	device, err := counter.OpenDevice(path)
	if err != nil {
		return nil, fmt.Errorf("host_clock_device: %w", err)
	}
	return func() (evidence.Time, error) {
		value, err := device.Read()
		if err != nil {
			return 0, fmt.Errorf("host_clock_device: %w", err)
		}
		return evidence.Time(value), nil
	}, nil
}

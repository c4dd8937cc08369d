package counter

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Device is an open PTP clock. The garbage collector closes it once it is unreachable.
type Device struct {
	file    *os.File
	clockID int32
}

// OpenDevice opens the PTP clock at path, and reads it once.
func OpenDevice(path string) (*Device, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // The open of a FIFO would block.
	if err != nil {
		return nil, err
	}
	device := &Device{file: file, clockID: unix.FdToClockID(int(file.Fd()))}
	if _, err := device.Read(); err != nil {
		_ = file.Close()
		return nil, err
	}
	return device, nil
}

// Read returns the clock's time since 1970, on its own timescale.
func (d *Device) Read() (time.Duration, error) {
	defer runtime.KeepAlive(d.file)
	var value unix.Timespec
	if err := unix.ClockGettime(d.clockID, &value); err != nil {
		return 0, fmt.Errorf("clock_gettime of %s, expected a readable PTP clock: %w", d.file.Name(), err)
	}
	return time.Duration(value.Nano()), nil
}

// Close must not overlap a Read.
func (d *Device) Close() error { return d.file.Close() }

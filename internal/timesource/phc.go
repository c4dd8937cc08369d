package timesource

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// minTAIOffset is TAI minus UTC in 1972. A kernel that no daemon has told the offset has 0, plus its own leap seconds.
const minTAIOffset = 10 * time.Second

// phcSource is a PTP hardware clock. That states no error bound, leap second or offset from UTC,
// so the first is a setting and the others come from the kernel.
type phcSource struct {
	counter         counter.Counter
	path            string
	isTAI           bool
	clockError      time.Duration
	openDevice      func(path string) (phcDevice, error)
	readKernelClock func() (unix.Timex, error)
}

type phcDevice interface {
	Read() (time.Duration, error)
	Close() error
}

// newPHCSource returns the source for the device at path, which is absolute or relative to /dev.
func (s Settings) newPHCSource(path string, localCounter counter.Counter) (Source, error) {
	switch {
	case s.PHCTimescale != "tai" && s.PHCTimescale != "utc":
		return nil, fmt.Errorf(`phc_timescale is %q, expected "tai" (a clock that ptp4l disciplines) or "utc" with a phc:// source`,
			s.PHCTimescale)
	case s.PHCError <= 0:
		return nil, errors.New(`phc_error is not set, or is not positive: set it to a bound on the error of the phc:// source, ` +
			`such as "100us", because a hardware clock states none`)
	case !filepath.IsAbs(path):
		path = filepath.Join("/dev", path)
	}
	return &phcSource{
		counter: localCounter, path: path, isTAI: s.PHCTimescale == "tai", clockError: s.PHCError, readKernelClock: readKernelClock,
		openDevice: func(path string) (phcDevice, error) { return counter.OpenDevice(path) },
	}, nil
}

// ReadSample opens the device each time, because a reload of its driver invalidates an open descriptor.
func (s *phcSource) ReadSample(context.Context) (clock.Sample, error) {
	device, err := s.openDevice(s.path)
	if err != nil {
		return clock.Sample{}, fmt.Errorf("hardware clock: %w", err)
	}
	defer device.Close()
	timex, err := readSynchronizedClock(s.readKernelClock)
	if err != nil {
		return clock.Sample{}, fmt.Errorf("hardware clock: leap seconds are unknown: %w", err)
	}
	var offset time.Duration
	if s.isTAI {
		if offset = time.Duration(timex.Tai) * time.Second; offset < minTAIOffset {
			return clock.Sample{}, fmt.Errorf("hardware clock: the kernel's TAI offset is %s, expected at least %s: "+
				"set leapsectz in chrony, or run phc2sys with a traceable grandmaster", offset, minTAIOffset)
		}
	}
	before := s.counter.Read()
	value, err := device.Read()
	after := s.counter.Read()
	if err != nil {
		return clock.Sample{}, fmt.Errorf("hardware clock: %w", err)
	}
	return newKernelSample(&timex, evidence.Time(value-offset), s.clockError, before, after), nil
}

package timesource

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

const (
	// unsynchronizedMaxError is the kernel's maxerror when no daemon maintains it.
	unsynchronizedMaxError = 16 * time.Second
	// timexResolution covers the truncation of the kernel's time and maxerror to microseconds.
	timexResolution = 2 * time.Microsecond
)

// systemSource is the host clock. It ignores STA_UNSYNC, which chrony leaves set
// while it is synchronized unless rtcsync is configured.
type systemSource struct {
	counter counter.Counter
	// clockError is added to maxerror, because some daemons write 0 there.
	clockError      time.Duration
	readKernelClock func() (unix.Timex, error)
}

// readKernelClock calls adjtimex with no mode bits, which changes nothing.
func readKernelClock() (timex unix.Timex, err error) {
	_, err = unix.Adjtimex(&timex)
	return timex, err
}

// readSynchronizedClock returns the result of readKernelClock, or an error if no daemon maintains it.
func readSynchronizedClock(readKernelClock func() (unix.Timex, error)) (unix.Timex, error) {
	timex, err := readKernelClock()
	if err != nil {
		return timex, fmt.Errorf("system clock: adjtimex: %w", err)
	}
	if maxError := getMaxError(&timex); maxError < 0 || maxError >= unsynchronizedMaxError {
		return timex, fmt.Errorf("system clock is not synchronized: maxerror is %s, expected less than %s; "+
			"start chrony or a PTP daemon",
			maxError, unsynchronizedMaxError)
	}
	return timex, nil
}

func getMaxError(timex *unix.Timex) time.Duration {
	return time.Duration(timex.Maxerror) * time.Microsecond
}

// newKernelSample returns now ± errorBound between the counter values before and after, with the leap second that timex announces.
func newKernelSample(timex *unix.Timex, now evidence.Time, errorBound, before, after time.Duration) clock.Sample {
	return clock.Sample{
		Estimate:      clock.NewEstimate(evidence.Interval{Earliest: now.Add(-errorBound), Latest: now.Add(errorBound)}, before, after),
		AnnouncesLeap: timex.Status&(unix.STA_INS|unix.STA_DEL) != 0,
		IsLeapDeleted: timex.Status&unix.STA_DEL != 0,
	}
}

func (s *systemSource) ReadSample(context.Context) (clock.Sample, error) {
	before := s.counter.Read()
	timex, err := readSynchronizedClock(s.readKernelClock)
	after := s.counter.Read()
	if err != nil {
		return clock.Sample{}, err
	}
	fractionUnit := time.Microsecond
	if timex.Status&unix.STA_NANO != 0 {
		fractionUnit = time.Nanosecond
	}
	now := evidence.Time(time.Duration(timex.Time.Sec)*time.Second + time.Duration(timex.Time.Usec)*fractionUnit)
	return newKernelSample(&timex, now, getMaxError(&timex)+s.clockError+timexResolution, before, after), nil
}

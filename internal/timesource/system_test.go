package timesource

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// T9: chrony leaves STA_UNSYNC set while it is synchronized, and another daemon writes maxerror = 0.
func TestSystemSourceErrorBound(t *testing.T) {
	const clockError = 5 * time.Millisecond
	now := time.Unix(1_900_000_000, 123_456_000)
	for name, test := range map[string]struct {
		timex          unix.Timex
		expectedRadius time.Duration
	}{
		"STA_UNSYNC": {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 700, Time: unix.Timeval{Usec: 123_456}},
			clockError + 700*time.Microsecond},
		"maxerror = 0": {unix.Timex{Status: unix.STA_NANO | unix.STA_INS, Time: unix.Timeval{Usec: 123_456_000}}, clockError},
		"no daemon":    {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 16_000_000}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			test.timex.Time.Sec = now.Unix()
			source := &systemSource{
				counter: hostCounter, clockError: clockError,
				readKernelClock: func() (unix.Timex, error) { return test.timex, nil },
			}
			sample, err := source.ReadSample(t.Context())
			if (err != nil) != (test.expectedRadius == 0) {
				t.Fatalf("error is %v, expected one only without a daemon", err)
			}
			if err != nil {
				return
			}
			radius := test.expectedRadius + timexResolution
			if !sample.Earliest.ToTime().Equal(now.Add(-radius)) || !sample.Latest.ToTime().Equal(now.Add(radius)) {
				t.Errorf("sample is %s to %s, expected %s plus or minus %s", sample.Earliest, sample.Latest, now.UTC(), radius)
			}
			if expected := test.timex.Status&unix.STA_INS != 0; sample.AnnouncesLeap != expected {
				t.Errorf("AnnouncesLeap is %t, expected %t", sample.AnnouncesLeap, expected)
			}
		})
	}
}

func TestSystemSourceReadsHostClock(t *testing.T) {
	source := &systemSource{counter: hostCounter, clockError: time.Second, readKernelClock: func() (unix.Timex, error) {
		timex, err := readKernelClock()
		timex.Maxerror = 0 // The test's host may have no time daemon.
		return timex, err
	}}
	sample, err := source.ReadSample(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	checkSample(t, sample, hostCounter.Read(), time.Now())
}

package timesource

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// fakeDevice is a hardware clock with a constant value.
type fakeDevice struct {
	value    time.Duration
	err      error
	isClosed bool
}

func (d *fakeDevice) Read() (time.Duration, error) { return d.value, d.err }

func (d *fakeDevice) Close() error {
	d.isClosed = true
	return nil
}

func TestPHCSourceGivesUTC(t *testing.T) {
	const clockError, deviceTime = 50 * time.Microsecond, 1_900_000_037 * time.Second
	for name, test := range map[string]struct {
		timescale     string
		timex         unix.Timex
		deviceError   error
		expectedTime  time.Duration
		expectedError string
	}{
		"TAI":                {timescale: "tai", timex: unix.Timex{Tai: 37, Maxerror: 9000}, expectedTime: deviceTime - 37*time.Second},
		"UTC":                {timescale: "utc", timex: unix.Timex{Tai: 37, Status: unix.STA_INS}, expectedTime: deviceTime},
		"unknown TAI offset": {timescale: "tai", timex: unix.Timex{Tai: 1}, expectedError: "TAI offset is 1s"},
		"no daemon":          {timescale: "utc", timex: unix.Timex{Maxerror: 16_000_000}, expectedError: "leap seconds are unknown"},
		"removed device":     {timescale: "utc", deviceError: unix.ENODEV, expectedError: "no such device"},
	} {
		t.Run(name, func(t *testing.T) {
			opened, err := Open(Settings{Address: "phc://ptp3", PHCTimescale: test.timescale, PHCError: clockError}, hostCounter)
			if err != nil {
				t.Fatal(err)
			}
			source, device := opened.(*phcSource), &fakeDevice{value: deviceTime, err: test.deviceError}
			source.readKernelClock = func() (unix.Timex, error) { return test.timex, nil }
			source.openDevice = func(string) (phcDevice, error) { return device, nil }
			before := hostCounter.Read()
			sample, err := source.ReadSample(t.Context())
			if source.path != "/dev/ptp3" || !device.isClosed {
				t.Errorf("path is %s and isClosed is %t, expected /dev/ptp3 and true", source.path, device.isClosed)
			}
			if (err != nil) != (test.expectedError != "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("error is %v, expected %q", err, test.expectedError)
			} else if err != nil {
				return
			}
			if time.Duration(sample.Earliest) != test.expectedTime-clockError || sample.GetClaimedWidth() != 2*clockError ||
				sample.LatestAt < before || sample.EarliestAt < sample.LatestAt || sample.EarliestAt > hostCounter.Read() {
				t.Errorf("sample is %+v, expected %d plus or minus %s during the call", sample, test.expectedTime, clockError)
			}
			if expected := test.timex.Status&unix.STA_INS != 0; sample.AnnouncesLeap != expected {
				t.Errorf("AnnouncesLeap is %t, expected %t", sample.AnnouncesLeap, expected)
			}
		})
	}
}

func TestPHCSourceRefusesInvalidSettings(t *testing.T) {
	for expected, settings := range map[string]Settings{
		`"phc://DEVICE"`:       {Address: "phc://", PHCTimescale: "tai", PHCError: time.Millisecond},
		`phc_timescale is ""`:  {Address: "phc:///dev/ptp0", PHCError: time.Millisecond},
		"phc_error is not set": {Address: "phc:///dev/ptp0", PHCTimescale: "tai"},
		"nts_ca_file is set":   {Address: "phc:///dev/ptp0", PHCTimescale: "tai", PHCError: time.Millisecond, CAFile: "ca.pem"},
	} {
		if err := settings.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %+v is %v, expected %s", settings, err, expected)
		}
	}
}

func TestPHCSourceRefusesOtherFiles(t *testing.T) {
	path := t.TempDir() + "/ptp0"
	source, err := Open(Settings{Address: "phc://" + path, PHCTimescale: "utc", PHCError: time.Millisecond}, hostCounter)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := source.ReadSample(t.Context()); err == nil || !strings.Contains(err.Error(), "expected a readable PTP clock") {
		t.Errorf("error for a regular file is %v, expected one that asks for a PTP clock", err)
	}
}

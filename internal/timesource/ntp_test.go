package timesource

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
)

var hostCounter = counter.NewRaw()

// openTestSource returns the source for a loopback server that answers with getReading.
func openTestSource(t *testing.T, getReading func() (ntpserver.Reading, bool)) Source {
	t.Helper()
	server, err := ntpserver.Listen("127.0.0.1:0", func(netip.AddrPort) (ntpserver.Reading, bool) { return getReading() })
	if err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	group.Go(func() { _ = server.Run(t.Context()) })
	t.Cleanup(group.Wait)
	source, err := Open(server.GetURL(), 0, hostCounter)
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func checkSample(t *testing.T, sample clock.Sample, counterValue time.Duration, expected time.Time) {
	t.Helper()
	interval, instant := sample.Project(counterValue, 0), evidence.Time(expected.UnixNano())
	if instant < interval.Earliest || instant > interval.Latest {
		t.Fatalf("sample is %v, expected it to contain %s", interval, instant)
	}
}

// T7: true time crosses the end of NTP era 0, and starts in years that are far from the host clock's.
func TestNTPEraDoesNotComeFromHostClock(t *testing.T) {
	for _, start := range []time.Time{
		time.Date(2036, 2, 7, 6, 28, 15, 980e6, time.UTC), time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC),
		time.Date(1971, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2105, 1, 1, 0, 0, 0, 0, time.UTC),
	} {
		origin := hostCounter.Read()
		source := openTestSource(t, func() (ntpserver.Reading, bool) {
			return ntpserver.Reading{Time: start.Add(hostCounter.Read() - origin)}, true
		})
		for elapsed := time.Duration(0); elapsed < 40*time.Millisecond; elapsed = hostCounter.Read() - origin {
			sample, err := source.ReadSample(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			checkSample(t, sample, origin+elapsed, start.Add(elapsed))
		}
	}
}

func TestNTPSampleCoversErrorBoundAndAsymmetricDelay(t *testing.T) {
	start, errorBound := time.Date(2031, 6, 30, 0, 0, 0, 0, time.UTC), 3*time.Millisecond
	for _, sourceError := range []time.Duration{-errorBound, errorBound} {
		source := openTestSource(t, func() (ntpserver.Reading, bool) {
			now := start.Add(hostCounter.Read() + sourceError)
			return ntpserver.Reading{
				Time: now, ErrorBound: errorBound, ReplyDelay: 20 * time.Millisecond, Leap: ntpserver.LeapInsertSecond,
			}, true
		})
		sample, err := source.ReadSample(t.Context())
		if err != nil || !sample.AnnouncesLeap {
			t.Fatalf("sample is %+v with error %v, expected a leap announcement", sample, err)
		}
		checkSample(t, sample, 0, start)
	}
}

// T8: a kiss-of-death reply gives no sample and asks for backoff.
func TestUnusableNTPReplyGivesNoSample(t *testing.T) {
	for _, test := range []struct {
		reading      ntpserver.Reading
		isBackoff    bool
		expectedText string
	}{
		{ntpserver.Reading{KissCode: "RATE"}, true, `"RATE"`},
		{ntpserver.Reading{KissCode: "DENY"}, true, `"DENY"`},
		{ntpserver.Reading{Leap: ntpserver.LeapUnsynchronized}, false, "not synchronized"},
	} {
		test.reading.Time = time.Now()
		_, err := openTestSource(t, func() (ntpserver.Reading, bool) { return test.reading, true }).ReadSample(t.Context())
		if err == nil || errors.Is(err, ErrBackoff) != test.isBackoff || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error is %v, expected one with %s and ErrBackoff: %t", err, test.expectedText, test.isBackoff)
		}
	}
}

func TestSilentNTPServerTimesOut(t *testing.T) {
	source := openTestSource(t, func() (ntpserver.Reading, bool) { return ntpserver.Reading{}, false })
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := source.ReadSample(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
	}
}

func TestOpenChecksAddress(t *testing.T) {
	for _, expected := range []string{"127.0.0.1:1123", "[::1]:123"} {
		address := "ntp://" + expected
		if source, err := Open(address, 0, hostCounter); err != nil || source.(*ntpSource).address != expected {
			t.Errorf("Open(%q) is %v with error %v, expected the address %s", address, source, err, expected)
		}
	}
	for _, address := range []string{
		"", "127.0.0.1:123", "udp://127.0.0.1:123", "ntp://", "ntp://127.0.0.1:123/path", "ntp://127.0.0.1:port",
		"system",
	} {
		if _, err := Open(address, 0, hostCounter); err == nil || !strings.Contains(err.Error(), "time_source") {
			t.Errorf("Open(%q) has the error %v, expected one that names time_source", address, err)
		}
	}
}

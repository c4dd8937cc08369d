package timesource

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/beevik/ntp"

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
	source, err := Open(Settings{Address: server.GetURL()}, hostCounter)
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

// The clock advances in steps of its precision, and the root dispersion is 0.
func TestNTPSampleCoversServerPrecision(t *testing.T) {
	const precision = time.Second >> 6
	start := time.Date(2031, 6, 30, 0, 0, 0, 0, time.UTC)
	source := openTestSource(t, func() (ntpserver.Reading, bool) {
		return ntpserver.Reading{Time: start.Add(hostCounter.Read().Truncate(precision)), Precision: precision}, true
	})
	for range 20 {
		sample, err := source.ReadSample(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		checkSample(t, sample, 0, start)
		time.Sleep(time.Millisecond)
	}
}

// T8: a kiss-of-death reply gives no sample. Only three codes have a meaning for polling.
func TestUnusableNTPReplyGivesNoSample(t *testing.T) {
	for _, test := range []struct {
		reading      ntpserver.Reading
		expected     error
		expectedText string
	}{
		{ntpserver.Reading{KissCode: "RATE"}, ErrRateLimited, `"RATE"`},
		{ntpserver.Reading{KissCode: "DENY"}, ErrDenied, `"DENY"`},
		{ntpserver.Reading{KissCode: "RSTR"}, ErrDenied, `"RSTR"`},
		// The replies of an unsynchronized ntpsec and chrony.
		{ntpserver.Reading{KissCode: "INIT"}, errUnsynchronized, `"INIT"`},
		{ntpserver.Reading{KissCode: "\x00\x00\x00\x00"}, errUnsynchronized, "stratum is 0"},
		{ntpserver.Reading{Leap: ntpserver.LeapUnsynchronized}, errUnsynchronized, "leap indicator is 3"},
		{ntpserver.Reading{Precision: math.MaxInt64}, errUnsynchronized, "precision is 2^34 s"},
	} {
		test.reading.Time = time.Now()
		_, err := openTestSource(t, func() (ntpserver.Reading, bool) { return test.reading, true }).ReadSample(t.Context())
		if !errors.Is(err, test.expected) || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error is %v, expected %q with %s", err, test.expected, test.expectedText)
		}
	}
}

func TestKissCodeNeedsOnlyTheOriginTimestamp(t *testing.T) {
	// At the start of NTP era 1, the receive and transmit timestamps are 0.
	source := openTestSource(t, func() (ntpserver.Reading, bool) {
		return ntpserver.Reading{KissCode: "DENY", Time: time.Date(2036, 2, 7, 6, 28, 16, 0, time.UTC)}, true
	})
	if _, err := source.ReadSample(t.Context()); !errors.Is(err, ErrDenied) {
		t.Errorf("error is %v, expected %v", err, ErrDenied)
	}
	reply := make([]byte, headerSize)
	copy(reply[referenceIDOffset:], "DENY")
	if err := (&replyCheck{transmitTimestamp: [8]byte{1}}).ProcessResponse(reply); !errors.Is(err, ntp.ErrServerResponseMismatch) {
		t.Errorf("error for another request's reply is %v, expected %v", err, ntp.ErrServerResponseMismatch)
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
		if source, err := Open(Settings{Address: address}, hostCounter); err != nil || source.(*ntpSource).address != expected {
			t.Errorf("Open(%q) is %v with error %v, expected the address %s", address, source, err, expected)
		}
	}
	for _, address := range []string{
		"", "127.0.0.1:123", "udp://127.0.0.1:123", "ntp://", "ntp://127.0.0.1:123/path", "ntp://127.0.0.1:port",
		"system",
	} {
		if _, err := Open(Settings{Address: address}, hostCounter); err == nil || !strings.Contains(err.Error(), "time_source") {
			t.Errorf("Open(%q) has the error %v, expected one that names time_source", address, err)
		}
	}
}

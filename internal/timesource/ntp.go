package timesource

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/beevik/ntp"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

const (
	// unsynchronizedStratum is the lowest stratum that means "not synchronized".
	unsynchronizedStratum = 16
	// conversionError covers rounding NTP's binary fractions to nanoseconds.
	conversionError = 3 * time.Nanosecond
)

// ntpSource is an NTPv4 server. The host's wall clock has no part in a sample: the exchange
// is timed on the counter, and timestamps are read in the fixed window 1970 to 2106.
type ntpSource struct {
	counter counter.Counter
	address string
}

func (s *ntpSource) ReadSample(ctx context.Context) (clock.Sample, error) {
	response, err := s.queryServer(ctx)
	if err == nil {
		err = validateResponse(response)
	}
	if err != nil {
		return clock.Sample{}, fmt.Errorf("ntp://%s: %w", s.address, err)
	}
	// The request left before the server received it, and the response arrived after
	// the server sent it. This holds however asymmetric the two delays are.
	errorBound, timestamps := response.RootDelay/2+response.RootDispersion+conversionError, response.Timestamps
	return clock.Sample{
		Estimate: clock.Estimate{
			Earliest:   evidence.Time(timestamps.ServerXmit.UnixNano()).Add(-errorBound),
			EarliestAt: time.Duration(timestamps.ClientRecv.UnixNano()),
			Latest:     evidence.Time(timestamps.ServerRecv.UnixNano()).Add(errorBound),
			LatestAt:   time.Duration(timestamps.ClientXmit.UnixNano()),
		},
		AnnouncesLeap: response.Leap != ntp.LeapNoWarning,
	}, nil
}

func (s *ntpSource) queryServer(ctx context.Context) (*ntp.Response, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "udp", s.address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	response, err := ntp.QueryWithOptions(s.address, ntp.QueryOptions{
		Dialer:        func(_, _ string) (net.Conn, error) { return connection, nil },
		GetSystemTime: func() time.Time { return time.Unix(0, int64(s.counter.Read())) },
	})
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("no response: %w", ctx.Err())
	}
	return response, err
}

func validateResponse(response *ntp.Response) error {
	switch {
	case response.IsKissOfDeath():
		return fmt.Errorf("%w: kiss-of-death code %q; raise time_poll_interval or allow this host at the server",
			ErrBackoff, response.KissCode)
	case response.Leap == ntp.LeapNotInSync || response.Stratum >= unsynchronizedStratum:
		return fmt.Errorf("server is not synchronized: leap indicator is %d and stratum is %d", response.Leap, response.Stratum)
	}
	return nil
}

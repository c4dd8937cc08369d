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

// conversionError covers rounding NTP's binary fractions to nanoseconds.
const conversionError = 4 * time.Nanosecond

// ntpSource is an NTPv4 server. The host's wall clock has no part in a sample: the exchange
// is timed on the counter, and timestamps are read in the fixed window 1970 to 2106.
type ntpSource struct {
	counter counter.Counter
	address string
	dialer  serverDialer
}

// maxAddressAge is the default time_poll_interval.
const maxAddressAge = 250 * time.Millisecond

// serverDialer reuses a resolved address for maxAddressAge, so that the queries between the polls cause no DNS lookups.
type serverDialer struct {
	address    string
	resolved   *net.UDPAddr
	resolvedAt time.Duration
}

// dialServer returns a new socket, which a late reply to an earlier query does not reach. now is a counter value.
func (d *serverDialer) dialServer(ctx context.Context, address string, now time.Duration) (net.Conn, error) {
	if address == d.address && now-d.resolvedAt < maxAddressAge {
		return net.DialUDP("udp", nil, d.resolved)
	}
	connection, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err == nil {
		*d = serverDialer{address: address, resolved: connection.RemoteAddr().(*net.UDPAddr), resolvedAt: now}
	}
	return connection, err
}

func (s *ntpSource) ReadSample(ctx context.Context) (clock.Sample, error) {
	sample, err := readNTPSample(ctx, &s.dialer, s.address, s.counter, ntp.QueryWithOptions)
	if err != nil {
		return clock.Sample{}, fmt.Errorf("ntp://%s: %w", s.address, err)
	}
	return sample, nil
}

// queryFunc has the signature of ntp.QueryWithOptions.
type queryFunc func(address string, options ntp.QueryOptions) (*ntp.Response, error)

func readNTPSample(
	ctx context.Context, dialer *serverDialer, address string, localCounter counter.Counter, queryServer queryFunc,
) (clock.Sample, error) {
	connection, err := dialer.dialServer(ctx, address, localCounter.Read())
	if err != nil {
		return clock.Sample{}, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	response, err := queryServer(address, ntp.QueryOptions{
		Dialer:        func(_, _ string) (net.Conn, error) { return connection, nil },
		Extensions:    []ntp.Extension{new(replyCheck)},
		GetSystemTime: func() time.Time { return time.Unix(0, int64(localCounter.Read())) },
	})
	if err != nil && ctx.Err() != nil {
		return clock.Sample{}, fmt.Errorf("no response: %w", ctx.Err())
	} else if err != nil {
		return clock.Sample{}, err
	}
	// The request left before the server received it, and the response arrived after
	// the server sent it. This holds however asymmetric the two delays are.
	errorBound := response.RootDelay/2 + response.RootDispersion + response.Precision + conversionError
	timestamps := response.Timestamps
	return clock.Sample{
		Estimate: clock.Estimate{
			Earliest:   evidence.Time(timestamps.ServerXmit.UnixNano()).Add(-errorBound),
			EarliestAt: time.Duration(timestamps.ClientRecv.UnixNano()),
			Latest:     evidence.Time(timestamps.ServerRecv.UnixNano()).Add(errorBound),
			LatestAt:   time.Duration(timestamps.ClientXmit.UnixNano()),
		},
		AnnouncesLeap: response.Leap != ntp.LeapNoWarning,
		IsLeapDeleted: response.Leap == ntp.LeapDelSecond,
	}, nil
}

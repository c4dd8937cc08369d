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
	socket  querySocket
}

func (s *ntpSource) ReadSample(ctx context.Context) (clock.Sample, error) {
	sample, err := readNTPSample(ctx, &s.socket, s.address, s.counter, ntp.QueryWithOptions)
	if err != nil {
		return clock.Sample{}, fmt.Errorf("ntp://%s: %w", s.address, err)
	}
	return sample, nil
}

// queryFunc has the signature of ntp.QueryWithOptions.
type queryFunc func(address string, options ntp.QueryOptions) (*ntp.Response, error)

// readNTPSample repeats a query that one address of the server has refused at the next.
func readNTPSample(
	ctx context.Context, socket *querySocket, address string, localCounter counter.Counter, queryServer queryFunc,
) (clock.Sample, error) {
	for {
		failedCount := len(socket.failedAddresses)
		sample, err := queryAddress(ctx, socket, address, localCounter, queryServer)
		if len(socket.failedAddresses) <= failedCount || ctx.Err() != nil {
			return sample, err
		}
	}
}

func queryAddress(
	ctx context.Context, socket *querySocket, address string, localCounter counter.Counter, queryServer queryFunc,
) (clock.Sample, error) {
	if err := socket.connectToServer(ctx, address, localCounter.Read()); err != nil {
		return clock.Sample{}, err
	}
	connection := socket.Conn
	cancelClose := context.AfterFunc(ctx, func() { _ = connection.Close() })
	response, err := queryServer(address, ntp.QueryOptions{
		Dialer:        func(_, _ string) (net.Conn, error) { return socket, nil },
		Extensions:    []ntp.Extension{new(replyCheck)},
		GetSystemTime: func() time.Time { return time.Unix(0, int64(localCounter.Read())) },
	})
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("no response: %w", ctx.Err())
	}
	socket.recordResult(err)
	if isOpen := cancelClose(); err != nil || !isOpen {
		socket.closeConnection()
	}
	if err != nil {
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

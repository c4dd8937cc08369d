// Package refclock serves one member's simulated reference clock over NTP.
package refclock

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// A correct source has a constant bias and a jitter per reply. maxBias + maxJitter < scenario.MinSourceError.
const (
	maxBias   = 89 * time.Microsecond
	maxJitter = 10 * time.Microsecond
	// leapNotice is how long before a leap second a correct source announces it.
	leapNotice = 24 * time.Hour
)

// Clock is a time source that is correct until it gets a fault.
type Clock struct {
	clock      timeline.Clock
	trueTime   timeline.TrueTime
	errorBound time.Duration
	url        string
	fault      atomic.Pointer[activeFault]

	// Only the server's goroutine uses the remaining fields.
	random     *rand.Rand
	bias       time.Duration
	replyCount int
}

type activeFault struct {
	*scenario.Event
	start time.Duration
}

// Start serves a clock on a loopback port until ctx ends. random decides its error, and errorBound is its claim.
func Start(
	ctx context.Context, clock timeline.Clock, trueTime timeline.TrueTime, errorBound time.Duration, random *rand.Rand,
) (*Clock, error) {
	source := &Clock{clock: clock, trueTime: trueTime, errorBound: max(errorBound, scenario.MinSourceError), random: random}
	source.bias = source.drawError(maxBias)
	source.fault.Store(&activeFault{Event: &scenario.Event{}})
	server, err := ntpserver.Listen("127.0.0.1:0", source.readClock)
	if err != nil {
		return nil, err
	}
	source.url = server.GetURL()
	go func() { _ = server.Run(ctx) }() // after a socket error the source is silent, which the run reports
	return source, nil
}

// GetURL returns the clock's address as a time_source setting.
func (c *Clock) GetURL() string { return c.url }

// SetFault applies the settings of a source event, or repairs the clock if event is nil.
func (c *Clock) SetFault(event *scenario.Event) {
	if event == nil {
		event = &scenario.Event{}
	}
	if event != c.fault.Load().Event {
		c.fault.Store(&activeFault{Event: event, start: c.clock.GetNow().Start})
	}
}

func (c *Clock) drawError(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(2*limit+1))) - limit
}

func (c *Clock) readClock(netip.AddrPort) (reading ntpserver.Reading, shouldReply bool) {
	fault, now := c.fault.Load(), c.clock.GetNow()
	uncertainty := (now.GetLength() + 1) / 2
	instant := now.Start + uncertainty + fault.RequestDelay.Duration
	lie := fault.Offset.Duration + time.Duration(float64(instant-fault.start)*fault.DriftPPM/1e6)
	if c.replyCount++; fault.TwoFaced && c.replyCount%2 == 0 {
		lie = -lie
	}
	instant += c.bias + c.drawError(maxJitter)
	reading = ntpserver.Reading{
		Time:       c.trueTime.Origin.Add(instant + lie).ToTime(),
		ErrorBound: c.errorBound + uncertainty,
		KissCode:   fault.KissCode,
		ReplyDelay: fault.RequestDelay.Duration + fault.ReplyDelay.Duration,
	}
	if fault.ClaimedError.Duration > 0 {
		reading.ErrorBound = fault.ClaimedError.Duration
	}
	if leapInstant := c.trueTime.GetLeapInstant(); !fault.MissLeap {
		if instant >= leapInstant {
			reading.Time = reading.Time.Add(-time.Second)
		}
		if instant >= leapInstant-leapNotice && instant-time.Second < leapInstant {
			reading.Leap = ntpserver.LeapInsertSecond
		}
	}
	if fault.AnnounceLeap {
		reading.Leap = ntpserver.LeapInsertSecond
	}
	return reading, !fault.Silent
}

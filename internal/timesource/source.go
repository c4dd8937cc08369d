// Package timesource reads a member's own time source as an interval tied to the local counter.
package timesource

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// ErrBackoff reports a source that asks to be polled less often.
var ErrBackoff = errors.New("the source asks for slower polling")

// Source is a reference clock.
type Source interface {
	// ReadSample queries the source once, and returns by the deadline of ctx.
	ReadSample(ctx context.Context) (clock.Sample, error)
}

// Open returns the source at address: "ntp://HOST:PORT" (the port defaults to 123), or "system"
// for the host clock, whose error is at most the kernel's maxerror plus systemClockError. It does no I/O.
func Open(address string, systemClockError time.Duration, localCounter counter.Counter) (Source, error) {
	if address == "system" {
		if systemClockError <= 0 {
			return nil, fmt.Errorf("system_clock_error is %s: with time_source \"system\", "+
				"set it to a positive bound on the host clock's error",
				systemClockError)
		}
		return &systemSource{counter: localCounter, clockError: systemClockError, readKernelClock: readKernelClock}, nil
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" || address != "ntp://"+parsed.Host {
		return nil, fmt.Errorf("time_source is %q, expected ntp://HOST:PORT or system", address)
	}
	hostPort := parsed.Host
	if parsed.Port() == "" {
		hostPort = net.JoinHostPort(parsed.Hostname(), "123")
	}
	return &ntpSource{counter: localCounter, address: hostPort}, nil
}

// Package timesource reads a member's own time source as an interval tied to the local counter.
package timesource

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// The kiss-of-death replies that oblige a client to act (RFC 5905, section 7.4).
var (
	ErrRateLimited = errors.New("the server limits the rate of requests")
	ErrDenied      = errors.New("the server denies access")
)

// Source is a reference clock.
type Source interface {
	// ReadSample queries the source once, and returns by the deadline of ctx.
	ReadSample(ctx context.Context) (clock.Sample, error)
}

// ValidateSettings checks the settings time_source, which is address, and system_clock_error.
func ValidateSettings(address string, systemClockError time.Duration) error {
	hostPort, isNTP := strings.CutPrefix(address, "ntp://")
	switch {
	case address == "system" && systemClockError <= 0:
		return errors.New(`time_source is "system" and system_clock_error is not set, or is not positive: ` +
			`set it to a bound on the host clock's error, such as "1ms", because some daemons report a maxerror of 0`)
	case address != "system" && (!isNTP || evidence.ValidateAddress(hostPort) != nil):
		return fmt.Errorf(`time_source is %q, expected "ntp://HOST:PORT" (the usual port is 123) or "system"`, address)
	}
	return nil
}

// Open returns the source at address: "ntp://HOST:PORT", or "system" for the host clock, whose
// error is at most the kernel's maxerror plus systemClockError. It does no I/O.
func Open(address string, systemClockError time.Duration, localCounter counter.Counter) (Source, error) {
	if err := ValidateSettings(address, systemClockError); err != nil {
		return nil, err
	}
	if err := counter.CheckResolution(); err != nil {
		return nil, err
	}
	if hostPort, isNTP := strings.CutPrefix(address, "ntp://"); isNTP {
		return &ntpSource{counter: localCounter, address: hostPort}, nil
	}
	return &systemSource{counter: localCounter, clockError: systemClockError, readKernelClock: readKernelClock}, nil
}

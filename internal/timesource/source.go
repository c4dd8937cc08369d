// Package timesource reads a member's own time source as an interval tied to the local counter.
package timesource

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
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
	// ReadSample queries the source once, and returns by the deadline of ctx. Calls must not overlap.
	ReadSample(ctx context.Context) (clock.Sample, error)
}

// defaultNTSPort is that of the key exchange (RFC 8915).
const defaultNTSPort = ":4460"

// Settings select a source.
type Settings struct {
	// Address is time_source: "nts://HOST[:PORT]", "ntp://HOST:PORT", "phc://DEVICE", or "system" for the host clock.
	Address string
	// SystemClockError is added to the kernel's maxerror.
	SystemClockError time.Duration
	// CAFile is nts_ca_file, or empty for the host's roots.
	CAFile string
	// PHCTimescale is phc_timescale, and PHCError is phc_error.
	PHCTimescale string
	PHCError     time.Duration
}

// Validate checks the settings.
func (s Settings) Validate() error {
	_, err := s.newSource(nil)
	if err == nil {
		_, err = readRoots(s.CAFile)
	}
	return err
}

// IsOnHost reports whether the source is the host's clock or a server on its loopback interface.
func (s Settings) IsOnHost() bool {
	address, err := url.Parse(s.Address)
	return s.Address == "system" ||
		err == nil && (strings.EqualFold(address.Hostname(), "localhost") || net.ParseIP(address.Hostname()).IsLoopback())
}

// Open returns the source that settings select. It does no I/O.
func Open(settings Settings, localCounter counter.Counter) (Source, error) {
	if err := counter.CheckResolution(); err != nil {
		return nil, err
	}
	return settings.newSource(localCounter)
}

func (s Settings) newSource(localCounter counter.Counter) (Source, error) {
	scheme, hostPort, _ := strings.Cut(s.Address, "://")
	if scheme == "nts" && evidence.ValidateAddress(hostPort+defaultNTSPort) == nil {
		hostPort += defaultNTSPort
	}
	switch isValid := evidence.ValidateAddress(hostPort) == nil; {
	case scheme == "nts" && isValid:
		return &ntsSource{counter: localCounter, address: hostPort, caFile: s.CAFile}, nil
	case s.Address != "system" && (scheme != "ntp" || !isValid) && (scheme != "phc" || hostPort == ""):
		return nil, fmt.Errorf(`time_source is %q, expected "ntp://HOST:PORT" (the usual port is 123), "nts://HOST[:PORT]", `+
			`"phc://DEVICE" or "system"`, s.Address)
	case s.CAFile != "":
		return nil, fmt.Errorf(`nts_ca_file is set, but time_source is %q, which is not authenticated: use "nts://HOST"`, s.Address)
	case scheme == "ntp":
		return &ntpSource{counter: localCounter, address: hostPort}, nil
	case scheme == "phc":
		return s.newPHCSource(hostPort, localCounter)
	case s.SystemClockError <= 0:
		return nil, errors.New(`time_source is "system" and system_clock_error is not set, or is not positive: ` +
			`set it to a bound on the host clock's error, such as "1ms", because some daemons report a maxerror of 0`)
	}
	return &systemSource{counter: localCounter, clockError: s.SystemClockError, readKernelClock: readKernelClock}, nil
}

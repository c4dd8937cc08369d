package timesource

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/beevik/ntp"
)

// The layout of an NTP header (RFC 5905, figure 8). Byte 0 starts with the two bits of the leap indicator.
const (
	stratumOffset, precisionOffset, referenceIDOffset = 1, 3, 12
	originOffset, transmitOffset, headerSize          = 24, 40, 48
)

const (
	// unsynchronizedStratum is the lowest stratum that means "not synchronized". Stratum 0 means that too.
	unsynchronizedStratum = 16
	// maxPrecisionExponent corresponds to MAXDISP, 16 s, above which a clock counts as not synchronized.
	maxPrecisionExponent = 4
)

var errUnsynchronized = errors.New("the server is not synchronized")

// replyCheck rejects the replies that carry no time. It is an ntp.Extension, because package ntp
// fails on a kiss-of-death with invalid timestamps, which RFC 5905 allows, and overflows on a large precision.
type replyCheck struct {
	// transmitTimestamp is the random value of the request, which the reply must repeat as its origin.
	transmitTimestamp [8]byte
}

func (c *replyCheck) ProcessQuery(request *bytes.Buffer) error {
	copy(c.transmitTimestamp[:], request.Bytes()[transmitOffset:])
	return nil
}

func (c *replyCheck) ProcessResponse(reply []byte) error {
	if len(reply) < headerSize || !bytes.HasPrefix(reply[originOffset:], c.transmitTimestamp[:]) {
		return ntp.ErrServerResponseMismatch
	}
	leap, stratum, precisionExponent := ntp.LeapIndicator(reply[0]>>6), reply[stratumOffset], int8(reply[precisionOffset])
	code := string(bytes.TrimRight(reply[referenceIDOffset:][:4], "\x00"))
	switch {
	case stratum == 0 && code == "RATE":
		return fmt.Errorf("%w: kiss-of-death code %q; if this persists, raise time_poll_interval or exempt this host at the server",
			ErrRateLimited, code)
	case stratum == 0 && (code == "DENY" || code == "RSTR"):
		return fmt.Errorf("%w: kiss-of-death code %q; allow this host at the server", ErrDenied, code)
	case stratum == 0 && code != "":
		return fmt.Errorf("%w: kiss code is %q", errUnsynchronized, code)
	case leap == ntp.LeapNotInSync || stratum == 0 || stratum >= unsynchronizedStratum:
		return fmt.Errorf("%w: leap indicator is %d and stratum is %d", errUnsynchronized, leap, stratum)
	case precisionExponent > maxPrecisionExponent:
		return fmt.Errorf("%w: precision is 2^%d s, expected at most 2^%d s", errUnsynchronized, precisionExponent, maxPrecisionExponent)
	}
	return nil
}

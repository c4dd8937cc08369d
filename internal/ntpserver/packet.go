package ntpserver

import (
	"encoding/binary"
	"math"
	"time"
)

// packet is an NTP header. Extension fields are ignored. All integers are big-endian:
//
//	0 leap (2 bits), version (3), mode (3) | 1 stratum | 2 poll | 3 precision
//	4 root delay | 8 root dispersion (16.16 s each) | 12 reference id or kiss code
//	16 reference | 24 origin | 32 receive | 40 transmit (32.32 s since 1900 each)
type packet [48]byte

const (
	modeClient  = 3
	modeServer  = 4
	modeMask    = 0b00_000_111
	versionMask = 0b00_111_000

	// minPrecisionExponent is the resolution of the timestamps: 2^-30 s, about 1 ns.
	minPrecisionExponent = -30
	// unixEpochSeconds is 1970-01-01 in seconds since 1900-01-01.
	unixEpochSeconds = 2_208_988_800
)

func (p *packet) getMode() byte { return p[0] & modeMask }

func encodeReply(request *packet, reading Reading) (reply packet) {
	stratum, referenceID := byte(1), "LOCL"
	if reading.KissCode != "" {
		stratum, referenceID, reading.Leap = 0, reading.KissCode, LeapUnsynchronized
	}
	reply[0] = byte(reading.Leap)<<6 | request[0]&versionMask | modeServer
	precisionExponent := int8(max(math.Ceil(math.Log2(reading.Precision.Seconds())), minPrecisionExponent))
	reply[1], reply[2], reply[3] = stratum, request[2], byte(precisionExponent)
	dispersion := math.Ceil(reading.ErrorBound.Seconds() * (1 << 16))
	binary.BigEndian.PutUint32(reply[8:], uint32(min(max(dispersion, 0), math.MaxUint32)))
	copy(reply[12:16], referenceID)
	copy(reply[24:32], request[40:48])
	for _, offset := range []int{16, 32, 40} {
		binary.BigEndian.PutUint64(reply[offset:], encodeTimestamp(reading.Time))
	}
	return reply
}

// encodeTimestamp drops the era, so the seconds wrap on 2036-02-07 as they do on any NTP server.
func encodeTimestamp(instant time.Time) uint64 {
	const nanosecondsPerSecond = uint64(time.Second)
	fraction := (uint64(instant.Nanosecond())<<32 + nanosecondsPerSecond - 1) / nanosecondsPerSecond
	return uint64(instant.Unix()+unixEpochSeconds)<<32 | fraction
}

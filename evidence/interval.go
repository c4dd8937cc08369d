package evidence

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Time is nanoseconds since 1970-01-01T00:00:00Z on the UTC scale, with days of
// 86,400 seconds. Its text form is RFC 3339 with nine fractional digits and "Z".
type Time int64

const timeLayout = "2006-01-02T15:04:05.000000000Z"

// Add returns t + duration, or the nearest Time if that overflows: a faulty member can choose any value for some signed times.
func (t Time) Add(duration time.Duration) Time {
	switch sum := t + Time(duration); {
	case duration > 0 && sum < t:
		return math.MaxInt64
	case duration < 0 && sum > t:
		return math.MinInt64
	default:
		return sum
	}
}

// ToTime converts t to a time.Time in UTC.
func (t Time) ToTime() time.Time { return time.Unix(0, int64(t)).UTC() }

// String returns the text form.
func (t Time) String() string {
	text, _ := t.AppendText(make([]byte, 0, len(timeLayout)))
	return string(text)
}

// AppendText appends the text form.
func (t Time) AppendText(buffer []byte) ([]byte, error) {
	// Only the layout time.RFC3339 has a fast path. The fraction replaces its "Z", and the
	// decimal point replaces the leading 1 that preserves the fraction's leading zeros.
	instant := t.ToTime()
	buffer = instant.AppendFormat(buffer, time.RFC3339)
	pointOffset := len(buffer) - 1
	buffer = strconv.AppendInt(buffer[:pointOffset], int64(1e9+instant.Nanosecond()), 10)
	buffer[pointOffset] = '.'
	return append(buffer, 'Z'), nil
}

// MarshalText returns the text form.
func (t Time) MarshalText() ([]byte, error) { return t.AppendText(nil) }

// UnmarshalText parses the text form and no other spelling.
func (t *Time) UnmarshalText(text []byte) error {
	var parsed time.Time
	err := parsed.UnmarshalText(text)
	canonical, _ := Time(parsed.UnixNano()).AppendText(make([]byte, 0, len(timeLayout)))
	if err != nil || !bytes.Equal(canonical, text) {
		return fmt.Errorf("time %q is not of the form 2027-01-06T14:30:00.001200000Z", text)
	}
	*t = Time(parsed.UnixNano())
	return nil
}

// Interval is the closed range [Earliest, Latest].
type Interval struct {
	Earliest Time `json:"earliest"`
	Latest   Time `json:"latest"`
}

// GetWidth returns Latest - Earliest, or the maximum duration if that overflows.
func (i Interval) GetWidth() time.Duration {
	width := time.Duration(i.Latest - i.Earliest)
	if i.Latest > i.Earliest && width < 0 {
		return math.MaxInt64
	}
	return width
}

// Overlaps reports whether i and other share a point.
func (i Interval) Overlaps(other Interval) bool {
	return i.Earliest <= other.Latest && other.Earliest <= i.Latest
}

// AppendInterval appends: earliest i64 | latest i64.
func AppendInterval(buffer []byte, interval Interval) []byte {
	return codec.AppendUint64(codec.AppendUint64(buffer, uint64(interval.Earliest)), uint64(interval.Latest))
}

// ReadInterval reads the encoding of AppendInterval and rejects an inverted interval.
func ReadInterval(reader *Reader) Interval {
	interval := Interval{Earliest: Time(reader.ReadUint64()), Latest: Time(reader.ReadUint64())}
	if interval.Earliest > interval.Latest {
		reader.Failf("interval is inverted: earliest %s is after latest %s", interval.Earliest, interval.Latest)
	}
	return interval
}

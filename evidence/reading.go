package evidence

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The ranges of the values in a reading. They keep all arithmetic on them from overflowing.
const (
	// MaxReadingTime is the latest time. It is in the year 2116.
	MaxReadingTime Time = 1 << 62
	// MaxCounter bounds the magnitude of a counter value. It is about 36 years.
	MaxCounter time.Duration = 1 << 60
)

// SourceState is what a member reports about its own time source.
type SourceState uint8

// The states of format version 1.
const (
	// SourceValid: the reading has the source's interval.
	SourceValid SourceState = iota
	// SourceSuspect: the reading has the source's interval, which contradicts the member's trusted time or archive.
	SourceSuspect
	// SourceUnavailable: the source failed several polls in a row. The intervals are zero.
	SourceUnavailable
	// SourcePending: there is no recent sample yet after a start or a pause, or a leap second may be in progress. The intervals are zero.
	SourcePending
)

// Anchor ties a source's interval to the counter of the member that read it.
type Anchor struct {
	// CounterID changes whenever the member's counter values stop being comparable with earlier ones.
	CounterID uint64
	Counter   time.Duration
	// Interval is what the source claims for the instant at which the counter had the value Counter.
	Interval Interval
}

// Reading is one member's signed statement about the instant of one round.
type Reading struct {
	Member int
	State  SourceState
	// AnnouncesLeap is true if the source announces a leap second.
	AnnouncesLeap bool
	// HasBadCounter is true if the member found its own counter outside the drift bound.
	HasBadCounter bool
	// Interval is what the source claims for the round's instant.
	Interval  Interval
	Anchor    Anchor
	Signature Signature
}

// HasInterval reports whether the intervals of the reading come from the source.
func (g *Reading) HasInterval() bool { return g.State == SourceValid || g.State == SourceSuspect }

// ComputeOffset returns how far the reading's midpoint is ahead of the midpoint of agreed, and
// the uncertainty of that figure. The two intervals overlap if |offset| <= uncertainty.
func (g *Reading) ComputeOffset(agreed Interval) (offset, uncertainty time.Duration) {
	readingRadius, agreedRadius := (g.Interval.GetWidth()+1)/2, (agreed.GetWidth()+1)/2
	return time.Duration(g.Interval.Earliest.Add(readingRadius) - agreed.Earliest.Add(agreedRadius)), readingRadius + agreedRadius
}

// appendFields appends:
//
//	member u16 | state u8 | announces leap u8 | has bad counter u8 | earliest i64 | latest i64
//	counter id u64 | counter i64 | anchor earliest i64 | anchor latest i64
func (g *Reading) appendFields(buffer []byte) []byte {
	buffer = append(AppendMember(buffer, g.Member), byte(g.State))
	buffer = AppendInterval(codec.AppendBool(codec.AppendBool(buffer, g.AnnouncesLeap), g.HasBadCounter), g.Interval)
	buffer = AppendCounter(codec.AppendUint64(buffer, g.Anchor.CounterID), g.Anchor.Counter)
	return AppendInterval(buffer, g.Anchor.Interval)
}

// AppendReading appends: the fields of appendFields | signature [64].
func AppendReading(buffer []byte, reading Reading) []byte {
	return append(reading.appendFields(buffer), reading.Signature[:]...)
}

// ReadReading reads the encoding of AppendReading. It does not verify the signature.
func (r *Roster) ReadReading(reader *Reader) Reading {
	reading := Reading{
		Member: r.ReadMember(reader), State: SourceState(reader.ReadUint8()),
		AnnouncesLeap: reader.ReadBool(), HasBadCounter: reader.ReadBool(), Interval: readReadingInterval(reader),
		Anchor: Anchor{CounterID: reader.ReadUint64(), Counter: ReadCounter(reader), Interval: readReadingInterval(reader)},
	}
	reader.ReadInto(reading.Signature[:])
	if reading.State > SourcePending {
		reader.Failf("source state is %d, expected 0 to %d", reading.State, SourcePending)
	}
	return reading
}

func readReadingInterval(reader *codec.Reader) Interval {
	interval := ReadInterval(reader)
	if !interval.IsInReadingRange() {
		reader.Failf("reading is %s to %s, expected a range within %s to %s", interval.Earliest, interval.Latest, Time(0), MaxReadingTime)
	}
	return interval
}

// IsInReadingRange reports whether a reading can hold i: 0 <= Earliest <= Latest <= MaxReadingTime.
func (i Interval) IsInReadingRange() bool {
	return 0 <= i.Earliest && i.Earliest <= i.Latest && i.Latest <= MaxReadingTime
}

// AppendCounter appends a counter value as i64 nanoseconds.
func AppendCounter(buffer []byte, counter time.Duration) []byte {
	return codec.AppendUint64(buffer, uint64(counter))
}

// ReadCounter reads the encoding of AppendCounter and rejects a magnitude above MaxCounter.
func ReadCounter(reader *Reader) time.Duration {
	counter := time.Duration(reader.ReadUint64())
	if counter < -MaxCounter || counter > MaxCounter {
		reader.Failf("counter is %d, expected a magnitude of at most %d", counter, MaxCounter)
	}
	return counter
}

// GetReadingCheck returns the signature check of reading in the round with roundID. The signed bytes are:
//
//	prefix with TagReading | round id [32] | the fields of appendFields
func (r *Roster) GetReadingCheck(roundID Digest, reading *Reading) SignatureCheck {
	message := reading.appendFields(AppendDigest(r.AppendPrefix(make([]byte, 0, 128), TagReading), roundID))
	return SignatureCheck{Member: reading.Member, Message: message, Signature: reading.Signature}
}

// IsCounted reports whether reading takes part in the intersection: it is valid and at most MaxReadingWidth wide.
func (r *Roster) IsCounted(reading *Reading) bool {
	return reading.State == SourceValid && reading.Interval.GetWidth() <= r.Limits.MaxReadingWidth
}

// IntersectReadings applies Intersect to the counted readings.
func (r *Roster) IntersectReadings(readings []Reading) (Interval, bool) {
	intervals := make([]Interval, 0, len(readings))
	for index := range readings {
		if r.IsCounted(&readings[index]) {
			intervals = append(intervals, readings[index].Interval)
		}
	}
	return r.Intersect(intervals)
}

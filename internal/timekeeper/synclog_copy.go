package timekeeper

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// maxCopySize bounds the records of a copy, unless it has only one.
const maxCopySize = 256 << 10

// LogCopier extends a synchronization log backward with the rounds of other members' logs. A copy is a series of records.
type LogCopier struct {
	Roster    *evidence.Roster
	Directory string
}

// FindStart returns the Earliest of the log's first round. isFound is false if it has none or is unreadable.
func (c LogCopier) FindStart() (start evidence.Time, isFound bool) {
	segments, _ := listSegments(c.Directory)
	if len(segments) == 0 {
		return 0, false
	}
	return segments[0].start, true
}

// IsAdjacent reports whether a log without gaps can lack rounds between the times earlier and later.
func (c LogCopier) IsAdjacent(earlier, later evidence.Time) bool {
	return later <= earlier.Add(3*computeArchivePeriod(c.Roster))
}

func (c LogCopier) parseRounds(data []byte, limit evidence.Time) []Round {
	parser := SyncLogExport{Roster: c.Roster, Span: evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}}
	rounds, _ := parser.parseSegment(data, 0)
	return slices.DeleteFunc(rounds, func(round Round) bool { return round.Interval.Latest >= limit })
}

// ReadCopy returns the log's last rounds that end before limit. It is empty only if there is none.
func (c LogCopier) ReadCopy(limit evidence.Time) (copied []byte, err error) {
	segments, err := listSegments(c.Directory)
	if err != nil {
		return nil, err
	}
	for _, segment := range slices.Backward(segments) {
		if segment.start >= limit {
			continue
		}
		data, err := readSegment(segment.path)
		if err != nil {
			return nil, err
		}
		for _, round := range slices.Backward(c.parseRounds(data, limit)) {
			record := appendRecord(nil, round)
			if len(copied) > 0 && len(copied)+len(record) > maxCopySize {
				break
			}
			copied = append(record, copied...)
		}
		if len(copied) > 0 {
			break
		}
	}
	return copied, nil
}

// VerifyCopy takes a peer's result of ReadCopy, and returns its last run of adjacent rounds. The peer thus cannot choose a gap.
func (c LogCopier) VerifyCopy(copied []byte, limit evidence.Time) ([]Round, error) {
	if len(copied) == 0 {
		return nil, nil
	}
	firstRecord := codec.NewReader(copied)
	firstRecord.ReadBytes32()
	if firstRecord.ReadUint32(); len(copied) > maxCopySize && firstRecord.Finish() != nil {
		return nil, fmt.Errorf("copy has %d bytes, expected at most %d or one record", len(copied), maxCopySize)
	}
	rounds := c.parseRounds(copied, limit)
	if len(rounds) == 0 {
		return nil, fmt.Errorf("copy of %d bytes has no round before %s, expected one", len(copied), limit)
	}
	first, last := len(rounds)-1, rounds[len(rounds)-1].Interval
	for ; first > 0; first-- {
		earlier, later := rounds[first-1].Interval.Earliest, rounds[first].Interval.Earliest
		if earlier >= later || !c.IsAdjacent(earlier, later) || !getSegmentSpan(earlier).Overlaps(last) {
			break
		}
	}
	for _, round := range rounds[first:] {
		if !c.Roster.VerifySignatures(c.Roster.GetRoundChecks(round)) {
			return nil, errors.New("a round of the copy has an invalid signature")
		}
	}
	return rounds[first:], nil
}

// StoreRounds atomically adds a segment. rounds is a result of VerifyCopy with the limit of FindStart, and is not empty.
func (c LogCopier) StoreRounds(rounds []Round) error {
	var data []byte
	for _, round := range rounds {
		data = appendRecord(data, round)
	}
	return textfile.Store(getSegmentPath(c.Directory, rounds[0].Interval.Earliest), data)
}

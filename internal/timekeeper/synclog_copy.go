package timekeeper

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/pinlog"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// maxCopySize bounds the records of a copy, unless it has only one.
const maxCopySize = 256 << 10

// LogCopier fills the gaps of a synchronization log with the rounds of other members' logs. A copy is a series of records.
type LogCopier struct {
	Roster    *evidence.Roster
	Directory string
	PinLog    *pinlog.Log
	// After is exceeded by the Earliest of each round of a copy.
	After evidence.Time
}

// ListStarts returns the Earliest of each segment's first round, in ascending order. A log has a gap before one after each restart.
func (c LogCopier) ListStarts() (starts []evidence.Time, err error) {
	segments, err := listSegments(c.Directory)
	for _, segment := range segments {
		starts = append(starts, segment.start)
	}
	return starts, err
}

// FindEnd returns the greatest Latest of the rounds in the segments named starts, a part of ListStarts, or 0.
// An unreadable segment counts with its whole span, since a copy must not repeat a round.
func (c LogCopier) FindEnd(starts []evidence.Time) (end evidence.Time) {
	for _, start := range slices.Backward(starts) {
		spanEnd := getSegmentSpan(start).Latest
		if spanEnd < end {
			break
		}
		data, err := readSegment(getSegmentPath(c.Directory, start))
		if err != nil {
			end = spanEnd
		}
		for _, round := range c.parseRounds(data, math.MaxInt64) {
			end = max(end, round.Interval.Latest)
		}
	}
	return end
}

// IsAdjacent reports whether a log without gaps can lack rounds between the times earlier and later.
func (c LogCopier) IsAdjacent(earlier, later evidence.Time) bool {
	return later <= earlier.Add(3*computeArchivePeriod(c.Roster))
}

func (c LogCopier) parseRounds(data []byte, limit evidence.Time) []Round {
	parser := SyncLogExport{Roster: c.Roster, Span: evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}}
	rounds, _ := parser.parseSegment(data, logSegment{})
	return slices.DeleteFunc(rounds, func(round Round) bool { return round.Interval.Earliest <= c.After || round.Interval.Latest >= limit })
}

// ReadCopy returns the log's last rounds that end before limit, and that a peer accepts. It is empty only if there is none.
func (c LogCopier) ReadCopy(limit evidence.Time) (copied []byte, err error) {
	segments, err := listSegments(c.Directory)
	if err != nil {
		return nil, err
	}
	for _, segment := range slices.Backward(segments) {
		if span := getSegmentSpan(segment.start); span.Latest <= c.After {
			break
		} else if segment.start >= limit || c.PinLog.RequiresProofs() && !c.PinLog.MayHaveProofs(span) {
			continue
		}
		data, err := readSegment(segment.path)
		if err != nil {
			return nil, err
		}
		for _, round := range slices.Backward(attachPinProofs(c.PinLog, c.parseRounds(data, limit))) {
			if round.PinProof == nil && c.PinLog.RequiresProofs() {
				continue
			}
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
		} else if !c.PinLog.AcceptsEntry(pinlog.NewRoundEntries(round)[0]) {
			return nil, errors.New("a round of the copy is not pinned, and retired keys can have signed it")
		}
	}
	return rounds[first:], nil
}

// StoreRounds atomically adds a segment. rounds is a result of VerifyCopy between FindEnd and the next segment, and is not empty.
func (c LogCopier) StoreRounds(rounds []Round) error {
	if err := c.PinLog.AddEntries(pinlog.NewRoundEntries(rounds...)...); err != nil {
		return err
	}
	var data []byte
	for _, round := range rounds {
		round.PinProof = nil
		data = appendRecord(data, round)
	}
	path := getSegmentPath(c.Directory, rounds[0].Interval.Earliest)
	if err := textfile.Store(path, data); err != nil {
		return err
	}
	return storeSegmentSize(path, int64(len(data)))
}

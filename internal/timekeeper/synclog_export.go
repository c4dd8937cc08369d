package timekeeper

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/pinlog"
)

// SyncLogExport selects the archived rounds of one epoch that overlap Span.
type SyncLogExport struct {
	// Roster is that of the rounds in Directory.
	Roster    *evidence.Roster
	Directory string
	PinLog    *pinlog.Log
	Span      evidence.Interval
	// Signer has the node key of Exporter, a member of ExporterFile, which is of Roster's epoch or a later one.
	ExporterFile *evidence.RosterFile
	Exporter     int
	Signer       evidence.Signer
	Logger       *slog.Logger
}

type logSegment struct {
	path  string
	start evidence.Time
	// isCut is true if the file is shorter than its stored size. It, size and gaps are those of the first read.
	isCut bool
	size  int
	gaps  []evidence.Interval
}

// Write writes the rounds in the format of evidence.SyncLogMagic. The file starts with the periods of damaged or missing records,
// so Write reads each segment twice. After an error the output lacks the trailer and does not verify.
func (e *SyncLogExport) Write(output io.Writer) error {
	segments, err := e.inspectSegments()
	if err != nil {
		return fmt.Errorf("read synchronization log: %w", err)
	}
	scope := evidence.SyncLogScope{Epoch: e.Roster.Epoch, Span: e.Span, HasPinProofs: e.PinLog.HasPins()}
	for _, segment := range segments {
		scope.Gaps = append(scope.Gaps, segment.gaps...)
	}
	writer, err := e.ExporterFile.NewSyncLogWriter(output, e.Exporter, e.Signer, scope)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if err := e.exportSegment(writer, segment); err != nil {
			return err
		}
	}
	return writer.Close()
}

// inspectSegments returns the segments that can have a round in Span, in the order of their names.
func (e *SyncLogExport) inspectSegments() (segments []logSegment, err error) {
	listed, err := listWrittenSegments(e.Directory)
	if err != nil {
		return nil, err
	}
	for _, segment := range listed {
		// A round may extend beyond the span that it overlaps, by far less than maxSegmentSpan.
		widened := evidence.Interval{Earliest: segment.start.Add(-maxSegmentSpan), Latest: segment.start.Add(2 * maxSegmentSpan)}
		if !widened.Overlaps(e.Span) {
			continue
		}
		storedSize := readSegmentSize(segment.path) // An append may follow this read, but cannot make the segment look cut.
		data, err := readSegment(segment.path)
		if errors.Is(err, fs.ErrNotExist) && storedSize == 0 { // Its first append has failed.
			continue
		}
		if err != nil {
			data = nil
		}
		segment.size, segment.isCut = len(data), len(data) < storedSize
		if _, segment.gaps = e.parseSegment(data, segment); len(segment.gaps) > 0 {
			e.Logger.Warn("the synchronization log has missing, torn or damaged records: the export states their periods",
				"path", segment.path, "error", err)
		}
		segments = append(segments, segment)
	}
	return segments, nil
}

func (e *SyncLogExport) exportSegment(writer *evidence.SyncLogWriter, segment logSegment) error {
	if segment.size == 0 {
		return nil
	}
	data, err := readSegment(segment.path)
	if err != nil {
		return fmt.Errorf("read synchronization log: %w", err)
	}
	rounds, gaps := e.parseSegment(data[:min(len(data), segment.size)], segment)
	if len(data) < segment.size || !slices.Equal(gaps, segment.gaps) {
		return fmt.Errorf("read synchronization log: %s was damaged during the export: repeat the request", segment.path)
	}
	for _, round := range attachPinProofs(e.PinLog, rounds) {
		if err := writer.WriteRound(round); err != nil {
			return err
		}
	}
	return nil
}

// attachPinProofs sets the PinProof of each of rounds, which nobody else may hold, and returns rounds.
func attachPinProofs(log *pinlog.Log, rounds []Round) []Round {
	if log.HasPins() {
		for index, proof := range log.FindProofs(pinlog.NewRoundEntries(rounds...)...) {
			rounds[index].PinProof = proof
		}
	}
	return rounds
}

// parseSegment returns the rounds of segment's data, and a period around each run of damaged or missing records, that overlap Span.
func (e *SyncLogExport) parseSegment(data []byte, segment logSegment) (rounds []Round, gaps []evidence.Interval) {
	previous, isInGap := segment.start, len(data) == 0 // A segment is named by a round that it should have.
	endGap := func(next evidence.Time) {
		if gap := (evidence.Interval{Earliest: min(previous, next), Latest: max(previous, next)}); isInGap && gap.Overlaps(e.Span) {
			gaps = append(gaps, gap)
		}
	}
	for records := codec.NewReader(data); len(records.GetRemaining()) > 0; {
		encoded, checksum := records.ReadBytes32(), records.ReadUint32()
		reader := codec.NewReader(encoded)
		round := e.Roster.ReadRound(reader)
		if len(reader.GetRemaining()) > 0 {
			round.PinProof = evidence.ReadPinProof(reader)
		}
		if reader.Finish() != nil || checksum != crc32.ChecksumIEEE(encoded) {
			isInGap = true
			continue
		}
		endGap(round.Interval.Latest)
		previous, isInGap = round.Interval.Earliest, false
		if round.Interval.Overlaps(e.Span) {
			rounds = append(rounds, round)
		}
	}
	isInGap = isInGap || segment.isCut
	endGap(getSegmentSpan(segment.start).Latest)
	return rounds, gaps
}

package evidence

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// maxRoundSize exceeds the encoded size of a round of MaxMemberCount members.
const maxRoundSize = 1 << 20

// SyncLogSummary describes a verified synchronization log.
type SyncLogSummary struct {
	// Exporter is the member that selected the rounds and signed the file.
	Exporter int
	// Span is the range that the exporter was asked for, and Covered encloses the rounds. Covered is zero without rounds.
	Span, Covered Interval
	RoundCount    int
	// Sources is indexed by member.
	Sources []SourceSummary
}

// SourceSummary describes one member's time source over the rounds of a log.
// The rounds that the three counts omit have no interval from this source.
type SourceSummary struct {
	// AgreeingCount is the number of counted readings that overlap their round's interval.
	AgreeingCount int
	// DisagreeingCount is the number of readings that are suspect or do not overlap their round's interval.
	DisagreeingCount int
	// TooWideCount is the number of other readings: they overlap but exceed MaxReadingWidth.
	TooWideCount int
	// WorstOffset and WorstUncertainty are Reading.ComputeOffset in the round in which
	// |offset| - uncertainty, the proven distance from the agreed time, is greatest.
	WorstOffset, WorstUncertainty time.Duration
}

// VerifySyncLog checks a synchronization log in constant memory. It calls visit, unless
// that is nil, with each verified round. The log is complete only if the error is nil.
func (r *Roster) VerifySyncLog(input io.Reader, visit func(*Round) error) (*SyncLogSummary, error) {
	buffered, content := bufio.NewReader(input), sha256.New()
	hashed := io.TeeReader(buffered, content)
	summary, err := r.readSyncLogHeader(hashed)
	if err != nil {
		return nil, fmt.Errorf("synchronization log header: %w", err)
	}
	for {
		round, err := r.readSyncLogRound(hashed, summary.Span)
		if errors.Is(err, errEndOfRounds) {
			break
		}
		if err == nil && visit != nil {
			err = visit(round)
		}
		if err != nil {
			return nil, fmt.Errorf("synchronization log round %d: %w", summary.RoundCount+1, err)
		}
		summary.addRound(r, round)
	}
	if err := r.verifySyncLogTrailer(buffered, summary.Exporter, r.getSyncLogMessage(content)); err != nil {
		return nil, fmt.Errorf("synchronization log trailer: %w", err)
	}
	return summary, nil
}

var errEndOfRounds = errors.New("end of rounds")

// readSyncLogField returns a reader of the next size bytes of input.
func readSyncLogField(input io.Reader, size int) (*codec.Reader, error) {
	data, err := io.ReadAll(io.LimitReader(input, int64(size)))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if len(data) < size {
		return nil, fmt.Errorf("file is truncated: field has %d bytes, expected %d", len(data), size)
	}
	return codec.NewReader(data), nil
}

func (r *Roster) readSyncLogHeader(input io.Reader) (*SyncLogSummary, error) {
	reader, err := readSyncLogField(input, len(SyncLogMagic)+1+len(Digest{})+2+16)
	if err != nil {
		return nil, err
	}
	if magic := reader.ReadBytes(len(SyncLogMagic)); string(magic) != SyncLogMagic {
		return nil, fmt.Errorf("file starts with %q, expected %q", magic, SyncLogMagic)
	}
	if version := reader.ReadUint8(); version != FormatVersion {
		return nil, fmt.Errorf("%w: version is %d, expected %d", ErrUnknownFormatVersion, version, FormatVersion)
	}
	if err := r.requireRosterDigest(ReadDigest(reader)); err != nil {
		return nil, err
	}
	summary := &SyncLogSummary{Exporter: r.ReadMember(reader), Span: ReadInterval(reader), Sources: make([]SourceSummary, len(r.Members))}
	return summary, reader.Finish()
}

func (r *Roster) readSyncLogRound(input io.Reader, span Interval) (*Round, error) {
	reader, err := readSyncLogField(input, 4)
	if err != nil {
		return nil, err
	}
	size := reader.ReadUint32()
	if size == 0 {
		return nil, errEndOfRounds
	}
	if size > maxRoundSize {
		return nil, fmt.Errorf("size is %d, limit is %d", size, maxRoundSize)
	}
	if reader, err = readSyncLogField(input, int(size)); err != nil {
		return nil, err
	}
	round := r.ReadRound(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if !r.VerifySignatures(r.GetRoundChecks(round)) {
		return nil, ErrInvalidSignature
	}
	if !round.Interval.Overlaps(span) {
		return nil, fmt.Errorf("time is %s, expected %s to %s", round.Interval.Earliest, span.Earliest, span.Latest)
	}
	return round, nil
}

func (r *Roster) verifySyncLogTrailer(input io.Reader, exporter int, message []byte) error {
	check := SignatureCheck{Member: exporter, Message: message}
	data, err := io.ReadAll(io.LimitReader(input, int64(len(check.Signature))+1))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	reader := codec.NewReader(data)
	reader.ReadInto(check.Signature[:])
	if err := reader.Finish(); err != nil {
		return err
	}
	if !r.VerifySignature(check) {
		return fmt.Errorf("%w of exporter %s: the header was altered, or a round was removed, repeated or reordered",
			ErrInvalidSignature, r.Members[exporter].Name)
	}
	return nil
}

func (s *SyncLogSummary) addRound(roster *Roster, round *Round) {
	if s.RoundCount++; s.RoundCount == 1 {
		s.Covered = round.Interval
	}
	s.Covered = Interval{Earliest: min(s.Covered.Earliest, round.Interval.Earliest), Latest: max(s.Covered.Latest, round.Interval.Latest)}
	for index := range round.Readings {
		if reading := &round.Readings[index]; reading.HasInterval() {
			s.Sources[reading.Member].addReading(reading, round.Interval, roster.IsCounted(reading))
		}
	}
}

func (s *SourceSummary) addReading(reading *Reading, agreed Interval, isCounted bool) {
	offset, uncertainty := reading.ComputeOffset(agreed)
	if isFirst := *s == (SourceSummary{}); isFirst || offset.Abs()-uncertainty > s.WorstOffset.Abs()-s.WorstUncertainty {
		s.WorstOffset, s.WorstUncertainty = offset, uncertainty
	}
	switch {
	case reading.State == SourceSuspect || !reading.Interval.Overlaps(agreed):
		s.DisagreeingCount++
	case isCounted:
		s.AgreeingCount++
	default:
		s.TooWideCount++
	}
}

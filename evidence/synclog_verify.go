package evidence

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// maxRoundSize exceeds the encoded size of a round of MaxMemberCount members.
const maxRoundSize = 1 << 20

// SyncLogSummary describes a verified synchronization log.
type SyncLogSummary struct {
	// Roster is that of the rounds. ExporterRoster is the same or a later one.
	Roster, ExporterRoster *Roster
	// Exporter is the member of ExporterRoster that selected the rounds and signed the file.
	Exporter int
	// Gaps is as in SyncLogScope.
	Gaps []Interval
	// Span is the range that the exporter was asked for, and Covered encloses the rounds. Covered is zero without rounds.
	Span, Covered Interval
	RoundCount    int
	// ExcludedRoundCount is the number of rounds whose time lies outside their closed epoch. Retired keys can sign those, so no
	// other field includes them. An honest log can have some, since rounds continue until a node learns of the closing.
	ExcludedRoundCount int
	// PinnedRoundCount is the part of RoundCount that the closing in the verifier's roster file pins.
	PinnedRoundCount int
	// Sources is indexed by member of Roster.
	Sources []SourceSummary
	// scope has the closings that bound the epoch of Roster.
	scope   *epochScope
	version byte
}

// SourceSummary describes one member's time source over the rounds of a log.
// The rounds that the three counts omit have no interval from this source.
type SourceSummary struct {
	// AgreeingCount is the number of readings that are in neither of the other two counts.
	AgreeingCount int
	// DisagreeingCount is the number of readings that do not overlap their round's interval, or are suspect
	// without HasBadCounter. A bad counter makes a correct source suspect.
	DisagreeingCount int
	// TooWideCount is the number of other readings whose anchor exceeds MaxReadingWidth. The reading's own width
	// includes the delay of the round's opener, and so says nothing about the source.
	TooWideCount int
	// WorstOffset and WorstUncertainty are Reading.ComputeOffset in the round in which
	// |offset| - uncertainty, the proven distance from the agreed time, is greatest.
	WorstOffset, WorstUncertainty time.Duration
}

// VerifySyncLog checks a synchronization log in constant memory. It calls visit, unless
// that is nil, with each verified round. The log is complete only if the error is nil.
func (r *Roster) VerifySyncLog(input io.Reader, visit func(*Round) error) (*SyncLogSummary, error) {
	return (&RosterFile{Roster: r}).VerifySyncLog(input, func(_ *Roster, round *Round) error {
		if visit == nil {
			return nil
		}
		return visit(round)
	})
}

// VerifySyncLog is Roster.VerifySyncLog for a log of any epoch. visit, which is not nil, also
// gets the roster of the round, and no round that ExcludedRoundCount counts. The caller has verified f.
func (f *RosterFile) VerifySyncLog(input io.Reader, visit func(*Roster, *Round) error) (*SyncLogSummary, error) {
	buffered, content := bufio.NewReader(input), sha256.New()
	hashed := io.TeeReader(buffered, content)
	summary, err := f.readSyncLogHeader(hashed)
	if err != nil {
		return nil, fmt.Errorf("synchronization log header: %w", err)
	}
	recent, trustedClosing := recentRounds{latestByID: map[Digest]Time{}}, f.FindClosing(summary.Roster.Epoch)
	for {
		round, err := summary.Roster.readSyncLogRound(hashed, summary.version, summary.Span)
		if errors.Is(err, errEndOfRounds) {
			break
		}
		if err == nil {
			err = recent.addRound(round)
		}
		if err == nil && summary.scope.excludesRound(round) {
			summary.ExcludedRoundCount++
			continue
		}
		if err == nil {
			err = visit(summary.Roster, round)
		}
		if err != nil {
			return nil, fmt.Errorf("synchronization log round %d: %w", summary.RoundCount+summary.ExcludedRoundCount+1, err)
		}
		if summary.addRound(round); round.isPinnedBy(trustedClosing) {
			summary.PinnedRoundCount++
		}
	}
	signing := summary.ExporterRoster
	if err := signing.verifySyncLogTrailer(buffered, summary.Exporter, signing.getSyncLogMessage(content)); err != nil {
		return nil, fmt.Errorf("synchronization log trailer: %w", err)
	}
	return summary, nil
}

func (r *Round) isPinnedBy(closing *Closing) bool {
	return r.PinProof != nil && closing.IsPinned(r.ComputeLeaf(), r.PinProof)
}

// excludesRound reports whether the epoch is closed, and round ends before its start or after its closing's expiry.
// The first roster's Start is not trusted time, so a closing before it or a pinned round refutes it.
func (s *epochScope) excludesRound(round *Round) bool {
	if s.closing == nil {
		return false
	}
	latest, expiry := round.Interval.Latest, s.closing.Certificate.Expiry
	return latest > expiry || s.hasStartTime && latest < s.startTime ||
		latest < s.roster.Start && s.roster.Start <= expiry && !round.isPinnedBy(s.closing)
}

// recentRounds finds a repeated round. It needs only the rounds whose Latest is at least floor, since it refuses any other.
type recentRounds struct {
	latestByID map[Digest]Time
	// floor is the greatest Earliest so far, less MaxSyncLogDisorder. prunedFloor is its value when latestByID was last pruned.
	floor, prunedFloor Time
}

func (w *recentRounds) addRound(round *Round) error {
	if _, isRepeated := w.latestByID[round.ID]; isRepeated {
		return fmt.Errorf("round %s is repeated", round.ID)
	}
	if round.Interval.Latest < w.floor {
		return fmt.Errorf("time is %s, expected at least %s: the round is repeated or out of order", round.Interval.Latest, w.floor)
	}
	w.latestByID[round.ID], w.floor = round.Interval.Latest, max(w.floor, round.Interval.Earliest.Add(-MaxSyncLogDisorder))
	if w.floor > w.prunedFloor.Add(MaxSyncLogDisorder) {
		maps.DeleteFunc(w.latestByID, func(_ Digest, latest Time) bool { return latest < w.floor })
		w.prunedFloor = w.floor
	}
	return nil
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

// readSyncLogFrame returns a reader of the body of: size u32 | body. It returns errEndOfRounds for a size of 0.
func readSyncLogFrame(input io.Reader, maxSize uint32) (*codec.Reader, error) {
	reader, err := readSyncLogField(input, 4)
	if err != nil {
		return nil, err
	}
	size := reader.ReadUint32()
	if size == 0 {
		return nil, errEndOfRounds
	}
	if size > maxSize {
		return nil, fmt.Errorf("size is %d, limit is %d", size, maxSize)
	}
	return readSyncLogField(input, int(size))
}

// readSyncLogHeader reads up to the first round.
func (f *RosterFile) readSyncLogHeader(input io.Reader) (*SyncLogSummary, error) {
	reader, err := readSyncLogField(input, len(SyncLogMagic)+1+len(Digest{})+2+16)
	if err != nil {
		return nil, err
	}
	if magic := reader.ReadBytes(len(SyncLogMagic)); string(magic) != SyncLogMagic {
		return nil, fmt.Errorf("file starts with %q, expected %q", magic, SyncLogMagic)
	}
	version, rosterDigest, summary := reader.ReadUint8(), ReadDigest(reader), &SyncLogSummary{}
	switch summary.version = version; version {
	case FormatVersion:
		summary.Roster = f.FindRoster(rosterDigest)
		summary.ExporterRoster, err = summary.Roster, summary.Roster.requireRosterDigest(rosterDigest)
	case scopedSyncLogVersion, pinnedSyncLogVersion:
		err = f.readSyncLogScope(input, rosterDigest, summary)
	default:
		err = fmt.Errorf("%w: version is %d, expected 1 to %d", ErrUnknownFormatVersion, version, pinnedSyncLogVersion)
	}
	if err != nil {
		return nil, err
	}
	if version == FormatVersion {
		summary.scope = f.findScope(rosterDigest)
	}
	summary.Exporter, summary.Span = summary.ExporterRoster.ReadMember(reader), ReadInterval(reader)
	summary.Sources = make([]SourceSummary, len(summary.Roster.Members))
	return summary, reader.Finish()
}

// readSyncLogScope sets the rosters, the scope and the gaps of summary. rosterDigest is that of the header.
func (f *RosterFile) readSyncLogScope(input io.Reader, rosterDigest Digest, summary *SyncLogSummary) error {
	reader, err := readSyncLogFrame(input, MaxDocumentSize)
	if err != nil {
		return fmt.Errorf("scope: %w", err)
	}
	epoch := reader.ReadUint64()
	summary.Gaps = codec.ReadList(reader, "gap", MaxDocumentSize, func() Interval { return ReadInterval(reader) })
	rosters := reader.ReadBytes32()
	var forms []RosterJSON
	if err = reader.Finish(); err == nil && len(rosters) > 0 {
		forms = []RosterJSON{}
		err = decodeStrictly(rosters, &forms)
	}
	if err != nil {
		return fmt.Errorf("scope: %w", err)
	}
	epochs, err := f.mergeEvidenceRosters(forms, rosterDigest)
	if err != nil {
		return err
	}
	summary.ExporterRoster = epochs.FindRoster(rosterDigest)
	file := epochs.FindEpoch(summary.ExporterRoster.Epoch).FindEpoch(epoch)
	if file == nil {
		return fmt.Errorf("epoch is %d, expected 1 to %d", epoch, summary.ExporterRoster.Epoch)
	}
	summary.Roster, summary.scope = file.Roster, epochs.findScope(file.Roster.digest)
	return nil
}

func (r *Roster) readSyncLogRound(input io.Reader, version byte, span Interval) (*Round, error) {
	reader, err := readSyncLogFrame(input, maxRoundSize)
	if err != nil {
		return nil, err
	}
	round := r.ReadRound(reader)
	if version == pinnedSyncLogVersion {
		round.PinProof = ReadPinProof(reader)
	}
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

func (s *SyncLogSummary) addRound(round *Round) {
	if s.RoundCount++; s.RoundCount == 1 {
		s.Covered = round.Interval
	}
	s.Covered = Interval{Earliest: min(s.Covered.Earliest, round.Interval.Earliest), Latest: max(s.Covered.Latest, round.Interval.Latest)}
	for index := range round.Readings {
		if reading := &round.Readings[index]; reading.HasInterval() {
			s.Sources[reading.Member].addReading(reading, round.Interval, s.Roster.Limits.MaxReadingWidth)
		}
	}
}

func (s *SourceSummary) addReading(reading *Reading, agreed Interval, maxWidth time.Duration) {
	offset, uncertainty := reading.ComputeOffset(agreed)
	if isFirst := *s == (SourceSummary{}); isFirst || offset.Abs()-uncertainty > s.WorstOffset.Abs()-s.WorstUncertainty {
		s.WorstOffset, s.WorstUncertainty = offset, uncertainty
	}
	switch {
	case reading.State == SourceSuspect && !reading.HasBadCounter || !reading.Interval.Overlaps(agreed):
		s.DisagreeingCount++
	case reading.Anchor.Interval.GetWidth() > maxWidth:
		s.TooWideCount++
	default:
		s.AgreeingCount++
	}
}

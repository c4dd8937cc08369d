package report

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

type syncLogFindings struct {
	Exporter   member            `json:"exporter"`
	Epoch      uint64            `json:"epoch"`
	TimeRange  evidence.Interval `json:"time_range"`
	RoundCount int               `json:"round_count"`
	// PinnedRoundCount and ExcludedRoundCount are as in evidence.SyncLogSummary.
	PinnedRoundCount   int `json:"pinned_round_count,omitzero"`
	ExcludedRoundCount int `json:"excluded_round_count,omitzero"`
	// Covered encloses all rounds.
	Covered evidence.Interval `json:"covered,omitzero"`
	// Gaps enclose the rounds that are damaged on the exporter's disk.
	Gaps      []evidence.Interval `json:"gaps,omitempty"`
	Sources   []sourceFindings    `json:"sources"`
	NotProven []string            `json:"not_proven"`
}

// sourceFindings counts the rounds by what one member's source read in them.
type sourceFindings struct {
	member
	AgreeingCount    int `json:"agreeing_count"`
	DisagreeingCount int `json:"disagreeing_count"`
	TooWideCount     int `json:"too_wide_count"`
	MissingCount     int `json:"missing_count"`
	// Worst is nil if the source has no reading.
	Worst *clockOffset `json:"worst,omitzero"`
}

// clockOffset is how far a source is ahead of the agreed time, in nanoseconds.
type clockOffset struct {
	Offset      int64 `json:"offset_ns"`
	Uncertainty int64 `json:"uncertainty_ns"`
}

func (c *clockOffset) formatOffset() string {
	if c == nil {
		return "none"
	}
	offset := time.Duration(c.Offset).Round(time.Microsecond)
	return fmt.Sprintf("%s%s ± %s", map[bool]string{true: "+"}[offset > 0], offset, time.Duration(c.Uncertainty).Round(time.Microsecond))
}

// readingRow is one member's reading in one round.
type readingRow struct {
	Round     evidence.Digest   `json:"round"`
	Agreed    evidence.Interval `json:"agreed"`
	Member    string            `json:"member"`
	Reading   evidence.Interval `json:"reading"`
	IsCounted bool              `json:"counted"`
	clockOffset
}

var readingColumns = []string{
	"round", "agreed_earliest", "agreed_latest", "member", "earliest", "latest", "counted", "offset_ns",
	"uncertainty_ns",
}

func (g *readingRow) formatLine() string {
	return fmt.Sprintf("%s  %s  %s  counted=%t", formatInterval(g.Agreed), g.Member, g.formatOffset(), g.IsCounted)
}

func (g *readingRow) formatCSVFields() []string {
	return []string{
		g.Round.String(), g.Agreed.Earliest.String(), g.Agreed.Latest.String(), g.Member, g.Reading.Earliest.String(),
		g.Reading.Latest.String(),
		strconv.FormatBool(g.IsCounted), strconv.FormatInt(g.Offset, 10), strconv.FormatInt(g.Uncertainty, 10),
	}
}

func (r *reporter) writeReadingRows(roster *evidence.Roster, round *evidence.Round) error {
	r.roster = roster
	for _, reading := range round.Readings {
		if !r.needsRows() || !reading.HasInterval() {
			continue
		}
		offset, uncertainty := reading.ComputeOffset(round.Interval)
		err := r.writeRow(&readingRow{
			Round: round.ID, Agreed: round.Interval, Member: r.getMember(reading.Member).Name, Reading: reading.Interval,
			IsCounted: r.roster.IsCounted(&reading), clockOffset: clockOffset{Offset: int64(offset), Uncertainty: int64(uncertainty)},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reporter) verifySyncLog(input io.Reader) (findings, error) {
	if r.Cutoff != nil {
		return nil, ErrNoBulletins
	}
	r.writeCSVHeader(readingColumns)
	log, err := r.trusted.VerifySyncLog(input, r.writeReadingRows)
	if err != nil {
		return nil, err
	}
	r.selectRosters(slices.Compact([]*evidence.Roster{log.Roster, log.ExporterRoster})...)
	if len(log.Gaps) > 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("the log lacks rounds in %s: their records are damaged on the exporter's disk.",
			terminal.FormatCount(len(log.Gaps), "period")))
	}
	if log.ExcludedRoundCount > 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("the report excludes %s dated outside the closed epoch %d, since retired keys "+
			"can sign such rounds. An honest log has them until its node learns of the closing.",
			terminal.FormatCount(log.ExcludedRoundCount, "round"), log.Roster.Epoch))
	}
	result := &syncLogFindings{
		Exporter: newMember(log.ExporterRoster, log.Exporter), Epoch: log.Roster.Epoch, PinnedRoundCount: log.PinnedRoundCount,
		TimeRange: log.Span, RoundCount: log.RoundCount, ExcludedRoundCount: log.ExcludedRoundCount, Covered: log.Covered, Gaps: log.Gaps,
		NotProven: []string{
			"What any clock read between these rounds. The exporter chose them: compare with another member's log.",
			"That a member without a reading had no working clock. A round ends when it has enough readings.",
			"That the agreed time was right if more sources were wrong than the group tolerates.",
		},
	}
	for index, source := range log.Sources {
		found := sourceFindings{
			member: newMember(log.Roster, index), AgreeingCount: source.AgreeingCount, DisagreeingCount: source.DisagreeingCount,
			TooWideCount: source.TooWideCount,
			MissingCount: log.RoundCount - source.AgreeingCount - source.DisagreeingCount - source.TooWideCount,
		}
		if found.MissingCount < log.RoundCount {
			found.Worst = &clockOffset{Offset: int64(source.WorstOffset), Uncertainty: int64(source.WorstUncertainty)}
		}
		result.Sources = append(result.Sources, found)
	}
	r.summary.SyncLog = result
	return result, nil
}

func (s *syncLogFindings) getConclusion() string {
	return fmt.Sprintf("the synchronization log is unaltered, and holds %s that the group confirmed.",
		terminal.FormatCount(s.RoundCount, "time round"))
}

func (s *syncLogFindings) writeText(page *page) {
	page.writeHeading("Synchronization log (times in UTC)")
	page.writeField("Signed by", s.Exporter.formatNames())
	page.writeField("Epoch", strconv.FormatUint(s.Epoch, 10))
	page.writeField("Selected", formatTimeRange(s.TimeRange))
	for _, gap := range s.Gaps {
		page.writeField("Damaged", formatInterval(gap))
	}
	if s.PinnedRoundCount > 0 {
		page.writeField("Pinned", terminal.FormatCount(s.PinnedRoundCount, "round")+", which keys that leak after the closing cannot forge")
	}
	if s.RoundCount > 0 {
		page.writeField("Rounds", formatInterval(s.Covered))
		s.writeSources(page)
	}
	page.writeLimitations(s.NotProven)
}

func (s *syncLogFindings) writeSources(page *page) {
	page.writeHeading("Time sources (counts of rounds)")
	table := [][]string{{"Member", "Agrees", "Disagrees", "Too wide", "No reading", "Worst offset", "Legal name"}}
	for _, source := range s.Sources {
		table = append(table, []string{
			source.Name, strconv.Itoa(source.AgreeingCount), strconv.Itoa(source.DisagreeingCount), strconv.Itoa(source.TooWideCount),
			strconv.Itoa(source.MissingCount), source.Worst.formatOffset(), terminal.Escape(source.LegalName),
		})
	}
	page.writeTable(table)
	page.writeParagraph("In each round the members sign what their clocks read at one instant, and the group derives the agreed time " +
		"from those readings. An offset is how far a member's clock was ahead of it (+) or behind it (-). " +
		"An offset that is larger than the uncertainty after the ± sign proves that the clock was wrong.")
}

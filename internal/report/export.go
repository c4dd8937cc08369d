package report

import (
	"fmt"
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

type exportFindings struct {
	Exporter         member             `json:"exporter,omitzero"`
	WithholdsBodies  bool               `json:"bodies_withheld"`
	TimeRange        *evidence.Interval `json:"time_range,omitzero"`
	CompleteThrough  *evidence.Time     `json:"complete_through,omitzero"`
	MayBePartial     bool               `json:"may_be_partial"`
	Proven           *provenPeriod      `json:"proven_complete,omitzero"`
	BulletinCount    uint64             `json:"bulletin_count"`
	Senders          []*senderCoverage  `json:"senders"`
	Unconfirmed      []senderRange      `json:"unconfirmed,omitempty"`
	OutsideHistory   []senderRange      `json:"outside_history,omitempty"`
	NotProven        []string           `json:"not_proven"`
	senderCount      int
	unconfirmedCount uint64
	version          int
	isArchive        bool
	isUnsigned       bool
	followsRecovery  bool
	// exceedsPeriod is true if Proven is not nil, and does not enclose TimeRange.
	exceedsPeriod bool
	completeness  *evidence.Completeness
	cutoffTerms   *cutoffTerms
}

// senderCoverage summarizes the bulletins of one sender under one legal name, which have no gap.
type senderCoverage struct {
	member
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	// Interval encloses the intervals of all bulletins.
	evidence.Interval
	cutoffFindings
	// sharesName is true if another row has the same Name.
	sharesName bool
}

// senderRows has the rows of each name, in sequence order. A name gets a new row after a gap, and when its legal name changes.
type senderRows map[string][]*senderCoverage

// findRow returns the row for record, which is of roster's epoch, and adds it if necessary.
func (s senderRows) findRow(roster *evidence.Roster, record *evidence.Record) *senderCoverage {
	index, _ := roster.FindMember(record.Sender)
	rows, sender := s[record.Sender], newMember(roster, index)
	if len(rows) > 0 && rows[len(rows)-1].member == sender && rows[len(rows)-1].LastSequence+1 == record.Sequence {
		return rows[len(rows)-1]
	}
	added := &senderCoverage{member: sender, FirstSequence: record.Sequence, Interval: record.Interval}
	s[record.Sender] = append(rows, added)
	for _, row := range rows {
		if row.member != sender {
			row.sharesName, added.sharesName = true, true
		}
	}
	return added
}

// newBulletinVisitor returns a function that adds a bulletin to senders, and writes its row.
func (r *reporter) newBulletinVisitor(senders senderRows) func(*evidence.Roster, *evidence.ExportedBulletin) error {
	return func(roster *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
		r.roster = roster
		sender := senders.findRow(roster, &bulletin.Record)
		sender.addRecord(&bulletin.Record)
		if r.Cutoff != nil {
			sender.addVerdict(bulletin, r.compareWithCutoff(bulletin))
		}
		if !r.needsRows() {
			return nil
		}
		return r.writeRow(r.newBulletinRow(bulletin))
	}
}

func (r *reporter) verifyExport(input io.Reader) (findings, error) {
	r.writeCSVHeader(bulletinColumns)
	senders := senderRows{}
	parts, err := r.trusted.VerifyExport(input, r.newBulletinVisitor(senders))
	if err != nil {
		return nil, err
	}
	names, bulletinCount := r.selectParts(parts)
	last := &parts[len(parts)-1]
	manifest, completeness := &last.Manifest, evidence.ComputeCompleteness(parts)
	result := &exportFindings{
		WithholdsBodies: manifest.WithholdsBodies, TimeRange: manifest.TimeRange,
		BulletinCount: bulletinCount, CompleteThrough: manifest.CompleteThrough, MayBePartial: manifest.CompleteThrough == nil,
		Proven: describeCompleteness(completeness), exceedsPeriod: completeness != nil && !completeness.EnclosesRange(manifest.TimeRange),
		isArchive: manifest.IsArchive, version: manifest.Version, cutoffTerms: r.getCutoffTerms(listBulletinRosters(parts)...),
		completeness: completeness,
	}
	var unconfirmed, outside []evidence.SenderRange
	for index := range parts {
		unconfirmed, outside = append(unconfirmed, parts[index].Unconfirmed...), append(outside, parts[index].OutsideHistory...)
		result.followsRecovery = result.followsRecovery || parts[index].Roster.IsRecovery()
	}
	result.Unconfirmed, result.unconfirmedCount = describeRanges(unconfirmed)
	result.OutsideHistory, _ = describeRanges(outside)
	result.senderCount = len(senders)
	for _, name := range names {
		result.Senders = append(result.Senders, senders[name]...)
	}
	if result.isUnsigned = manifest.Exporter == evidence.NoExporter; result.isUnsigned {
		result.MayBePartial = result.Proven == nil || result.exceedsPeriod || len(result.Proven.Omissions)+len(result.Proven.Lost) > 0
	} else if !manifest.IsArchive {
		result.Exporter = r.getMember(manifest.Exporter)
	}
	result.NotProven = result.listLimitations(len(names) - len(senders))
	r.summary.Export, r.warnings = result, result.listWarnings()
	return result, nil
}

// listBulletinRosters returns the rosters of those parts that have a bulletin.
func listBulletinRosters(parts []evidence.ExportPart) (rosters []*evidence.Roster) {
	for index := range parts {
		if parts[index].Manifest.CountBulletins() > 0 {
			rosters = append(rosters, parts[index].Roster)
		}
	}
	return rosters
}

func (s *senderCoverage) addRecord(record *evidence.Record) {
	s.LastSequence = record.Sequence
	s.Earliest, s.Latest = min(s.Earliest, record.Interval.Earliest), max(s.Latest, record.Interval.Latest)
}

// listSelectionLimitations applies to an export without checkpoints.
func (e *exportFindings) listSelectionLimitations(absentCount int) []string {
	limitations := []string{
		"That a sender has no bulletins outside its listed sequences. The exporter chose the ranges: " +
			"compare with another member's export, or ask for one made with --prove-complete.",
	}
	if absentCount > 0 {
		limitations = append(limitations, fmt.Sprintf("Anything about the %s with no bulletin in this file.",
			terminal.FormatCount(absentCount, "member")))
	}
	if e.TimeRange != nil {
		limitations = append(limitations, "That every bulletin of the selected times is present. A sender's times need not rise "+
			"with its sequences, so only the exporter vouches for that selection.")
	}
	return limitations
}

// listLimitations takes the number of members that have no bulletin in the file.
func (e *exportFindings) listLimitations(absentCount int) []string {
	limitations := []string{"Anything about bulletins first delivered outside the proven period. " +
		"One that is released after it can have an interval within it."}
	if e.Proven == nil {
		limitations = e.listSelectionLimitations(absentCount)
	}
	if e.version == 1 {
		limitations = append(limitations, "When a bulletin was released. Format version 1 has no evidence of that.")
	}
	if e.WithholdsBodies {
		limitations = append(limitations, "What the bodies say. A proof of a single bulletin discloses its body.")
	}
	return append(limitations, "The order of two senders' bulletins whose intervals overlap.")
}

func (e *exportFindings) getConclusion() string {
	conclusion := "the export is unaltered, and holds no bulletin."
	if e.BulletinCount > 0 {
		conclusion = fmt.Sprintf("the group %s the %s of %s in this export, and no listed sequence is missing.",
			describeOutcome(e.unconfirmedCount == 0),
			terminal.FormatCount(e.BulletinCount, "bulletin"), terminal.FormatCount(e.senderCount, "sender"))
	}
	return conclusion
}

func (e *exportFindings) listWarnings() (warnings []string) {
	if e.Proven != nil && len(e.Proven.Omissions) > 0 {
		warnings = append(warnings, fmt.Sprintf("the export omits %s of the period of its checkpoints.",
			terminal.FormatCount(e.Proven.OmittedCount, "bulletin")))
	}
	if e.Proven != nil && len(e.Proven.Lost) > 0 {
		warnings = append(warnings, "the group may have lost bulletins of the proven period at a restore from backups.")
	}
	if len(e.OutsideHistory) > 0 {
		warnings = append(warnings, outsideHistoryWarning)
	}
	if e.exceedsPeriod {
		warnings = append(warnings, "the proven period does not enclose the selected times.")
	}
	switch {
	case e.version == 1:
		warnings = append(warnings, "the export may be partial: format version 1 does not state whether the exporter was current.")
	case e.isArchive:
		warnings = append(warnings, "this is one file of a node's archive: the files before and after it have the other sequences.")
	case e.MayBePartial && e.isUnsigned:
		warnings = append(warnings, "the export may be partial: nobody signs it, and no checkpoints prove all of its selection.")
	case e.MayBePartial && e.followsRecovery:
		warnings = append(warnings, "the export may be partial: a restore from backups may have lost selected bulletins, "+
			"or the exporter did not establish that it was current (allow_stale).")
	case e.MayBePartial:
		warnings = append(warnings, "the export may be partial: the exporter did not establish that it was current (allow_stale).")
	}
	if e.unconfirmedCount > 0 {
		warnings = append(warnings,
			fmt.Sprintf("the file does not prove that the group delivered %d of its bulletins.", e.unconfirmedCount))
	}
	return warnings
}

func (e *exportFindings) writeText(page *page) {
	page.writeHeading("Export")
	if e.isUnsigned {
		page.writeField("Signed by", "nobody: a follower has no key")
	} else if !e.isArchive {
		page.writeField("Signed by", e.Exporter.formatNames())
	}
	page.writeField("Bodies", map[bool]string{false: "included", true: "withheld"}[e.WithholdsBodies])
	if e.TimeRange != nil {
		page.writeField("Selected", formatTimeRange(*e.TimeRange))
	}
	if e.Proven != nil {
		e.Proven.writeText(page)
	} else if !e.MayBePartial {
		page.writeField("Complete", "through "+e.CompleteThrough.String())
		page.writeParagraph("The exporter states that its selection has every bulletin that an honest member had delivered by then.")
	}
	if len(e.Senders) > 0 {
		writeSenders(page, e.Senders)
	}
	if e.unconfirmedCount > 0 {
		page.writeHeading("Certified, but not proven to be confirmed")
		writeRanges(page, "Sequences", e.Unconfirmed)
		page.writeParagraph("%s", certifiedMeaning)
	}
	writeOutsideHistory(page, e.OutsideHistory)
	if e.cutoffTerms != nil {
		e.cutoffTerms.writeCounts(page, e.Senders)
		e.cutoffTerms.writeReleases(page, e.Senders)
	}
	page.writeLimitations(e.NotProven)
}

func writeSenders(page *page, senders []*senderCoverage) {
	page.writeHeading("Senders (times in UTC)")
	table := [][]string{{"Sender", "Sequences", "Earliest", "Latest", "Legal name"}}
	for _, sender := range senders {
		table = append(table, []string{
			sender.Name, formatSequences(sender.FirstSequence, sender.LastSequence),
			sender.Earliest.String(), sender.Latest.String(), terminal.Escape(sender.LegalName),
		})
	}
	page.writeTable(table)
	page.writeParagraph("%s", intervalMeaning)
}

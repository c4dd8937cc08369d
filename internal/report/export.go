package report

import (
	"fmt"
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

type exportFindings struct {
	Exporter        member             `json:"exporter,omitzero"`
	WithholdsBodies bool               `json:"bodies_withheld"`
	TimeRange       *evidence.Interval `json:"time_range,omitzero"`
	CompleteThrough *evidence.Time     `json:"complete_through,omitzero"`
	MayBePartial    bool               `json:"may_be_partial"`
	Proven          *provenPeriod      `json:"proven_complete,omitzero"`
	BulletinCount   uint64             `json:"bulletin_count"`
	Senders         []*senderCoverage  `json:"senders"`
	NotProven       []string           `json:"not_proven"`
	version         int
	isArchive       bool
	cutoffTerms     *cutoffTerms
}

// senderCoverage summarizes one sender's bulletins, which have no gap.
type senderCoverage struct {
	member
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	// Interval encloses the intervals of all bulletins.
	evidence.Interval
	cutoffFindings
}

func (r *reporter) verifyExport(input io.Reader) (findings, error) {
	r.writeCSVHeader(bulletinColumns)
	senders := map[string]*senderCoverage{}
	parts, err := r.trusted.VerifyExport(input, func(roster *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
		sender := bulletin.Sender
		if r.roster = roster; senders[sender] == nil {
			index, _ := roster.FindMember(sender)
			senders[sender] = &senderCoverage{member: r.getMember(index), FirstSequence: bulletin.Sequence, Interval: bulletin.Interval}
		}
		senders[sender].addRecord(&bulletin.Record)
		if r.Cutoff != nil {
			senders[sender].addVerdict(bulletin, r.compareWithCutoff(bulletin))
		}
		if !r.needsRows() {
			return nil
		}
		return r.writeRow(r.newBulletinRow(bulletin))
	})
	if err != nil {
		return nil, err
	}
	names, bulletinCount := r.selectParts(parts)
	manifest := &parts[len(parts)-1].Manifest
	result := &exportFindings{
		Exporter: r.getMember(manifest.Exporter), WithholdsBodies: manifest.WithholdsBodies, TimeRange: manifest.TimeRange,
		BulletinCount: bulletinCount, CompleteThrough: manifest.CompleteThrough, MayBePartial: manifest.CompleteThrough == nil,
		Proven:    describeCompleteness(evidence.ComputeCompleteness(parts)),
		isArchive: manifest.IsArchive, version: manifest.Version, cutoffTerms: r.getCutoffTerms(),
	}
	for _, name := range names {
		if senders[name] != nil {
			result.Senders = append(result.Senders, senders[name])
		}
	}
	if manifest.IsArchive {
		result.Exporter = member{}
	}
	result.NotProven = result.listLimitations(len(names))
	r.summary.Export, r.summary.Warning = result, result.getWarning()
	return result, nil
}

func (s *senderCoverage) addRecord(record *evidence.Record) {
	s.LastSequence = record.Sequence
	s.Earliest, s.Latest = min(s.Earliest, record.Interval.Earliest), max(s.Latest, record.Interval.Latest)
}

// listSelectionLimitations applies to an export without checkpoints.
func (e *exportFindings) listSelectionLimitations(memberCount int) []string {
	limitations := []string{
		"That a sender has no bulletins outside its listed sequences. The exporter chose the ranges: " +
			"compare with another member's export, or ask for one made with --prove-complete.",
	}
	if absentCount := memberCount - len(e.Senders); absentCount > 0 {
		limitations = append(limitations, fmt.Sprintf("Anything about the %s with no bulletin in this file.",
			terminal.FormatCount(absentCount, "member")))
	}
	if e.TimeRange != nil {
		limitations = append(limitations, "That every bulletin of the selected times is present. A sender's times need not rise "+
			"with its sequences, so only the exporter vouches for that selection.")
	}
	return limitations
}

func (e *exportFindings) listLimitations(memberCount int) []string {
	limitations := []string{"Anything about bulletins first delivered outside the proven period. " +
		"One that is released after it can have an interval within it."}
	if e.Proven == nil {
		limitations = e.listSelectionLimitations(memberCount)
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
		conclusion = fmt.Sprintf("the group confirmed the %s of %s in this export, and no listed sequence is missing.",
			terminal.FormatCount(e.BulletinCount, "bulletin"), terminal.FormatCount(len(e.Senders), "sender"))
	}
	return conclusion
}

func (e *exportFindings) getWarning() string {
	switch {
	case e.version == 1:
		return "the export may be partial: format version 1 does not state whether the exporter was current."
	case e.Proven != nil && len(e.Proven.Omissions) > 0:
		return fmt.Sprintf("the export omits %s of the period of its checkpoints.", terminal.FormatCount(e.Proven.OmittedCount, "bulletin"))
	case e.isArchive:
		return "this is one file of a node's archive: the files before and after it have the other sequences."
	case e.MayBePartial:
		return "the export may be partial: the exporter did not establish that it was current (allow_stale)."
	}
	return ""
}

func (e *exportFindings) writeText(page *page) {
	page.writeHeading("Export")
	if !e.isArchive {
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
		e.writeSenders(page)
	}
	if len(e.Senders) > 0 && e.cutoffTerms != nil {
		e.cutoffTerms.writeCounts(page, e.Senders)
		e.cutoffTerms.writeReleases(page, e.Senders)
	}
	page.writeLimitations(e.NotProven)
}

func (e *exportFindings) writeSenders(page *page) {
	page.writeHeading("Senders (times in UTC)")
	table := [][]string{{"Sender", "Sequences", "Earliest", "Latest", "Legal name"}}
	for _, sender := range e.Senders {
		table = append(table, []string{
			sender.Name, formatSequences(sender.FirstSequence, sender.LastSequence),
			sender.Earliest.String(), sender.Latest.String(), terminal.Escape(sender.LegalName),
		})
	}
	page.writeTable(table)
	page.writeParagraph("%s", intervalMeaning)
}

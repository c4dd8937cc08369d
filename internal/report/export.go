package report

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

type exportFindings struct {
	Exporter        member             `json:"exporter"`
	WithholdsBodies bool               `json:"bodies_withheld"`
	TimeRange       *evidence.Interval `json:"time_range,omitzero"`
	BulletinCount   uint64             `json:"bulletin_count"`
	Senders         []*senderCoverage  `json:"senders"`
	NotProven       []string           `json:"not_proven"`
	cutoff          *evidence.Time
}

// senderCoverage summarizes one sender's bulletins, which have no gap.
type senderCoverage struct {
	member
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	// Interval encloses the intervals of all bulletins.
	evidence.Interval
	CutoffCounts map[cutoffVerdict]uint64 `json:"cutoff_counts,omitempty"`
}

var cutoffVerdicts = []cutoffVerdict{verdictBefore, verdictStraddles, verdictAfter}

func (r *reporter) verifyExport(input io.Reader) (findings, error) {
	r.writeCSVHeader(bulletinColumns)
	senders := make([]*senderCoverage, r.roster.GetMemberCount())
	manifest, err := r.roster.VerifyExport(input, func(bulletin *evidence.ExportedBulletin) error {
		sender, _ := r.roster.FindMember(bulletin.Sender)
		if senders[sender] == nil {
			senders[sender] = r.newSenderCoverage(sender, &bulletin.Record)
		}
		senders[sender].addRecord(&bulletin.Record, r.Cutoff)
		if !r.needsRows() {
			return nil
		}
		return r.writeRow(r.newBulletinRow(bulletin))
	})
	if err != nil {
		return nil, err
	}
	result := &exportFindings{
		Exporter: r.getMember(manifest.Exporter), WithholdsBodies: manifest.WithholdsBodies, TimeRange: manifest.TimeRange,
		BulletinCount: manifest.CountBulletins(), cutoff: r.Cutoff,
		Senders: slices.DeleteFunc(senders, func(coverage *senderCoverage) bool { return coverage == nil }),
	}
	result.NotProven = result.listLimitations(r.roster.GetMemberCount())
	r.summary.Export = result
	return result, nil
}

func (r *reporter) newSenderCoverage(sender int, first *evidence.Record) *senderCoverage {
	coverage := &senderCoverage{member: r.getMember(sender), FirstSequence: first.Sequence, Interval: first.Interval}
	if r.Cutoff != nil {
		coverage.CutoffCounts = map[cutoffVerdict]uint64{verdictBefore: 0, verdictStraddles: 0, verdictAfter: 0}
	}
	return coverage
}

func (s *senderCoverage) addRecord(record *evidence.Record, cutoff *evidence.Time) {
	s.LastSequence = record.Sequence
	s.Earliest, s.Latest = min(s.Earliest, record.Interval.Earliest), max(s.Latest, record.Interval.Latest)
	if cutoff != nil {
		s.CutoffCounts[compareWithCutoff(record.Interval, cutoff)]++
	}
}

func (e *exportFindings) listLimitations(memberCount int) []string {
	limitations := []string{
		"That a sender has no bulletins outside its listed sequences. The exporter chose the ranges: " +
			"compare with another member's export.",
	}
	if absentCount := memberCount - len(e.Senders); absentCount > 0 {
		limitations = append(limitations, fmt.Sprintf("Anything about the %s with no bulletin in this file.",
			terminal.FormatCount(absentCount, "member")))
	}
	if e.TimeRange != nil {
		limitations = append(limitations, "That every bulletin of the selected times is present. A sender's times need not rise "+
			"with its sequences, so only the exporter vouches for that selection.")
	}
	if e.WithholdsBodies {
		limitations = append(limitations, "What the bodies say. A proof of a single bulletin discloses its body.")
	}
	return append(limitations, "The order of two senders' bulletins whose intervals overlap.")
}

func (e *exportFindings) getConclusion() string {
	if e.BulletinCount == 0 {
		return "the export is unaltered, and holds no bulletin."
	}
	return fmt.Sprintf("the group confirmed the %s of %s in this export, and no listed sequence is missing.",
		terminal.FormatCount(e.BulletinCount, "bulletin"), terminal.FormatCount(len(e.Senders), "sender"))
}

func (e *exportFindings) writeText(page *page) {
	page.writeHeading("Export")
	page.writeField("Signed by", e.Exporter.formatNames())
	page.writeField("Bodies", map[bool]string{false: "included", true: "withheld"}[e.WithholdsBodies])
	if e.TimeRange != nil {
		page.writeField("Selected", formatTimeRange(*e.TimeRange))
	}
	if len(e.Senders) > 0 {
		e.writeSenders(page)
	}
	if len(e.Senders) > 0 && e.cutoff != nil {
		e.writeCutoff(page)
	}
	page.writeLimitations(e.NotProven)
}

func (e *exportFindings) writeSenders(page *page) {
	page.writeHeading("Senders (times in UTC)")
	table := [][]string{{"Sender", "Sequences", "Earliest", "Latest", "Legal name"}}
	for _, sender := range e.Senders {
		table = append(table, []string{
			sender.Name, fmt.Sprintf("%d to %d", sender.FirstSequence, sender.LastSequence),
			sender.Earliest.String(), sender.Latest.String(), terminal.Escape(sender.LegalName),
		})
	}
	page.writeTable(table)
	page.writeParagraph("%s", intervalMeaning)
}

func (e *exportFindings) writeCutoff(page *page) {
	page.writeHeading("Cutoff " + e.cutoff.String())
	table := [][]string{{"Sender", "Before", "Straddles", "After"}}
	for _, sender := range e.Senders {
		cells := []string{sender.Name}
		for _, verdict := range cutoffVerdicts {
			cells = append(cells, strconv.FormatUint(sender.CutoffCounts[verdict], 10))
		}
		table = append(table, cells)
	}
	page.writeTable(table)
	for _, verdict := range cutoffVerdicts {
		page.writeListItem("%s: %s", strings.ToUpper(string(verdict)), cutoffMeanings[verdict])
	}
}

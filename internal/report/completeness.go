package report

import (
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// provenPeriod is the JSON form of evidence.Completeness.
type provenPeriod struct {
	After        *evidence.Time `json:"after,omitzero"`
	DeliveredBy  evidence.Time  `json:"delivered_by"`
	ReleasedBy   evidence.Time  `json:"released_by"`
	OmittedCount uint64         `json:"omitted_count"`
	Omissions    []senderRange  `json:"omissions"`
	Lost         []senderRange  `json:"lost,omitempty"`
	IsPinned     bool           `json:"pinned,omitzero"`
}

type senderRange struct {
	Sender        string `json:"sender"`
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
}

func describeCompleteness(completeness *evidence.Completeness) *provenPeriod {
	if completeness == nil {
		return nil
	}
	period := &provenPeriod{After: completeness.After, DeliveredBy: completeness.DeliveredBy, ReleasedBy: completeness.ReleasedBy}
	period.IsPinned = completeness.IsPinned
	period.Omissions, period.OmittedCount = describeRanges(completeness.Omissions)
	period.Lost, _ = describeRanges(completeness.Lost)
	return period
}

func describeRanges(ranges []evidence.SenderRange) (forms []senderRange, bulletinCount uint64) {
	for _, sequences := range ranges {
		bulletinCount += sequences.GetCount()
		forms = append(forms, senderRange{Sender: sequences.Sender, FirstSequence: sequences.First, LastSequence: sequences.Last})
	}
	return forms, bulletinCount
}

func writeRanges(page *page, columnName string, ranges []senderRange) {
	table := [][]string{{"Sender", columnName}}
	for _, sequences := range ranges {
		table = append(table, []string{sequences.Sender, formatSequences(sequences.FirstSequence, sequences.LastSequence)})
	}
	page.writeTable(table)
}

const outsideHistoryWarning = "some of the bulletins are outside the retained history."

func writeOutsideHistory(page *page, ranges []senderRange) {
	if len(ranges) > 0 {
		page.writeHeading("Outside the retained history")
		writeRanges(page, "Sequences", ranges)
		page.writeParagraph("%s", outsideHistoryMeaning)
	}
}

func (r *reporter) requireCompleteness() error {
	if r.summary.Export == nil || r.summary.Export.Proven == nil {
		return errors.New(
			"the file has no checkpoint, so it does not prove that it is complete: ask for an export made with --prove-complete",
		)
	}
	export, period := r.summary.Export, r.summary.Export.Proven
	if len(period.Omissions) > 0 {
		first := period.Omissions[0]
		return fmt.Errorf("the export omits %s that the group had delivered by %s, among them sequences %d to %d of %s",
			terminal.FormatCount(period.OmittedCount, "bulletin"), period.DeliveredBy,
			first.FirstSequence, first.LastSequence, first.Sender)
	}
	if len(period.Lost) > 0 {
		first := period.Lost[0]
		return fmt.Errorf("the export has every retained bulletin, but its period has a restore from backups: "+
			"sequences %d to %d of %s, among others, are lost or were never issued", first.FirstSequence, first.LastSequence, first.Sender)
	}
	if export.exceedsPeriod {
		return fmt.Errorf("the export selects the times %s, but is proven complete only %s",
			formatTimeRange(*export.TimeRange), period.formatBounds())
	}
	if r.Cutoff != nil && !export.completeness.CoversCutoff(export.TimeRange, *r.Cutoff) {
		return fmt.Errorf("the export is proven complete only through %s, so it can lack a bulletin that met the cutoff %s: "+
			"ask for a later export made with --prove-complete", period.DeliveredBy, r.Cutoff)
	}
	return nil
}

func (p *provenPeriod) formatBounds() string {
	if p.After == nil {
		return fmt.Sprintf("through %s, from the first bulletin", p.DeliveredBy)
	}
	return fmt.Sprintf("through %s, after %s", p.DeliveredBy, p.After)
}

func (p *provenPeriod) writeText(page *page) {
	exception := ""
	if len(p.Omissions)+len(p.Lost) > 0 {
		exception = ", except those below"
	}
	page.writeField("Complete", p.formatBounds())
	page.writeParagraph("A quorum signed the checkpoints that prove this, so it does not rest on the exporter. The export has every "+
		"bulletin that an honest member first delivered in that period%s. No later one can have a release time up to %s.",
		exception, p.ReleasedBy)
	if p.IsPinned {
		page.writeField("Pinned", "by a closing in the given roster: keys that leak after it cannot forge these checkpoints")
	}
	if len(p.Omissions) > 0 {
		writeRanges(page, "Omitted sequences", p.Omissions)
	}
	if len(p.Lost) > 0 {
		writeRanges(page, "Sequences lost at a restore, or never issued", p.Lost)
	}
}

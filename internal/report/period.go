package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

type periodFindings struct {
	Required        evidence.Interval `json:"required"`
	Proven          *provenPeriod     `json:"proven_complete"`
	WithholdsBodies bool              `json:"bodies_withheld"`
	BulletinCount   uint64            `json:"bulletin_count"`
	Senders         []*senderCoverage `json:"senders"`
	OutsideHistory  []senderRange     `json:"outside_history,omitempty"`
	VerifiedPaths   []string          `json:"verified_files"`
	// OutsideCount is the number of files that the period does not need.
	OutsideCount int `json:"outside_file_count"`
	cutoffTerms  *cutoffTerms
}

// VerifyPeriod is Verify for the files of request, which must prove that they omit no bulletin of its period.
func VerifyPeriod(output io.Writer, trusted *evidence.RosterFile, request evidence.PeriodRequest, options Options) error {
	r, senders := newReporter(output, trusted, options), senderRows{}
	r.writeCSVHeader(bulletinColumns)
	request.Visit, request.Cutoff = r.newBulletinVisitor(senders), options.Cutoff
	request.Paths = slices.Compact(slices.Sorted(slices.Values(request.Paths)))
	if openFile := request.Open; options.TimestampRoots != nil {
		request.Open = func(path string) (io.ReadCloser, error) {
			input, err := openFile(path)
			if err != nil {
				return nil, err
			}
			return r.digests.WrapReader(path, input), nil
		}
	}
	verified, err := trusted.VerifyPeriod(request)
	if err != nil {
		return r.finishReport(nil, err)
	}
	r.selectRosters(verified.Rosters...)
	r.Paths = verified.VerifiedPaths
	result := &periodFindings{
		Required: request.Period, Proven: describeCompleteness(&verified.Completeness), WithholdsBodies: verified.WithholdsBodies,
		VerifiedPaths: verified.VerifiedPaths, OutsideCount: len(request.Paths) - len(verified.VerifiedPaths),
		cutoffTerms: r.getCutoffTerms(verified.Rosters...),
	}
	for _, name := range slices.Sorted(maps.Keys(senders)) {
		for _, sender := range senders[name] {
			result.Senders = append(result.Senders, sender)
			result.BulletinCount += sender.LastSequence - sender.FirstSequence + 1
		}
	}
	if r.summary.Period = result; result.WithholdsBodies {
		r.warnings = append(r.warnings, "a file withholds the bodies of its bulletins.")
	}
	if result.OutsideHistory, _ = describeRanges(verified.OutsideHistory); len(result.OutsideHistory) > 0 {
		r.warnings = append(r.warnings, outsideHistoryWarning)
	}
	return r.finishReport(result, nil)
}

func (p *periodFindings) getConclusion() string {
	return fmt.Sprintf("the files omit no bulletin of the period, and have %s between its checkpoints.",
		terminal.FormatCount(p.BulletinCount, "bulletin"))
}

func (p *periodFindings) writeText(page *page) {
	page.writeHeading("Period")
	page.writeField("Required", formatInterval(p.Required))
	page.writeField("Files", fmt.Sprintf("%d verified, and %d others that the period does not need", len(p.VerifiedPaths), p.OutsideCount))
	page.writeField("Complete", p.Proven.formatBounds())
	page.writeParagraph("A quorum signed the checkpoints that prove this. The files have every bulletin that an honest member "+
		"first delivered in that period. No later one can have a release time up to %s.", p.Proven.ReleasedBy)
	if len(p.Senders) > 0 {
		writeSenders(page, p.Senders)
	}
	writeOutsideHistory(page, p.OutsideHistory)
	if p.cutoffTerms != nil {
		p.cutoffTerms.writeCounts(page, p.Senders)
		p.cutoffTerms.writeReleases(page, p.Senders)
	}
}

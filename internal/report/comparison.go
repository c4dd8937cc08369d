package report

import (
	"bufio"
	"fmt"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// NamedInput is a file of evidence, with its path for messages.
type NamedInput struct {
	io.Reader
	Path string
}

type comparisonFindings struct {
	// Order is that of the first bulletin: before, after or overlapping.
	Order  string            `json:"order"`
	Proofs [2]*proofFindings `json:"proofs"`
}

func compareIntervals(first, second evidence.Interval) string {
	switch {
	case first.Overlaps(second):
		return "overlapping"
	case first.Latest < second.Earliest:
		return "before"
	}
	return "after"
}

// CompareProofs is Verify for two proofs of bulletins, and reports the order of their intervals.
func CompareProofs(output io.Writer, trusted *evidence.RosterFile, inputs [2]NamedInput, options Options) error {
	r, result := newReporter(output, trusted, options), &comparisonFindings{}
	for index, input := range inputs {
		single := newReporter(io.Discard, trusted, options)
		_, err := single.verifyInput(bufio.NewReader(input))
		proof := single.summary.Proof
		if err == nil && proof == nil {
			err = fmt.Errorf("%w: --compare needs the proof of one bulletin", evidence.ErrUnreadable)
		}
		if err != nil {
			return r.finishReport(nil, fmt.Errorf("%s: %w", input.Path, err))
		}
		for _, warning := range single.warnings {
			r.warnings = append(r.warnings, terminal.Escape(input.Path)+": "+warning)
		}
		result.Proofs[index], r.summary.Epochs = proof, append(r.summary.Epochs, single.summary.Epochs...)
	}
	r.summary.Epochs = slices.Compact(r.summary.Epochs)
	result.Order = compareIntervals(result.Proofs[0].Bulletin.Interval, result.Proofs[1].Bulletin.Interval)
	r.summary.Comparison = result
	return r.finishReport(result, nil)
}

func (c *comparisonFindings) getConclusion() string {
	first, second := c.Proofs[0].Bulletin, c.Proofs[1].Bulletin
	return fmt.Sprintf("%s %d is %s %s %d.", first.Sender, first.Sequence, c.Order, second.Sender, second.Sequence)
}

func (c *comparisonFindings) writeText(page *page) {
	page.writeHeading("Intervals (UTC)")
	page.writeField("First", formatInterval(c.Proofs[0].Bulletin.Interval))
	page.writeField("Second", formatInterval(c.Proofs[1].Bulletin.Interval))
	page.writeParagraph("%s Overlapping intervals prove no order.", intervalMeaning)
}

package report

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

const (
	pageWidth  = 100
	labelWidth = 10
)

// page lays out the text report. Callers escape untrusted text, and the output retains write errors.
type page struct {
	output io.Writer
}

func (p *page) writeHeading(title string) { fmt.Fprintf(p.output, "\n%s\n", title) }

// writeField writes a labeled value on one line, unless the value is empty.
func (p *page) writeField(label, value string) {
	if value != "" {
		fmt.Fprintf(p.output, "  %-*s %s\n", labelWidth, label, value)
	}
}

func (p *page) writeParagraph(format string, arguments ...any) {
	p.writeWrapped("  ", "  ", fmt.Sprintf(format, arguments...))
}

func (p *page) writeListItem(format string, arguments ...any) {
	p.writeWrapped("  - ", "    ", fmt.Sprintf(format, arguments...))
}

func (p *page) writeLimitations(limitations []string) {
	p.writeHeading("What this file does not prove")
	for _, limitation := range limitations {
		p.writeListItem("%s", limitation)
	}
}

func (p *page) writeWrapped(firstIndent, indent, text string) {
	words := strings.Fields(text)
	line := firstIndent + words[0]
	for _, word := range words[1:] {
		if len(line)+1+len(word) > pageWidth {
			fmt.Fprintln(p.output, line)
			line = indent + word
		} else {
			line += " " + word
		}
	}
	fmt.Fprintln(p.output, line)
}

func (p *page) writeTable(rows [][]string) {
	table := tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)
	for _, cells := range rows {
		fmt.Fprintf(table, "  %s\n", strings.Join(cells, "\t"))
	}
	table.Flush()
}

func (m member) formatNames() string {
	return fmt.Sprintf("%s (%s)", terminal.Escape(m.LegalName), m.Name)
}

func formatInterval(interval evidence.Interval) string {
	return fmt.Sprintf("%s to %s", interval.Earliest, interval.Latest)
}

// FormatError returns the text of a verifier's error, which may quote the input, as one printable line.
func FormatError(err error) string {
	return strings.ReplaceAll(terminal.Escape(strings.ReplaceAll(err.Error(), "\n", ": ")), `\\`, `\`)
}

// escapeCSVField makes untrusted text inert in terminals and spreadsheets. A formula can start
// at the start of a field, and also after a semicolon, which separates fields in many locales.
func escapeCSVField(text string) string {
	cells := strings.Split(terminal.Escape(text), ";")
	for index, cell := range cells {
		trimmed := strings.TrimLeftFunc(cell, func(character rune) bool { return character == '"' || unicode.IsSpace(character) })
		if first, _ := utf8.DecodeRuneInString(trimmed); strings.ContainsRune("-+=@－＋＝＠", first) {
			cells[index] = "'" + cell
		}
	}
	return strings.Join(cells, ";")
}

// formatTimeRange formats a selection, in which an extreme value of evidence.Time stands for no bound.
func formatTimeRange(times evidence.Interval) string {
	var bounds []string
	if times.Earliest > math.MinInt64 {
		bounds = append(bounds, "from "+times.Earliest.String())
	}
	if times.Latest < math.MaxInt64 {
		bounds = append(bounds, "until "+times.Latest.String())
	}
	return strings.Join(bounds, " ")
}

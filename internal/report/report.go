// Package report verifies a file of evidence and describes the result for an auditor,
// as text, JSON or CSV.
package report

import (
	"bufio"
	"bytes"
	"crypto/x509"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/timestamping"
)

// Format selects the form of a report.
type Format int

// The formats. A report is rows, which are streamed, followed by a summary.
const (
	// FormatText is for people.
	FormatText Format = iota
	// FormatJSON has one object a line. The last line is the summary, also for invalid evidence.
	FormatJSON
	// FormatCSV has only rows.
	FormatCSV
)

// Options selects what a report holds.
type Options struct {
	Format Format
	// ListsRows adds each bulletin of an export, reading of a synchronization log, or witness of a proof.
	ListsRows bool
	// Cutoff, if not nil, is the time that each bulletin is compared with.
	Cutoff *evidence.Time
	// RequiresComplete rejects a file unless its checkpoints prove that it omits no bulletin of their period.
	RequiresComplete bool
	// WarningOutput, if not nil, receives the warning for which FormatCSV has no field.
	WarningOutput io.Writer
	// Paths has the file that Verify reads, unless that is standard input. VerifyPeriod sets it to the files that it verifies.
	Paths []string
	// TimestampRoots, if not nil, rejects the evidence unless each of Paths has an RFC 3161 token under them.
	TimestampRoots *x509.CertPool
}

// The errors of Verify that say nothing about the evidence.
var (
	ErrOutput      = errors.New("write the report")
	ErrNoBulletins = errors.New("a cutoff applies to bulletins, and this kind of file holds none")
)

// row is one item of a report. Its JSON form is that of the type.
type row interface {
	formatLine() string
	formatCSVFields() []string
}

// findings is what valid evidence of one format establishes.
type findings interface {
	// getConclusion completes the sentence that starts with "VALID: ".
	getConclusion() string
	writeText(page *page)
}

// summary is the JSON form of the verdict. Its findings are in the member of their format.
// Roster is the given one. Epochs has the rosters of the evidence, unless that is the only one.
type summary struct {
	IsValid      bool                  `json:"valid"`
	Error        string                `json:"error,omitempty"`
	Warning      string                `json:"warning,omitempty"`
	Roster       rosterFacts           `json:"roster"`
	Epochs       []rosterFacts         `json:"epochs,omitempty"`
	Cutoff       *evidence.Time        `json:"cutoff,omitzero"`
	Proof        *proofFindings        `json:"proof,omitzero"`
	Export       *exportFindings       `json:"export,omitzero"`
	Period       *periodFindings       `json:"period,omitzero"`
	Comparison   *comparisonFindings   `json:"comparison,omitzero"`
	SyncLog      *syncLogFindings      `json:"synchronization_log,omitzero"`
	Equivocation *equivocationFindings `json:"equivocation,omitzero"`
	Timestamp    *timestamping.Proof   `json:"timestamp,omitzero"`
}

type rosterFacts struct {
	Digest      evidence.Digest `json:"digest"`
	ClusterID   evidence.Digest `json:"cluster_id"`
	Epoch       uint64          `json:"epoch"`
	MemberCount int             `json:"member_count"`
	FaultBound  int             `json:"fault_bound"`
	QuorumSize  int             `json:"quorum_size"`
}

// reporter writes the report on one file.
type reporter struct {
	Options
	trusted *evidence.RosterFile
	// roster is that of the epoch whose evidence is being read.
	roster  *evidence.Roster
	output  *bufio.Writer
	csv     *csv.Writer
	summary summary
	// warnings qualify a valid file. Each is a sentence.
	warnings []string
	// rowCount is the number of rows written.
	rowCount int
	// digests has those of the input files, if TimestampRoots is set.
	digests timestamping.DigestRecorder
}

// Verify verifies the evidence in input against trusted, writes the report to output, and returns the
// verifier's error. Rows are written before the verdict is known, and are proven only if the error is nil.
func Verify(output io.Writer, trusted *evidence.RosterFile, input io.Reader, options Options) error {
	r := newReporter(output, trusted, options)
	if options.TimestampRoots != nil {
		input = r.digests.WrapReader(options.Paths[0], io.NopCloser(input))
	}
	result, verdict := r.verifyInput(bufio.NewReader(input))
	if verdict == nil && options.RequiresComplete {
		verdict = r.requireCompleteness()
	}
	return r.finishReport(result, verdict)
}

func newReporter(output io.Writer, trusted *evidence.RosterFile, options Options) *reporter {
	r := &reporter{Options: options, trusted: trusted, roster: trusted.Roster, output: bufio.NewWriterSize(output, 64<<10)}
	r.csv = csv.NewWriter(r.output)
	r.summary = summary{Cutoff: options.Cutoff, Roster: newRosterFacts(trusted.Roster)}
	return r
}

// finishReport checks the timestamps of valid evidence, writes the summary, and returns the verdict unless that fails.
func (r *reporter) finishReport(result findings, verdict error) error {
	if verdict == nil && r.TimestampRoots != nil {
		verdict = r.verifyTimestamps()
	}
	if err := r.writeSummary(result, verdict); err != nil {
		return fmt.Errorf("%w: %w", ErrOutput, err)
	}
	return verdict
}

func (r *reporter) verifyInput(input *bufio.Reader) (findings, error) {
	start, _ := input.Peek(64) // A read error recurs below.
	if evidence.IsExport(start) {
		return r.verifyExport(input)
	}
	if bytes.HasPrefix(start, []byte(evidence.SyncLogMagic)) {
		return r.verifySyncLog(input)
	}
	// Windows shells save redirected output as UTF-16 or with a byte order mark.
	document, err := io.ReadAll(io.LimitReader(textfile.NewReader(input), evidence.MaxDocumentSize+1))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", evidence.ErrUnreadable, err)
	}
	format, err := evidence.ReadDocumentFormat(document)
	switch {
	case errors.Is(err, evidence.ErrUnreadable):
		return nil, fmt.Errorf("not a proof, an export or a synchronization log: %w", err)
	case err != nil:
		return nil, err
	case format == evidence.FormatEquivocation:
		return r.verifyEquivocation(document)
	}
	return r.verifyProof(document)
}

// writeCSVHeader starts the rows. Write errors persist in r.output until writeSummary reports them.
func (r *reporter) writeCSVHeader(columns []string) {
	if r.Format == FormatCSV {
		_ = r.csv.Write(columns)
	}
}

func (r *reporter) needsRows() bool { return r.ListsRows || r.Format == FormatCSV }

func (r *reporter) writeRow(item row) (err error) {
	r.rowCount++
	switch r.Format {
	case FormatText:
		_, err = fmt.Fprintln(r.output, item.formatLine())
	case FormatJSON:
		err = r.writeJSONLine(item)
	case FormatCSV:
		err = r.csv.Write(item.formatCSVFields())
	}
	return err
}

// writeOnlyRow writes the row of evidence that has just one. The other formats have it in the summary.
func (r *reporter) writeOnlyRow(columns []string, fields []string) {
	if r.Format == FormatCSV {
		_ = r.csv.WriteAll([][]string{columns, fields})
	}
}

func (r *reporter) writeJSONLine(value any) error {
	line, err := jsonline.Marshal(value)
	if err == nil {
		_, err = r.output.Write(line)
	}
	return err
}

func (r *reporter) writeSummary(result findings, verdict error) error {
	r.summary.IsValid, r.summary.Warning = verdict == nil, strings.Join(r.warnings, " Also, ")
	switch {
	case r.Format == FormatJSON:
		if verdict != nil {
			r.summary.Error = FormatError(verdict)
		}
		if err := r.writeJSONLine(r.summary); err != nil {
			return err
		}
	case r.Format == FormatText && verdict == nil:
		r.writeTextSummary(result)
	case r.Format == FormatCSV && r.WarningOutput != nil:
		r.writeWarning(r.WarningOutput)
	}
	r.csv.Flush()
	return r.output.Flush()
}

func (r *reporter) writeWarning(output io.Writer) {
	for _, warning := range r.warnings {
		fmt.Fprintf(output, "WARNING: %s\n", warning)
	}
}

func (r *reporter) writeTextSummary(result findings) {
	page, roster := &page{output: r.output}, r.summary.Roster
	if r.rowCount > 0 {
		fmt.Fprintln(r.output)
	}
	fmt.Fprintf(r.output, "VALID: %s\n", result.getConclusion())
	r.writeWarning(r.output)
	result.writeText(page)
	r.writeTimestamps(page)
	page.writeHeading("Roster")
	page.writeField("Digest", roster.Digest.String())
	page.writeField("Members", roster.describeSigners())
	page.writeParagraph("Compare the digest with one that you obtained from the members independently: anyone can "+
		"make a roster, and evidence that matches it. The findings hold if at most %d of the members were faulty.", roster.FaultBound)
	writeEpochs(page, r.summary.Epochs)
}

// member names a member of the roster.
type member struct {
	Name      string `json:"name"`
	LegalName string `json:"legal_name"`
}

func newMember(roster *evidence.Roster, index int) member {
	return member{Name: roster.Members[index].Name, LegalName: roster.Members[index].LegalName}
}

func (r *reporter) getMember(index int) member { return newMember(r.roster, index) }

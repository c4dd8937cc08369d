package report

import (
	"bytes"
	"encoding/csv"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var shouldUpdateReports = flag.Bool("update-reports", false, "rewrite testdata")

// The vectors are signed under this group's roster, starting at startTime.
var (
	group     = testroster.NewThreePhaseGroup(4)
	startTime = evidence.Time(time.Date(2027, time.January, 6, 14, 30, 0, 0, time.UTC).UnixNano())
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readVector(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("../../evidence/testdata/vectors/v2", name))
	requireSuccess(t, err)
	return data
}

// buildSyncLog returns a log of two rounds. node-3's source is a second slow in the first, and absent from the second.
func buildSyncLog(t *testing.T) []byte {
	t.Helper()
	var file bytes.Buffer
	writer, err := group.NewSyncLogWriter(&file, 0, group.NodeKeys[0], evidence.Interval{Earliest: startTime, Latest: 1<<63 - 1})
	requireSuccess(t, err)
	for index, offsets := range [][]time.Duration{{0, 50 * time.Microsecond, 0, -time.Second}, {0, 0, 0}} {
		nonceRoot, readings := evidence.Digest{byte(index)}, make([]evidence.Reading, len(offsets))
		for member, offset := range offsets {
			now := startTime.Add(time.Duration(index)*time.Minute + offset)
			readings[member] = evidence.Reading{Member: member, Interval: evidence.Interval{Earliest: now - 100_000, Latest: now + 100_000}}
			readings[member].Signature = group.NodeKeys[member].Sign(
				group.GetReadingCheck(group.ComputeRoundID(0, nonceRoot), &readings[member]).Message)
		}
		round := &evidence.Round{Bundle: group.SignBundle(0, nonceRoot, readings, group.NodeKeys[0])}
		for member := range group.GetQuorumSize() {
			signature := group.NodeKeys[member].Sign(group.GetBundleMessage(evidence.TagBundleReady, round.Bundle))
			round.ReadyVotes = append(round.ReadyVotes, evidence.BundleVote{Member: member, Signature: signature})
		}
		requireSuccess(t, writer.WriteRound(round))
	}
	requireSuccess(t, writer.Close())
	return file.Bytes()
}

func TestReportsMatchTestdata(t *testing.T) {
	cutoff := new(startTime.Add(time.Second + 500*time.Microsecond))
	for name, test := range map[string]struct {
		input   []byte
		options Options
	}{
		"proof":        {readVector(t, "proof-all-fields.json"), Options{Cutoff: cutoff}},
		"witnesses":    {readVector(t, "proof-rejections.json"), Options{ListsRows: true}},
		"export":       {readVector(t, "export-partial.export"), Options{Cutoff: cutoff, ListsRows: true}},
		"withheld":     {readVector(t, "export-withheld.export"), Options{}},
		"empty":        {readVector(t, "export-empty.export"), Options{Cutoff: cutoff}},
		"releases":     {readVector(t, "export-releases.export"), Options{Cutoff: cutoff}},
		"late":         {readVector(t, "proof-late-release.json"), Options{Cutoff: cutoff}},
		"proof-v1":     {readVector(t, "../proof-text.json"), Options{Cutoff: cutoff}},
		"export-v1":    {readVector(t, "../export-partial.export"), Options{Cutoff: cutoff}},
		"complete":     {readVector(t, "checkpoint-end.export"), Options{RequiresComplete: true}},
		"omissions":    {readVector(t, "checkpoint-omissions.export"), Options{}},
		"equivocation": {readVector(t, "equivocation-batches.json"), Options{}},
		"synclog":      {buildSyncLog(t), Options{ListsRows: true}},
	} {
		var actual bytes.Buffer
		test.options.WarningOutput = &actual
		for _, test.options.Format = range []Format{FormatText, FormatJSON, FormatCSV} {
			requireSuccess(t, Verify(&actual, group.NewRosterFile(), bytes.NewReader(test.input), test.options))
			actual.WriteString("----\n")
		}
		path := filepath.Join("testdata", name+".txt")
		if *shouldUpdateReports {
			requireSuccess(t, os.WriteFile(path, actual.Bytes(), 0o644))
		}
		if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(actual.Bytes(), expected) {
			t.Errorf("reports differ from %s (read error: %v):\n%s", path, err, &actual)
		}
	}
}

func TestInvalidEvidenceHasNoFindings(t *testing.T) {
	for format, expectedStart := range map[Format]string{
		FormatText: "", FormatJSON: `{"valid":false,"error":"end of the export, at byte`} {
		var output strings.Builder
		err := Verify(&output, group.NewRosterFile(), bytes.NewReader(readVector(t, "export-truncated.export")), Options{Format: format})
		if err == nil || !strings.HasPrefix(output.String(), expectedStart) || strings.Contains(output.String(), "node-") {
			t.Errorf("format %d: error is %v and output is %q, expected an error and no sender", format, err, &output)
		}
	}
}

func TestProofInWindowsEncodings(t *testing.T) {
	proof := bytes.ReplaceAll(readVector(t, "proof-all-fields.json"), []byte("\n"), []byte("\r\n"))
	utf16Proof, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(proof)
	requireSuccess(t, err)
	for _, input := range [][]byte{append([]byte("\ufeff"), proof...), utf16Proof} {
		requireSuccess(t, Verify(&bytes.Buffer{}, group.NewRosterFile(), bytes.NewReader(input), Options{}))
	}
	unpaired := bytes.Replace(utf16Proof, []byte("X\x00"), []byte("\x00\xd8"), 1)
	err = Verify(&bytes.Buffer{}, group.NewRosterFile(), bytes.NewReader(unpaired), Options{})
	if !errors.Is(err, evidence.ErrUnreadable) {
		t.Errorf("error is %v for an unpaired surrogate, expected ErrUnreadable", err)
	}
}

func TestWriteFailureIsNoVerdict(t *testing.T) {
	output, err := os.Create(filepath.Join(t.TempDir(), "report"))
	requireSuccess(t, errors.Join(err, output.Close()))
	if err := Verify(output, group.NewRosterFile(), bytes.NewReader(readVector(t, "export-all.export")),
		Options{Format: FormatCSV}); !errors.Is(err, ErrOutput) {
		t.Errorf("error is %v, expected ErrOutput", err)
	}
}

func TestEscapeCSVField(t *testing.T) {
	for text, expected := range map[string]string{
		"a-b = c@d": "a-b = c@d", "=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", "  =1": "'  =1", "＝1": "'＝1",
		"\t=1": `\t=1`, "a\r\n=1": `a\r\n=1`, `a;=1;"+2`: `a;'=1;'"+2`,
	} {
		if actual := escapeCSVField(text); actual != expected {
			t.Errorf("escapeCSVField(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestReportsHaveNoControlCharacter(t *testing.T) {
	for format, characters := range map[Format]string{
		FormatText: "\x1b\u202e\ufeff", FormatCSV: "\x1b\u202e\ufeff", FormatJSON: "\x1b\u202e",
	} {
		var output strings.Builder
		requireSuccess(t, Verify(&output, group.NewRosterFile(), bytes.NewReader(readVector(t, "export-all.export")),
			Options{Format: format, ListsRows: true}))
		if strings.ContainsAny(output.String(), characters) {
			t.Errorf("format %d: report has a control character: %q", format, &output)
		}
		if rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll(); format == FormatCSV &&
			(err != nil || len(rows) != 12) {
			t.Errorf("CSV has %d rows and error %v, expected a header and 11 rows", len(rows), err)
		}
	}
	if actual, expected := FormatError(errors.New("/\x1b[2J is present")), `/\x1b[2J is present`; actual != expected {
		t.Errorf("error text is %q, expected %q", actual, expected)
	}
}

func TestRequiresCompleteRejectsOmissionsAndMissingCheckpoints(t *testing.T) {
	for name, expected := range map[string]string{
		"checkpoint-omissions.export": "omits 3 bulletins", "export-all.export": "no checkpoint", "proof-text.json": "no checkpoint",
		"selection-early.export": "complete only", "selection-late.export": "complete only", "selection-future.export": "complete only",
		"selection-distant.export": "until 2262-04-11T23:47:16.854775806Z, but", "selection-ancient.export": "times from 1677-09-21T",
	} {
		err := Verify(new(bytes.Buffer), group.NewRosterFile(), bytes.NewReader(readVector(t, name)), Options{RequiresComplete: true})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", name, err, expected)
		}
	}
}

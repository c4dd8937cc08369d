package evidence_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

var vectorRosterPath = filepath.Join(version2Directory, "roster.json")

// runNode runs Node.js, and skips the test where it is not installed.
func runNode(t *testing.T, arguments ...string) (output []byte, exitCode int) {
	t.Helper()
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip(err)
	}
	// The test cache tracks only the files that this process reads.
	requireValue(os.ReadFile("../verifier/verify.mjs"))
	requireValue(os.ReadFile(arguments[0]))
	command := exec.Command("node", arguments...)
	output, _ = command.CombinedOutput()
	return output, command.ProcessState.ExitCode()
}

func checkSecondVerifier(t *testing.T, rosterPath, indexPath string) {
	t.Helper()
	if output, exitCode := runNode(t, "testdata/run_vectors.mjs", rosterPath, indexPath); exitCode != 0 || len(output) > 0 {
		t.Errorf("exit code is %d, with the disagreements:\n%s", exitCode, output)
	}
}

func TestSecondVerifierAgreesOnTheVectors(t *testing.T) {
	t.Parallel()
	for _, directory := range vectorDirectories {
		checkSecondVerifier(t, vectorRosterPath, filepath.Join(directory, "index.json"))
	}
}

// listAlteredExports returns a small export with each byte of its frames altered in turn and
// signed again, as a faulty exporter can. The verdicts are those of this package.
func listAlteredExports(h *history) (vectors []vector) {
	manifest := evidence.ExportManifest{Exporter: 1, Ranges: []evidence.SequenceRange{{First: 3, Last: 4}, {}, {}, {}}}
	manifest.Period = &evidence.CheckpointPeriod{End: h.signCheckpoint()}
	parts := splitExport(h.writeExport(manifest))
	bodies, manifestSize := slices.Concat(getFrameBody(parts[1]), getFrameBody(parts[2])), len(getFrameBody(parts[1]))
	for offset := range bodies {
		altered := slices.Clone(bodies)
		altered[offset] ^= 1
		file := h.signExport(1, altered[:manifestSize], altered[manifestSize:])
		vectors = append(vectors, vector{
			Description: "export byte " + strconv.Itoa(offset), Verdict: classifyError(verifyExport(h.Roster, file)),
			data: file,
		})
	}
	return vectors
}

func TestSecondVerifierAgreesOnAlterations(t *testing.T) {
	t.Parallel()
	runOnSampleHistories(t, checkSecondVerifierOnAlterations)
}

func checkSecondVerifierOnAlterations(t *testing.T, h *history) {
	t.Helper()
	directory := t.TempDir()
	index := vectorIndex{RosterDigest: h.GetDigest(), Files: slices.Concat(listAlteredDocuments(h), listAlteredExports(h))}
	for number := range index.Files {
		index.Files[number].File = strconv.Itoa(number)
		requireSuccess(os.WriteFile(filepath.Join(directory, index.Files[number].File), index.Files[number].data, 0o600))
	}
	requireSuccess(os.WriteFile(filepath.Join(directory, "index.json"), encodeJSON(index), 0o600))
	checkSecondVerifier(t, writeTemporaryFile(t, requireValue(h.NewRosterFile().Encode())), filepath.Join(directory, "index.json"))
}

func TestSecondVerifierCommand(t *testing.T) {
	t.Parallel()
	runVerifier := func(file string) ([]byte, int) {
		return runNode(t, "../verifier/verify.mjs", vectorRosterPath, filepath.Join(version2Directory, file))
	}
	for file, expected := range map[string]int{"proof-text.json": 0, "forged-body.json": 1, "json-version-99.json": 2, "absent.json": 2} {
		if output, exitCode := runVerifier(file); exitCode != expected {
			t.Errorf("%s: exit code is %d, expected %d: %s", file, exitCode, expected, output)
		}
	}
	h := newSampleHistory()
	output, _ := runVerifier("export-all.export")
	for _, expected := range h.listRecords(h.getFullManifest().Ranges) {
		var line []byte
		line, output, _ = bytes.Cut(output, []byte("\n"))
		var record evidence.Record
		if err := record.UnmarshalJSON(line); err != nil || !bytes.Equal(encodeJSON(record), encodeJSON(expected)) {
			t.Errorf("line is %s, expected the record %+v", line, expected)
		}
	}
}

func TestSecondVerifierReportsCutoffAndCompleteness(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		cutoff, file     string
		expectedExitCode int
		expectedText     string
	}{
		{"2027-01-06T15:30:01.0005+01:00", "export-releases.export", 0, `is complete through 2027-01-06T14:30:02.000000000Z
no checkpoint proves that the export is complete
cutoff 2027-01-06T14:30:01.000500000Z: before 2, late_release 4, unproven_release 2, straddles 0, after 0
node-1 sequences 1 to 1: late_release, by 2027-01-06T14:30:03.000101001Z
node-2 sequences 1 to 3: late_release, by 2027-01-06T14:32:11.000101000Z
node-3 sequences 1 to 2: unproven_release
valid`},
		{"2027-01-06", "export-partial.export", 0,
			"the export may be partial\nno checkpoint proves that the export is complete\n" +
				"cutoff 2027-01-06T00:00:00.000000000Z: before 0,"},
		{"2027-01-06T15:30:00", "proof-text.json", 2, "expected a time such as"},
		{"2027-01-06 09:31-05:00", "proof-text.json", 0, "cutoff 2027-01-06T14:31:00.000000000Z: before 1,"},
		{"2027-02-30", "proof-text.json", 2, "expected a time such as"},
		{"2027-01-06", "equivocation-stamps.json", 2, "a cutoff applies to bulletins"},
	} {
		output, exitCode := runNode(t, "../verifier/verify.mjs", "--cutoff", test.cutoff,
			vectorRosterPath, filepath.Join(version2Directory, test.file))
		if exitCode != test.expectedExitCode || !bytes.Contains(output, []byte(test.expectedText)) {
			t.Errorf("%+v: exit code is %d and output is:\n%s", test, exitCode, output)
		}
	}
}

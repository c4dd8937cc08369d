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

var vectorRosterPath = filepath.Join(vectorDirectory, "roster.json")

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

func checkSecondVerifier(t *testing.T, indexPath string) {
	t.Helper()
	if output, exitCode := runNode(t, "testdata/run_vectors.mjs", vectorRosterPath, indexPath); exitCode != 0 || len(output) > 0 {
		t.Errorf("exit code is %d, with the disagreements:\n%s", exitCode, output)
	}
}

func TestSecondVerifierAgreesOnTheVectors(t *testing.T) {
	t.Parallel()
	checkSecondVerifier(t, filepath.Join(vectorDirectory, "index.json"))
}

// listAlteredExports returns a small export with each byte of its frames altered in turn and
// signed again, as a faulty exporter can. The verdicts are those of this package.
func listAlteredExports(h *history) (vectors []vector) {
	manifest := evidence.ExportManifest{Exporter: 1, Ranges: []evidence.SequenceRange{{First: 3, Last: 4}, {}, {}, {}}}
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
	h, directory := newSampleHistory(), t.TempDir()
	index := vectorIndex{RosterDigest: h.GetDigest(), Files: slices.Concat(listAlteredDocuments(h), listAlteredExports(h))}
	for number := range index.Files {
		index.Files[number].File = strconv.Itoa(number)
		requireSuccess(os.WriteFile(filepath.Join(directory, index.Files[number].File), index.Files[number].data, 0o600))
	}
	requireSuccess(os.WriteFile(filepath.Join(directory, "index.json"), encodeJSON(index), 0o600))
	checkSecondVerifier(t, filepath.Join(directory, "index.json"))
}

func TestSecondVerifierCommand(t *testing.T) {
	t.Parallel()
	runVerifier := func(file string) ([]byte, int) {
		return runNode(t, "../verifier/verify.mjs", vectorRosterPath, filepath.Join(vectorDirectory, file))
	}
	for file, expected := range map[string]int{"proof-text.json": 0, "forged-body.json": 1, "json-version-2.json": 2, "absent.json": 2} {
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

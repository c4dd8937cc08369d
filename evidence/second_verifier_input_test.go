package evidence_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

func newSecondVerifierCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	runNode(t, "../verifier/verify.mjs") // Skips the test without Node.js.
	return exec.Command("node", append([]string{"../verifier/verify.mjs"}, arguments...)...)
}

func TestSecondVerifierReadsFromAndWritesToPipes(t *testing.T) {
	t.Parallel()
	h := getLargeHistory()
	command := newSecondVerifierCommand(t, vectorRosterPath, "/dev/stdin")
	command.Stdin = bytes.NewReader(h.writeExport(h.getFullManifest()))
	output, err := command.Output()
	if count := bytes.Count(output, []byte(`"sequence":`)); err != nil || count != 48 || !bytes.Contains(output, []byte("\nvalid under")) {
		t.Errorf("error is %v with %d records, expected 48 and the verdict", err, count)
	}
}

func TestSecondVerifierGivesNoVerdictIfItsOutputIsLost(t *testing.T) {
	t.Parallel()
	command := newSecondVerifierCommand(t, vectorRosterPath, filepath.Join(version2Directory, "export-all.export"))
	reader, writer, err := os.Pipe()
	requireSuccess(errors.Join(err, reader.Close()))
	defer writer.Close()
	command.Stdout = writer
	if err := command.Run(); command.ProcessState.ExitCode() != 2 {
		t.Errorf("error is %v, expected exit code 2", err)
	}
}

func TestSecondVerifierReadsUTF16(t *testing.T) {
	t.Parallel()
	for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		convertVector := func(name string) string {
			return writeTemporaryFile(t,
				requireValue(unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().Bytes(readVectorFile(version2Directory, name))))
		}
		output, exitCode := runNode(t, "../verifier/verify.mjs", convertVector("roster.json"), convertVector("proof-all-fields.json"))
		if exitCode != 0 {
			t.Errorf("exit code is %d, expected 0: %s", exitCode, output)
		}
	}
	output, exitCode := runNode(t, "../verifier/verify.mjs", vectorRosterPath, writeTemporaryFile(t, []byte("\xff\xfe\x00\xd8")))
	if exitCode != 2 || !bytes.Contains(output, []byte("invalid UTF-16")) {
		t.Errorf("exit code is %d for an unpaired surrogate, expected 2: %s", exitCode, output)
	}
}

func TestVerifiersAgreeOnTheFormsOfACutoff(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"", "2027-01-06T16:00:00,123456789+01:00", "2027-01-06T16:00:00.1234567899Z", "2027-01-06T4:00Z", "2027-01-06T16:00:00+24:00",
		"2027-01-06T16:00:00+25:00", "2027-01-06T16:00:00-01:60", "2027-01-06T24:00:00Z", "2027-01-06T16:00:60Z", "2027-01-06T16:00.5Z",
		"2262-04-11T23:00:00-02:00", "2262-04-12T00:00:00+02:00", "1600-01-01",
	} {
		expected := "expected a time such as"
		if cutoff, err := timearg.Parse(text, startTime.ToTime()); err == nil {
			expected = "cutoff " + cutoff.String()
		}
		output, _ := runNode(t, "../verifier/verify.mjs", "--cutoff", text,
			vectorRosterPath, filepath.Join(version2Directory, "proof-text.json"))
		if !strings.Contains(string(output), expected) {
			t.Errorf("output for %q lacks %q: %s", text, expected, output)
		}
	}
}

// classifyRoster returns the verdict of `quorate verify` on a roster file.
func classifyRoster(text []byte) string {
	file, err := evidence.ParseRosterFileStrictly(text)
	if err != nil {
		return "unreadable"
	}
	return classifyError(file.Verify())
}

func TestVerifiersAgreeOnAlteredRosters(t *testing.T) {
	t.Parallel()
	unadopted := *newEpochs()[1].epoch.File
	unadopted.PreviousClosing = nil
	var document map[string]any
	requireSuccess(json.Unmarshal(requireValue(unadopted.Encode()), &document))
	var rosters [][]byte
	visitAlterations(document, func(altered any) { rosters = append(rosters, encodeJSON(altered)) })
	first := string(readVectorFile(version2Directory, "roster.json"))
	for _, member := range []string{`"approvals":[]`, `"predecessors":[]`, `"predecessors":null`, `"previous_closing":null`} {
		rosters = append(rosters, []byte(strings.Replace(first, "{", "{"+member+",", 1)))
	}
	rosters = append(rosters, []byte(strings.Replace(first, `"node-1"`, `"node-0"`, 1)))
	for _, window := range []string{"0", "1", "1000000000", "1000000001", `"1"`, "null"} {
		rosters = append(rosters, []byte(strings.Replace(first, `"window_bytes"`, `"stamp_window_ns": `+window+`, "window_bytes"`, 1)),
			bytes.Replace(readVectorFile(twoPhaseVectorDirectory, "roster.json"), []byte("8000000"), []byte(window), 1))
	}
	for _, address := range []any{"", nil, 1, "host", "host:0", "host:65536", "host:080", "[::1]:1", "::1:1", "[a]:1", "a b:1", "a:+1"} {
		document["members"].([]any)[0].(map[string]any)["address"] = address
		rosters = append(rosters, encodeJSON(document))
	}
	directory, arguments := t.TempDir(), []string{"testdata/classify_rosters.mjs"}
	for number, text := range rosters {
		arguments = append(arguments, filepath.Join(directory, strconv.Itoa(number)))
		requireSuccess(os.WriteFile(arguments[number+1], text, 0o600))
	}
	output, _ := runNode(t, arguments...)
	verdicts := strings.Fields(string(output))
	if len(verdicts) != len(rosters) {
		t.Fatalf("output has %d verdicts, expected %d: %s", len(verdicts), len(rosters), output)
	}
	for number, text := range rosters {
		if expected := classifyRoster(text); verdicts[number] != expected {
			t.Errorf("the second verifier's verdict is %s, expected %s for:\n%s", verdicts[number], expected, text)
		}
	}
}

// JSON.parse takes several hundred bytes for each distinct name.
func TestSecondVerifierRefusesManyNamesBeforeItParses(t *testing.T) {
	t.Parallel()
	document := []byte(`{"format":"quorate-proof","format_version":2`)
	for index := range 100_000 {
		document = append(document, `,"name-number-`+strconv.Itoa(index)+`" :0`...)
	}
	output, exitCode := runNode(t, "../verifier/verify.mjs", vectorRosterPath, writeTemporaryFile(t, append(document, '}')))
	if exitCode != 1 || !bytes.Contains(output, []byte("more distinct names")) {
		t.Errorf("exit code is %d, expected 1 for the count of names: %.200s", exitCode, output)
	}
}

package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
)

const vectorDirectory = "../../evidence/testdata/vectors/v2"

func readVector(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(vectorDirectory, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// checkVerify runs `quorate verify` in vectorDirectory, and checks its exit code and that its output contains expectedText.
func checkVerify(t *testing.T, input []byte, expectedCode int, expectedText string, arguments ...string) {
	t.Helper()
	command := exec.Command("quorate", append([]string{"verify"}, arguments...)...)
	command.Dir, command.Stdin = vectorDirectory, bytes.NewReader(input)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		t.Errorf("%q: error is %v and output is %q, expected exit code %d and %q", arguments, err, output, expectedCode, expectedText)
	}
}

func TestVerifyExitCodeOfEachVector(t *testing.T) {
	checkVectorExitCodes(t, ".")
	checkVectorExitCodes(t, "..") // Version 1.
}

func checkVectorExitCodes(t *testing.T, directory string) {
	t.Helper()
	var index struct {
		Files []struct{ File, Verdict string }
	}
	indexText := readVector(t, filepath.Join(directory, "index.json"))
	if err := json.Unmarshal(indexText, &index, json.MatchCaseInsensitiveNames(true)); err != nil || len(index.Files) == 0 {
		t.Fatalf("index.json has %d files and error %v", len(index.Files), err)
	}
	results := map[string]struct {
		code int
		text string
	}{
		"valid": {0, "VALID: "}, "invalid": {1, "INVALID: "},
		"unreadable": {2, "unreadable input"}, "unknown_version": {2, "unknown format version"},
	}
	for _, vector := range index.Files {
		vector.File = filepath.Join(directory, vector.File)
		t.Run(vector.File, func(t *testing.T) {
			t.Parallel()
			checkVerify(t, nil, results[vector.Verdict].code, results[vector.Verdict].text, "--roster=roster.json", vector.File)
		})
	}
}

func TestVerifyArguments(t *testing.T) {
	const roster, proof = "--roster=roster.json", "proof-text.json"
	checkVerify(t, readVector(t, "export-all.export"), 0, "11 bulletins of 3 senders", roster, "-")
	checkVerify(t, nil, 0, ": AFTER", roster, "--cutoff=2027-01-06T15:30:00+01:00", proof)
	checkVerify(t, nil, 0, ": LATE RELEASE", roster, "--cutoff=2027-01-06T14:30:02Z", "proof-late-release.json")
	checkVerify(t, nil, 0, ": UNPROVEN RELEASE", roster, "--cutoff=2027-01-06T14:30:02Z", "../proof-text.json")
	checkVerify(t, nil, 0, "WARNING: the export may be partial", roster, "--csv", "export-partial.export")
	checkVerify(t, nil, 0, `{"valid":true`, roster, "--json", proof)
	checkVerify(t, nil, 0, "sender,legal_name,sequence", roster, "--csv", proof)
	checkVerify(t, nil, 2, "verify reads no clock", roster, "--cutoff=-1h", proof)
	checkVerify(t, nil, 2, `time "" is invalid`, roster, "--cutoff=", proof)
	checkVerify(t, nil, 2, "has no offset", roster, "--cutoff=2027-01-06T15:30:00", proof)
	checkVerify(t, nil, 2, "a cutoff applies to bulletins", roster, "--cutoff=2027-01-06", "equivocation-stamps.json")
	checkVerify(t, nil, 2, "no such file", roster, "absent.json")
	checkVerify(t, nil, 2, "this is not a roster file", "--roster", proof, proof)
	checkVerify(t, nil, 2, `"roster" not set`, proof)
	checkVerify(t, bytes.Replace(readVector(t, "roster.json"), []byte("{"), []byte(`{"approvals":null,`), 1), 2, "/approvals is present",
		"--roster=/dev/stdin", proof)
	alteredRoster := bytes.Replace(readVector(t, "roster.json"), []byte("Test Firm 0"), []byte("Other Firm"), 1)
	checkVerify(t, alteredRoster, 1, "roster has an invalid signature", "--roster=/dev/stdin", proof)
}

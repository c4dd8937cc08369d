package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCommandsReportAGap(t *testing.T) {
	t.Parallel()
	const interval = `"interval":{"earliest":"2027-01-06T14:30:00.000000000Z","latest":"2027-01-06T14:30:00.000000000Z"}`
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/stream" {
			response.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(response, `{"bulletins":[],"next_page_token":"","may_be_partial":true,"lost":{"a":99}}`)
			return
		}
		_, _ = io.WriteString(response, `{"progress":{"cursor":"gap","live":true,"lost":{"a":99}}}`+"\n"+
			`{"sender":"a","sequence":100,"body":"halt",`+interval+`,"cursor":"end"}`+"\n")
	}))
	defer server.Close()
	directory := t.TempDir()
	tokenPath, feedPath := filepath.Join(directory, "token"), filepath.Join(directory, "feed")
	writeTestFile(t, tokenPath, "0123456789abcdef\n")
	resumed := []string{"subscribe", "--count", "1", "--cursor-file", filepath.Join(directory, "cursor"), "--output", feedPath}
	for _, test := range []struct {
		arguments []string
		exitCode  int
		hasRecord bool
	}{
		{[]string{"query"}, 0, false},
		{resumed[:3], 0, true},
		{resumed, exitCodeFailure, false},
		{resumed, exitCodeFailure, false},
		{append([]string{"subscribe", "--skip-gaps"}, resumed[1:]...), 0, true},
	} {
		output := runQuorate(t, test.exitCode, append([]string{"--url", server.URL, "--token-file", tokenPath}, test.arguments...)...)
		feed, _ := os.ReadFile(feedPath)
		if !strings.Contains(output, `sequences of "a" up to 99`) || strings.Contains(output+string(feed), "halt") != test.hasRecord {
			t.Errorf("%q printed %q and wrote %q, expected the gap, and the record: %t", test.arguments, output, feed, test.hasRecord)
		}
	}
}

func TestCommandsReadEvidenceOfARecovery(t *testing.T) {
	t.Parallel()
	const directory = "../../evidence/testdata/vectors/recovery/"
	const roster = directory + "roster.json"
	for expected, output := range map[string]string{
		"VALID: confirmed, outside the retained history": runQuorate(t, 0, "verify",
			"--roster", roster, directory+"proof-beyond-heads.json"),
		"sequences 3 to 200 of node-0": runQuorate(t, exitCodeFailure, "verify",
			"--roster", roster, "--require-complete", directory+"all.export"),
		"the roster file is of another branch": runQuorate(t, 2, "verify", "--roster", roster, directory+"proof-later-recovery.json"),
		"Sequences continue above 200":         runQuorate(t, 0, "roster", "status", roster),
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output is %q, expected %q", output, expected)
		}
	}
}

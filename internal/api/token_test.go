package api

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

const secondToken = "second-token-of-tests"

func (f *fixture) getStatusWithToken(token string) *testResponse {
	f.t.Helper()
	return f.sendRequest("GET /v1/status", "", "Authorization", "Bearer "+token)
}

func (f *fixture) hasProblem(code string) bool {
	f.t.Helper()
	problems := decodeResponse[client.Status](f.getStatusWithToken(readToken).requireStatus(200)).Problems
	return slices.ContainsFunc(problems, func(problem client.Diagnosis) bool { return problem.Code == code })
}

func TestTokensAreReplacedWithoutDowntime(t *testing.T) {
	f := startFixture(t)
	writeFile(t, f.config.TokenFile, secondToken+"\r\n"+publishToken+"\r\n")
	f.getStatusWithToken(secondToken).requireStatus(200)
	f.getStatusWithToken(publishToken).requireStatus(200)
	writeFile(t, f.config.TokenFile, secondToken+"\n")
	waitUntil(t, "the old token is refused", func() bool { return f.getStatusWithToken(publishToken).status == 401 })
	f.getStatusWithToken(secondToken).requireStatus(200)
}

func TestRevocationFailsClosed(t *testing.T) {
	for name, revokeToken := range map[string]func(path string) error{
		"empty file":   func(path string) error { return os.Truncate(path, 0) },
		"comment":      func(path string) error { return os.WriteFile(path, []byte("#"+publishToken), 0o600) },
		"invalid line": func(path string) error { return os.WriteFile(path, []byte(secondToken+"\nrevoked on Friday"), 0o600) },
		"deleted file": os.Remove,
		"public copy": func(path string) error {
			return errors.Join(os.Chmod(path, 0o644), os.WriteFile(path, []byte(secondToken), 0o644))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			requireNoError(t, revokeToken(f.config.TokenFile))
			waitUntil(t, "the token is refused", func() bool { return f.getStatusWithToken(publishToken).status == 401 })
			f.getStatusWithToken(publishToken).expectProblem(client.CodeUnauthorized, "a token file of this node is invalid")
			f.getStatusWithToken("").requireStatus(401)
			expectEqual(t, "the status has the problem", f.hasProblem("token_file_invalid"), true)

			requireNoError(t, os.RemoveAll(f.config.TokenFile))
			writeFile(t, f.config.TokenFile, publishToken)
			f.getStatusWithToken(publishToken).requireStatus(200)
			expectEqual(t, "the status has the problem after the correction", f.hasProblem("token_file_invalid"), false)
		})
	}
}

func TestCommentsAndWeakTokensGrantNothing(t *testing.T) {
	f := startFixture(t)
	lines := []string{"#trading-desk-of-london", "//trading-desk-of-london", "a", "password", strings.Repeat("ab", 20)}
	writeFile(t, f.config.TokenFile, strings.Join(lines, "\n")+"\n"+secondToken+" # risk desk\n")
	for _, line := range lines {
		f.getStatusWithToken(line).expectProblem(client.CodeUnauthorized, "token")
	}
	f.getStatusWithToken(secondToken).requireStatus(200)
	if _, err := NewServer(f.config); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("error of a start is %v, expected one that names line 2", err)
	}
}

func TestTokenOfBothFilesOnlyReads(t *testing.T) {
	f := startFixture(t)
	writeFile(t, f.config.TokenFile, publishToken+"\n"+readToken+"\n")
	f.sendRequest("POST /v1/bulletins", `{"body": "halt"}`, "Authorization", "Bearer "+readToken).
		expectProblem(client.CodeForbidden, "read-only")
	expectEqual(t, "the status has the problem", f.hasProblem("token_file_invalid"), true)
}

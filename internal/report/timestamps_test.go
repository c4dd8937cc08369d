package report

import (
	"bytes"
	"crypto/x509"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testauthority"
	"github.com/hillcrest-clearing/quorate/internal/timestamping"
)

// The server of a network file system can return one content for the verification, and another for a later read.
func TestTokenMustCoverTheVerifiedBytes(t *testing.T) {
	t.Parallel()
	readVector := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join("../../evidence/testdata/vectors/v2", name))
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	trusted, err := evidence.ParseRosterFile(readVector("roster.json"))
	if err != nil {
		t.Fatal(err)
	}
	authority, roots := testauthority.Start(t, testauthority.Options{}), x509.NewCertPool()
	roots.AddCert(authority.Root)
	for _, name := range []string{"export-all.export", "proof-text.json", "equivocation-stamps.json"} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, readVector(name), 0o600); err != nil {
			t.Fatal(err)
		}
		issuer := timestamping.Authority{URL: authority.URL}
		if _, err := issuer.AddToken(t.Context(), timestamping.GetChainPath(path), []string{path}); err != nil {
			t.Fatal(err)
		}
		options := Options{Paths: []string{path}, TimestampRoots: roots}
		if err := Verify(io.Discard, trusted, bytes.NewReader(readVector(name)), options); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		err := Verify(io.Discard, trusted, bytes.NewReader(readVector("export-partial.export")), options)
		if err == nil || !strings.Contains(err.Error(), "no valid timestamp token covers") {
			t.Errorf("%s: the error for other content is %v, expected a missing token", name, err)
		}
	}
}

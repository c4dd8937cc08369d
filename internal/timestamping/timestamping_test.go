package timestamping

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/digitorus/timestamp"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testauthority"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected it to contain %q", err, expected)
	}
}

func writeFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	requireSuccess(t, os.MkdirAll(filepath.Dir(path), 0o700))
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func collectRoots(authorities ...*testauthority.Authority) *x509.CertPool {
	roots := x509.NewCertPool()
	for _, authority := range authorities {
		roots.AddCert(authority.Root)
	}
	return roots
}

func addToken(t *testing.T, authority *testauthority.Authority, root string, paths ...string) *Renewal {
	t.Helper()
	renewal, err := Authority{URL: authority.URL}.AddToken(t.Context(), GetChainPath(root), paths)
	requireSuccess(t, err)
	return renewal
}

// replyToEditedQuery makes openssl answer another request than the client's.
func replyToEditedQuery(t *testing.T, edit func(*timestamp.Request)) testauthority.Options {
	t.Helper()
	return testauthority.Options{Respond: func(authority *testauthority.Authority, query []byte) []byte {
		request, err := timestamp.ParseRequest(query)
		if err == nil {
			edit(request)
			query, err = request.Marshal()
		}
		if err != nil {
			t.Error(err)
		}
		return authority.Reply(query)
	}}
}

// signWithCertificate answers without openssl, which refuses to sign with an unsuitable certificate.
func signWithCertificate(t *testing.T, offset time.Duration, edit func(*x509.Certificate)) testauthority.Options {
	t.Helper()
	return testauthority.Options{EditCertificate: edit, Respond: func(authority *testauthority.Authority, query []byte) (response []byte) {
		request, err := timestamp.ParseRequest(query)
		if err == nil {
			response, err = (&timestamp.Timestamp{
				HashAlgorithm: request.HashAlgorithm, HashedMessage: request.HashedMessage, Nonce: request.Nonce,
				Time: time.Now().Add(offset), Policy: asn1.ObjectIdentifier{1, 2, 3}, AddTSACertificate: true,
				Certificates: []*x509.Certificate{authority.Intermediate},
			}).CreateResponseWithOpts(authority.Certificate, authority.Key, crypto.SHA256)
		}
		if err != nil {
			t.Error(err)
		}
		return response
	}}
}

func TestInvalidResponseStoresNothing(t *testing.T) {
	respondWith := func(edit func([]byte) []byte) testauthority.Options {
		return testauthority.Options{Respond: func(authority *testauthority.Authority, query []byte) []byte {
			return edit(authority.Reply(query))
		}}
	}
	for _, test := range []struct {
		expected string
		options  testauthority.Options
	}{
		{"nonce is 1,", replyToEditedQuery(t, func(request *timestamp.Request) { request.Nonce = big.NewInt(1) })},
		{"nonce is <nil>", replyToEditedQuery(t, func(request *timestamp.Request) { request.Nonce = nil })},
		{"imprint", replyToEditedQuery(t, func(request *timestamp.Request) { request.HashedMessage[0]++ })},
		{"signer's certificate", replyToEditedQuery(t, func(request *timestamp.Request) { request.Certificates = false })},
		{"rejected", replyToEditedQuery(t, func(request *timestamp.Request) { request.TSAPolicyOID = asn1.ObjectIdentifier{1, 9} })},
		{"no valid RFC 3161 token", respondWith(func(response []byte) []byte { response[len(response)-1]++; return response })},
		{"no valid RFC 3161 token", respondWith(func([]byte) []byte { return []byte("<html>") })},
		{"exceeds", respondWith(func(response []byte) []byte { return bytes.Repeat(response, 100) })},
		{"critical", signWithCertificate(t, 0, func(template *x509.Certificate) { template.ExtraExtensions[0].Critical = false })},
		{"critical", signWithCertificate(t, 0, func(template *x509.Certificate) { template.ExtraExtensions = nil })},
		{"expired or is not yet valid", signWithCertificate(t, -2*time.Hour, nil)},
		{"expired or is not yet valid", testauthority.Options{Accuracy: 25 * time.Hour}},
	} {
		authority, path := testauthority.Start(t, test.options), writeFile(t, t.TempDir(), "day.export", "content")
		for _, roots := range []*x509.CertPool{nil, collectRoots(authority)} {
			_, err := Authority{URL: authority.URL, Roots: roots}.AddToken(t.Context(), GetChainPath(path), []string{path})
			expectError(t, err, test.expected)
		}
		if isDirectory(GetChainPath(path)) {
			t.Errorf("%s: the chain's directory exists", test.expected)
		}
	}
}

func TestTokenCountsIfItIsTrustedUntilTheNextThatCounts(t *testing.T) {
	normal, foreign := testauthority.Start(t, testauthority.Options{}), testauthority.Start(t, testauthority.Options{})
	expiring := testauthority.Start(t, testauthority.Options{
		EditCertificate: func(template *x509.Certificate) { template.NotAfter = time.Now().Add(time.Hour) },
	})
	later := testauthority.Start(t, testauthority.Options{Accuracy: 2 * time.Hour})
	type authorities = []*testauthority.Authority
	for name, test := range map[string]struct {
		signers                  authorities
		firstIndex, lastIndex    int
		renewalCount             int
		expectedWarningSubstring string
	}{
		"one token":               {authorities{normal}, 0, 0, 0, ""},
		"renewed in time":         {authorities{expiring, normal, later}, 0, 2, 2, ""},
		"renewed late":            {authorities{expiring, later}, 1, 1, 0, "000001/token.tsr does not count: its certificate expired"},
		"renewed by the same key": {authorities{expiring, expiring, later}, 2, 2, 0, "expired"},
		"renewed by a foreign":    {authorities{expiring, foreign, later}, 2, 2, 0, "expired"},
		"foreign between":         {authorities{normal, foreign, later}, 0, 2, 1, "000002/token.tsr does not count"},
		"foreign last":            {authorities{expiring, foreign}, 0, 0, 0, "unknown authority"},
	} {
		path := writeFile(t, t.TempDir(), "day.export", "content")
		var renewals []*Renewal
		for _, signer := range test.signers {
			renewals = append(renewals, addToken(t, signer, path, path))
		}
		proof, err := ProveExistence(collectRoots(normal, expiring, later), []string{path}, hashFile)
		requireSuccess(t, err)
		first, warnings := renewals[test.firstIndex], strings.Join(proof.Warnings, "")
		if proof.TokenPath != first.TokenPath || proof.ExistedBy != first.Time || proof.Expiry != renewals[test.lastIndex].Expiry ||
			proof.RenewalCount != test.renewalCount ||
			!strings.Contains(warnings, test.expectedWarningSubstring) || test.expectedWarningSubstring == "" && warnings != "" {
			t.Errorf("%s: proof is %+v, expected %+v", name, proof, test)
		}
		if name == "renewed late" && len(renewals[1].Warnings) != 1 {
			t.Errorf("a late renewal has the warnings %q, expected one", renewals[1].Warnings)
		}
	}

	path := writeFile(t, t.TempDir(), "day.export", "content")
	_, err := Authority{URL: foreign.URL, Roots: collectRoots(normal)}.AddToken(t.Context(), GetChainPath(path), []string{path})
	expectError(t, err, "unknown authority")
	addToken(t, foreign, path, path)
	_, err = ProveExistence(collectRoots(normal), []string{path}, hashFile)
	expectError(t, err, "unknown authority")
}

func TestAlteredOrMissingFileIsRefused(t *testing.T) {
	authority, path := testauthority.Start(t, testauthority.Options{}), writeFile(t, t.TempDir(), "day.export", "content")
	addToken(t, authority, path, path)
	addToken(t, authority, path, path)
	paths, _ := filepath.Glob(GetChainPath(path) + "/*/*")
	if len(paths) != 4 {
		t.Fatalf("the chain has the files %q, expected 4", paths)
	}
	for _, target := range append(paths, path) {
		original, err := os.ReadFile(target)
		requireSuccess(t, err)
		for offset := range original {
			altered := bytes.Clone(original)
			altered[offset] ^= 0x81
			if target == paths[3] { // The last token has unsigned bytes. Changing them must neither panic nor change the time.
				imprint, _ := hashFile(paths[2])
				expected, _ := parseToken(original, imprint)
				if parsed, err := parseToken(altered, imprint); err == nil && parsed.latest != expected.latest {
					t.Fatalf("byte %d changes the time to %s", offset, parsed.latest)
				}
				continue
			}
			writeFile(t, "", target, string(altered))
			_, err := ProveExistence(collectRoots(authority), []string{path}, hashFile)
			expectError(t, err, "no valid timestamp token covers")
		}
		requireSuccess(t, os.Remove(target))
		_, err = ProveExistence(collectRoots(authority), []string{path}, hashFile)
		expectError(t, err, target)
		_, err = Authority{URL: authority.URL}.AddToken(t.Context(), GetChainPath(path), []string{path})
		expectError(t, err, target)
		writeFile(t, "", target, string(original))
	}

	// A valid first token of another chain is not the one that the second covers.
	other := writeFile(t, t.TempDir(), "day.export", "content")
	requireSuccess(t, os.Rename(addToken(t, authority, other, other).TokenPath, paths[1]))
	_, err := ProveExistence(collectRoots(authority), []string{path}, hashFile)
	expectError(t, err, "is not the file that")
}

func TestMalformedEncodingIsAnError(t *testing.T) {
	// The token's last element ends in the middle of its tag.
	_, err := parseToken([]byte{0x30, 0x09, 0x30, 0x03, 0x02, 0x01, 0x00, 0x30, 0x02, 0x1f, 0x80}, sha256.Sum256(nil))
	expectError(t, err, "RFC 3161")
}

func TestDirectoryTokenCoversOnlyNewFiles(t *testing.T) {
	authority, root := testauthority.Start(t, testauthority.Options{}), t.TempDir()
	archived := writeFile(t, root, "epoch-1-a/000000/first.export", "first")
	checkpoint := writeFile(t, root, "checkpoints/2027-01-06/a.checkpoint", "checkpoint")
	first := addToken(t, authority, root, archived, checkpoint)
	added := writeFile(t, root, "epoch-1-a/000000/second.export", "second")
	_, err := ProveExistence(collectRoots(authority), []string{archived, added}, hashFile)
	expectError(t, err, "covers "+added)

	writeFile(t, "", checkpoint, "replaced")
	second := addToken(t, authority, root, archived, added, checkpoint)
	if first.NewFileCount != 2 || second.NewFileCount != 2 || len(second.Warnings) != 1 {
		t.Errorf("the renewals are %+v and %+v, expected 2 new files each, and a warning for the replaced one", first, second)
	}
	for expected, paths := range map[*Renewal][]string{first: {archived}, second: {checkpoint, archived, added}} {
		if proof, err := ProveExistence(collectRoots(authority), paths, hashFile); err != nil || proof.TokenPath != expected.TokenPath {
			t.Errorf("proof of %q is %+v with error %v, expected the token %s", paths, proof, err, expected.TokenPath)
		}
	}
}

func TestConcurrentRenewalReplacesNoToken(t *testing.T) {
	path, winner := writeFile(t, t.TempDir(), "day.export", "content"), testauthority.Start(t, testauthority.Options{})
	loser := testauthority.Start(t, testauthority.Options{Respond: func(authority *testauthority.Authority, query []byte) []byte {
		if _, err := (Authority{URL: winner.URL}).AddToken(t.Context(), GetChainPath(path), []string{path}); err != nil {
			t.Error(err)
		}
		return authority.Reply(query)
	}})
	_, err := Authority{URL: loser.URL}.AddToken(t.Context(), GetChainPath(path), []string{path})
	expectError(t, err, "another process")
	_, err = ProveExistence(collectRoots(winner), []string{path}, hashFile)
	requireSuccess(t, err)
}

package keyfile_test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// The example key of RFC 8410, sections 10.1 and 10.3.
const (
	exampleKey = "-----BEGIN PRIVATE KEY-----\n" +
		"MC4CAQAwBQYDK2VwBCIEINTuctv5E1hK1bbY8fdp+K06/nwoy/HU++CXqI9EdVhC\n-----END PRIVATE KEY-----\n"
	examplePublicKey = "19bf44096984cdfe8541bac167dc3b96c85086aa30b6b6cb0c5c38ad703166e1"
)

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestReadKeyAcceptsEditedFiles(t *testing.T) {
	for _, text := range []string{
		exampleKey, "\ufeff" + exampleKey, "\n\n" + strings.ReplaceAll(exampleKey, "\n", "\r\n"),
		strings.TrimSpace(exampleKey),
	} {
		key, err := keyfile.ReadKey(writeFile(t, text))
		if err != nil {
			t.Fatalf("key %q: %v", text, err)
		}
		if publicKey := key.GetPublicKey(); hex.EncodeToString(publicKey[:]) != examplePublicKey {
			t.Errorf("public key is %x, expected %s", publicKey[:], examplePublicKey)
		}
	}
}

func TestReadKeyRejectsOtherFiles(t *testing.T) {
	for text, expected := range map[string]string{
		"":               "no PEM block",
		examplePublicKey: "no PEM block",
		strings.Replace(exampleKey, "MC4C", "AAAA", 1): "not a valid PKCS #8 key",
		strings.Replace(exampleKey, "K2Vw", "K2Vu", 1): "expected Ed25519", // The object identifier of X25519.
	} {
		if _, err := keyfile.ReadKey(writeFile(t, text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected %q", text, err, expected)
		}
	}
}

func TestReadTokens(t *testing.T) {
	for text, expected := range map[string][]string{
		"first":                              {"first"},
		"\ufefffirst\r\n\r\n  second \t\r\n": {"first", "second"},
		"":                                   nil,
		" \n\n":                              nil,
		"Bearer first\n":                     nil,
		"#desk\n# a b\nfirst # a b\nse#cond": {"first", "se#cond"},
		"#desk\n":                            nil,
		";desk\nfirst\n":                     nil,
		"first\nsécond\n":                    nil,
	} {
		tokens, err := keyfile.ReadTokens(writeFile(t, text))
		if !slices.Equal(tokens, expected) || (err != nil) != (expected == nil) {
			t.Errorf("tokens of %q are %q with error %v, expected %q", text, tokens, err, expected)
		}
	}
}

// Package keyfile creates and reads a member's secrets: Ed25519 private keys and API tokens.
package keyfile

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// The file names that `quorate init` and `quorate keygen` use.
const (
	IdentityKeyName = "identity.key"
	NodeKeyName     = "node.key"
	TokenName       = "api-token"
	ReadTokenName   = "api-read-token"
)

const pemType = "PRIVATE KEY"

// GenerateKey returns a random key.
func GenerateKey() evidence.PrivateKey {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return evidence.NewPrivateKey(seed)
}

// CreateKey writes key to a new private file, as PKCS #8 in PEM. It never overwrites a file.
func CreateKey(path string, key evidence.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.PrivateKey(key))
	if err != nil {
		return err
	}
	return textfile.Create(path, pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: encoded}), textfile.PrivateMode)
}

// ReadKey reads a key written by CreateKey or by `openssl genpkey -algorithm ed25519`.
// The file must pass CheckPrivate.
func ReadKey(path string) (evidence.PrivateKey, error) {
	keys, err := ReadKeys(path)
	if err != nil {
		return nil, err
	}
	return keys[0], nil
}

// ReadKeys is ReadKey for a concatenation of one or more key files.
func ReadKeys(path string) (keys []evidence.PrivateKey, err error) {
	if err := CheckPrivate(path); err != nil {
		return nil, err
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != pemType {
			continue
		}
		key, err := parseKey(path, block)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	if keys == nil {
		return nil, fmt.Errorf("%s has no PEM block of type %q, expected a key file from `quorate keygen`", path, pemType)
	}
	return keys, nil
}

func parseKey(path string, block *pem.Block) (evidence.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid PKCS #8 key: %w", path, err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("%s holds a key of type %T, expected Ed25519", path, parsed)
	}
	return evidence.PrivateKey(key), nil
}

// CheckPrivate requires that only its owner, and through an ACL this process's user, has access to the file at path.
func CheckPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if permissions := info.Mode().Perm(); permissions&0o077 != 0 && !hasPrivateACL(path) {
		return fmt.Errorf("%s has mode %04o, expected no access for group and others: run `chmod 600 %s`", path, permissions, path)
	}
	return nil
}

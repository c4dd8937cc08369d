package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// maxExternalFileSize is far above any encoding of a public key or a signature.
const maxExternalFileSize = 64 << 10

// readExternalFile returns the value in the file at path, which the tool of an HSM has written raw, or as PEM, hex or base64.
func readExternalFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxExternalFileSize))
	if err != nil {
		return nil, err
	}
	text, _ := io.ReadAll(textfile.NewReader(bytes.NewReader(data))) // Raw bytes need not be text.
	if block, _ := pem.Decode(text); block != nil {
		return block.Bytes, nil
	}
	digits := strings.Join(strings.Fields(string(text)), "")
	for _, decode := range []func(string) ([]byte, error){hex.DecodeString, base64.StdEncoding.DecodeString} {
		if decoded, err := decode(digits); err == nil && len(decoded) > 0 {
			return decoded, nil
		}
	}
	return data, nil
}

// ReadPublicKey reads an Ed25519 public key, as a SubjectPublicKeyInfo or as 32 bytes, in an encoding of readExternalFile.
func ReadPublicKey(path string) (evidence.PublicKey, error) {
	data, err := readExternalFile(path)
	if err != nil {
		return evidence.PublicKey{}, err
	}
	if len(data) != ed25519.PublicKeySize {
		parsed, _ := x509.ParsePKIXPublicKey(data)
		key, isEd25519 := parsed.(ed25519.PublicKey)
		if data = key; !isEd25519 {
			return evidence.PublicKey{}, fmt.Errorf("%s has no Ed25519 public key, expected one as from `openssl pkey -pubout`", path)
		}
	}
	return evidence.PublicKey(data), nil
}

// ReadSignature reads the 64 bytes of an Ed25519 signature, in an encoding of readExternalFile.
func ReadSignature(path string) (evidence.Signature, error) {
	data, err := readExternalFile(path)
	if err != nil {
		return evidence.Signature{}, err
	} else if len(data) != ed25519.SignatureSize {
		return evidence.Signature{}, fmt.Errorf("%s has a value of %d bytes, expected the %d of an Ed25519 signature",
			path, len(data), ed25519.SignatureSize)
	}
	return evidence.Signature(data), nil
}

package evidence

import (
	"encoding/hex"
	"fmt"
)

// Digest is a SHA-256 hash. Its text form is lowercase hexadecimal.
type Digest [32]byte

// String returns the text form.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText returns the text form.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText parses the text form.
func (d *Digest) UnmarshalText(text []byte) error { return decodeHex(d[:], text) }

// AppendDigest appends the 32 bytes of digest.
func AppendDigest(buffer []byte, digest Digest) []byte { return append(buffer, digest[:]...) }

// ReadDigest reads 32 bytes.
func ReadDigest(reader *Reader) (digest Digest) {
	reader.ReadInto(digest[:])
	return digest
}

// decodeHex fills destination from lowercase hexadecimal text of exactly that size.
func decodeHex(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("value has %d characters, expected %d hexadecimal digits", len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil || hex.EncodeToString(destination) != string(text) {
		return fmt.Errorf("value %q is not lowercase hexadecimal", text)
	}
	return nil
}

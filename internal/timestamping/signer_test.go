package timestamping

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"encoding/asn1"
	"slices"
	"testing"
	"time"

	"github.com/digitorus/pkcs7"
	"github.com/digitorus/timestamp"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testauthority"
)

// replaceElement returns the DER data with each element that equals old replaced, and the lengths around it corrected.
func replaceElement(t *testing.T, data, old, replacement []byte) (replaced []byte) {
	t.Helper()
	for len(data) > 0 {
		var element asn1.RawValue
		rest, err := asn1.Unmarshal(data, &element)
		requireSuccess(t, err)
		if bytes.Equal(element.FullBytes, old) {
			element.FullBytes = replacement
		} else if element.IsCompound {
			element.Bytes, element.FullBytes = replaceElement(t, element.Bytes, old, replacement), nil
		}
		data, replaced = rest, append(replaced, encodeValue(t, element)...)
	}
	return replaced
}

func encodeValue(t *testing.T, value any) []byte {
	t.Helper()
	encoded, err := asn1.Marshal(value)
	requireSuccess(t, err)
	return encoded
}

func TestUnsignedFieldsOfATokenCannotWeakenIt(t *testing.T) {
	authority, imprint := testauthority.Start(t, testauthority.Options{}), sha256.Sum256(nil)
	signToken := func(digest crypto.Hash) []byte {
		response, err := (&timestamp.Timestamp{
			HashAlgorithm: crypto.SHA256, HashedMessage: imprint[:], Time: time.Now(), Policy: asn1.ObjectIdentifier{1, 2, 3},
			AddTSACertificate: true,
		}).CreateResponseWithOpts(authority.Certificate, authority.Key, digest)
		requireSuccess(t, err)
		return response
	}
	_, err := parseToken(signToken(crypto.SHA256), imprint)
	requireSuccess(t, err)
	_, err = parseToken(replaceElement(t, signToken(crypto.SHA1),
		encodeValue(t, pkcs7.OIDDigestAlgorithmSHA1), encodeValue(t, pkcs7.OIDDigestAlgorithmECDSASHA1)), imprint)
	expectError(t, err, "not SHA-1")

	extra := []byte{0xa2, 2, asn1.TagNull, 0} // The tag is that of an attribute certificate.
	parsed, err := parseToken(replaceElement(t, signToken(crypto.SHA256), authority.Certificate.Raw,
		slices.Concat(authority.Certificate.Raw, extra)), imprint)
	if requireSuccess(t, err); !bytes.Contains(parsed.response, extra) {
		t.Error("the token's response lacks the attribute certificate, expected the authority's own bytes")
	}

	// This certificate has the same issuer, serial number and key.
	other := slices.Clone(authority.Certificate.Raw)
	other[len(other)-1]++
	_, err = parseToken(bytes.Replace(signToken(crypto.SHA256), authority.Certificate.Raw, other, 1), imprint)
	expectError(t, err, "ESSCertID")
}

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
func replaceElement(t *testing.T, data []byte, old, replacement asn1.ObjectIdentifier) (replaced []byte) {
	t.Helper()
	for len(data) > 0 {
		var element asn1.RawValue
		var identifier asn1.ObjectIdentifier
		rest, err := asn1.Unmarshal(data, &element)
		requireSuccess(t, err)
		var value any = element
		if _, err := asn1.Unmarshal(element.FullBytes, &identifier); err == nil && identifier.Equal(old) {
			value = replacement
		} else if element.IsCompound {
			element.Bytes, element.FullBytes = replaceElement(t, element.Bytes, old, replacement), nil
			value = element
		}
		encoded, err := asn1.Marshal(value)
		requireSuccess(t, err)
		data, replaced = rest, append(replaced, encoded...)
	}
	return replaced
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
	_, err = parseToken(replaceElement(t, signToken(crypto.SHA1), pkcs7.OIDDigestAlgorithmSHA1, pkcs7.OIDDigestAlgorithmECDSASHA1), imprint)
	expectError(t, err, "not SHA-1")

	// This certificate has the same issuer, serial number and key.
	other := slices.Clone(authority.Certificate.Raw)
	other[len(other)-1]++
	_, err = parseToken(bytes.Replace(signToken(crypto.SHA256), authority.Certificate.Raw, other, 1), imprint)
	expectError(t, err, "ESSCertID")
}

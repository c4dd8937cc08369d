// Package timestamping obtains, stores and verifies RFC 3161 tokens over files of evidence.
// docs/formats.md specifies the files.
package timestamping

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/digitorus/pkcs7"
	"github.com/digitorus/timestamp"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxResponseSize bounds a response. One with a chain of three RSA certificates has about 6 kB.
const maxResponseSize = 64 << 10

var (
	oidTSTInfo          = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 16, 1, 4}
	oidExtendedKeyUsage = asn1.ObjectIdentifier{2, 5, 29, 37}
)

// token is a response whose signature and imprint are verified. Its signer is not yet trusted.
type token struct {
	response []byte
	// latest is the token's time plus its accuracy.
	latest       time.Time
	nonce        *big.Int
	signer       *x509.Certificate
	certificates []*x509.Certificate
}

// parseToken verifies that response is a TimeStampResp over imprint, signed with a certificate for timestamps.
func parseToken(response []byte, imprint evidence.Digest) (_ *token, err error) {
	if len(response) > maxResponseSize {
		return nil, fmt.Errorf("the response exceeds %d bytes", maxResponseSize)
	}
	defer func() {
		if cause := recover(); cause != nil { // The BER parser of pkcs7 indexes past the end of some malformed input.
			err = fmt.Errorf("malformed RFC 3161 response: %v", cause)
		}
	}()
	parsed, err := timestamp.ParseResponse(removeOtherCertificates(response)) // It verifies the signature if there are certificates.
	if err != nil {
		return nil, fmt.Errorf("no valid RFC 3161 token: %w", err)
	}
	signed, err := pkcs7.Parse(parsed.RawToken)
	if err != nil {
		return nil, err
	}
	var contentType asn1.ObjectIdentifier
	signer := signed.GetOnlySigner()
	switch {
	case signer == nil:
		return nil, errors.New("the token lacks its signer's certificate, or has several signers")
	case signed.UnmarshalSignedAttribute(pkcs7.OIDAttributeContentType, &contentType) != nil || !contentType.Equal(oidTSTInfo):
		return nil, fmt.Errorf("the signed content type is %q, expected TSTInfo", contentType)
	case !slices.ContainsFunc(digestAlgorithms, signed.Signers[0].DigestAlgorithm.Algorithm.Equal) ||
		!slices.ContainsFunc(signatureAlgorithms, signed.Signers[0].DigestEncryptionAlgorithm.Algorithm.Equal):
		return nil, fmt.Errorf("the token is signed with the algorithms %s and %s, expected SHA-256 or stronger, and not SHA-1",
			signed.Signers[0].DigestAlgorithm.Algorithm, signed.Signers[0].DigestEncryptionAlgorithm.Algorithm)
	case !namesCertificate(signed, signer):
		return nil, fmt.Errorf("the token's signed ESSCertID is missing, or does not name its certificate of %q", signer.Subject)
	case !isTimestampCertificate(signer):
		return nil, fmt.Errorf("the certificate of %q lacks timeStamping as its only, critical extended key usage", signer.Subject)
	case parsed.HashAlgorithm != crypto.SHA256 || !bytes.Equal(parsed.HashedMessage, imprint[:]):
		return nil, fmt.Errorf("the token's imprint is %s %x, expected SHA-256 %s", parsed.HashAlgorithm, parsed.HashedMessage, imprint)
	}
	return &token{
		response: response, latest: parsed.Time.Add(max(parsed.Accuracy, 0)).UTC(), nonce: parsed.Nonce,
		signer: signer, certificates: signed.Certificates,
	}, nil
}

// isTimestampCertificate applies section 2.3 of RFC 3161.
func isTimestampCertificate(certificate *x509.Certificate) bool {
	return slices.Equal(certificate.ExtKeyUsage, []x509.ExtKeyUsage{x509.ExtKeyUsageTimeStamping}) &&
		len(certificate.UnknownExtKeyUsage) == 0 &&
		slices.ContainsFunc(certificate.Extensions, func(extension pkix.Extension) bool {
			return extension.Critical && extension.Id.Equal(oidExtendedKeyUsage)
		})
}

// verifySigner verifies a certificate path from the signer to roots at the token's own time, and returns its expiry.
// If roots is nil, the path is the signer's certificate alone.
func (t *token) verifySigner(roots *x509.CertPool) (expiry time.Time, err error) {
	options := x509.VerifyOptions{
		Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: t.latest, KeyUsages: t.signer.ExtKeyUsage,
	}
	if t.latest.IsZero() { // Verify would read the clock.
		return expiry, errors.New("the token has no time")
	} else if roots == nil {
		options.Roots = x509.NewCertPool()
		options.Roots.AddCert(t.signer)
	}
	for _, certificate := range t.certificates {
		options.Intermediates.AddCert(certificate)
	}
	paths, err := t.signer.Verify(options)
	if err != nil {
		return expiry, fmt.Errorf("the certificate of %q is not trusted at the token's time: %w", t.signer.Subject, err)
	}
	for _, path := range paths {
		first := slices.MinFunc(path, func(first, second *x509.Certificate) int { return first.NotAfter.Compare(second.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry, nil
}

// verifyRenewal is verifySigner, and also requires that the path is still valid at the time of next, unless that is nil.
func (t *token) verifyRenewal(roots *x509.CertPool, next *token) (expiry time.Time, err error) {
	if expiry, err = t.verifySigner(roots); err == nil && next != nil && next.latest.After(expiry) {
		err = fmt.Errorf("its certificate expired at %s, before the next token of %s", Time(expiry), Time(next.latest))
	}
	return expiry, err
}

// Time has the text form of evidence.Time, and a wider range: a certificate can expire in the year 9999.
type Time time.Time

func (t Time) String() string { return time.Time(t).UTC().Format("2006-01-02T15:04:05.000000000Z") }

// MarshalText returns the result of String.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

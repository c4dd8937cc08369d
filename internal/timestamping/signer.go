package timestamping

import (
	"bytes"
	"crypto"
	_ "crypto/sha1"   // An ESSCertID names a certificate by SHA-1.
	_ "crypto/sha512" // An ESSCertIDv2 may use SHA-384 or SHA-512.
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"

	"github.com/digitorus/pkcs7"
)

// No signature covers the algorithms of a SignerInfo, and pkcs7 takes several other identifiers for SHA-1.
var (
	digestAlgorithms = []asn1.ObjectIdentifier{
		pkcs7.OIDDigestAlgorithmSHA256, pkcs7.OIDDigestAlgorithmSHA384, pkcs7.OIDDigestAlgorithmSHA512,
		pkcs7.OIDDigestAlgorithmECDSASHA256, pkcs7.OIDDigestAlgorithmECDSASHA384, pkcs7.OIDDigestAlgorithmECDSASHA512,
	}
	signatureAlgorithms = []asn1.ObjectIdentifier{
		pkcs7.OIDEncryptionAlgorithmRSA,
		pkcs7.OIDEncryptionAlgorithmRSASHA256, pkcs7.OIDEncryptionAlgorithmRSASHA384, pkcs7.OIDEncryptionAlgorithmRSASHA512,
		pkcs7.OIDDigestAlgorithmECDSASHA256, pkcs7.OIDDigestAlgorithmECDSASHA384, pkcs7.OIDDigestAlgorithmECDSASHA512,
		pkcs7.OIDEncryptionAlgorithmECDSAP256, pkcs7.OIDEncryptionAlgorithmECDSAP384, pkcs7.OIDEncryptionAlgorithmECDSAP521,
		pkcs7.OIDEncryptionAlgorithmEDDSA25519,
	}
)

var (
	oidSigningCertificate   = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 16, 2, 12}
	oidSigningCertificateV2 = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 16, 2, 47}
	hashesByOID             = map[string]crypto.Hash{
		pkcs7.OIDDigestAlgorithmSHA1.String(): crypto.SHA1, pkcs7.OIDDigestAlgorithmSHA256.String(): crypto.SHA256,
		pkcs7.OIDDigestAlgorithmSHA384.String(): crypto.SHA384, pkcs7.OIDDigestAlgorithmSHA512.String(): crypto.SHA512,
	}
)

// signingCertificate is the start of the attributes of RFC 2634, section 5.4, and RFC 5035, section 3. The signer's is first.
type signingCertificate struct {
	Certificates []struct {
		HashAlgorithm pkix.AlgorithmIdentifier `asn1:"optional"`
		Hash          []byte
	}
}

// namesCertificate reports whether the signed attributes name signer, as RFC 3161 and RFC 5816 require. The issuer and the
// serial number by which pkcs7 finds it are not signed.
func namesCertificate(signed *pkcs7.PKCS7, signer *x509.Certificate) bool {
	var attribute signingCertificate
	algorithm := crypto.SHA256
	if signed.UnmarshalSignedAttribute(oidSigningCertificateV2, &attribute) != nil {
		if algorithm = crypto.SHA1; signed.UnmarshalSignedAttribute(oidSigningCertificate, &attribute) != nil {
			return false
		}
	}
	if len(attribute.Certificates) == 0 {
		return false
	}
	named := attribute.Certificates[0]
	if named.HashAlgorithm.Algorithm != nil {
		algorithm = hashesByOID[named.HashAlgorithm.Algorithm.String()]
	}
	if !algorithm.Available() {
		return false
	}
	hash := algorithm.New()
	hash.Write(signer.Raw)
	return bytes.Equal(hash.Sum(nil), named.Hash)
}

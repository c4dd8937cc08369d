package timesource

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"testing"
	"time"
)

// The CA signs the leaf in month 1, and renews its root with the same key in month 2. The first root expires in month 3.
func TestExpiredRootBesideItsRenewalRejectsNoChain(t *testing.T) {
	getMonth := func(month time.Month) time.Time { return time.Date(2031, month, 1, 0, 0, 0, 0, time.UTC) }
	publicKey, key, _ := ed25519.GenerateKey(nil)
	authority := x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	signCertificate := func(template x509.Certificate, first, last time.Month) *x509.Certificate {
		template.NotBefore, template.NotAfter = getMonth(first), getMonth(last)
		return requireValue(x509.ParseCertificate(requireValue(x509.CreateCertificate(rand.Reader, &template, &authority, publicKey, key))))
	}
	leaf, roots := signCertificate(x509.Certificate{DNSNames: []string{"time.example"}}, 1, 6), x509.NewCertPool()
	roots.AddCert(signCertificate(authority, 2, 12))
	roots.AddCert(signCertificate(authority, 0, 3))
	verified := requireValue(verifyCertificates([]*x509.Certificate{leaf}, roots, "time.example"))
	for _, month := range []time.Month{4, 1, 5} {
		if err := verified.checkTime(getMonth(month)); err != nil {
			t.Errorf("in month %d: %v", month, err)
		}
	}
	for _, month := range []time.Month{0, 7} {
		if err := verified.checkTime(getMonth(month)); !errors.Is(err, errOutsideValidity) {
			t.Errorf("error is %v in month %d, expected %v", err, month, errOutsideValidity)
		}
	}
}

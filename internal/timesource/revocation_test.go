package timesource

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The revocation list is both in the CA file and at the certificate's distribution point.
func TestNTSRefusesRevokedCertificate(t *testing.T) {
	now := time.Now()
	notBefore, notAfter := now.AddDate(0, 0, -1), now.AddDate(0, 0, 1)
	caPublicKey, caKey, _ := ed25519.GenerateKey(nil)
	serverPublicKey, _, _ := ed25519.GenerateKey(nil)
	signCertificate := func(template, issuer *x509.Certificate, key ed25519.PublicKey) *x509.Certificate {
		template.NotBefore, template.NotAfter = notBefore, notAfter
		return requireValue(x509.ParseCertificate(requireValue(x509.CreateCertificate(rand.Reader, template, issuer, key, caKey))))
	}
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	authority = signCertificate(authority, authority, caPublicKey)
	serialNumber := big.NewInt(2)
	revocationList := requireValue(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), ThisUpdate: notBefore, NextUpdate: notAfter,
		RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: serialNumber, RevocationTime: notBefore}},
	}, authority, caKey))
	listServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(revocationList)
	}))
	defer listServer.Close()
	revoked := signCertificate(&x509.Certificate{
		SerialNumber: serialNumber, DNSNames: []string{"time.example"}, CRLDistributionPoints: []string{listServer.URL},
	}, authority, serverPublicKey)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(caFile, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: revocationList}),
	), 0o600); err != nil {
		t.Fatal(err)
	}

	validity, err := verifyCertificates([]*x509.Certificate{revoked}, requireValue(readRoots(caFile)), "time.example")
	var violation error
	if err == nil && validity.checkTime(now) == nil {
		violation = fmt.Errorf("the revoked certificate with serial number %d is accepted, expected an error", serialNumber)
	}
	knownbug.ExpectFailure(t, "K323", violation)
}

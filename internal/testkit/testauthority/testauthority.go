// Package testauthority serves RFC 3161 tokens on loopback, which `openssl ts -reply` makes.
package testauthority

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// Options selects the faults and terms of an Authority.
type Options struct {
	// Accuracy is that of each token, in whole seconds. A verifier adds it to the token's time.
	Accuracy time.Duration
	// EditCertificate, if not nil, changes the signer's certificate. That is valid for a day, and its issuers are for two.
	EditCertificate func(*x509.Certificate)
	// Respond, if not nil, replaces Authority.Reply.
	Respond func(authority *Authority, query []byte) []byte
}

// Authority has a root, an intermediate and a signer's certificate. Its tokens have the last two.
type Authority struct {
	URL, RootPath      string
	Root, Intermediate *x509.Certificate
	Certificate        *x509.Certificate
	Key                crypto.Signer
	t                  *testing.T
	directory          string
}

// Start runs an authority until the test ends. It skips the test without openssl.
func Start(t *testing.T, options Options) *Authority {
	t.Helper()
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	a := &Authority{t: t, directory: t.TempDir()}
	a.RootPath = filepath.Join(a.directory, "root.pem")
	makeIssuer := func(template *x509.Certificate) {
		template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
	}
	a.Root = a.issueCertificate("root", nil, makeIssuer)
	a.Intermediate = a.issueCertificate("intermediate", a.Root, makeIssuer)
	a.Certificate = a.issueCertificate("signer", a.Intermediate, func(template *x509.Certificate) {
		usages, err := asn1.Marshal([]asn1.ObjectIdentifier{{1, 3, 6, 1, 5, 5, 7, 3, 8}})
		a.requireSuccess(err)
		template.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 37}, Critical: true, Value: usages}}
		if template.NotAfter = time.Now().Add(24 * time.Hour); options.EditCertificate != nil {
			options.EditCertificate(template)
		}
	})
	key, err := x509.MarshalPKCS8PrivateKey(a.Key)
	a.requireSuccess(err)
	a.writeFile("signer.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	a.writeFile("serial", []byte("01\n"))
	a.writeFile("tsa.cnf", fmt.Appendf(nil, `[tsa]
default_tsa = test
[test]
serial = serial
signer_cert = signer.pem
signer_key = signer.key
certs = intermediate.pem
signer_digest = sha256
default_policy = 1.2.3.4
digests = sha256
clock_precision_digits = 6
accuracy = secs:%d, microsecs:1
`, options.Accuracy/time.Second))
	if options.Respond == nil {
		options.Respond = (*Authority).Reply
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query, err := io.ReadAll(request.Body)
		if err != nil || request.Method != http.MethodPost || request.Header.Get("Content-Type") != "application/timestamp-query" {
			http.Error(writer, "expected a POST of application/timestamp-query", http.StatusBadRequest)
			return
		}
		_, _ = writer.Write(options.Respond(a, query)) // The client reports a failure.
	}))
	t.Cleanup(server.Close)
	a.URL = server.URL
	return a
}

// Reply returns openssl's TimeStampResp to query.
func (a *Authority) Reply(query []byte) []byte {
	var diagnostics bytes.Buffer
	command := exec.Command("openssl", "ts", "-reply", "-config", "tsa.cnf", "-queryfile", "/dev/stdin")
	command.Dir, command.Stdin, command.Stderr = a.directory, bytes.NewReader(query), &diagnostics
	response, err := command.Output()
	if err != nil {
		a.t.Errorf("openssl ts -reply: %v: %s", err, &diagnostics)
	}
	return response
}

// issueCertificate writes name.pem, signed by a.Key or without issuer by itself, and replaces a.Key by its key.
func (a *Authority) issueCertificate(name string, issuer *x509.Certificate, edit func(*x509.Certificate)) *x509.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	a.requireSuccess(err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Test " + name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(48 * time.Hour),
	}
	if edit(template); issuer == nil {
		issuer, a.Key = template, key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), a.Key)
	a.requireSuccess(err)
	a.writeFile(name+".pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	certificate, err := x509.ParseCertificate(encoded)
	a.requireSuccess(err)
	a.Key = key
	return certificate
}

func (a *Authority) writeFile(name string, content []byte) {
	a.requireSuccess(os.WriteFile(filepath.Join(a.directory, name), content, 0o600))
}

func (a *Authority) requireSuccess(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

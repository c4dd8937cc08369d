package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func newTLSFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t)
	f.config.TLSCertificateFile, f.config.TLSKeyFile = filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	f.installCertificate()
	return f
}

func TestCertificateExpiresWithItsIntermediate(t *testing.T) {
	f := newTLSFixture(t)
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Minute).Truncate(time.Second)}
	intermediate := requireValue(x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey))(t)
	leaf := requireValue(os.ReadFile(f.config.TLSCertificateFile))(t)
	writeFile(t, f.config.TLSCertificateFile, string(leaf)+string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: intermediate})))
	server := f.startServer().server
	expectEqual(t, "expiry", server.takeSnapshot().certificateExpiry.Unix(), template.NotAfter.Unix())
	var messages string
	for _, problem := range server.buildStatus(server.takeSnapshot()).Problems {
		messages += problem.Message
	}
	expectEqual(t, "expiry in "+messages, strings.Contains(messages, template.NotAfter.UTC().Format(time.RFC3339)), true)
}

func TestRenewedKeyThatOthersCanReadIsReported(t *testing.T) {
	f := newTLSFixture(t)
	server := f.startServer().server
	if err := os.Chmod(f.config.TLSKeyFile, 0o644); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the status names the mode of the key", func() bool {
		return strings.Contains(fmt.Sprint(server.buildStatus(server.takeSnapshot()).Problems), "mode 0644")
	})
}

package objectstore

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// listBucketOverTLS lists a bucket whose clock is offset ahead of the host's. By that clock its certificate is valid, for two days.
func listBucketOverTLS(t *testing.T, offset time.Duration) error {
	t.Helper()
	key, storeTime := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now().Add(offset)
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		NotBefore:   storeTime.Add(-24 * time.Hour), NotAfter: storeTime.Add(24 * time.Hour),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Date", storeTime.UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(response, "<ListBucketResult><Contents><Key>node/file</Key></Contents></ListBucketResult>")
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()

	settings := Settings{URL: "s3://bulletins/node", Endpoint: server.URL, Region: "test"}
	settings.CredentialsFile = filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(settings.CredentialsFile, []byte("aws_access_key_id = a\naws_secret_access_key = b\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	bucket, err := NewBucket(settings)
	if err != nil {
		t.Fatal(err)
	}
	base := bucket.transport.base
	base.TLSClientConfig = cmp.Or(base.TLSClientConfig, &tls.Config{})
	base.TLSClientConfig.RootCAs = x509.NewCertPool()
	base.TLSClientConfig.RootCAs.AddCert(certificate)
	_, err = bucket.OpenFS().List(settings.GetRoot())
	return err
}

// A fix must take its time from the node, and not from the unauthenticated store. This test then has to supply that time.
func TestHTTPSBucketNeedsNoCorrectHostClock(t *testing.T) {
	t.Parallel()
	if err := listBucketOverTLS(t, 12*time.Hour); err != nil {
		t.Fatalf("with a host clock within the certificate's validity: %v", err)
	}
	for _, offset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		err := listBucketOverTLS(t, offset)
		if err != nil && !strings.Contains(err.Error(), "has expired or is not yet valid") {
			t.Fatalf("the error is %v, expected none, or one about the certificate's validity", err)
		}
		knownbug.ExpectFailure(t, "F491", err)
	}
}

package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
)

func TestEveryVersionedEndpointNeedsAToken(t *testing.T) {
	f := startFixture(t)
	for _, endpoint := range f.server.listEndpoints() {
		line := endpoint.method + " " + strings.NewReplacer("{sender}", "node-0", "{sequence}", "1", "{id}", "a").Replace(endpoint.path)
		if !strings.HasPrefix(endpoint.path, "/v1/") {
			f.sendRequest(line, "", "Authorization", "").requireStatus(200)
			continue
		}
		for _, header := range []string{"", "Bearer", "Bearer wrong", "Bearer " + publishToken + "x", "Basic " + publishToken} {
			f.sendRequest(line, "", "Authorization", header).expectProblem(client.CodeUnauthorized, "token")
		}
		if endpoint.method == http.MethodPost {
			f.sendRequest(line, "", "Authorization", "Bearer "+readToken).expectProblem(client.CodeForbidden, "read-only")
		}
	}
	f.sendRequest("GET /v1/status", "", "Authorization", "bearer "+readToken).requireStatus(200)
}

func TestUnknownPathsAndMethodsGetProblems(t *testing.T) {
	f := startFixture(t)
	for _, path := range []string{"/v1/unknown", "/v1/bulletins/node-0", "/v2/time", "/static/unknown.js"} {
		f.sendRequest("GET "+path, "").expectProblem(client.CodeNotFound, path)
	}
	response := f.sendRequest("DELETE /v1/bulletins", "")
	response.expectProblem(client.CodeMethodNotAllowed, `"DELETE"`)
	expectEqual(t, "Allow", response.header.Get("Allow"), "GET, POST")
	f.sendRequest("HEAD /healthz", "").requireStatus(200)
	page := f.sendRequest("GET /", "", "Authorization", "").requireStatus(200)
	expectEqual(t, "Content-Type", page.header.Get("Content-Type"), "text/html; charset=utf-8")
}

func TestNewServerNamesTheBadSetting(t *testing.T) {
	f := startFixture(t)
	for setting, change := range map[string]func(*Config){
		"token_file":      func(config *Config) { config.TokenFile += ".absent" },
		"read_token_file": func(config *Config) { config.ReadTokenFile += ".absent" },
		"api_listen":      func(config *Config) { config.ListenAddress = f.server.GetAddress() },
		"tls_certificate_file": func(config *Config) {
			config.TLSCertificateFile, config.TLSKeyFile = config.TokenFile, config.TokenFile
		},
	} {
		config := f.config
		change(&config)
		if _, err := NewServer(config); err == nil || !strings.HasPrefix(err.Error(), setting) {
			t.Errorf("error is %v, expected one that names %s", err, setting)
		}
	}
}

// installCertificate writes a new self-signed certificate, and returns a client that trusts only it.
func (f *fixture) installCertificate() *http.Client {
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate := pem.EncodeToMemory(&pem.Block{
		Type:  "CERTIFICATE",
		Bytes: requireValue(x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey))(f.t),
	})
	writeFile(f.t, f.config.TLSCertificateFile, string(certificate))
	writeFile(f.t, f.config.TLSKeyFile, string(pem.EncodeToMemory(&pem.Block{
		Type: "PRIVATE KEY", Bytes: requireValue(x509.MarshalPKCS8PrivateKey(privateKey))(f.t),
	})))
	transport := client.NewTransport()
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate)
	return &http.Client{Transport: transport}
}

func TestTLSCertificateIsReplacedWithoutDowntime(t *testing.T) {
	f := newFixture(t).deliverSample()
	f.config.TLSCertificateFile, f.config.TLSKeyFile = filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	connect := func(httpClient *http.Client) *client.Client {
		return requireValue(client.New(client.Config{URL: "https://" + f.server.GetAddress(), Token: readToken, HTTPClient: httpClient}))(t)
	}
	original := f.installCertificate()
	f.startServer()
	subscription := requireValue(connect(original).Subscribe(t.Context(), client.SubscribeOptions{}))(t)
	defer subscription.Close()
	expectEqual(t, "first body", readBody(t, subscription), "a1")
	replaced := connect(f.installCertificate())
	waitUntil(t, "the new certificate is served", func() bool {
		_, err := replaced.GetStatus(t.Context())
		return err == nil
	})

	writeFile(t, f.config.TLSKeyFile, "")
	waitUntil(t, "the status reports the invalid key and the near expiry", func() bool {
		return len(slices.DeleteFunc(requireValue(replaced.GetStatus(t.Context()))(t).Problems, func(problem client.Diagnosis) bool {
			return problem.Code != "certificate_invalid" && problem.Code != "certificate_expiring"
		})) == 2
	})
	metrics := httptest.NewRecorder()
	f.server.metrics.handler.ServeHTTP(metrics, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	expectEqual(t, "metrics have the expiry",
		strings.Contains(metrics.Body.String(), "\nquorate_tls_certificate_expiry_timestamp_seconds "), true)
}

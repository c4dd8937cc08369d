package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"sync"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// caFileTransport trusts the certificates of a file, and reads it again before each request, since a renewal replaces
// a self-signed certificate. It still trusts the earlier ones, which the node serves until it has loaded the new one.
type caFileTransport struct {
	path string

	mutex sync.Mutex
	// text is the last valid content of the file, and transport trusts it.
	text      []byte
	transport *http.Transport
}

func newCAFileTransport(path string) (*caFileTransport, error) {
	result := &caFileTransport{path: path, transport: client.NewTransport()}
	result.transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	return result, result.loadCertificates()
}

func (t *caFileTransport) loadCertificates() error {
	text, err := textfile.Read(t.path)
	if err != nil {
		return fmt.Errorf("--ca-file: %w", err)
	} else if len(text) > 0 && bytes.Equal(text, t.text) {
		return nil
	}
	transport := t.transport.Clone()
	transport.TLSClientConfig.RootCAs = transport.TLSClientConfig.RootCAs.Clone()
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text) {
		return fmt.Errorf("--ca-file %s has no PEM certificate", t.path)
	}
	t.text, t.transport = text, transport
	return nil
}

func (t *caFileTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.mutex.Lock()
	if info, err := os.Stat(t.path); err == nil && info.Mode().IsRegular() { // Opening a FIFO again would block.
		_ = t.loadCertificates() // The file is invalid while a renewal writes it.
	}
	transport := t.transport
	t.mutex.Unlock()
	return transport.RoundTrip(request)
}

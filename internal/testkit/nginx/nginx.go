// Package nginx runs nginx on loopback as a test's reverse proxy.
package nginx

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// configFormat keeps nginx's default limit of 1 MiB for a request's body. One process needs no other user, and leaves no worker behind.
const configFormat = `daemon off; error_log stderr; master_process off; pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	server {
		listen %s ssl http2;
		ssl_certificate certificate.pem; ssl_certificate_key key.pem;
		location / { proxy_pass %s; proxy_http_version 1.1; }
	}
}`

// Proxy serves HTTP/1.1 and HTTP/2 over TLS at Address. Its certificate is in CAFile, and TLSConfig trusts it.
type Proxy struct {
	Address, CAFile string
	TLSConfig       *tls.Config
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// StartProxy forwards to upstreamURL until the test ends. It skips the test if nginx is not on PATH.
func StartProxy(t *testing.T, upstreamURL string) Proxy {
	t.Helper()
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not on PATH")
	}
	source := httptest.NewTLSServer(nil) // It has a certificate for 127.0.0.1.
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	port, err := localcluster.FindBasePort(1)
	requireNoError(t, err)

	directory := t.TempDir()
	proxy := Proxy{fmt.Sprint("127.0.0.1:", port), filepath.Join(directory, "certificate.pem"), &tls.Config{RootCAs: x509.NewCertPool()}}
	proxy.TLSConfig.RootCAs.AddCert(source.Certificate())
	requireNoError(t, errors.Join(
		os.WriteFile(proxy.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600),
		os.WriteFile(filepath.Join(directory, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600),
		os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, configFormat, proxy.Address, upstreamURL), 0o600),
	))
	process := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	process.Stderr, process.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // A panic runs no cleanup.
	requireNoError(t, process.Start())
	running, markExit := context.WithCancel(context.Background())
	go func() { _ = process.Wait(); markExit() }()
	t.Cleanup(func() { <-running.Done() }) // The end of the test's context has killed it.
	isListening := func() bool {
		_, err := os.Stat(filepath.Join(directory, "nginx.pid")) // nginx writes it after it has bound the port.
		return err == nil
	}
	if !wait.ForCondition(running, 10*time.Millisecond, isListening) {
		t.Fatal("nginx ended with", process.ProcessState)
	}
	return proxy
}

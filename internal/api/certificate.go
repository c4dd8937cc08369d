package api

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// certificateLoader has the API's TLS certificate. While the files are invalid, as between the
// replacement of the certificate and that of the key, it keeps the last valid certificate.
type certificateLoader = reloader[*tls.Certificate]

// newCertificateLoader returns nil if certificateFile is "".
func newCertificateLoader(certificateFile, keyFile string, logger *slog.Logger) (*certificateLoader, error) {
	if certificateFile == "" {
		return nil, nil
	}
	return newReloader(logger, func(previous *tls.Certificate) (*tls.Certificate, error) {
		if err := keyfile.CheckPrivate(keyFile); err != nil {
			return previous, fmt.Errorf("tls_key_file: %w", err)
		}
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return previous, fmt.Errorf("tls_certificate_file: %w", err)
		}
		return &certificate, nil
	})
}

// findChainExpiry returns the first expiry in the chain, since clients reject an expired intermediate too.
func findChainExpiry(chain *tls.Certificate) time.Time {
	expiry := chain.Leaf.NotAfter
	for _, encoded := range chain.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(encoded); err == nil && issuer.NotAfter.Before(expiry) {
			expiry = issuer.NotAfter
		}
	}
	return expiry
}

func newTLSConfig(loader *certificateLoader) *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, _ := loader.getValue(reloadInterval) // The status reports the error.
		return certificate, nil
	}}
}

package api

import (
	"crypto/tls"
	"fmt"
	"log/slog"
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
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return previous, fmt.Errorf("tls_certificate_file: %w", err)
		}
		return &certificate, nil
	})
}

func newTLSConfig(loader *certificateLoader) *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, _ := loader.getValue(reloadInterval) // The status reports the error.
		return certificate, nil
	}}
}

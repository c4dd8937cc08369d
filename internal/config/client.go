package config

import (
	"cmp"
	"net"
)

// Client is what a program on a node's host needs to call that node's API.
type Client struct {
	URL, TokenFile string
	// CAFile holds the PEM certificates to trust. It is empty if the API does not use TLS.
	CAFile string
}

// LoadClient derives a Client from the node settings at path. It opens no other file.
func LoadClient(path string) (Client, error) {
	l, err := loadSettings(path, nil)
	if err != nil {
		return Client{}, err
	}
	if err := validateListenAddress("api_listen", l.APIListen); err != nil {
		return Client{}, err
	}
	host, port, _ := net.SplitHostPort(l.APIListen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	scheme := "http://"
	if l.TLSCertificateFile != "" {
		scheme = "https://"
	}
	return Client{
		URL:       cmp.Or(l.apiURL, scheme+net.JoinHostPort(host, port)),
		TokenFile: l.TokenFile,
		CAFile:    cmp.Or(l.tlsCAFile, l.TLSCertificateFile),
	}, nil
}

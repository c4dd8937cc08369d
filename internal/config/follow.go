package config

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// Upstream is an item of the setting follow.
type Upstream struct {
	URL, TokenFile string
}

// IsFollower reports whether the node has no key, and copies the history from its upstreams.
func (s *Settings) IsFollower() bool { return len(s.Follow) > 0 }

// GetName returns the name of the member that owns the data directory. It is empty for a follower that is no standby.
func (n *Node) GetName() string {
	if n.IsFollower() {
		return n.StandbyFor
	}
	return n.Roster.Members[n.Self].Name
}

// ListUpstreams parses Follow.
func (s *Settings) ListUpstreams() (upstreams []Upstream) {
	for _, item := range s.Follow {
		address, tokenFile, _ := strings.Cut(item, "=")
		upstreams = append(upstreams, Upstream{URL: strings.TrimRight(address, "/"), TokenFile: tokenFile})
	}
	return upstreams
}

// resolveTokenFiles makes the relative paths in Follow relative to directory.
func (s *Settings) resolveTokenFiles(directory string) {
	for index, upstream := range s.ListUpstreams() {
		if upstream.TokenFile != "" && !filepath.IsAbs(upstream.TokenFile) {
			s.Follow[index] = upstream.URL + "=" + filepath.Join(directory, upstream.TokenFile)
		}
	}
}

// ReadFollowCertificates returns those of follow_ca_file, or nil for the host's.
func (s *Settings) ReadFollowCertificates() (*x509.CertPool, error) {
	if s.FollowCAFile == "" {
		return nil, nil
	}
	text, err := textfile.Read(s.FollowCAFile)
	if err != nil {
		return nil, fmt.Errorf("follow_ca_file: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("follow_ca_file %s has no PEM certificate", s.FollowCAFile)
	}
	return pool, nil
}

// ReadToken returns the token to send to the upstream. Its file must pass keyfile.CheckPrivate.
func (u Upstream) ReadToken() (string, error) {
	if err := keyfile.CheckPrivate(u.TokenFile); err != nil {
		return "", err
	}
	tokens, err := keyfile.ReadTokens(u.TokenFile)
	if err != nil {
		return "", err
	}
	return tokens[0], nil
}

// validateFollow does not quote an invalid item, which could have a password or a token.
func (n *Node) validateFollow() error {
	_, err := n.ReadFollowCertificates()
	for index, upstream := range n.ListUpstreams() {
		address, parseError := url.Parse(upstream.URL)
		if parseError != nil || address.Scheme != "http" && address.Scheme != "https" || address.Host == "" ||
			address.User != nil || strings.ContainsAny(upstream.URL, "?#") || upstream.TokenFile == "" {
			err = errors.Join(err, fmt.Errorf("item %d of follow is invalid, expected URL=TOKEN_FILE, "+
				"such as https://node.example:7001=read-token", index+1))
		} else if _, tokenError := upstream.ReadToken(); tokenError != nil {
			err = errors.Join(err, fmt.Errorf("follow: token of %s: %w", upstream.URL, tokenError))
		}
	}
	if n.StandbyFor != "" && !n.isKnownMember(n.StandbyFor) {
		err = errors.Join(err, n.newUnknownMemberError("standby_for", n.StandbyFor))
	}
	return err
}

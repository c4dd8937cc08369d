package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

const (
	// lookupTimeout bounds a request that the node answers at once, or within its own 10 s.
	lookupTimeout = 15 * time.Second
	// retryNoticeInterval is the shortest time between two notices of a retry.
	retryNoticeInterval = 10 * time.Second
)

// connection holds the flags that all clients of the API share.
type connection struct {
	configPath, url, tokenFile, caFile string
	isJSON, allowsStale                bool
	// With hasFailover, --url and --token-file are repeatable. They set urls and tokenFiles.
	hasFailover      bool
	urls, tokenFiles []string
	// fallbacks has a client for each item of urls but the first.
	fallbacks []*client.Client
	// retryTimeout applies to a publish. Zero disables retries.
	retryTimeout time.Duration
}

// bindCommand declares the flags, and makes command call run with a client.
// Call it after declaring the command's own flags, which then come first in the help.
func (c *connection) bindCommand(command *cobra.Command, run func(node *client.Client, arguments []string) error) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.BoolVar(&c.isJSON, "json", false, "print JSON, one object a line")
	flags.StringVar(&c.configPath, "config", "", "the node's settings `FILE`, which gives the URL and token file (QUORATE_CONFIG)")
	const urlUsage = "`URL` of the node's API, such as http://127.0.0.1:7001 (QUORATE_URL)"
	const tokenUsage = "`FILE` whose first line is the token (QUORATE_TOKEN_FILE, or the token in QUORATE_TOKEN)"
	if c.hasFailover {
		flags.StringArrayVar(&c.urls, "url", nil, urlUsage+"; repeat it to fail over")
		flags.StringArrayVar(&c.tokenFiles, "token-file", nil, tokenUsage+"; once for each --url, unless all have one host")
	} else {
		flags.StringVar(&c.url, "url", "", urlUsage)
		flags.StringVar(&c.tokenFile, "token-file", "", tokenUsage)
	}
	flags.StringVar(&c.caFile, "ca-file", "", "PEM `FILE` of the certificates to trust for https (QUORATE_CA_FILE)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node, err := c.newClients(command)
		if err != nil {
			return newUsageError(err)
		}
		return c.addHint(run(node, arguments))
	}
}

// addStaleFlag declares --allow-stale, for a command whose answer can say "none" or "all".
func (c *connection) addStaleFlag(command *cobra.Command) {
	command.Flags().BoolVar(&c.allowsStale, "allow-stale", false,
		"answer from the node's disk even if it is behind or has no quorum; the answer may be partial")
}

// resolveSettings fills the unset flags: from --config if it is set, and otherwise from
// the variables and then from QUORATE_CONFIG. It returns the token. One that comes with a URL goes only to that host.
func (c *connection) resolveSettings() (token string, err error) {
	if c.configPath == "" {
		variableURL := os.Getenv("QUORATE_URL")
		c.configPath, c.url = os.Getenv("QUORATE_CONFIG"), cmp.Or(c.url, variableURL)
		if c.caFile = cmp.Or(c.caFile, os.Getenv("QUORATE_CA_FILE")); c.tokenFile == "" && isSameHost(c.url, cmp.Or(variableURL, c.url)) {
			if c.tokenFile = os.Getenv("QUORATE_TOKEN_FILE"); c.tokenFile == "" {
				token = os.Getenv("QUORATE_TOKEN")
			}
		}
	}
	if c.configPath != "" {
		settings, err := config.LoadClient(c.configPath)
		if err != nil {
			return "", err
		}
		if c.url, c.caFile = cmp.Or(c.url, settings.URL), cmp.Or(c.caFile, settings.CAFile); isSameHost(c.url, settings.URL) {
			c.tokenFile = cmp.Or(c.tokenFile, settings.TokenFile)
		}
	}
	switch {
	case c.url == "":
		return "", errors.New("no node is selected: set --config FILE, or --url with --token-file, or QUORATE_CONFIG or QUORATE_URL")
	case token != "":
		return token, nil
	case c.tokenFile == "":
		return "", fmt.Errorf("no token is set for %s: set --token-file, QUORATE_TOKEN_FILE or QUORATE_TOKEN; "+
			"the token of a settings file or of QUORATE_URL goes only to that host", c.url)
	}
	tokens, err := keyfile.ReadTokens(c.tokenFile)
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	return tokens[0], nil
}

// isSameHost ignores the ports, so that one token serves several nodes of one machine. An invalid URL equals only itself.
func isSameHost(first, second string) bool {
	getHost := func(address string) string {
		if parsed, err := url.Parse(address); err == nil && parsed.Hostname() != "" {
			return strings.ToLower(parsed.Hostname())
		}
		return address
	}
	return getHost(first) == getHost(second)
}

// newClients returns the client of the first node, and sets fallbacks.
func (c *connection) newClients(command *cobra.Command) (*client.Client, error) {
	if len(c.tokenFiles) > 1 && len(c.tokenFiles) != len(c.urls) {
		return nil, fmt.Errorf("--token-file is set %d times and --url %d times, expected one token file, or one for each URL",
			len(c.tokenFiles), len(c.urls))
	}
	if len(c.tokenFiles) > 0 {
		c.tokenFile = c.tokenFiles[0]
	}
	for index, address := range c.urls {
		if index == 0 {
			c.url = address
			continue
		}
		other := *c
		if other.url = address; len(c.tokenFiles) > 1 {
			other.tokenFile = c.tokenFiles[index]
		} else if !isSameHost(address, c.url) {
			return nil, errors.New("--url names several hosts, which would all get one token: set --token-file once for each --url")
		}
		fallback, err := other.newClient(command)
		if err != nil {
			return nil, err
		}
		c.fallbacks = append(c.fallbacks, fallback)
	}
	return c.newClient(command)
}

func (c *connection) newClient(command *cobra.Command) (*client.Client, error) {
	token, err := c.resolveSettings()
	if err != nil {
		return nil, err
	}
	var transport http.RoundTripper = client.NewTransport()
	if c.caFile != "" {
		if transport, err = newCAFileTransport(c.caFile); err != nil {
			return nil, err
		}
	}
	var lastReportTime time.Time
	return client.New(client.Config{
		URL: c.url, Token: token, HTTPClient: &http.Client{Transport: transport}, RetryTimeout: cmp.Or(c.retryTimeout, -1),
		AllowStale: c.allowsStale,
		HandleRetry: func(cause error) {
			if time.Since(lastReportTime) >= retryNoticeInterval {
				lastReportTime = time.Now()
				printNotice(command, "retrying: %v", c.addHint(cause))
			}
		},
	})
}

// addHint adds the usual correction to a connection error.
func (c *connection) addHint(err error) error {
	_, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
	switch {
	case len(c.fallbacks) > 0 && !isUntrusted: // The error names its node.
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w (is a node running at %s?)", err, c.url)
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w (the node at %s does not answer)", err, c.url)
	case isUntrusted:
		return fmt.Errorf("%w (set --ca-file to the node's certificate or its issuer)", err)
	}
	return err
}

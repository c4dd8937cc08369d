// Package client is the Go client of a quorate node's HTTP API, and defines the API's JSON types.
//
// Publish and Subscribe retry by themselves, without duplicates or gaps. The other
// methods make one request. An error response of the node is a *Problem. Every wait for
// the node has a timeout, whose error wraps os.ErrDeadlineExceeded.
package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// DefaultRetryTimeout is the default of Config.RetryTimeout.
const DefaultRetryTimeout = 30 * time.Second

// maxIdleConnectionCount lets concurrent publishers reuse their connections; net/http keeps 2.
const maxIdleConnectionCount = 256

// Config describes how to reach one node.
type Config struct {
	// URL is the node's API address, such as http://127.0.0.1:7001.
	URL string
	// Token is the first word of a line of the node's token file.
	Token string
	// HTTPClient is optional. Its Timeout must be zero for streams and exports. Its CheckRedirect is not used.
	HTTPClient *http.Client
	// RetryTimeout is the time after which a publish makes no further attempt.
	// Zero selects DefaultRetryTimeout, and a negative value disables retries.
	RetryTimeout time.Duration
	// AllowStale lets a node that is not live answer a search, an export or a request for a missing record from
	// its own disk, and a live one answer without asking its peers. Completeness then qualifies the answer.
	AllowStale bool
	// HandleRetry is optional. It is called with the cause of each retry or reconnection.
	HandleRetry func(cause error)
}

// Client calls one node. It is safe for concurrent use.
type Client struct {
	// idPrefix holds the token's id prefix, once a refusal has named it.
	idPrefix atomic.Value
	config   Config
}

// New validates config. It opens no connection.
func New(config Config) (*Client, error) {
	address, err := url.Parse(config.URL)
	if err != nil || (address.Scheme != "http" && address.Scheme != "https") || address.Host == "" || address.RawQuery != "" {
		return nil, fmt.Errorf("URL is %q, expected http://HOST:PORT or https://HOST:PORT", config.URL)
	}
	config.URL, config.Token = strings.TrimRight(config.URL, "/"), strings.TrimSpace(config.Token)
	if config.Token == "" || strings.ContainsAny(config.Token, "\r\n") {
		return nil, fmt.Errorf("token has %d bytes, expected one non-empty line of the node's token file", len(config.Token))
	}
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	if config.HTTPClient == nil {
		config.HTTPClient = &http.Client{Transport: NewTransport()}
	}
	// A node never redirects, and following a redirect would turn a POST into a GET.
	httpClient := *config.HTTPClient
	httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	config.HTTPClient = &httpClient
	if config.HandleRetry == nil {
		config.HandleRetry = func(error) {}
	}
	return &Client{config: config}, nil
}

// NewTransport returns the transport of the default Config.HTTPClient, for callers that need to set TLSClientConfig.
// It uses HTTP/1.1, as a node does, in which any canceled request closes its connection and no other request.
func NewTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Transport{
		Protocols: &protocols,
		Proxy:     http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxIdleConnectionCount,
		IdleConnTimeout: time.Minute, TLSHandshakeTimeout: 10 * time.Second, DisableCompression: true,
	}
}

// sendRequest returns a successful response, whose body the caller closes. A nil body selects GET.
func (c *Client) sendRequest(
	ctx context.Context, path string, parameters url.Values, body []byte, edits []func(*http.Request),
) (*http.Response, error) {
	method, address := http.MethodGet, c.config.URL+path
	if body != nil {
		method = http.MethodPost
	}
	if len(parameters) > 0 {
		address += "?" + parameters.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.config.Token)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	for _, edit := range edits {
		edit(request)
	}
	response, err := c.config.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, readProblem(response)
	}
	return response, nil
}

// fetchJSON decodes the response into result. Decoding also detects a truncated response.
func (c *Client) fetchJSON(
	ctx context.Context, path string, parameters url.Values, body []byte, limits timeouts, result any,
) error {
	response, err := c.openDownload(ctx, path, parameters, body, limits)
	if err == nil {
		defer response.Close()
		_, err = decodeResponse(path, response, result)
	}
	return err
}

// fetchDocument returns the text of evidence in JSON, which a faulty node can send without end.
func (c *Client) fetchDocument(ctx context.Context, path string, parameters url.Values, body []byte, limits timeouts) ([]byte, error) {
	response, err := c.openDownload(ctx, path, parameters, body, limits)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return decodeResponse(path, http.MaxBytesReader(nil, response, evidence.MaxDocumentSize), &struct{}{})
}

func decodeResponse(path string, response io.Reader, result any) ([]byte, error) {
	text, err := io.ReadAll(response)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, fmt.Errorf("the response of %s exceeds %d bytes", path, len(text))
	}
	if err == nil {
		err = json.Unmarshal(text, result)
	}
	switch {
	case err == nil:
		return text, nil
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, fmt.Errorf("the response of %s is truncated after %d bytes: %w", path, len(text), io.ErrUnexpectedEOF)
	case len(text) == 0 || text[0] == '{':
		return nil, fmt.Errorf("read the response of %s: %w", path, err)
	}
	return nil, fmt.Errorf("%s: %.200q", foreignResponseText, text)
}

func getJSON[T any](ctx context.Context, c *Client, path string, parameters url.Values) (*T, error) {
	value := new(T)
	if err := c.fetchJSON(ctx, path, parameters, nil, lookupTimeouts, value); err != nil {
		return nil, err
	}
	return value, nil
}

// setParameter sets the query parameter name unless value is the zero value.
func setParameter[T comparable](parameters url.Values, name string, value T) {
	var zero T
	if value != zero {
		parameters.Set(name, fmt.Sprint(value))
	}
}

package follower

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
)

// connection makes the requests to one upstream. It is safe for concurrent use.
type connection struct {
	upstream.Connection
	url, token string
	transport  *http.Transport
}

// openConnection reads the files again, so that a new token or certificate needs no restart.
func openConnection(settings *config.Node, target config.Upstream) (*connection, error) {
	token, err := target.ReadToken()
	if err != nil {
		return nil, err
	}
	certificates, err := settings.ReadFollowCertificates()
	opened := &connection{url: target.URL, token: token, transport: client.NewTransport()}
	opened.transport.TLSClientConfig = &tls.Config{RootCAs: certificates}
	opened.OpenResponse = opened.openResponse
	return opened, err
}

// openResponse returns the body of a successful response, which the caller closes. It follows no redirect.
func (c *connection) openResponse(ctx context.Context, path string, parameters url.Values) (io.ReadCloser, error) {
	const maxProblemSize = 4 << 10
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+path+"?"+parameters.Encode(), http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var problem client.Problem
	_ = json.UnmarshalRead(io.LimitReader(response.Body, maxProblemSize), &problem) // A proxy's response has no detail.
	return nil, fmt.Errorf("%s has status %d: %.300q", path, response.StatusCode, problem.Detail)
}

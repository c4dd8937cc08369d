package timestamping

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"time"

	"github.com/digitorus/timestamp"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const requestTimeout = time.Minute

// Authority is an RFC 3161 server.
type Authority struct {
	URL string
	// Roots, unless it is nil, must certify each new token.
	Roots *x509.CertPool
}

// requestToken returns a new token over imprint.
func (a Authority) requestToken(ctx context.Context, imprint evidence.Digest) (*token, error) {
	var random [8]byte
	rand.Read(random[:])
	nonce := new(big.Int).SetBytes(random[:])
	query, err := (&timestamp.Request{HashAlgorithm: crypto.SHA256, HashedMessage: imprint[:], Certificates: true, Nonce: nonce}).Marshal()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.URL, bytes.NewReader(query))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/timestamp-query")
	client := http.Client{
		Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the HTTP status is %d, expected 200", response.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize+1))
	if err != nil {
		return nil, err
	}
	result, err := parseToken(body, imprint)
	if err != nil {
		return nil, err
	} else if result.nonce == nil || result.nonce.Cmp(nonce) != 0 {
		return nil, fmt.Errorf("the token's nonce is %v, expected %v", result.nonce, nonce)
	}
	return result, nil
}

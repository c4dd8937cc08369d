package follower

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxRunSize bounds a frame of links, unless a roster's window is larger. A frame is that long only for links that share one certificate.
const maxRunSize = 64 << 20

// connection makes the requests to one upstream, and verifies the responses. It is safe for concurrent use.
type connection struct {
	url, token string
	transport  *http.Transport
	// transferCount is the number of running calls of fetchRoster and fetchLinks.
	transferCount atomic.Int32
}

// openConnection reads the files again, so that a new token or certificate needs no restart.
func openConnection(settings *config.Node, target config.Upstream) (*connection, error) {
	tokens, err := keyfile.ReadTokens(target.TokenFile)
	if err != nil {
		return nil, err
	}
	certificates, err := settings.ReadFollowCertificates()
	opened := &connection{url: target.URL, token: tokens[0], transport: client.NewTransport()}
	opened.transport.TLSClientConfig = &tls.Config{RootCAs: certificates}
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

// fetchBody truncates a body that is longer than any valid one.
func (c *connection) fetchBody(ctx context.Context, path string, parameters url.Values) ([]byte, error) {
	body, err := c.openResponse(ctx, path, parameters)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, textfile.MaxSize))
}

func (c *connection) fetchRoster(ctx context.Context) (*evidence.RosterFile, error) {
	c.transferCount.Add(1)
	defer c.transferCount.Add(-1)
	text, err := c.fetchBody(ctx, "/v1/roster", nil)
	if err != nil {
		return nil, err
	}
	file, err := evidence.ParseRosterFile(text)
	if err == nil {
		err = file.Verify()
	}
	if err != nil {
		return nil, fmt.Errorf("the upstream's roster: %w", err)
	}
	return file.GetAdopted(), nil
}

func (c *connection) fetchAttestation(
	ctx context.Context, roster *evidence.Roster, nonce attestation.Nonce,
) (*attestation.Attestation, error) {
	data, err := c.fetchBody(ctx, "/v1/evidence/attestation", url.Values{"epoch": {fmt.Sprint(roster.Epoch)}, "nonce": {nonce.String()}})
	if err != nil {
		return nil, err
	}
	return attestation.Verify(roster, data, nonce)
}

// readLinks calls visit with the verified links of each frame, until the response ends or visit returns false.
func (c *connection) readLinks(
	ctx context.Context, roster *evidence.Roster, heights []uint64, isStream bool, visit func([]evidence.Delivery) bool,
) error {
	var list []byte
	for _, height := range heights {
		if height != wire.SkipSender {
			list = strconv.AppendUint(list, height, 10)
		}
		list = append(list, ',')
	}
	body, err := c.openResponse(ctx, "/v1/evidence/links",
		url.Values{"epoch": {fmt.Sprint(roster.Epoch)}, "heights": {string(list[:len(list)-1])}, "stream": {fmt.Sprint(isStream)}})
	if err != nil {
		return err
	}
	defer body.Close()
	for verifier := wire.NewVerifier(roster); ; {
		var size uint32
		if err := binary.Read(body, binary.BigEndian, &size); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		frame, err := readFrame(body, int64(size), int64(max(maxRunSize, wire.ComputeMaxChainSize(roster))))
		if err != nil {
			return err
		}
		supply, err := wire.DecodeLongSupply(roster, frame)
		if err == nil {
			err = verifier.Prepare(supply).Run()
		}
		if err != nil {
			return fmt.Errorf("the upstream's links are invalid: %w", err)
		} else if !visit(supply.Deliveries) {
			return nil
		}
	}
}

// readFrame allocates only as the data arrives.
func readFrame(body io.Reader, size, maxSize int64) ([]byte, error) {
	if size > maxSize {
		return nil, fmt.Errorf("the upstream's frame has %d bytes, limit is %d", size, maxSize)
	}
	frame := bytes.NewBuffer(make([]byte, 0, min(size, wire.MaxSupplyBytes)+bytes.MinRead))
	_, err := io.CopyN(frame, body, size)
	return frame.Bytes(), err
}

// fetchLinks returns verified links above heights, at least one.
func (c *connection) fetchLinks(ctx context.Context, roster *evidence.Roster, heights []uint64) (links []evidence.Delivery, _ error) {
	c.transferCount.Add(1)
	defer c.transferCount.Add(-1)
	err := c.readLinks(ctx, roster, heights, false, func(frame []evidence.Delivery) bool {
		isFirst := links == nil // Reading on to the end keeps the connection.
		links = append([]evidence.Delivery{}, frame...)
		return isFirst
	})
	if err == nil && len(links) == 0 {
		err = fmt.Errorf("the upstream has none of the missing links of epoch %d", roster.Epoch)
	}
	return links, err
}

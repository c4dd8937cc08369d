// Package upstream fetches evidence from a node that is not trusted, and verifies it. Followers and verified subscriptions use it.
package upstream

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxRunSize bounds a frame of links, unless a roster's window is larger. A frame is that long only for links that share one certificate.
const maxRunSize = 64 << 20

// Connection makes the requests to one upstream, and verifies the responses. It is safe for concurrent use.
type Connection struct {
	// OpenResponse returns the body of a successful GET request, which the caller closes.
	OpenResponse func(ctx context.Context, path string, parameters url.Values) (io.ReadCloser, error)
	// DropsCoveredCertificates is for a caller that keeps no evidence. In a frame of a two-phase epoch, only each sender's last link
	// then has its certificate, which confirms the ancestors too.
	DropsCoveredCertificates bool
	// Tracer has the reader's roster, and proves the results of FetchLinks. The connections of one reader share it.
	Tracer *chainproof.Tracer
	// CheckLinks is nil, or can refuse the certified links of FetchLinks before Tracer adapts its traces to their heights.
	CheckLinks func([]evidence.Delivery) error

	transferCount atomic.Int32
}

// HasTransfer reports whether a call of FetchRoster or FetchLinks is running.
func (c *Connection) HasTransfer() bool { return c.transferCount.Load() > 0 }

// formatList leaves the item of a wire.SkipSender empty.
func formatList(values []uint64) string {
	var list []byte
	for _, value := range values {
		if value != wire.SkipSender {
			list = strconv.AppendUint(list, value, 10)
		}
		list = append(list, ',')
	}
	return string(list[:len(list)-1])
}

// maxBodySize exceeds the size of a roster with evidence.MaxMemberCount members.
const maxBodySize = 16 << 20

// FetchBody truncates a body that is longer than any valid one.
func (c *Connection) FetchBody(ctx context.Context, path string, parameters url.Values) ([]byte, error) {
	body, err := c.OpenResponse(ctx, path, parameters)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maxBodySize))
}

// FetchRoster returns the adopted epochs with verified signatures. The caller merges them with a roster that it trusts.
func (c *Connection) FetchRoster(ctx context.Context) (*evidence.RosterFile, error) {
	c.transferCount.Add(1)
	defer c.transferCount.Add(-1)
	text, err := c.FetchBody(ctx, "/v1/roster", nil)
	if err != nil {
		return nil, err
	}
	file, err := c.Tracer.GetRosterFile().ParseGroupFile(text)
	if err != nil {
		return nil, fmt.Errorf("the upstream's roster: %w", err)
	}
	return file.GetAdopted(), nil
}

// FetchAttestation returns a verified attestation of roster's epoch for nonce, which is new. FetchLinks proves links by the last one.
func (c *Connection) FetchAttestation(
	ctx context.Context, roster *evidence.Roster, nonce attestation.Nonce,
) (*attestation.Attestation, error) {
	data, err := c.FetchBody(ctx, "/v1/evidence/attestation", url.Values{"epoch": {fmt.Sprint(roster.Epoch)}, "nonce": {nonce.String()}})
	if err != nil {
		return nil, err
	}
	signed, err := attestation.Verify(roster, data, nonce)
	if err == nil {
		c.Tracer.RecordAttestation(roster, &signed.CheckpointStatement)
	}
	return signed, err
}

// StreamLinks calls visit with the proven links of each frame, until the response ends or visit returns false.
// heights cover an attestation whose Earliest is attestedAt.
func (c *Connection) StreamLinks(
	ctx context.Context, roster *evidence.Roster, heights []uint64, attestedAt evidence.Time, visit func([]evidence.Delivery) bool,
) error {
	var refusal error
	err := c.readLinks(ctx, roster, heights, true, func(links []evidence.Delivery) bool {
		refusal = chainproof.CheckLaterLinks(roster, links, attestedAt)
		return refusal == nil && visit(links)
	})
	return cmp.Or(refusal, err)
}

// readLinks calls visit with the certified links of each frame, until the response ends or visit returns false.
func (c *Connection) readLinks(
	ctx context.Context, roster *evidence.Roster, heights []uint64, isStream bool, visit func([]evidence.Delivery) bool,
) error {
	body, err := c.OpenResponse(ctx, "/v1/evidence/links",
		url.Values{"epoch": {fmt.Sprint(roster.Epoch)}, "heights": {formatList(heights)}, "stream": {fmt.Sprint(isStream)}})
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
			if c.DropsCoveredCertificates && roster.IsTwoPhase() {
				dropCoveredCertificates(roster, supply.Deliveries)
			}
			err = verifier.Prepare(supply).Run()
		}
		if err != nil {
			return fmt.Errorf("the upstream's links are invalid: %w", err)
		} else if !visit(supply.Deliveries) {
			return nil
		}
	}
}

// dropCoveredCertificates requires that each sender's links form one chain that ends with a certificate.
func dropCoveredCertificates(roster *evidence.Roster, links []evidence.Delivery) {
	isCovered := make([]bool, roster.GetMemberCount())
	for index, link := range slices.Backward(links) {
		if isCovered[link.Ready.Sender] {
			links[index].Certificate = nil
		}
		isCovered[link.Ready.Sender] = true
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

// fetchFrame returns the certified links of one frame.
func (c *Connection) fetchFrame(ctx context.Context, roster *evidence.Roster, heights []uint64) (links []evidence.Delivery, _ error) {
	err := c.readLinks(ctx, roster, heights, false, func(frame []evidence.Delivery) bool {
		isFirst := links == nil // Reading on to the end keeps the connection.
		links = append([]evidence.Delivery{}, frame...)
		return isFirst
	})
	return links, err
}

// FetchLinks returns links above heights that are proven to be the group's, at least one.
func (c *Connection) FetchLinks(ctx context.Context, roster *evidence.Roster, heights []uint64) ([]evidence.Delivery, error) {
	c.transferCount.Add(1)
	defer c.transferCount.Add(-1)
	links, err := c.fetchFrame(ctx, roster, heights)
	if err != nil {
		return nil, err
	} else if len(links) == 0 {
		return nil, fmt.Errorf("the upstream has none of the missing links of epoch %d", roster.Epoch)
	}
	if c.CheckLinks != nil {
		if err := c.CheckLinks(links); err != nil {
			return nil, err
		}
	}
	if err := c.proveLinks(ctx, roster, heights, links); err != nil {
		return nil, err
	}
	return links, nil
}

// FetchFreshAttestation is FetchAttestation for a new nonce, and so proves that a quorum runs roster's epoch during the call.
func (c *Connection) FetchFreshAttestation(ctx context.Context, roster *evidence.Roster) (*attestation.Attestation, error) {
	var nonce attestation.Nonce
	rand.Read(nonce[:])
	return c.FetchAttestation(ctx, roster, nonce)
}

// FetchHeights returns the unverified height of the link with each member's item of sequences, unless that is wire.SkipSender.
func (c *Connection) FetchHeights(ctx context.Context, roster *evidence.Roster, sequences []uint64) ([]uint64, error) {
	parameters := url.Values{"epoch": {fmt.Sprint(roster.Epoch)}, "sequences": {formatList(sequences)}}
	data, err := c.FetchBody(ctx, "/v1/evidence/heights", parameters)
	if err != nil {
		return nil, err
	}
	heights := make([]uint64, len(sequences))
	if _, err := binary.Decode(data, binary.BigEndian, heights); err != nil {
		return nil, fmt.Errorf("the upstream's heights have %d bytes, expected %d", len(data), binary.Size(heights))
	}
	return heights, nil
}

package observer

import (
	"context"
	"fmt"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// ApplyRoster starts the change to successor, and does not wait for the adoption.
func (o *Observer) ApplyRoster(ctx context.Context, successor *evidence.RosterFile) (history.Exchange, error) {
	text, err := successor.Encode()
	if err != nil {
		return history.Exchange{}, err
	}
	exchange, _ := o.exchangeRequest(ctx, "/v1/roster?timeout=100ms", text, func([]byte) error { return nil })
	return exchange, nil
}

// ApplyUpgrade starts the change to protocol, and waits for the adoption only briefly.
func (o *Observer) ApplyUpgrade(ctx context.Context, protocol uint64) history.Exchange {
	path := fmt.Sprint("/v1/upgrade?timeout=300ms&protocol=", protocol)
	exchange, _ := o.exchangeRequest(ctx, path, []byte{}, func([]byte) error { return nil })
	return exchange
}

// ReadEpoch returns the node's epoch and the digest of its roster, or 0.
func (o *Observer) ReadEpoch(ctx context.Context) (epoch uint64, roster evidence.Digest) {
	var status client.Status
	if exchange, _ := o.getJSON(ctx, "/v1/status", &status); !exchange.IsSuccess() {
		return 0, roster
	}
	return status.Epoch, status.RosterDigest
}

// ReadRoster returns the node's adopted rosters, or nil.
func (o *Observer) ReadRoster(ctx context.Context) (adopted *evidence.RosterFile) {
	o.exchangeRequest(ctx, "/v1/roster", nil, func(body []byte) (err error) {
		adopted, err = evidence.ParseRosterFile(body)
		return err
	})
	return adopted
}

func (o *Observer) listReachable(status *client.Status) (peers []int) {
	for _, peer := range status.Peers {
		if member, isMember := o.Roster.FindMember(peer.Member); isMember && peer.Reachable && status.Epoch > 1 {
			peers = append(peers, member)
		}
	}
	return peers
}

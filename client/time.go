package client

import (
	"context"
	"net/url"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// TrustedTime is an interval that contained the true time at some instant during the request.
type TrustedTime struct {
	evidence.Interval
	// Round is the newest round that the interval derives from.
	Round RoundSummary `json:"round"`
}

// RoundSummary is the agreed interval of one time round's instant.
type RoundSummary struct {
	ID string `json:"id"`
	evidence.Interval
}

// Round is a time round with the signed readings that its interval was computed from.
type Round struct {
	RoundSummary
	Readings []Reading `json:"readings"`
}

// Reading is the interval that one member's time source gave for a round's instant.
type Reading struct {
	Member string `json:"member"`
	evidence.Interval
	// Counted is true if the reading is validly signed, not suspect and not too wide.
	Counted   bool               `json:"counted"`
	Signature evidence.Signature `json:"signature"`
}

// GetTime returns the node's trusted time.
func (c *Client) GetTime(ctx context.Context) (*TrustedTime, error) {
	return getJSON[TrustedTime](ctx, c, "/v1/time", nil)
}

// GetFreshTime is GetTime with a round that began after the node received the request.
func (c *Client) GetFreshTime(ctx context.Context) (*TrustedTime, error) {
	return getJSON[TrustedTime](ctx, c, "/v1/time", url.Values{"fresh": {"true"}})
}

// ResetTime makes the node forget its earlier time, so that it accepts what the sources now agree on. It needs a token
// that may publish. Call it only if the sources are known to be right: it overrides the node's refusal of them.
func (c *Client) ResetTime(ctx context.Context) error {
	return c.fetchJSON(ctx, "/v1/time/reset", nil, []byte{}, lookupTimeouts, &struct{}{})
}

// GetRound returns a round. A node keeps it for at least a minute after serving it.
func (c *Client) GetRound(ctx context.Context, id string) (*Round, error) {
	return getJSON[Round](ctx, c, "/v1/time/rounds/"+url.PathEscape(id), nil)
}

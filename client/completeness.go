package client

import (
	"net/url"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Completeness qualifies an answer that says "none" or "all": a page, an export or a CodeNotDelivered error.
// A node sets either CompleteThrough or MayBePartial.
type Completeness struct {
	// CompleteThrough is a trusted time: the answer covers whatever any honest node had delivered by then.
	CompleteThrough *evidence.Time `json:"complete_through,omitzero"`
	// MayBePartial is true if Lost is not empty, or if the node answered only because the request allowed a stale answer.
	MayBePartial bool `json:"may_be_partial,omitzero"`
	// Lost has, by sender, the end of the last Gap that may have had a bulletin that the request selects.
	Lost Sequences `json:"lost,omitempty"`
}

// newReadParameters returns the parameters of any request whose answer can have a Completeness.
func (c *Client) newReadParameters() url.Values {
	parameters := url.Values{}
	setParameter(parameters, "allow_stale", c.config.AllowStale)
	return parameters
}

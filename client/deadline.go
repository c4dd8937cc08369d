package client

import (
	"context"
	"net/url"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Item is a content to publish, with an optional deadline.
type Item struct {
	evidence.Content
	// NotAfter is the trusted time by which the interval must end, or the content is dropped. It is not part of the record.
	NotAfter *evidence.Time
}

// ItemJSON is the JSON form of Item.
type ItemJSON struct {
	evidence.ContentJSON
	// NotAfter is RFC 3339.
	NotAfter *string `json:"not_after,omitzero"`
}

// BatchResult is the response of the batch endpoint.
type BatchResult struct {
	// Records are those of the delivered items, in request order.
	Records []evidence.Record `json:"bulletins"`
	// Dropped are the ascending indexes of the items that missed their deadline.
	Dropped []int `json:"dropped,omitempty"`
}

// State is what has become of an id.
type State string

// The states of an id.
const (
	// StatePending means that the node is still working on a request with the id.
	StatePending State = "pending"
	// StateDelivered is final.
	StateDelivered State = "delivered"
	// StateDropped means that no request so far has delivered the id, or ever will. That includes an id that the node never received.
	StateDropped State = "dropped"
)

// Outcome is the state of one of the node's own ids.
type Outcome struct {
	ID    string `json:"id"`
	State State  `json:"state"`
	// Record is set with StateDelivered.
	Record *evidence.Record `json:"bulletin,omitzero"`
}

// GetOutcome returns the state of an id that was published at this node. fromTime is nil, or before the
// first use of id. The state is never dropped unless that time follows each Gap of the member.
func (c *Client) GetOutcome(ctx context.Context, id string, fromTime *evidence.Time) (*Outcome, error) {
	parameters := url.Values{"id": {id}}
	setParameter(parameters, "from_time", fromTime)
	return getJSON[Outcome](ctx, c, "/v1/outcome", parameters)
}

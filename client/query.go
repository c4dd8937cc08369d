package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// MaxPageSize is the largest number of records in a page.
const MaxPageSize = 1000

// Query selects records. A zero field matches all.
type Query struct {
	Sender, ID, Topic string
	// FromTime and ToTime match the records whose interval intersects [FromTime, ToTime].
	FromTime, ToTime *evidence.Time
	// PageSize bounds the records of one page. Zero selects the node's default.
	PageSize int
}

// Page is a part of a query's result, in the node's delivery order.
type Page struct {
	Records []evidence.Record `json:"bulletins"`
	// NextPageToken is empty on the last page.
	NextPageToken string `json:"next_page_token"`
	// Completeness of the last page holds for the whole result.
	Completeness
}

// GetRecord returns a delivered record, or an error with CodeNotDelivered.
func (c *Client) GetRecord(ctx context.Context, sender string, sequence uint64) (*evidence.Record, error) {
	return getJSON[evidence.Record](ctx, c, formatRecordPath(sender, sequence), c.newReadParameters())
}

// GetProof returns the JSON document that proves a record. Keep these bytes for `quorate verify`.
func (c *Client) GetProof(ctx context.Context, sender string, sequence uint64) ([]byte, error) {
	return c.fetchJSON(ctx, formatRecordPath(sender, sequence)+"/proof", c.newReadParameters(), nil, lookupTimeouts, &struct{}{})
}

// GetVerifiedProof fetches a record's proof and verifies it against roster, so that the
// result does not depend on the node's honesty. roster is of the record's epoch or an earlier one.
func (c *Client) GetVerifiedProof(
	ctx context.Context, roster *evidence.Roster, sender string, sequence uint64,
) (*evidence.VerifiedProof, error) {
	document, err := c.GetProof(ctx, sender, sequence)
	if err != nil {
		return nil, err
	}
	proof, err := roster.VerifyProof(document)
	if err != nil {
		return nil, fmt.Errorf("verify the proof of %s sequence %d: %w", sender, sequence, err)
	}
	if record := &proof.Record; record.Sender != sender || record.Sequence != sequence {
		return nil, fmt.Errorf("proof is of %s sequence %d, expected %s sequence %d", record.Sender, record.Sequence, sender, sequence)
	}
	return proof, nil
}

// GetPage returns the page of query that pageToken names. The first page has an empty token.
func (c *Client) GetPage(ctx context.Context, query Query, pageToken string) (*Page, error) {
	parameters := c.newReadParameters()
	setParameter(parameters, "sender", query.Sender)
	setParameter(parameters, "id", query.ID)
	setParameter(parameters, "topic", query.Topic)
	setParameter(parameters, "from_time", query.FromTime)
	setParameter(parameters, "to_time", query.ToTime)
	setParameter(parameters, "limit", query.PageSize)
	setParameter(parameters, "page_token", pageToken)
	var page Page
	if _, err := c.fetchJSON(ctx, "/v1/bulletins", parameters, nil, scanTimeouts, &page); err != nil {
		return nil, err
	}
	return &page, nil
}

// QueryPages yields all pages of query. An error ends the iteration.
func (c *Client) QueryPages(ctx context.Context, query Query) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		for pageToken := ""; ; {
			page, err := c.GetPage(ctx, query, pageToken)
			if !yield(page, err) || err != nil || page.NextPageToken == "" {
				return
			}
			pageToken = page.NextPageToken
		}
	}
}

// QueryRecords yields the records of all pages of query. An error ends the iteration. A *LossError follows the
// last record if a Gap may have had others. With Config.AllowStale it does not: use QueryPages to learn whether the result may be partial.
func (c *Client) QueryRecords(ctx context.Context, query Query) iter.Seq2[*evidence.Record, error] {
	return func(yield func(*evidence.Record, error) bool) {
		for page, err := range c.QueryPages(ctx, query) {
			if err != nil {
				yield(nil, err)
				return
			}
			for index := range page.Records {
				if !yield(&page.Records[index], nil) {
					return
				}
			}
			if page.NextPageToken == "" && len(page.Lost) > 0 && !c.config.AllowStale {
				yield(nil, &LossError{Lost: page.Lost})
			}
		}
	}
}

func formatRecordPath(sender string, sequence uint64) string {
	return fmt.Sprintf("/v1/bulletins/%s/%d", url.PathEscape(sender), sequence)
}

package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// MaxPageSize is the largest number of records in a page.
const MaxPageSize = 1000

// Order is that of a query's result. The zero value is the node's delivery order.
type Order string

// Time order is by Interval.Latest, then Sender, then Sequence. It is the same at every node.
const (
	OrderTime           Order = "time"
	OrderTimeDescending Order = "time_desc"
)

// Query selects records. A zero field matches all.
type Query struct {
	Sender, ID, Topic string
	// Topics and TopicPrefix add to Topic: a record's topic must be one of them, or start with the prefix.
	Topics      []string
	TopicPrefix string
	// Key matches the header named evidence.KeyHeader.
	Key string
	// Ref matches the records that have it among their Refs.
	Ref   evidence.Ref
	Order Order
	// LatestPerKey returns, of the matching records that have a key, only the last in time order for each key. It implies a time order.
	LatestPerKey bool
	// AsOf makes LatestPerKey ignore the records whose interval ends later.
	AsOf *evidence.Time
	// FromTime and ToTime match the records whose interval intersects [FromTime, ToTime].
	FromTime, ToTime *evidence.Time
	// PageSize bounds the records of one page. Zero selects the node's default.
	PageSize int
}

// Page is a part of a query's result.
type Page struct {
	Records []evidence.Record `json:"bulletins"`
	// NextPageToken is empty on the last page. An earlier page of a slow Query.LatestPerKey can have no records.
	NextPageToken string `json:"next_page_token"`
	// OverlappingKeys are those of Records whose previous record has an overlapping interval, so the times do not say which
	// was published last. Only Query.LatestPerKey sets them.
	OverlappingKeys []string `json:"overlapping_keys,omitempty"`
	// Position is where a subscription with the same filters continues after the whole result, at any node. It is nil in
	// delivery order, with Query.AsOf or Query.ToTime, and if the node has omitted bulletins that it has not fetched.
	Position *Position `json:"position,omitzero"`
	// Completeness of the last page holds for the whole result.
	Completeness
}

// GetRecord returns a delivered record, or an error with CodeNotDelivered.
func (c *Client) GetRecord(ctx context.Context, sender string, sequence uint64) (*evidence.Record, error) {
	return getJSON[evidence.Record](ctx, c, formatRecordPath(sender, sequence), c.newReadParameters())
}

// GetProof returns the JSON document that proves a record. Keep these bytes for `quorate verify`.
func (c *Client) GetProof(ctx context.Context, sender string, sequence uint64) ([]byte, error) {
	return c.fetchDocument(ctx, formatRecordPath(sender, sequence)+"/proof", c.newReadParameters(), nil, lookupTimeouts)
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
	setTopics(parameters, query.Topic, query.Topics, query.TopicPrefix)
	setParameter(parameters, "key", query.Key)
	if query.Ref != (evidence.Ref{}) {
		parameters.Set("ref", fmt.Sprintf("%s:%d", query.Ref.Sender, query.Ref.Sequence))
	}
	setParameter(parameters, "order", query.Order)
	setParameter(parameters, "latest_per_key", query.LatestPerKey)
	setParameter(parameters, "as_of", query.AsOf)
	setParameter(parameters, "from_time", query.FromTime)
	setParameter(parameters, "to_time", query.ToTime)
	setParameter(parameters, "limit", query.PageSize)
	setParameter(parameters, "page_token", pageToken)
	var page Page
	if err := c.fetchJSON(ctx, "/v1/bulletins", parameters, nil, scanTimeouts, &page); err != nil {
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

// ParseRef parses SENDER:SEQUENCE.
func ParseRef(text string) (evidence.Ref, error) {
	sender, number, _ := strings.Cut(text, ":")
	sequence, err := strconv.ParseUint(number, 10, 64)
	if err != nil || sender == "" || sequence == 0 || sequence > evidence.MaxSequence {
		return evidence.Ref{}, fmt.Errorf("%.100q is not SENDER:SEQUENCE, such as node-0:42", text)
	}
	return evidence.Ref{Sender: sender, Sequence: sequence}, nil
}

func setTopics(parameters url.Values, topic string, topics []string, prefix string) {
	setParameter(parameters, "topic", topic)
	for _, other := range topics {
		parameters.Add("topic", other)
	}
	setParameter(parameters, "topic_prefix", prefix)
}

func formatRecordPath(sender string, sequence uint64) string {
	return fmt.Sprintf("/v1/bulletins/%s/%d", url.PathEscape(sender), sequence)
}

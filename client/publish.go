package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Limits of one request to the batch endpoint.
const (
	MaxBatchCount = 10_000
	MaxBatchSize  = 16 << 20 // bytes of JSON
)

// OutcomeUnknownError reports a publish that may or may not be delivered. To find out, publish
// the same contents again with these IDs. Every other error means that nothing was accepted.
type OutcomeUnknownError struct {
	// IDs are the ids of the contents in order, the generated ones included.
	IDs []string
	// Cause is the failure of the last attempt.
	Cause error
}

func (e *OutcomeUnknownError) Error() string { return "outcome unknown: " + e.Cause.Error() }

func (e *OutcomeUnknownError) Unwrap() error { return e.Cause }

// BatchRequest is the body of a request to the batch endpoint.
type BatchRequest struct {
	Bulletins []evidence.ContentJSON `json:"bulletins"`
}

// GenerateID returns a random bulletin id.
func GenerateID() string { return rand.Text() }

// Publish returns the record of content once it is delivered and on the node's disk. It retries
// with the same id, a generated one if content has none, until ctx or Config.RetryTimeout ends.
// If the id was published before with the same content, it returns that first record.
func (c *Client) Publish(ctx context.Context, content evidence.Content) (*evidence.Record, error) {
	item, err := prepareContent(content)
	if err != nil {
		return nil, err
	}
	var record evidence.Record
	if err := c.postWithRetries(ctx, "/v1/bulletins", []string{item.ID}, &item, &record); err != nil {
		return nil, err
	}
	return &record, nil
}

// PublishBatch is Publish for up to MaxBatchCount contents, which get their sequences in order.
// One invalid content or id conflict refuses all.
func (c *Client) PublishBatch(ctx context.Context, contents []evidence.Content) ([]evidence.Record, error) {
	request, ids := BatchRequest{Bulletins: make([]evidence.ContentJSON, len(contents))}, make([]string, len(contents))
	for index, content := range contents {
		item, err := prepareContent(content)
		if err != nil {
			return nil, fmt.Errorf("contents[%d]: %w", index, err)
		}
		request.Bulletins[index], ids[index] = item, item.ID
	}
	var response Page
	if err := c.postWithRetries(ctx, "/v1/bulletins/batch", ids, &request, &response); err != nil {
		return nil, err
	}
	if len(response.Records) != len(contents) {
		cause := fmt.Errorf("the response has %d records, expected %d", len(response.Records), len(contents))
		return nil, &OutcomeUnknownError{IDs: ids, Cause: cause}
	}
	return response.Records, nil
}

func prepareContent(content evidence.Content) (evidence.ContentJSON, error) {
	if content.ID == "" {
		content.ID = GenerateID()
	}
	return evidence.NewContentJSON(&content), content.Validate()
}

func (c *Client) postWithRetries(ctx context.Context, path string, ids []string, request, response any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	var delays backoff
	deadline, mayBeAccepted := time.Now().Add(c.config.RetryTimeout), false
	for {
		isRefused, err := c.postOnce(ctx, path, body, response)
		if err == nil {
			return nil
		}
		// A refusal says nothing about earlier attempts.
		mayBeAccepted = mayBeAccepted || !isRefused
		if isTransient(err) && time.Now().Before(deadline) && delays.waitForRetry(ctx) {
			c.config.HandleRetry(err)
			continue
		}
		// Earlier attempts had the same content, so they conflict too.
		if mayBeAccepted && !HasCode(err, CodeIDConflict) {
			return &OutcomeUnknownError{IDs: ids, Cause: err}
		}
		return err
	}
}

// postOnce makes one attempt. isRefused is true if the node certainly did not accept it.
func (c *Client) postOnce(ctx context.Context, path string, body []byte, result any) (isRefused bool, err error) {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	_, err = c.fetchJSON(ctx, path, nil, body, publishTimeouts, result)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		// A 503 without a code comes from a proxy, which may have forwarded the request.
		return problem.Status < http.StatusInternalServerError ||
			(problem.Status == http.StatusServiceUnavailable && problem.Code != ""), err
	}
	return !isConnected.Load(), err
}

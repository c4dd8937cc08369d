package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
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

// BatchRequest is the body of a request to the batch endpoint, without deadlines.
type BatchRequest struct {
	Bulletins []evidence.ContentJSON `json:"bulletins"`
}

// GenerateID returns a random bulletin id.
func GenerateID() string { return rand.Text() }

// Publish returns the record of content once it is delivered and on the node's disk. It retries
// with the same id, a generated one if content has none, until ctx or Config.RetryTimeout ends.
// If the id was published before with the same content, it returns that first record. A generated id has the token's id prefix.
func (c *Client) Publish(ctx context.Context, content evidence.Content) (*evidence.Record, error) {
	return c.PublishItem(ctx, Item{Content: content})
}

// PublishItem is Publish with a deadline. An error with CodeExpired means that no attempt has delivered item, or ever will.
// That answer needs a quorum after the deadline. Without one, the retries end with a refusal or an *OutcomeUnknownError.
func (c *Client) PublishItem(ctx context.Context, item Item) (*evidence.Record, error) {
	idPrefix := c.getIDPrefix()
	form, err := prepareItem(item, idPrefix)
	if err != nil {
		return nil, err
	}
	var record evidence.Record
	if err := c.postWithRetries(ctx, "/v1/bulletins", []string{form.ID}, &form, &record); c.adoptIDPrefix(err, idPrefix) && item.ID == "" {
		return c.PublishItem(ctx, item)
	} else if err != nil {
		return nil, err
	}
	return &record, nil
}

// PublishBatch is Publish for up to MaxBatchCount contents, which get their sequences in order.
// One invalid content or id conflict refuses all.
func (c *Client) PublishBatch(ctx context.Context, contents []evidence.Content) ([]evidence.Record, error) {
	items := make([]Item, len(contents))
	for index, content := range contents {
		items[index].Content = content
	}
	result, err := c.PublishItems(ctx, items)
	return result.Records, err
}

// PublishItems is PublishBatch with deadlines. An item that misses its deadline is dropped alone, and is
// no error: check BatchResult.Dropped. Only if all items miss theirs, the error has CodeExpired.
func (c *Client) PublishItems(ctx context.Context, items []Item) (BatchResult, error) {
	var request struct {
		Bulletins []ItemJSON `json:"bulletins"`
	}
	ids, idPrefix := make([]string, len(items)), c.getIDPrefix()
	for index, item := range items {
		form, err := prepareItem(item, idPrefix)
		if err != nil {
			return BatchResult{}, fmt.Errorf("contents[%d]: %w", index, err)
		}
		request.Bulletins, ids[index] = append(request.Bulletins, form), form.ID
	}
	var result BatchResult
	err := c.postWithRetries(ctx, "/v1/bulletins/batch", ids, &request, &result)
	if c.adoptIDPrefix(err, idPrefix) && slices.ContainsFunc(items, func(item Item) bool { return item.ID == "" }) {
		return c.PublishItems(ctx, items)
	} else if err != nil {
		return BatchResult{}, err
	}
	isInvalid := func(index int) bool { return index < 0 || index >= len(items) || items[index].NotAfter == nil }
	if len(result.Records)+len(result.Dropped) != len(items) || slices.ContainsFunc(result.Dropped, isInvalid) {
		cause := fmt.Errorf("the response has %d records and drops the items %.100s, expected an outcome for each of %d",
			len(result.Records), fmt.Sprint(result.Dropped), len(items))
		return BatchResult{}, &OutcomeUnknownError{IDs: ids, Cause: cause}
	}
	return result, nil
}

func (c *Client) getIDPrefix() string {
	prefix, _ := c.idPrefix.Load().(string)
	return prefix
}

// adoptIDPrefix reports whether err is a refusal that names the token's id prefix, for a request whose generated ids had none.
func (c *Client) adoptIDPrefix(err error, usedPrefix string) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown || !isProblem || problem.IDPrefix == "" {
		return false
	}
	c.idPrefix.Store(problem.IDPrefix)
	return usedPrefix == ""
}

func prepareItem(item Item, idPrefix string) (ItemJSON, error) {
	if item.ID == "" {
		item.ID = idPrefix + GenerateID()
	}
	form := ItemJSON{ContentJSON: evidence.NewContentJSON(&item.Content)}
	if item.NotAfter != nil {
		form.NotAfter = new(item.NotAfter.String())
	}
	return form, item.Validate()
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
		// A node settles the earlier attempts before it answers CodeExpired. A conflict settles only the id that has it.
		if isSettled := HasCode(err, CodeExpired) || HasCode(err, CodeIDConflict) && len(ids) == 1; mayBeAccepted && !isSettled {
			return &OutcomeUnknownError{IDs: ids, Cause: err}
		}
		return err
	}
}

// postOnce makes one attempt. isRefused is true if the node certainly did not accept it.
func (c *Client) postOnce(ctx context.Context, path string, body []byte, result any) (isRefused bool, err error) {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	err = c.fetchJSON(ctx, path, nil, body, publishTimeouts, result)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return isRefusal(problem), err
	}
	return !isConnected.Load(), err
}

// isRefusal reports whether problem proves that no node has accepted the request. A proxy may answer after it has forwarded it.
func isRefusal(problem *Problem) bool {
	switch problem.Status {
	case http.StatusMovedPermanently, http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
		http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
		http.StatusRequestEntityTooLarge, http.StatusTooManyRequests:
		// Any server gives these before it acts.
		return true
	case http.StatusConflict:
		return problem.Code == CodeIDConflict
	case http.StatusGone:
		return problem.Code == CodeExpired
	case http.StatusServiceUnavailable:
		return slices.Contains([]Code{CodeNoQuorum, CodeTimeUnavailable, CodeCatchingUp, CodeStorageUnavailable}, problem.Code)
	}
	return false
}

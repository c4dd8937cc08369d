package observer

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// Observer is the clients of one node. It is safe for concurrent use.
type Observer struct {
	*Session
	member int
	client httpClient
	// readTopic is empty, or the only topic that the token may read.
	readTopic string
	// confirmed holds the highest sequences that the node has streamed or acknowledged.
	confirmed    heads
	subscription atomic.Pointer[subscription]
	// attempts has every bulletin that was sent. It is empty without extended probes.
	attempts sampleList[bulletin]

	mutex sync.Mutex
	// nextProbeID is above the id of every probe.
	nextProbeID uint64
	// lastAcknowledged is a recent successful publish, and has id 0 until there is one.
	lastAcknowledged bulletin
	// undecided holds up to maxUndecidedCount publishes whose outcome is unknown.
	undecided []bulletin
}

// NewObserver returns the clients of member's node, whose API is at address.
func (s *Session) NewObserver(member int, address, token string) *Observer {
	return &Observer{Session: s, member: member, client: httpClient{address: address, token: token}, confirmed: make(heads, len(s.heads))}
}

// Close closes the idle connections.
func (o *Observer) Close() { o.client.closeIdleConnections() }

// AdoptHistory continues from what the node confirmed to an earlier harness process.
func (o *Observer) AdoptHistory(previous *history.History) {
	for _, stream := range previous.Streams {
		if stream.Member == o.member {
			for _, delivery := range stream.Deliveries {
				o.confirmed.raiseHead(int(delivery.Sender), delivery.Sequence)
			}
		}
	}
	for _, publish := range previous.Publishes {
		if publish.Member == o.member {
			o.confirmed.raiseHead(o.member, publish.Sequence)
		}
	}
}

// GetConfirmedHeads returns each sender's highest sequence that the node has streamed or acknowledged.
func (o *Observer) GetConfirmedHeads() []uint64 { return o.confirmed.getValues() }

// exchangeRequest sends a /v1 request and times it. parseBody reads a successful response;
// if it fails, that is an anomaly and the status code is 0.
func (o *Observer) exchangeRequest(
	ctx context.Context, path string, body []byte, parseBody func([]byte) error,
) (exchange history.Exchange, wasSent bool) {
	o.generationMutex.RLock()
	defer o.generationMutex.RUnlock()
	exchange.Member, exchange.Span.Start = o.member, o.Clock.GetNow().Start
	err := o.client.sendRequest(ctx, path, body, func(statusCode int, responseBody []byte) {
		exchange.StatusCode, exchange.Span.End = statusCode, o.Clock.GetNow().End
		if !exchange.IsSuccess() {
			if exchange.ProblemCode = parseProblemCode(responseBody); exchange.ProblemCode == "" ||
				statusCode == http.StatusInternalServerError {
				o.RecordAnomaly(o.member, "answered %s with %d %.200q, expected a documented error", path, statusCode, responseBody)
			}
		} else if err := parseBody(responseBody); err != nil {
			exchange.StatusCode = 0
			o.RecordAnomaly(o.member, "answered %s with %.100q: %v", path, responseBody, err)
		}
	})
	if err != nil {
		exchange.Span.End = o.Clock.GetNow().End
	}
	return exchange, !errors.Is(err, errNotSent)
}

// IsReady reports whether /readyz answers 200.
func (o *Observer) IsReady(ctx context.Context) (isReady bool) {
	err := o.client.sendRequest(ctx, "/readyz", nil, func(statusCode int, _ []byte) { isReady = statusCode == http.StatusOK })
	return err == nil && isReady
}

// HasHistory reports whether the node's status counts no bulletin that it has yet to fetch, and reports no missing archive file.
func (o *Observer) HasHistory(ctx context.Context) bool {
	var status client.Status
	exchange, _ := o.getJSON(ctx, "/v1/status", &status)
	return exchange.IsSuccess() && status.Storage.UnfetchedCount == 0 &&
		!slices.ContainsFunc(status.Problems, func(problem client.Diagnosis) bool { return problem.Code == "archive_unavailable" })
}

// ReadCounters returns the counters of the node's process.
func (o *Observer) ReadCounters(ctx context.Context) (counters history.Counters, err error) {
	totals := map[string]*float64{
		"quorate_peer_sent_messages_total": &counters.SentMessageCount, "quorate_peer_sent_bytes_total": &counters.SentBytes,
	}
	err = o.client.sendRequest(ctx, "/metrics?totals=true", nil, func(_ int, body []byte) {
		for line := range bytes.Lines(body) {
			if total := totals[string(line[:max(0, bytes.IndexAny(line, "{ "))])]; total != nil {
				fields := strings.Fields(string(line))
				value, _ := strconv.ParseFloat(fields[len(fields)-1], 64) // an invalid sample adds 0
				*total += value
			}
		}
	})
	return counters, err
}

package client_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
)

func TestSubscriptionSurvivesATruncatedErrorResponse(t *testing.T) {
	truncateRefusal := func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Length", "100")
		respondWith(410, `{"code":"cursor_inv`)(response, request)
	}
	node := startScriptedNode(t, client.Config{}, respondWith(200, formatLine("a", 1)), truncateRefusal,
		refuseWith(410, client.CodeCursorInvalid), respondWith(200, formatLine("a", 2)), refuseWith(401, client.CodeUnauthorized))
	records, err := readUntilError(requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{})))
	if records != "a1 a2" || !client.HasCode(err, client.CodeUnauthorized) {
		t.Errorf("read %q and then %v, expected a1 a2 and then unauthorized", records, err)
	}
}

func TestFromNowWaitsUntilTheNodeHasCaughtUp(t *testing.T) {
	node := startScriptedNode(t, client.Config{},
		respondWith(200, `{"health":{"caught_up":false},"senders":[{"member":"a","delivered_sequence":0}]}`), respondWith(502),
		respondWith(200, `{"health":{"caught_up":true},"senders":[{"member":"a","delivered_sequence":7}]}`), respondWith(200))
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{FromNow: true}))
	defer subscription.Close()
	if after := subscription.GetPosition().After.String(); after != "a:7" {
		t.Errorf("position is after %q, expected a:7", after)
	}
}

func TestClosedSubscriptionDoesNotReconnect(t *testing.T) {
	node := startScriptedNode(t, client.Config{}, respondWith(200, formatLine("a", 1)))
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{}))
	subscription.Close()
	if _, err := subscription.ReadEvent(); !errors.Is(err, net.ErrClosed) || len(node.getRequests()) != 1 {
		t.Errorf("error is %v after %d requests, expected net.ErrClosed after 1", err, len(node.getRequests()))
	}
}

func TestHandshakeTimeoutWrapsErrDeadlineExceeded(t *testing.T) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0")) // The kernel accepts, and nothing answers.
	defer listener.Close()
	transport := client.NewTransport()
	transport.TLSHandshakeTimeout = time.Millisecond
	node := requireValue(client.New(client.Config{
		URL: "https://" + listener.Addr().String(), Token: "token", HTTPClient: &http.Client{Transport: transport},
	}))
	if _, err := node.GetStatus(t.Context()); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error is %v, expected os.ErrDeadlineExceeded", err)
	}
}

func TestReadAfterAGapDoesNotPassTheRefusedRecord(t *testing.T) {
	gap := []string{formatLine("a", 2), formatLine("b", 1)}
	node := startScriptedNode(t, client.Config{}, respondWith(200, gap...), respondWith(200, gap...))
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{}))
	defer subscription.Close()
	for range 2 {
		if event, err := subscription.ReadEvent(); !errors.Is(err, client.ErrSequenceGap) {
			t.Fatalf("cursor is %q and error is %v, expected ErrSequenceGap", event.Cursor, err)
		}
	}
}

// The first line of a connection precedes the stream's change to the epoch after the loss.
func TestLossIsReportedIfEachConnectionStartsWithoutIt(t *testing.T) {
	lines := []string{`{"progress":{"cursor":"old","live":true}}` + "\n", `{"progress":{"cursor":"new","live":true,"lost":{"a":3}}}` + "\n"}
	node := startScriptedNode(t, client.Config{}, respondWith(200, lines...), respondWith(200, lines...))
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{Sender: "a"}))
	defer subscription.Close()
	for range 2 {
		requireValue(subscription.ReadEvent())
		if _, err := subscription.ReadEvent(); !errors.Is(err, client.ErrSequenceGap) {
			t.Errorf("error at the last line is %v, expected ErrSequenceGap", err)
		}
	}
}

func TestFromNowStartsAtTheFirstLiveNode(t *testing.T) {
	const status = `{"health":{"caught_up":%t,"live":%t},"senders":[{"member":"a","delivered_sequence":%d}]}`
	for _, isCaughtUp := range []bool{false, true} {
		first := startScriptedNode(t, client.Config{}, respondWith(200, fmt.Sprintf(status, isCaughtUp, false, 2)))
		second := startScriptedNode(t, client.Config{}, respondWith(200, fmt.Sprintf(status, true, true, 7)), respondWith(200))
		options := client.SubscribeOptions{FromNow: true, Fallbacks: []*client.Client{second.Client}}
		subscription := requireValue(first.Subscribe(t.Context(), options))
		if after := subscription.GetPosition().After.String(); after != "a:7" {
			t.Errorf("position is after %q beside a node with caught_up %t, expected a:7", after, isCaughtUp)
		}
		subscription.Close()
	}
}

package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
)

// scriptedNode answers each request with the next of its steps.
type scriptedNode struct {
	*client.Client
	server *httptest.Server
	mutex  sync.Mutex
	// requests has the raw query and the body of each request.
	requests []string
}

func startScriptedNode(t *testing.T, config client.Config, steps ...http.HandlerFunc) *scriptedNode {
	t.Helper()
	node := &scriptedNode{}
	node.server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.requests = append(node.requests, request.URL.RawQuery+string(requireValue(io.ReadAll(request.Body))))
		steps[min(len(node.requests), len(steps))-1](response, request)
	}))
	t.Cleanup(node.server.Close)
	config.URL, config.Token = node.server.URL, "token"
	node.Client = requireValue(client.New(config))
	return node
}

func (n *scriptedNode) getRequests() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.requests)
}

func respondWith(status int, body ...string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(status)
		fmt.Fprint(response, strings.Join(body, ""))
	}
}

func refuseWith(status int, code client.Code) http.HandlerFunc {
	return respondWith(status, fmt.Sprintf(`{"code":%q,"detail":"scripted"}`, code))
}

func breakConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func formatLine(sender string, sequence uint64) string {
	record := evidence.Record{Sender: sender, Sequence: sequence}
	return fmt.Sprintf("{%s,\"cursor\":\"%s%d\",\"future_field\":1}\n", record.AppendJSONMembers(nil), sender, sequence)
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	for _, config := range []client.Config{
		{URL: "127.0.0.1:1", Token: "a"}, {URL: "http://", Token: "a"}, {URL: "http://127.0.0.1:1"},
		{URL: "http://127.0.0.1:1", Token: "a\nb"},
	} {
		if _, err := client.New(config); err == nil {
			t.Errorf("New accepted URL %q with token %q", config.URL, config.Token)
		}
	}
}

func TestPublishRetriesWithOneGeneratedID(t *testing.T) {
	node := startScriptedNode(t, client.Config{}, breakConnection, refuseWith(429, client.CodeOverloaded),
		refuseWith(503, client.CodeNoQuorum),
		refuseWith(504, client.CodeOutcomeUnknown), respondWith(201, `{"sen`), respondWith(200, formatLine("a", 7)))
	if record, err := node.Publish(t.Context(), evidence.Content{Body: []byte("x")}); err != nil || record.Sequence != 7 {
		t.Fatalf("Publish returned %v, %v, expected sequence 7", record, err)
	}
	if requests := slices.Compact(node.getRequests()); len(requests) != 1 || !strings.Contains(requests[0], `"id":"`) {
		t.Errorf("the distinct requests are %q, expected one with an id", requests)
	}
}

func TestPublishTellsRefusalFromUnknownOutcome(t *testing.T) {
	noRetries := client.Config{RetryTimeout: -1}
	for name, test := range map[string]struct {
		config    client.Config
		steps     []http.HandlerFunc
		isUnknown bool
	}{
		"invalid":               {steps: []http.HandlerFunc{refuseWith(400, client.CodeInvalidRequest)}},
		"no quorum":             {noRetries, []http.HandlerFunc{refuseWith(503, client.CodeNoQuorum)}, false},
		"timeout":               {noRetries, []http.HandlerFunc{refuseWith(504, client.CodeOutcomeUnknown)}, true},
		"broken connection":     {noRetries, []http.HandlerFunc{breakConnection}, true},
		"503 of a proxy":        {noRetries, []http.HandlerFunc{respondWith(503, "<html>")}, true},
		"refusal after a break": {steps: []http.HandlerFunc{breakConnection, refuseWith(401, client.CodeUnauthorized)}, isUnknown: true},
		"conflict after break":  {steps: []http.HandlerFunc{breakConnection, refuseWith(409, client.CodeIDConflict)}, isUnknown: true},
		"conflict":              {steps: []http.HandlerFunc{refuseWith(409, client.CodeIDConflict)}},
		"JSON 503 of a proxy":   {noRetries, []http.HandlerFunc{refuseWith(503, "upstream_unavailable")}, true},
		"408 of a proxy":        {noRetries, []http.HandlerFunc{respondWith(408, "<html>")}, true},
		"429 of a proxy":        {noRetries, []http.HandlerFunc{respondWith(429, "<html>")}, false},
	} {
		node := startScriptedNode(t, test.config, test.steps...)
		_, err := node.PublishBatch(t.Context(), []evidence.Content{{ID: "given"}, {}})
		unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
		if requests := node.getRequests(); err == nil || isUnknown != test.isUnknown || len(requests) != len(test.steps) {
			t.Errorf("%s: error is %v after %d requests, expected isUnknown %t after %d",
				name, err, len(requests), test.isUnknown, len(test.steps))
		} else if isUnknown && (unknown.IDs[0] != "given" || !strings.Contains(requests[0], `"id":"`+unknown.IDs[1]+`"`)) {
			t.Errorf("%s: IDs are %q, expected those of %s", name, unknown.IDs, requests[0])
		}
	}
	stopped := startScriptedNode(t, noRetries, breakConnection)
	stopped.server.Close()
	_, err := stopped.Publish(t.Context(), evidence.Content{})
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); err == nil || isUnknown {
		t.Errorf("error without a connection is %v, expected a refusal", err)
	}
}

func TestConflictOfASingleBulletinSettlesItsEarlierAttempts(t *testing.T) {
	node := startScriptedNode(t, client.Config{}, breakConnection, refuseWith(409, client.CodeIDConflict))
	_, err := node.Publish(t.Context(), evidence.Content{ID: "given"})
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown || !client.HasCode(err, client.CodeIDConflict) {
		t.Errorf("error is %v, expected a plain id_conflict", err)
	}
}

// readUntilError returns the records as text, such as "a1 b1".
func readUntilError(subscription *client.Subscription) (string, error) {
	defer subscription.Close()
	var names []string
	for {
		event, err := subscription.ReadEvent()
		if err != nil {
			return strings.Join(names, " "), err
		}
		if event.Record != nil {
			names = append(names, fmt.Sprint(event.Record.Sender, event.Record.Sequence))
		}
	}
}

func TestSubscriptionResumesWithoutGapsOrRepeats(t *testing.T) {
	node := startScriptedNode(t, client.Config{},
		respondWith(200, formatLine("a", 1), formatLine("b", 1), formatLine("a", 2)[:40]),
		refuseWith(503, client.CodeStorageUnavailable),
		respondWith(200, formatLine("a", 2), `{"progress":{"cursor":"p","live":true}}`+"\n"),
		refuseWith(410, client.CodeCursorInvalid),
		respondWith(200, formatLine("a", 2), formatLine("b", 2)),
		refuseWith(401, client.CodeUnauthorized))
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{}))
	if records, err := readUntilError(subscription); records != "a1 b1 a2 b2" || !client.HasCode(err, client.CodeUnauthorized) {
		t.Errorf("read %q and then %v, expected a1 b1 a2 b2 and then unauthorized", records, err)
	}
	expected := []string{
		"", "after=a%3A1%2Cb%3A1&cursor=b1", "after=a%3A1%2Cb%3A1&cursor=b1", "after=a%3A2%2Cb%3A1&cursor=p",
		"after=a%3A2%2Cb%3A1", "after=a%3A2%2Cb%3A2&cursor=b2",
	}
	if requests := node.getRequests(); !slices.Equal(requests, expected) {
		t.Errorf("queries are %q, expected %q", requests, expected)
	}
}

func TestBrokenStreamIsNotLive(t *testing.T) {
	node := startScriptedNode(t, client.Config{}, respondWith(200, `{"progress":{"cursor":"p","live":true}}`+"\n"), breakConnection)
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{}))
	for _, expected := range []client.Progress{{Cursor: "p", Live: true}, {Cursor: "p"}} {
		if event := requireValue(subscription.ReadEvent()); event.Progress != expected {
			t.Errorf("progress is %+v, expected %+v", event.Progress, expected)
		}
	}
}

func TestBacklogArrivesInOrderBeforeAMalformedLine(t *testing.T) {
	const recordCount = 5000
	var lines, expected []string
	for sequence := uint64(1); sequence <= recordCount; sequence++ {
		lines, expected = append(lines, formatLine("a", sequence)), append(expected, fmt.Sprint("a", sequence))
	}
	lines = append(lines, "malformed\n", formatLine("a", recordCount+1))
	node := startScriptedNode(t, client.Config{}, respondWith(200, lines...))
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{}))
	records, err := readUntilError(subscription)
	if records != strings.Join(expected, " ") || !strings.Contains(err.Error(), "malformed") {
		t.Errorf("read %.60q and then %v, expected a1 to a%d and then the malformed line", records, err, recordCount)
	}
	if sequence := subscription.GetPosition().After["a"]; sequence != recordCount {
		t.Errorf("position is after sequence %d, expected %d", sequence, recordCount)
	}
}

func TestSubscriptionReportsAGap(t *testing.T) {
	node := startScriptedNode(t, client.Config{}, respondWith(200, formatLine("a", 1), formatLine("a", 3)))
	records, err := readUntilError(requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{})))
	if records != "a1" || !errors.Is(err, client.ErrSequenceGap) {
		t.Errorf("read %q and then %v, expected a1 and then ErrSequenceGap", records, err)
	}
}

func TestSubscriptionWithOnlyACursorDoesNotRestart(t *testing.T) {
	node := startScriptedNode(t, client.Config{}, respondWith(200, formatLine("a", 5)), refuseWith(410, client.CodeCursorInvalid))
	records, err := readUntilError(
		requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{Position: client.Position{Cursor: "a4"}})))
	if records != "a5" || !client.HasCode(err, client.CodeCursorInvalid) {
		t.Errorf("read %q and then %v, expected a5 and then cursor_invalid", records, err)
	}
}

func TestSubscriptionEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	subscription := requireValue(connectToNode().Subscribe(ctx, client.SubscribeOptions{FromNow: true}))
	cancel()
	if _, err := readUntilError(subscription); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func TestPositionKeepsEmptySequencesInJSON(t *testing.T) {
	var decoded client.Position
	requireNoError(json.Unmarshal(requireValue(json.Marshal(client.Position{Cursor: "c", After: client.Sequences{}})), &decoded))
	if decoded.After == nil {
		t.Error("After is nil, so the position could not fall back to the start")
	}
}

func TestVerifiedProofMustBeOfTheRequestedRecord(t *testing.T) {
	record := requireValue(connectToNode().Publish(t.Context(), evidence.Content{Body: []byte("original")}))
	proof := string(requireValue(connectToNode().GetProof(t.Context(), record.Sender, record.Sequence)))
	node := startScriptedNode(t, client.Config{}, respondWith(200, proof),
		respondWith(200, strings.Replace(proof, "original", "altered", 1)))
	roster := requireValue(config.ReadSignedRoster(os.Getenv("ROSTER_FILE"))).Roster
	for _, sequence := range []uint64{record.Sequence + 1, record.Sequence} {
		if _, err := node.GetVerifiedProof(t.Context(), roster, record.Sender, sequence); err == nil {
			t.Errorf("a wrong proof of sequence %d was accepted", sequence)
		}
	}
}

func TestEndlessProofIsRefused(t *testing.T) {
	node := startScriptedNode(t, client.Config{}, func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write(make([]byte, evidence.MaxDocumentSize+1))
	})
	if _, err := node.GetProof(t.Context(), "alder", 1); err == nil || !strings.Contains(err.Error(), "exceeds") {
		t.Errorf("the error is %.200v, expected one that names the limit", err)
	}
}

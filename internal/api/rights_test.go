package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	deskToken = "desk-token-of-tests"
	deskAuth  = "Bearer " + deskToken
)

func (f *fixture) setDeskRights(attributes string) {
	writeFile(f.t, f.config.TokenFile, publishToken+"\n"+deskToken+" name=desk "+attributes+"\n")
}

func (f *fixture) sendAsDesk(line, body string) *testResponse {
	f.t.Helper()
	return f.sendRequest(line, body, "Authorization", deskAuth)
}

// startDeskFixture delivers one batch: the sequences 1 and 3 are readable, and 2 has "hidden" in every field but the key.
func startDeskFixture(t *testing.T, attributes string) *fixture {
	t.Helper()
	f := newFixture(t)
	f.setDeskRights(attributes)
	key, refs := map[string]string{"key": "XYZ"}, []evidence.Ref{{Sender: "node-1", Sequence: 1}}
	requireValue(f.deliverBatch(0,
		evidence.Content{Topic: "eq.halt", Body: []byte("first"), Headers: key, Refs: refs},
		evidence.Content{ID: "hidden-id", Topic: "fx.hidden", Body: []byte("hidden-body"), Headers: key, Refs: refs},
		evidence.Content{Topic: "news", Body: []byte("third")},
	))(t)
	return f.startServer()
}

// readRawResponse returns the status and the body. It ends a stream after the last record of startDeskFixture.
func (f *fixture) readRawResponse(line, authorization string) (status int, body []byte) {
	f.t.Helper()
	response, err := http.DefaultClient.Do(f.newRequest(line, strings.NewReader("{}"), "Authorization", authorization))
	requireNoError(f.t, err)
	defer response.Body.Close()
	for chunk := make([]byte, 4096); err == nil && (!strings.Contains(line, "/stream") || !bytes.Contains(body, []byte("third"))); {
		var size int
		size, err = response.Body.Read(chunk)
		body = append(body, chunk[:size]...)
	}
	return response.StatusCode, body
}

func TestNoEndpointReturnsARecordBeyondTheReadTopics(t *testing.T) {
	f := startDeskFixture(t, "read-topic=eq. read-topic=news")
	// Each of these queries returns the hidden record to a token without limits. An endpoint without records has none.
	queriesByEndpoint := map[string][]string{
		"GET /v1/bulletins": {
			"", "sender=node-0", "id=hidden-id", "sender=node-0&id=hidden-id", "topic=fx.hidden", "topic_prefix=f",
			"key=XYZ", "ref=node-1:1",
			"order=time", "order=time_desc", "latest_per_key=true", "latest_per_key=true&key=XYZ", "allow_stale=true",
		},
		"GET /v1/bulletins/{sender}/{sequence}":       {""},
		"GET /v1/bulletins/{sender}/{sequence}/proof": {""},
		"GET /v1/outcome":                             {"id=hidden-id"},
		"GET /v1/stream":                              {"from=start", "after=node-0:1", "from=start&topic=news&topic_prefix=fx"},
		"GET /v1/export":                              {""},
		"GET /v1/evidence/links":                      {"epoch=1&heights=0,0,0,0"},
		"POST /v1/bulletins":                          nil, "POST /v1/bulletins/batch": nil,
		"GET /v1/time": nil, "GET /v1/time/rounds/{id}": nil, "GET /v1/time/log": nil, "GET /v1/roster": nil, "GET /v1/status": nil,
		"GET /healthz": nil, "GET /readyz": nil, "GET /metrics": nil, "GET /openapi.json": nil,
	}
	for _, endpoint := range f.server.listEndpoints() {
		name := endpoint.method + " " + endpoint.path
		line := strings.NewReplacer("{sender}", "node-0", "{sequence}", "2", "{id}", "0").Replace(name)
		queries, isListed := queriesByEndpoint[name]
		if endpoint.role == roleRead || endpoint.role == roleOperate {
			f.sendAsDesk(line, "").expectProblem(client.CodeForbidden, "token desk")
		} else if !isListed {
			t.Errorf("%s admits a token with read topics, expected it in queriesByEndpoint", name)
		}
		if _, body := f.readRawResponse(line, deskAuth); bytes.Contains(body, []byte("hidden")) {
			t.Errorf("%s returns %.300q, expected nothing of the hidden record", line, body)
		}
		for _, query := range queries {
			if status, body := f.readRawResponse(line+"?"+query, "Bearer "+readToken); !bytes.Contains(body, []byte("hidden-body")) {
				t.Errorf("%s?%s returns %d %.300q to a token without limits, expected the hidden record", line, query, status, body)
			}
			status, body := f.readRawResponse(line+"?"+query, deskAuth)
			if status != 200 && status != 403 || bytes.Contains(body, []byte("hidden-")) {
				t.Errorf("%s?%s returns %d %.300q, expected 200 or 403 without the hidden record", line, query, status, body)
			}
		}
	}
}

func TestReadTopicsSelectTheReadableRecords(t *testing.T) {
	f := startDeskFixture(t, "read-topic=eq. read-topic=news")
	for query, expected := range map[string]string{
		"": "first third", "limit=2&order=time_desc": "third first", "topic_prefix=e": "first", "topic=news": "third",
		"topic=news&topic_prefix=eq.h": "first third", "latest_per_key=true": "first", "ref=node-1:1": "first",
	} {
		var bodies []string
		page := decodeResponse[struct {
			Bulletins []testLine `json:"bulletins"`
		}](f.sendAsDesk("GET /v1/bulletins?"+query, "").requireStatus(200))
		for _, record := range page.Bulletins {
			bodies = append(bodies, record.Body)
		}
		expectEqual(t, "result of "+query, strings.Join(bodies, " "), expected)
	}
	status := decodeResponse[client.Status](f.sendAsDesk("GET /v1/status", "").requireStatus(200))
	expectEqual(t, "read topics", strings.Join(status.ReadTopics, " "), "eq. news")
	f.sendAsDesk("GET /v1/bulletins/node-0/1/proof", "").requireStatus(200)
	f.sendAsDesk("GET /v1/bulletins?topic=eq", "").expectProblem(client.CodeForbidden, `names "eq"`)
}

func TestSubscriptionWithReadTopicsResumesAndSharesNoLines(t *testing.T) {
	f := startDeskFixture(t, "read-topic=eq. read-topic=news")
	unlimited := f.openStream("from=start")
	for unlimited.readLine().Body != "third" {
		continue
	}
	desk := requireValue(client.New(client.Config{URL: "http://" + f.server.GetAddress(), Token: deskToken}))(t)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	subscription := requireValue(desk.Subscribe(ctx, client.SubscribeOptions{}))(t)
	expectBody := func(expected string) {
		for {
			if event := requireValue(subscription.ReadEvent())(t); event.Record != nil {
				expectEqual(t, "body", string(event.Record.Body), expected)
				return
			}
		}
	}
	expectBody("first")
	expectBody("third")
	f.deliverTexts(0, "fx.hidden", "fourth")
	for unlimited.readLine().Body != "fourth" {
		continue
	}
	for subscription.GetPosition().After["node-0"] < 4 {
		expectEqual(t, "record", requireValue(subscription.ReadEvent())(t).Record, nil)
	}
	position := subscription.GetPosition()
	expectEqual(t, "checksum of the hidden record", position.Checksums["node-0"].Checksum, 0)
	position.Cursor = ""
	subscription = requireValue(desk.Subscribe(ctx, client.SubscribeOptions{Position: position}))(t)
	f.deliverTexts(0, "news", "fifth")
	expectBody("fifth")
	expectEqual(t, "sequence", subscription.GetPosition().After["node-0"], 5)
}

func TestAnswerIsTheSameForARightAndAWrongGuessOfAHiddenRecord(t *testing.T) {
	f := startDeskFixture(t, "read-topic=eq.")
	checksum := f.readPosition(client.SubscribeOptions{}, 2).Checksums["node-0"].Checksum
	cursor := f.openStream("after=node-0:2").readProgress().Cursor
	for _, guess := range []uint64{checksum, checksum ^ 1} {
		f.sendRequest("GET /v1/stream?after=node-0:2", "", "Authorization", deskAuth, client.ChecksumsHeader, fmt.Sprint("node-0:", guess)).
			expectProblem(client.CodePositionInvalid, "may not read")
		pendingCursor := formatPendingCursor(cursor, map[int]client.RecordChecksum{0: {Sequence: 2, Checksum: guess}})
		f.sendAsDesk("GET /v1/stream?cursor="+pendingCursor, "").expectProblem(client.CodePositionInvalid, "may not read")
	}
	original := `{"body": "hidden-body", "topic": "fx.other", "id": "other-id"}`
	f.sendRequest("POST /v1/bulletins", original).requireStatus(201)
	for _, guess := range []string{original, strings.Replace(original, "hidden-body", "wrong", 1)} {
		f.sendAsDesk("POST /v1/bulletins", guess).expectProblem(client.CodeForbidden, "that it may read")
		f.sendAsDesk("POST /v1/bulletins/batch", `{"bulletins": [`+guess+"]}").expectProblem(client.CodeForbidden, "that it may read")
	}
}

func TestSubscriptionWithReadTopicsFailsOverAndDetectsARollback(t *testing.T) {
	subscribe := func(f *fixture, position client.Position) (*client.Subscription, error) {
		desk := requireValue(client.New(client.Config{URL: "http://" + f.server.GetAddress(), Token: deskToken}))(t)
		return desk.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	}
	original, other, rolledBack := startFixture(t), startFixture(t), startFixture(t)
	for f, topic := range map[*fixture]string{original: "eq.halt", other: "eq.halt", rolledBack: "fx.hidden"} {
		f.setDeskRights("read-topic=eq.")
		f.deliverTexts(1, topic, "first")
	}
	subscription := requireValue(subscribe(original, client.Position{}))(t)
	defer subscription.Close()
	requireValue(readNextBody(subscription))(t)
	position := subscription.GetPosition()
	_, err := subscribe(rolledBack, position)
	expectEqual(t, "the position is invalid after the rollback", client.HasCode(err, client.CodePositionInvalid), true)
	other.deliverTexts(1, "eq.halt", "second")
	resumed := requireValue(subscribe(other, position))(t)
	defer resumed.Close()
	expectEqual(t, "body after the failover", requireValue(readNextBody(resumed))(t), "second")
}

func TestStreamEndsWhenItsTokenChangesOrExpires(t *testing.T) {
	for attributes, code := range map[string]client.Code{
		"read-topic=news": client.CodeForbidden, "expires=2001-01-01T00:00:00Z": client.CodeUnauthorized,
	} {
		f := startDeskFixture(t, "")
		stream := f.openStream("from=now", "Authorization", deskAuth)
		f.setDeskRights(attributes)
		_, _ = io.Copy(io.Discard, stream.lines) // Only its end matters.
		f.sendAsDesk("GET /v1/export", "").expectProblem(code, "token desk")
	}
}

func TestPublishIsLimitedToTopicsAndIDs(t *testing.T) {
	f := startDeskFixture(t, "publish-topic=eq. read-topic=eq. id-prefix=hid")
	for body, detail := range map[string]string{
		`{"body": "x"}`: `topic is ""`, `{"body": "x", "topic": "eq.halt", "id": "other"}`: `id is "other"`,
		`{"body": "hidden-body", "topic": "fx.hidden", "id": "hidden-id"}`: `topic is "fx.hidden"`,
	} {
		f.sendAsDesk("POST /v1/bulletins", body).expectProblem(client.CodeForbidden, detail)
		f.sendAsDesk("POST /v1/bulletins/batch", `{"bulletins": [{"body": "x", "topic": "eq.halt"}, `+body+"]}").
			expectProblem(client.CodeForbidden, detail)
	}
	conflict := f.sendAsDesk("POST /v1/bulletins", `{"body": "x", "topic": "eq.halt", "id": "hidden-id"}`).requireStatus(409)
	expectEqual(t, "the conflict has the first record", bytes.Contains(conflict.body, []byte("hidden-body")), false)
	desk := requireValue(client.New(client.Config{URL: "http://" + f.server.GetAddress(), Token: deskToken}))(t)
	record := requireValue(desk.Publish(t.Context(), evidence.Content{Topic: "eq.halt", Body: []byte("x")}))(t)
	if record.Sequence != 4 || !strings.HasPrefix(record.ID, "hid") {
		t.Errorf("record has sequence %d and id %q, expected 4 and the token's prefix", record.Sequence, record.ID)
	}
}

func TestRateLimitsPublishesAndRefusalsAreAudited(t *testing.T) {
	f := startDeskFixture(t, "rate=1")
	f.sendAsDesk("POST /v1/bulletins/batch", `{"bulletins": [{"body": "x"}, {"body": "y"}]}`).
		expectProblem(client.CodeForbidden, "batch has 2")
	acceptedCount, start := 0, time.Now()
	for f.sendAsDesk("POST /v1/bulletins", `{"body": "x"}`).status == 201 {
		if acceptedCount++; acceptedCount > 1+int(time.Since(start).Seconds()) {
			t.Fatalf("%d bulletins are accepted in %s, expected 1 and then 1 a second", acceptedCount, time.Since(start))
		}
	}
	f.sendRequest("POST /v1/bulletins", `{"body": "x"}`).requireStatus(201)
	writeFile(t, f.config.TokenFile, publishToken)
	f.getStatusWithToken("unknown-token").requireStatus(401)
	var text []byte
	waitUntil(t, "the log has the last refusal", func() bool {
		text = nil
		for _, path := range requireValue(filepath.Glob(f.config.AuditDirectory + "/*"))(t) {
			text = append(text, requireValue(os.ReadFile(path))(t)...)
		}
		return bytes.Contains(text, []byte(`"code":"unauthorized"`))
	})
	for _, expected := range []string{`"token_added","token":"desk"`, `"token_removed","token":"desk"`, `"forbidden"`, `"overloaded"`} {
		expectEqual(t, "the log has "+expected, bytes.Contains(text, []byte(expected)), true)
	}
	expectEqual(t, "the log has a secret", bytes.Contains(text, []byte("-token")), false)
}

// The web page relies on this.
func TestCursorOfAStreamIsAPageToken(t *testing.T) {
	f := startFixture(t).deliverSample()
	cursor := f.openStream("from=now").readProgress().Cursor
	f.deliverTexts(1, "", "next")
	page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins?page_token="+cursor, "").requireStatus(200))
	expectEqual(t, "record count", len(page.Records), 1)
	expectEqual(t, "body", string(page.Records[0].Body), "next")
}

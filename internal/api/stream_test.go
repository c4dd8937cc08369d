package api

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

type testStream struct {
	t             *testing.T
	lines         *bufio.Reader
	isEventStream bool
}

type testLine struct {
	Body     string           `json:"body"`
	Cursor   string           `json:"cursor"`
	Progress *client.Progress `json:"progress"`
}

func (f *fixture) openStream(query string, headers ...string) *testStream {
	f.t.Helper()
	request := f.newRequest("GET /v1/stream?"+query, nil, headers...)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The test's context ends it.
	requireNoError(f.t, err)
	expectEqual(f.t, "status", response.StatusCode, 200)
	return &testStream{
		t: f.t, lines: bufio.NewReader(response.Body),
		isEventStream: response.Header.Get("Content-Type") == eventStreamContentType,
	}
}

func (s *testStream) readText(prefix string) string {
	s.t.Helper()
	text, hasPrefix := strings.CutPrefix(requireValue(s.lines.ReadString('\n'))(s.t), prefix)
	expectEqual(s.t, "line starts with "+prefix, hasPrefix, true)
	return strings.TrimSuffix(text, "\n")
}

// readLine checks the framing and the schema.
func (s *testStream) readLine() (line testLine) {
	s.t.Helper()
	var id, data string
	if s.isEventStream {
		id, data = s.readText("id: "), s.readText("data: ")
		expectEqual(s.t, "line after an event", s.readText(""), "")
	} else {
		data = s.readText("")
	}
	var generic any
	requireNoError(s.t, json.Unmarshal([]byte(data), &generic))
	requireNoError(s.t, requireValue(loadDocument())(s.t).Components.Schemas["StreamLine"].Value.VisitJSON(generic))
	if requireNoError(s.t, json.Unmarshal([]byte(data), &line)); line.Progress != nil {
		line.Cursor = line.Progress.Cursor
	}
	if s.isEventStream {
		expectEqual(s.t, "event id", id, line.Cursor)
	}
	return line
}

func (s *testStream) readProgress() client.Progress {
	s.t.Helper()
	line := s.readLine()
	if line.Progress == nil {
		s.t.Fatalf("line is the record %q, expected a progress line", line.Body)
	}
	return *line.Progress
}

// expectBodies reads the next records, and returns the cursor of the last.
func (s *testStream) expectBodies(expected string) (cursor string) {
	s.t.Helper()
	for body := range strings.FieldsSeq(expected) {
		line := s.readLine()
		for line.Progress != nil {
			line = s.readLine()
		}
		expectEqual(s.t, "body", line.Body, body)
		cursor = line.Cursor
	}
	return cursor
}

func TestStreamStartsResumesAndFilters(t *testing.T) {
	for _, accept := range []string{"*/*", eventStreamContentType} {
		f := startFixture(t).deliverSample()
		openStream := func(query string) *testStream { return f.openStream(query, "Accept", accept) }
		fromStart, fromNow := openStream("from=start"), openStream("from=now")
		expectEqual(t, "is an event stream", fromStart.isEventStream, accept == eventStreamContentType)
		expectEqual(t, "live", fromStart.readProgress().Live, true)
		recordCursor, progressCursor := fromStart.expectBodies("a1"), fromNow.readProgress().Cursor
		f.deliverTexts(3, "halt", "d1")
		fromStart.expectBodies("a2 b1 a3 c1 d1")
		fromNow.expectBodies("d1")
		openStream("").expectBodies("a1")
		openStream("cursor=" + recordCursor).expectBodies("a2 b1")
		openStream("cursor=" + progressCursor).expectBodies("d1")
		openStream("after=node-0:2,node-2:1").expectBodies("b1 a3 d1")
		openStream("after=node-0:3&cursor=" + recordCursor).expectBodies("b1 c1")
		openStream("topic=halt").expectBodies("a1 a2 b1 d1")
		openStream("sender=node-0").expectBodies("a1 a2 a3")
		f.openStream("from=now", "Accept", accept, "Last-Event-ID", recordCursor).expectBodies("a2")
	}
}

func TestStreamReportsLossOfLiveness(t *testing.T) {
	f := startFixture(t)
	stream := f.openStream("from=now")
	expectEqual(t, "live", stream.readProgress().Live, true)
	f.updateState(func() { f.status.Live = false })
	waitUntil(t, "the stream is not live", func() bool { return !stream.readProgress().Live })
}

func TestCursorOfAnotherHistoryIsInvalid(t *testing.T) {
	first, second := startFixture(t).deliverSample(), startFixture(t)
	// The second node delivers the same records, with the same stamps, in another order.
	second.now = startTime.Add(time.Minute)
	second.deliverTexts(1, "halt", "b1")
	second.now = startTime
	second.deliverTexts(0, "halt", "a1", "a2")
	subscription := requireValue(first.client.Subscribe(t.Context(), client.SubscribeOptions{}))(t)
	defer subscription.Close()
	expectEqual(t, "first body", readBody(t, subscription), "a1")
	position := subscription.GetPosition()
	second.sendRequest("GET /v1/stream?cursor="+position.Cursor, "").expectProblem(client.CodeCursorInvalid, "after=")
	second.sendRequest("GET /v1/bulletins?page_token="+position.Cursor, "").expectProblem(client.CodeCursorInvalid, "page_token")

	resumed := requireValue(second.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
	defer resumed.Close()
	expectEqual(t, "resumed bodies", readBody(t, resumed)+" "+readBody(t, resumed), "b1 a2")
}

func readBody(t *testing.T, subscription *client.Subscription) string {
	t.Helper()
	for {
		if event := requireValue(subscription.ReadEvent())(t); event.Record != nil {
			return string(event.Record.Body)
		}
	}
}

func TestStalledSubscriberBlocksNobodyAndMissesNothing(t *testing.T) {
	const recordCount = 64 // 16 MiB exceeds the socket buffers.
	f := startFixture(t)
	stalled, abandoned := f.openStream("from=start"), f.openStream("from=start")
	abandoned.readProgress() // It is still stalled when the server stops.
	body := strings.Repeat("x", evidence.MaxBodySize)
	for range recordCount {
		f.deliverTexts(1, "", body)
	}
	f.deliverTexts(2, "", "last")
	f.openStream("sender=node-2").expectBodies("last")
	stalled.expectBodies(strings.Repeat(body+" ", recordCount) + "last")
}

func TestStreamEndsWhenItsTokenIsRemoved(t *testing.T) {
	f := startFixture(t)
	stream := f.openStream("from=now", "Authorization", "Bearer "+readToken)
	writeFile(t, f.config.ReadTokenFile, "another-token\n")
	requireValue(io.Copy(io.Discard, stream.lines))(t)
}

package acceptance

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

type object = map[string]any

// timestamp decodes only the API's time format.
type timestamp struct{ time.Time }

const timeLayout = "2006-01-02T15:04:05.000000000Z"

func (s *timestamp) UnmarshalJSON(data []byte) (err error) {
	s.Time, err = time.Parse(`"`+timeLayout+`"`, string(data))
	return err
}

type interval struct{ Earliest, Latest timestamp }

func (i interval) overlapsRange(start, end time.Time) bool {
	return !i.Earliest.After(i.Latest.Time) && !i.Earliest.After(end) && !i.Latest.Before(start)
}

type reference struct {
	Sender   string `json:"sender"`
	Sequence int    `json:"sequence"`
}

func (r reference) getPath() string { return fmt.Sprintf("/v1/bulletins/%s/%d", r.Sender, r.Sequence) }

// record has the fields that must be identical at every honest node.
type record struct {
	reference
	ID, Topic  string
	Body       *string
	BodyBase64 []byte `json:"body_base64"`
	Headers    map[string]string
	Refs       []reference
	Interval   interval
	Digest     string
}

func (r record) String() string { return fmt.Sprintf("%.600s", encodeJSON(r)) }

type recordList struct {
	Bulletins     []record
	NextPageToken string `json:"next_page_token"`
}

// response has status 0 and the error as its body if the connection failed.
type response struct {
	description           string
	status                int
	code, contentType     string
	body                  []byte
	sendTime, receiveTime time.Time
}

func (r response) String() string {
	return fmt.Sprintf("%s: %d %.400s", r.description, r.status, r.body)
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

func encodeJSON(value any) string {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(data)
}

// openRequest sends a POST if body is not empty. headers alternates names and values.
func (n *node) openRequest(ctx context.Context, path, body string, headers ...string) (*http.Response, error) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, n.url+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(path, "/v1") {
		request.Header.Set("Authorization", "Bearer "+n.token)
	}
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	return httpClient.Do(request)
}

func (n *node) sendRequest(path, body string, headers ...string) response {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	result := response{description: fmt.Sprintf("%s %.200s %.100q", n.name, path, body), sendTime: getTrueTime()}
	reply, err := n.openRequest(ctx, path, body, headers...)
	if err == nil {
		defer reply.Body.Close()
		result.status, result.contentType = reply.StatusCode, reply.Header.Get("Content-Type")
		result.body, err = io.ReadAll(reply.Body)
	}
	result.receiveTime = getTrueTime()
	if err != nil {
		result.status, result.body = 0, []byte(err.Error())
	}
	var problem struct{ Code string }
	if result.contentType == "application/problem+json" && json.Unmarshal(result.body, &problem) == nil {
		result.code = problem.Code
	}
	return result
}

func (r response) isRefusal() bool {
	return r.status == http.StatusTooManyRequests && r.code == "overloaded" || r.status == http.StatusServiceUnavailable &&
		slices.Contains([]string{"no_quorum", "time_unavailable", "catching_up", "storage_unavailable"}, r.code)
}

// sendUntilAccepted repeats a request while it is refused, which a busy machine can cause at any time.
func (n *node) sendUntilAccepted(t *testing.T, path, body string) (result response) {
	t.Helper()
	waitUntil(t, n.name+" accepts "+path, func() bool {
		result = n.sendRequest(path, body)
		return !result.isRefusal()
	})
	return result
}

func (n *node) waitForSuccess(t *testing.T, path string) (result response) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s answers %s with 200", n.name, path), func() bool {
		result = n.sendRequest(path, "")
		return result.status == http.StatusOK
	})
	return result
}

// publishBulletin requires expectedStatus, and returns the record.
func (n *node) publishBulletin(t *testing.T, content object, expectedStatus int) record {
	t.Helper()
	return decodeResponse[record](t, n.sendUntilAccepted(t, "/v1/bulletins?timeout=80s", encodeJSON(content)), expectedStatus)
}

func (n *node) publishBatch(t *testing.T, contents ...object) []record {
	t.Helper()
	result := n.sendUntilAccepted(t, "/v1/bulletins/batch?timeout=80s", encodeJSON(object{"bulletins": contents}))
	return decodeResponse[recordList](t, result, http.StatusCreated).Bulletins
}

// waitForRecords requires that n delivers exactly these records.
func (n *node) waitForRecords(t *testing.T, records ...record) {
	t.Helper()
	for _, expected := range records {
		checkEqual(t, n.name+" record", decodeResponse[record](t, n.waitForSuccess(t, expected.getPath()), http.StatusOK), expected)
	}
}

func decodeResponse[T any](t *testing.T, result response, expectedStatus int) (value T) {
	t.Helper()
	if err := json.Unmarshal(result.body, &value); err != nil || result.status != expectedStatus {
		t.Fatalf("%v: expected status %d and a %T (decoding error: %v)", result, expectedStatus, value, err)
	}
	return value
}

func checkProblem(t *testing.T, result response, expectedStatus int, expectedCodes ...string) {
	t.Helper()
	if result.status != expectedStatus || !slices.Contains(expectedCodes, result.code) {
		t.Errorf("%v: expected application/problem+json with status %d and a code of %v", result, expectedStatus, expectedCodes)
	}
}

func checkClientError(t *testing.T, result response) {
	t.Helper()
	if result.status/100 != 4 || result.code == "" || result.isRefusal() {
		t.Errorf("%v: expected application/problem+json with status 4xx", result)
	}
}

func checkEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if encodeJSON(actual) != encodeJSON(expected) {
		t.Errorf("%s is %.1500s, expected %.1500s", name, encodeJSON(actual), encodeJSON(expected))
	}
}

// streamLine is a record with its cursor, or a progress line.
type streamLine struct {
	record
	Cursor   string
	Progress *struct {
		Cursor string
		Live   *bool
		Lost   map[string]int
	}
}

type stream struct{ reader *bufio.Reader }

func (n *node) openStream(t *testing.T, query string, headers ...string) stream {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	reply, err := n.openRequest(ctx, "/v1/stream?"+query, "", headers...) //nolint:bodyclose // cancel closes it
	requireNoError(t, err)
	if reply.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(reply.Body)
		t.Fatalf("%s stream %s: status is %d, expected 200: %s", n.name, query, reply.StatusCode, body)
	}
	return stream{bufio.NewReader(reply.Body)}
}

func (s stream) readLine(t *testing.T) (line streamLine) {
	t.Helper()
	data, err := s.reader.ReadBytes('\n')
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(data, &line))
	return line
}

// readRecords skips progress lines.
func (s stream) readRecords(t *testing.T, recordCount int) (records []record, cursors []string) {
	t.Helper()
	for len(records) < recordCount {
		if line := s.readLine(t); line.Progress == nil {
			records, cursors = append(records, line.record), append(cursors, line.Cursor)
		}
	}
	return records, cursors
}

func (s stream) checkRecords(t *testing.T, name string, expected ...record) {
	t.Helper()
	records, _ := s.readRecords(t, len(expected))
	checkEqual(t, name, records, expected)
}

// waitUntilLive reads up to the next progress line whose live is true.
func (s stream) waitUntilLive(t *testing.T) {
	t.Helper()
	for {
		if progress := s.readLine(t).Progress; progress != nil && *progress.Live {
			return
		}
	}
}

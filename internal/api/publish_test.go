package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

const publishLine, batchLine = "POST /v1/bulletins", "POST /v1/bulletins/batch"

func formatBatch(item string, count int) string {
	return `{"bulletins":[` + strings.Repeat(item+",", count-1) + item + "]}"
}

func TestPublishReturnsRecordAndIsIdempotent(t *testing.T) {
	f := startFixture(t)
	const request = `{"id":"a","topic":"halt","headers":{"desk":"<é>"},` +
		`"refs":[{"sender":"node-1","sequence":7}],"body":"line\n\ud83d\ude00"}`
	first := f.sendRequest(publishLine, request).requireStatus(201)
	record := decodeResponse[evidence.Record](first)
	expected := evidence.Content{
		ID: "a", Topic: "halt", Headers: map[string]string{"desk": "<é>"},
		Refs: []evidence.Ref{{Sender: "node-1", Sequence: 7}}, Body: []byte("line\n😀"),
	}
	expectEqual(t, "content matches", record.Equal(&expected), true)
	expectEqual(t, "digest", record.Digest, record.ComputeDigest(f.group.ClusterID))
	expectEqual(t, "repeated response", string(f.sendRequest(publishLine, request).requireStatus(200).body), string(first.body))
	expectEqual(t, "stored record", string(f.sendRequest("GET /v1/bulletins/node-0/1", "").requireStatus(200).body), string(first.body))
	f.sendRequest(publishLine, `{"id":"a","body":"other"}`).expectProblem(client.CodeIDConflict, "id")
}

func TestPublishAcceptsEdgeCases(t *testing.T) {
	f := startFixture(t)
	for request, expected := range map[string]string{
		`{"body":""}`:                                   `"body":""`,
		`{"body_base64":"/wA="}`:                        `"body_base64":"/wA="`,
		`{"body_base64":"aGk="}`:                        `"body":"hi"`,
		`{"body":"x","id":null,"refs":[],"headers":{}}`: `"body":"x"`,
		`{"body":"` + strings.Repeat(`\u0001`, evidence.MaxBodySize) + `"}`: `\u0001"`,
	} {
		if response := f.sendRequest(publishLine, request).requireStatus(201); !strings.Contains(string(response.body), expected) {
			t.Errorf("response to %.60s is %.200s, expected %s in it", request, response.body, expected)
		}
	}
}

func TestPublishRejectsInvalidContent(t *testing.T) {
	f := startFixture(t)
	for request, expected := range map[string]string{
		``:                                  "invalid JSON",
		`{"body":"x"`:                       "invalid JSON",
		`{"body":"x"} {}`:                   "invalid JSON",
		`null`:                              "body is missing",
		`[]`:                                "the top-level value is an array, expected an object",
		`{}`:                                "body is missing",
		`{"body":"x","body_base64":"eA=="}`: "both set",
		`{"body":"x","topics":"a"}`:         "field topics is unknown, expected id, topic, headers, refs, body, body_base64",
		`{"Body":"x"}`:                      "field Body is unknown",
		`{"body":"x","\u001b[2J":1}`:        `field \x1b[2J is unknown`,
		`{"body":"x","body":"y"}`:           "in body: duplicate",
		`{"body":5}`:                        "body is a number, expected a string",
		"{\"body\":\"\xff\"}":               "in body: invalid UTF-8",
		`{"body":"\ud800"}`:                 "in body: invalid surrogate",
		`{"body_base64":"eA"}`:              `body_base64 "eA"`,
		`{"body_base64":"_w=="}`:            `body_base64 "_w=="`,
		`{"body_base64":"eA\n=="}`:          "body_base64",
		`{"body":"","headers":[]}`:          "headers is an array, expected an object",
		`{"body":"","headers":{"a":null}}`:  "headers.a is null, expected a string",
		`{"body":"","headers":{"a":1}}`:     "headers.a is a number, expected a string",
		`{"body":"","headers":{"a":{}}}`:    "headers.a is an object, expected a string",
		`{"body":"","headers":{"":"b"}}`:    "names must not be empty",
		`{"body":"","headers":{"a":"`:       "invalid JSON",

		`{"body":"","headers":{"a":"1","a":"2"}}`:                         "duplicate",
		`{"body":"","refs":[{"sender":"node-9","sequence":1}]}`:           `refs[0].sender "node-9" is not a member`,
		`{"body":"","refs":[{"sender":"node-1","sequence":0}]}`:           "refs[0].sequence is 0",
		`{"body":"","refs":[{"sender":"node-1","sequence":-1}]}`:          "refs[0].sequence is -1, expected a positive integer",
		`{"body":"","refs":[{"sender":"node-1","sequence":1.5}]}`:         "refs[0].sequence is 1.5",
		`{"body":"","refs":[{"member":"node-1"}]}`:                        "field refs[0].member is unknown, expected sender, sequence",
		`{"body":"","refs":[` + strings.Repeat("{},", 1000) + `{}]}`:      "refs[16] exceeds the limit of 16 items",
		`{"body":"","id":"` + strings.Repeat("é", 65) + `"}`:              "id has 130 bytes, limit is 128",
		`{"body":"","headers":{"a":"` + strings.Repeat("b", 4096) + `"}}`: "headers exceeds the limit of 4096 bytes",
	} {
		f.sendRequest(publishLine, request).expectProblem(client.CodeInvalidRequest, expected)
	}
	f.sendRequest(publishLine+"?timeout=soon", `{"body":""}`).expectProblem(client.CodeInvalidRequest, `timeout is "soon"`)
	f.sendRequest(publishLine+"?topic=a", `{"body":""}`).expectProblem(client.CodeInvalidRequest, `"topic" is unknown`)
	expectEqual(t, "last sequence", f.store.GetHeads()[0].LastSequence, 0)
	expectEqual(t, "reserved bytes", f.server.uploads.countUnits(), 0)
}

func TestPublishRejectsOversizedRequests(t *testing.T) {
	f := startFixture(t)
	oversizedItem := `{"body":"` + strings.Repeat("x", evidence.MaxBodySize+1) + `"}`
	f.sendRequest(publishLine, oversizedItem).expectProblem(client.CodeTooLarge, "body has 262145 bytes")
	f.sendRequest(batchLine, formatBatch(oversizedItem, 1)).expectProblem(client.CodeTooLarge, "bulletins[0].body has 262145 bytes")
	f.sendRequest(batchLine, formatBatch(oversizedItem, 70)).expectProblem(client.CodeTooLarge, "16777216")
	for _, start := range []string{`{"body":"`, `{"headers":{"a":"`} {
		chunked := io.MultiReader(strings.NewReader(start + strings.Repeat("x", 2*maxPublishSize)))
		f.sendPreparedRequest(f.newRequest(publishLine, chunked)).expectProblem(client.CodeTooLarge, "2097152")
	}
}

func TestBatchKeepsOrderAndRefusesAllOnOneError(t *testing.T) {
	f := startFixture(t)
	for request, expected := range map[string]string{
		`{}`:                     "bulletins has 0 items",
		`{"bulletins":[],"a":1}`: "field a is unknown, expected bulletins",
		`{"bulletins":[{"body":"a"},{"id":"b"}]}`:          "bulletins[1].body is missing",
		`{"bulletins":[{"body":"a"},{"body":"b","x":1}]}`:  "field bulletins[1].x is unknown",
		formatBatch(`{"body":""}`, client.MaxBatchCount+1): "bulletins[10000] exceeds the limit of 10000 items",
	} {
		f.sendRequest(batchLine, request).expectProblem(client.CodeInvalidRequest, expected)
	}
	contents := make([]evidence.Content, 2000)
	for index := range contents {
		contents[index].Body = fmt.Append(nil, index+1)
	}
	for _, record := range requireValue(f.client.PublishBatch(t.Context(), contents))(t) {
		expectEqual(t, "body", string(record.Body), fmt.Sprint(record.Sequence))
	}
	page := decodeResponse[client.Page](f.sendRequest(batchLine, formatBatch(`{"body":""}`, 2)).requireStatus(201))
	expectEqual(t, "last sequence", page.Records[1].Sequence, 2002)
}

func TestPublishMapsNodeErrors(t *testing.T) {
	f := startFixture(t)
	for cause, code := range map[error]client.Code{
		nodeerror.ErrOverloaded:         client.CodeOverloaded,
		nodeerror.ErrNoQuorum:           client.CodeNoQuorum,
		nodeerror.ErrTimeUnavailable:    client.CodeTimeUnavailable,
		nodeerror.ErrCatchingUp:         client.CodeCatchingUp,
		nodeerror.ErrStorageUnavailable: client.CodeStorageUnavailable,
		errors.New("unexpected"):        client.CodeOutcomeUnknown,
		errors.Join(nodeerror.ErrStorageUnavailable, nodeerror.ErrOutcomeUnknown): client.CodeOutcomeUnknown,
	} {
		f.updateState(func() { f.interceptPublish = func(context.Context) error { return cause } })
		f.sendRequest(publishLine, `{"body":""}`).expectProblem(code, cause.Error())
	}
	f.updateState(func() {
		f.interceptPublish = func(ctx context.Context) error {
			<-ctx.Done()
			return nodeerror.ErrOutcomeUnknown
		}
	})
	f.sendRequest(publishLine+"?timeout=10ms", `{"body":""}`).expectProblem(client.CodeOutcomeUnknown, "same id")
	f.sendRequest(publishLine+"?timeout=0.01", `{"body":""}`).expectProblem(client.CodeOutcomeUnknown, "same id")
}

func TestLargeRequestsExhaustOnlyTheirShareOfTheBudget(t *testing.T) {
	f, release, arrivals := newFixture(t), make(chan struct{}), make(chan struct{}, 3)
	f.interceptPublish = func(context.Context) error {
		arrivals <- struct{}{}
		<-release
		return nil
	}
	f.startServer()
	large := formatBatch(`{"body":""}`, 1) + strings.Repeat(" ", client.MaxBatchSize-100)
	var requests sync.WaitGroup
	for range 2 {
		requests.Go(func() { expectEqual(t, "status of a large request", f.sendRequest(batchLine, large).status, 201) })
		<-arrivals
	}
	f.sendRequest(batchLine, large).expectProblem(client.CodeOverloaded, "retry later")
	f.sendPreparedRequest(f.newRequest(batchLine, io.MultiReader(strings.NewReader(large)))).
		expectProblem(client.CodeOverloaded, "retry later")
	requests.Go(func() {
		expectEqual(t, "status of a small request", f.sendRequest(publishLine, `{"body":""}`).status, 201)
	})
	<-arrivals
	close(release)
	requests.Wait()
	waitUntil(t, "the budget is released", func() bool { return f.server.uploads.countUnits() == 0 })
}

func FuzzParseContent(f *testing.F) {
	f.Add([]byte(`{"id":"a","topic":"t","headers":{"k":"v"},"refs":[{"sender":"node-1","sequence":7}],"body":"x"}`))
	f.Add([]byte(`{"body_base64":"/wA="}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, err := ParseContent(data); err == nil {
			requireNoError(t, content.Validate())
		} else if strings.HasSuffix(err.Error(), "expected ") || strings.Contains(err.Error(), "unmarshal") {
			t.Errorf("error %q does not describe the input in the API's terms", err)
		}
	})
}

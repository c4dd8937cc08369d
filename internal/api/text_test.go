package api

import (
	"bytes"
	"net/url"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestEveryResponseEscapesLineSeparators(t *testing.T) {
	const text = "\u2028\u2029\u0085\u009b\u007f"
	f := startFixture(t)
	requireValue(f.deliverBatch(1, evidence.Content{ID: text, Topic: text, Headers: map[string]string{text: text}, Body: []byte(text)}))(t)
	stream := f.openStream("from=start")
	stream.readProgress()
	responses := [][]byte{[]byte(stream.readText(""))}
	for _, target := range []string{
		"bulletins", "bulletins/node-1/1", "bulletins/node-1/1/proof", "bulletins?sender=" + url.QueryEscape(text),
	} {
		responses = append(responses, f.sendRequest("GET /v1/"+target, "").body)
	}
	for _, response := range responses {
		if bytes.ContainsAny(response, text) || !bytes.Contains(response, []byte("u2029")) {
			t.Errorf("response is %.400q, expected %q only as escapes", response, text)
		}
	}
	proof := requireValue(f.client.GetVerifiedProof(t.Context(), f.group.Roster, "node-1", 1))(t)
	expectEqual(t, "body of the proof", string(proof.Record.Body), text)
}

func TestTimeWithoutAFractionNamesTheWholeSecond(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(500 * time.Millisecond)
	f.startServer().deliverTexts(0, "", "a1")
	for query, expected := range map[string]string{
		"from_time=2030-01-01T00:00:00Z&to_time=2030-01-01T00:00:00Z": "a1",
		"from_time=2030-01-01t00:00:00z&to_time=2030-01-01t00:00:00z": "a1",
		"to_time=2030-01-01T00:00:00.000000000Z":                      "",
		"to_time=2029-12-31T23:59:59Z":                                "",
		"from_time=2030-01-01T00:00:01Z":                              "",
	} {
		page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins?"+query, "").requireStatus(200))
		expectEqual(t, "result of "+query, joinBodies(page.Records), expected)
	}
}

func TestOpenAPIAllowsNullWhereTheNodeDoes(t *testing.T) {
	f, schema := startFixture(t), requireValue(loadDocument())(t).Components.Schemas["Content"].Value
	for _, body := range []string{
		`{"body":"x","body_base64":null,"id":null,"topic":null,"headers":null,"refs":null}`, `{"body":null,"body_base64":""}`,
	} {
		f.sendRequest("POST /v1/bulletins", body).requireStatus(201)
		var generic any
		requireNoError(t, json.Unmarshal([]byte(body), &generic))
		requireNoError(t, schema.VisitJSON(generic))
	}
}

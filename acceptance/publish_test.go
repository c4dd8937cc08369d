package acceptance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

const maxBodySize = 256 << 10

func TestPublishKeepsContentAtItsLimits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	maxRefs := slices.Repeat([]reference{{"node-1", 7}}, 16)
	for index, content := range []object{
		{"body": ""},
		{"body": "XYZ halted", "id": "halt-8841", "topic": "halt"},
		{"body": "\x00\x1b[2J\r\n\u2028\ufeff\ufffd<é>e\u0301😀", "id": "a/b c&d=%\n", "topic": "ü,:"},
		{"body": strings.Repeat("\x01", maxBodySize)},
		{"body_base64": slices.Repeat([]byte{0xff}, maxBodySize), "id": strings.Repeat("é", 64), "topic": strings.Repeat("t", 128),
			"headers": object{"k": strings.Repeat("v", 4095)}, "refs": maxRefs},
		{"body": "x", "headers": object{"A": "", "a": "1"}, "refs": []reference{{"node-3", 2}, {"node-0", 1}}},
	} {
		sendTime := getTrueTime()
		published := c.nodes[0].publishBulletin(t, content, http.StatusCreated)
		expected := record{reference: reference{"node-0", index + 1}, Interval: published.Interval, Digest: published.Digest}
		requireNoError(t, json.Unmarshal([]byte(encodeJSON(content)), &expected))
		checkEqual(t, "record", published, expected)
		checkEqual(t, "digest syntax", regexp.MustCompile(`^[0-9a-f]{64}$`).MatchString(published.Digest), true)
		checkEqual(t, "overlap with the request", published.Interval.overlapsRange(sendTime, getTrueTime()), true)
		checkEqual(t, "status right after 201", c.nodes[0].sendRequest(published.getPath(), "").status, http.StatusOK)
		for _, n := range c.nodes {
			n.waitForRecords(t, published)
		}
		if published.ID != "" {
			query := url.Values{"id": {published.ID}, "topic": {published.Topic}}.Encode()
			checkEqual(t, "query by id and topic", queryRecords(t, c.nodes[2], query), []record{published})
		}
	}
}

func TestInvalidRequestsAreRefusedWithoutGap(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 4).nodes[0]
	for _, body := range []string{
		`{`, `{}`, `[]`, `null`, `{"body":null}`, `{"body":1}`, `{"Body":"x"}`, `{"body":"x"} {}`, `{"body":"x","body":"y"}`,
		`{"body":"x","color":1}`, `{"body":"x","sequence":1}`, `{"body":"x","body_base64":"eA=="}`, `{"body":"","body_base64":"eA=="}`,
		"{\"body\":\"\xff\"}", `{"body":"\ud800"}`, `{"body":"x","topic":"\udc00"}`, `{"body":"x","headers":{"\ud800":""}}`,
		`{"body_base64":"eA"}`, `{"body_base64":"-_-_"}`, `{"body_base64":"eA\n=="}`, `{"body_base64":"eB=="}`,
		`{"body":"x","headers":{"a":1}}`, `{"body":"x","headers":{"a":null}}`, `{"body":"x","refs":[null]}`,
		`{"body":"x","refs":[{"sender":"node-0"}]}`, `{"body":"x","refs":[{"sender":"node-0","sequence":-1}]}`,
		`{"body":"x","refs":[{"sender":"node-0","sequence":1,"color":1}]}`,
		encodeJSON(object{"body": strings.Repeat("x", maxBodySize+1)}),
		encodeJSON(object{"body_base64": make([]byte, maxBodySize+1)}),
		encodeJSON(object{"body": "x", "id": strings.Repeat("é", 64) + "x"}),
		encodeJSON(object{"body": "x", "topic": strings.Repeat("t", 129)}),
		encodeJSON(object{"body": "x", "headers": object{"k": strings.Repeat("v", 4096)}}),
		encodeJSON(object{"body": "x", "refs": slices.Repeat([]reference{{"node-1", 7}}, 17)}),
	} {
		checkClientError(t, n.sendRequest("/v1/bulletins", body))
		checkClientError(t, n.sendRequest("/v1/bulletins/batch", `{"bulletins":[{"body":"valid"},`+body+`]}`))
	}
	checkClientError(t, n.sendRequest("/v1/bulletins?timeout=x", `{"body":"x"}`))
	checkClientError(t, n.sendRequest("/v1/bulletins/batch", encodeJSON(object{
		"bulletins": slices.Repeat([]object{{"body": ""}}, 10_001),
	})))
	checkClientError(t, n.sendRequest("/v1/bulletins/batch",
		encodeJSON(object{"bulletins": slices.Repeat([]object{{"body": strings.Repeat("x", maxBodySize)}}, 64)})))
	for _, path := range []string{
		"/v1/bulletins/node-9/1", "/v1/bulletins/node-0/0", "/v1/bulletins/node-0/x", "/v1/bulletins/node-0/99999999999999999999",
		"/v1/bulletins?limit=-1", "/v1/bulletins?from_time=x", "/v1/bulletins?page_token=x", "/v1/bulletins?color=1",
		"/v1/bulletins?topic=%ff",
		"/v1/stream?from=x", "/v1/stream?after=node-0", "/v1/stream?after=node-9:1", "/v1/stream?cursor=x", "/v1/time?fresh=x", "/v1/x",
	} {
		checkClientError(t, n.sendRequest(path, ""))
	}
	for _, path := range []string{"/v1/bulletins", "/v1/bulletins/node-0/1", "/v1/bulletins/node-0/1/proof",
		"/v1/stream", "/v1/time", "/v1/time/rounds/x", "/v1/status"} {
		for _, authorization := range []string{"", "Bearer", "Bearer x", n.token, "Bearer " + n.token + "x"} {
			checkProblem(t, n.sendRequest(path, "", "Authorization", authorization), http.StatusUnauthorized, "unauthorized")
		}
	}
	checkProblem(t, n.sendRequest("/v1/bulletins", `{"body":"x"}`, "Authorization", "Bearer x"), http.StatusUnauthorized, "unauthorized")
	for _, path := range []string{"/v1/bulletins/node-0/1", "/v1/bulletins/node-1/1/proof", "/v1/bulletins/node-0/18446744073709551615"} {
		checkProblem(t, n.sendRequest(path, ""), http.StatusNotFound, "not_delivered")
	}
	checkProblem(t, n.sendRequest("/v1/time/rounds/x", ""), http.StatusNotFound, "not_found")
	checkEqual(t, "empty list", strings.Contains(string(n.sendRequest("/v1/bulletins", "").body), `"bulletins":[]`), true)
	checkEqual(t, "first sequence", n.publishBulletin(t, object{"body": "x"}, http.StatusCreated).Sequence, 1)
}

func TestIDMakesPublishIdempotent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, content := c.nodes[0], object{"id": "a", "body": "x"}
	first := n.publishBulletin(t, content, http.StatusCreated)
	checkEqual(t, "retry", n.publishBulletin(t, content, http.StatusOK), first)
	checkEqual(t, "retry in base64", n.publishBulletin(t, object{"id": "a", "body_base64": []byte("x")}, http.StatusOK), first)
	c.nodes[1].waitForRecords(t, first)
	c.nodes[1].publishBulletin(t, object{"id": "a", "body": "an id belongs to one sender"}, http.StatusCreated)
	for _, fields := range []string{`"body":"y"`, `"body":"x","topic":"t"`, `"body":"x","headers":{"k":""}`,
		`"body":"x","refs":[{"sender":"node-0","sequence":1}]`} {
		checkProblem(t, n.sendUntilAccepted(t, "/v1/bulletins", `{"id":"a",`+fields+`}`), http.StatusConflict, "id_conflict")
		checkProblem(t, n.sendUntilAccepted(t, "/v1/bulletins/batch", `{"bulletins":[{"body":""},{"id":"a",`+fields+`}]}`),
			http.StatusConflict, "id_conflict")
	}
	checkProblem(t, n.sendUntilAccepted(t, "/v1/bulletins/batch",
		`{"bulletins":[{"id":"b","body":"1"},{"id":"b","body":"2"}]}`), http.StatusConflict, "id_conflict")
	records := n.publishBatch(t, object{"id": "b", "body": "3"}, content, object{"id": "b", "body": "3"})
	checkEqual(t, "batch with known ids", records, []record{records[0], first, records[0]})
	checkEqual(t, "sequence after conflicts", records[0].Sequence, 2)

	var group sync.WaitGroup
	results := make([]response, 16)
	for index := range results {
		group.Go(func() { results[index] = n.sendUntilAccepted(t, "/v1/bulletins?timeout=80s", `{"id":"c","body":"x"}`) })
	}
	group.Wait()
	countByStatus := map[int]int{}
	for _, result := range results {
		countByStatus[result.status]++
		checkEqual(t, "sequence of a concurrent retry", decodeResponse[record](t, result, result.status).Sequence, 3)
	}
	checkEqual(t, "statuses of concurrent retries", countByStatus, map[int]int{http.StatusCreated: 1, http.StatusOK: 15})
}

func TestMaximalBatchesAreSequencedInRequestOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	contents := make([]object, 10_000)
	for index := range contents {
		contents[index] = object{"id": strconv.Itoa(index), "body": strconv.Itoa(index)}
	}
	records := c.nodes[1].publishBatch(t, contents...)
	checkEqual(t, "record count", len(records), len(contents))
	for index, published := range records {
		if published.Sequence != index+1 || published.ID != strconv.Itoa(index) || *published.Body != published.ID {
			t.Fatalf("item %d is %v", index, published)
		}
	}
	checkEqual(t, "repeated batch", c.nodes[1].publishBatch(t, contents...), records)
	c.nodes[2].openStream(t, "from=start").checkRecords(t, "streamed batch", records...)
	checkEqual(t, "listed batch", queryRecords(t, c.nodes[2], "limit=10000"), records)

	contents = slices.Repeat([]object{{"body": strings.Repeat("x", maxBodySize)}}, 64)
	contents[63] = object{"body": strings.Repeat("x", maxBodySize+16<<20-len(encodeJSON(object{"bulletins": contents})))}
	c.nodes[0].waitForRecords(t, c.nodes[3].publishBatch(t, contents...)[63])
}

func TestQueryFiltersAndPages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[3]
	var records []record
	for index := range 12 {
		records = append(records, c.nodes[index%3].publishBulletin(t,
			object{"id": fmt.Sprint(index / 3), "topic": fmt.Sprint(index % 2), "body": "x"}, http.StatusCreated))
		n.waitForRecords(t, records[index])
	}
	checkQuery := func(query string, isMatch func(record) bool) {
		t.Helper()
		expected := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return !isMatch(r) })
		checkEqual(t, query, queryRecords(t, n, "limit=2&"+query), expected)
	}
	checkQuery("sender=&id=&topic=&from_time=&to_time=", func(record) bool { return true })
	checkQuery("sender=node-1", func(r record) bool { return r.Sender == "node-1" })
	checkQuery("id=2", func(r record) bool { return r.ID == "2" })
	checkQuery("sender=node-2&id=3", func(r record) bool { return r.Sender == "node-2" && r.ID == "3" })
	checkQuery("sender=node-0&topic=1", func(r record) bool { return r.Sender == "node-0" && r.Topic == "1" })
	checkQuery("topic=x", func(record) bool { return false })
	checkQuery("from_time=0001-01-01T00:00:00Z&to_time=9999-12-31T23:59:59Z", func(record) bool { return true })
	earliest, latest := records[5].Interval.Earliest.Time, records[5].Interval.Latest.Time
	for _, instant := range []time.Time{earliest.Add(-1), earliest, earliest.Add(1), latest, latest.Add(1)} {
		text := instant.Format(timeLayout)
		checkQuery("from_time="+text+"&to_time="+text, func(r record) bool { return r.Interval.overlapsRange(instant, instant) })
		checkQuery("to_time="+text, func(r record) bool { return !r.Interval.Earliest.After(instant) })
	}
}

// queryRecords follows next_page_token to the last page.
func queryRecords(t *testing.T, n *node, query string) []record {
	t.Helper()
	records := []record{}
	for pageToken := ""; ; {
		page := decodeResponse[recordList](t,
			n.sendRequest("/v1/bulletins?"+query+"&page_token="+url.QueryEscape(pageToken), ""), http.StatusOK)
		records, pageToken = append(records, page.Bulletins...), page.NextPageToken
		if pageToken == "" {
			return records
		}
	}
}

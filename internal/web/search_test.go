package web

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// runSearch takes field names and values in alternation, and clears the other fields.
func (p *page) runSearch(fields ...string) {
	p.t.Helper()
	p.clickElement("#show-search")
	p.waitForValue(`document.querySelector("#search-form").reset()`, "undefined")
	for index := 0; index < len(fields); index += 2 {
		p.runActions(chromedp.SetValue(chromedp.CSS("[name="+fields[index]+"]"), fields[index+1]))
	}
	p.clickElement("#run-search")
}

func TestSearchSaysZeroResultsOnlyIfCurrent(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(120) // The first two pages of a search by id are empty.
	node.publishContents(evidence.Content{ID: "halt-1"}, evidence.Content{ID: "halt-2"},
		evidence.Content{ID: "halt-2 ", Body: []byte("space")})
	page := openDashboard(t, node)
	page.runSearch("id", "absent")
	page.waitForText("#search-state", "0 results")
	page.waitForText("#search-scope", "Complete through 2027-01-06 14:30:00 UTC.")
	page.runSearch("id", "halt-1 ")
	page.waitForText("#search-list .code", "halt-1")
	page.runSearch("id", "halt-2 ")
	page.waitForText("#search-list .preview", "space")

	node.updateState(func() { node.status.Health.Live = false })
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		isRefused := request.URL.Path == "/v1/bulletins" && request.FormValue("allow_stale") != "true"
		if isRefused {
			writeProblem(response, client.CodeNoQuorum)
		}
		return isRefused
	})
	page.runSearch("id", "absent")
	page.waitForText("#search-state", "Unknown whether any bulletin matches")
	page.runSearch("id", "halt-1")
	page.waitForText("#search-state", "At least 1 result")
	page.waitForValue(`document.querySelector("#search-warning").hidden`, "false")
	page.runActions(chromedp.EmulateViewport(390, 1400))
	page.saveScreenshot("narrow-search")
}

func TestSearchTimesNameWholePeriods(t *testing.T) {
	node := startFakeNode(t)
	page := openDashboard(t, node)
	for text, expected := range map[string][2]string{
		"2027-01-06":                   {"2027-01-06T00:00:00Z", "2027-01-06T23:59:59Z"},
		" 2027-01-06 14:30 ":           {"2027-01-06T14:30:00Z", "2027-01-06T14:30:59Z"},
		"2027-01-06t14:30:05z":         {"2027-01-06T14:30:05Z", "2027-01-06T14:30:05Z"},
		"2027-01-06 14:30:05.25-05:00": {"2027-01-06T14:30:05.25-05:00", "2027-01-06T14:30:05.25-05:00"},
	} {
		page.runSearch("from_time", text, "to_time", text)
		page.waitForText("#search-state", "0 results")
		suffix := strings.ReplaceAll(fmt.Sprintf("from_time=%s&to_time=%s", expected[0], expected[1]), ":", "%3A")
		if calls := node.getQueryCalls(); !strings.HasSuffix(calls, suffix) {
			t.Errorf("queries for %q are %q, expected the last to end with %q", text, calls, suffix)
		}
	}
	for _, text := range []string{"2027-02-30", "2027-01-06 2:30 PM", "06/01/2027", "2027-01-06 24:00"} {
		page.runSearch("to_time", text)
		page.waitForText("#search-error", "To is “"+text+"”, expected a date with an optional 24-hour time, such as 2027-01-06 14:30:05.")
	}
	page.runSearch("from_time", "2027-01-07", "to_time", "2027-01-06")
	page.waitForText("#search-error", "From (2027-01-07) is after To (2027-01-06): swap them.")
	page.waitForText("#search-state", "")
}

func TestSearchForTheLatestOfEachKey(t *testing.T) {
	node := startFakeNode(t)
	var query string
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/v1/bulletins" {
			return false
		}
		node.updateState(func() { query = request.URL.Query().Encode() })
		record := evidence.Record{Sender: "node-0", Sequence: 1, Content: evidence.Content{Headers: map[string]string{"key": "<b>XYZ"}}}
		_ = json.MarshalWrite(response, &client.Page{Records: []evidence.Record{record}, OverlappingKeys: []string{"<b>XYZ"}})
		return true
	})
	page := openDashboard(t, node)
	page.runSearch("as_of", "2027-01-06 14:30")
	page.waitForText("#search-error", "“Latest as of” needs “Latest for each key” under Show.")
	page.runSearch("topic", "halt\nresume\n", "topic_prefix", "halt.", "key", "XYZ", "ref", " node-0 #42", "order", "time_desc",
		"latest_per_key", "true", "as_of", "2027-01-06 14:30")
	page.waitForText("#search-list .key", "<b>XYZ")
	page.waitForText("#search-list .pill", "Overlaps the previous one")
	page.saveScreenshot("latest-per-key")
	const expected = "as_of=2027-01-06T14%3A30%3A00Z&key=XYZ&latest_per_key=true&limit=50&order=time_desc&ref=node-0%3A42" +
		"&topic=halt&topic=resume&topic_prefix=halt."
	node.updateState(func() {
		if query != expected {
			t.Errorf("query is %q, expected %q", query, expected)
		}
	})
}

func TestEnterSearchesBothFormsOfAPaddedTopic(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(1)
	page := openDashboard(t, node)
	page.clickElement("#show-search")
	topics := chromedp.CSS("[name=topic]")
	page.runActions(chromedp.SetValue(topics, "halt \nresume"), chromedp.SendKeys(topics, kb.Enter))
	page.waitForText("#search-state", "1 result")
	if actual, expected := node.getQueryCalls(), "limit=50&topic=halt+&topic=halt&topic=resume"; actual != expected {
		t.Errorf("queries are %q, expected %q", actual, expected)
	}
}

func TestCountAndLossPrecedeTheResults(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(50)
	result := &client.Page{Records: node.records, Completeness: client.Completeness{Lost: client.Sequences{"node-1": 9}}}
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/bulletins" && json.MarshalWrite(response, result) == nil
	})
	page := openDashboard(t, node)
	page.runSearch()
	page.waitForText("#search-state", "At least 50 results")
	page.waitForValue(`["#search-state", "#search-loss"].map(selector => document.querySelector(selector).getBoundingClientRect())
		.every(box => box.height > 0 && box.bottom <= document.querySelector("#search-list").getBoundingClientRect().top)`, "true")
}

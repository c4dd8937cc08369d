package web

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	listedReferences = `[...document.querySelectorAll("#feed-list strong")].map(item => item.textContent.split("#")[1])`
	isNoticeHidden   = `document.querySelector("#feed-skipped").hidden`
)

// startNodeWithReadTopics returns a node that refuses lookups, and whose pages have two records, as if those were large.
func startNodeWithReadTopics(t *testing.T) *fakeNode {
	t.Helper()
	node := startFakeNode(t)
	node.status.ReadTopics = []string{"eq.", "news"}
	search := node.newJSONHandler(node.searchNewestRecords)
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		var isLive bool
		node.updateState(func() { isLive = node.status.Health.Live })
		switch {
		case request.URL.Path == "/v1/stream":
			node.updateState(func() { fmt.Fprintf(response, `{"progress":{"cursor":"%d"}}`+"\n", len(node.records)) })
			_ = http.NewResponseController(response).Flush()
			<-request.Context().Done()
		case !strings.HasPrefix(request.URL.Path, "/v1/bulletins"):
			return false
		case request.URL.Path != "/v1/bulletins":
			response.WriteHeader(http.StatusForbidden)
		case !isLive && request.FormValue("allow_stale") != "true":
			writeProblem(response, client.CodeNoQuorum)
		case request.FormValue("order") == "":
			return false
		default:
			search(response, request)
		}
		return true
	})
	return node
}

func (n *fakeNode) searchNewestRecords(request *http.Request) any {
	n.queryCalls = append(n.queryCalls, request.URL.RawQuery)
	records := slices.SortedFunc(slices.Values(n.records), func(a, b evidence.Record) int {
		return cmp.Compare(b.Interval.Latest, a.Interval.Latest)
	})
	start, _ := strconv.Atoi(request.FormValue("page_token"))
	end := min(start+2, len(records))
	page := &client.Page{Records: records[start:end]}
	if end < len(records) {
		page.NextPageToken = strconv.Itoa(end)
	}
	if len(n.status.Gaps) > 0 {
		page.Lost = client.Sequences{n.status.Gaps[0].Sender: n.status.Gaps[0].LastSequence}
	} else if n.status.Health.Live {
		page.CompleteThrough = new(baseTime)
	}
	return page
}

func TestFeedOfATokenWithReadTopicsHasAllPagesInTimeOrder(t *testing.T) {
	node := startNodeWithReadTopics(t)
	node.publishNumberedBodies(5)
	page := openDashboard(t, node)
	page.waitForText("#read-limit", "Your token reads only topics that start with “eq.” or “news”. Newest and Search omit all others.")
	page.waitForValue(listedReferences, "5,4,3,2,1")
	page.waitForValue(`(window.firstItem = document.querySelector("#feed-list li")).isConnected`, "true")
	node.updateState(func() {
		late := evidence.Record{Sender: "node-0", Sequence: 6, Interval: node.records[1].Interval}
		late.Interval.Latest++
		node.records, node.status.Senders[0].DeliveredSequence = append(node.records, late), 6
	})
	node.publishNumberedBodies(1)
	page.waitForValue(listedReferences, "7,5,4,3,6,2,1")
	page.waitForValue(`window.firstItem.isConnected`, "true")
	page.waitForText("#feed-state", "Live")
	page.waitForValue(isNoticeHidden, "true")
}

func TestFeedOfATokenWithReadTopicsReportsAPartialAnswer(t *testing.T) {
	node := startNodeWithReadTopics(t)
	node.status.Health = client.Health{HasStorage: true}
	node.publishNumberedBodies(3)
	page := openPage(t, node)
	page.submitToken(validToken)
	page.waitForText("#feed-state", "Not current")
	page.waitForValue(listedReferences, "3,2,1")
	page.waitForValue(isNoticeHidden, "false")
	node.updateState(func() { node.status.Health.Live = true })
	page.waitForValue(isNoticeHidden, "true")
	node.updateState(func() {
		node.records, node.status.Gaps = node.records[:2], []client.Gap{{Sender: "node-0", FirstSequence: 3, LastSequence: 9}}
	})
	page.waitForValue(listedReferences, "2,1")
	page.waitForValue(isNoticeHidden, "false")
}

func TestUnreadableBulletinsCauseNoSearch(t *testing.T) {
	node := startNodeWithReadTopics(t)
	node.publishNumberedBodies(1)
	page := openDashboard(t, node)
	for range 3 {
		calls := node.getQueryCalls()
		node.updateState(func() { node.status.Senders[1].DeliveredSequence++ })
		for node.getQueryCalls() == calls && page.ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
	}
	node.publishNumberedBodies(1)
	page.waitForValue(listedReferences, "2,1")
	if calls := node.getQueryCalls(); strings.Count(calls, "order=time_desc") != 2 {
		t.Errorf("queries are %q, expected 2 searches", calls)
	}
}

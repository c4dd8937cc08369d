package web

import (
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestPageWorksAtANodeThatStartedFromACheckpoint(t *testing.T) {
	const skippedCount = 10
	for _, code := range []client.Code{client.CodeNotStored, client.CodeCatchingUp} {
		node := startFakeNode(t)
		node.publishNumberedBodies(70)
		node.updateState(func() { node.status.Storage.UnfetchedCount = skippedCount })
		node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
			sequence, err := strconv.Atoi(strings.TrimPrefix(request.URL.Path, "/v1/bulletins/node-0/"))
			isRefusedSearch := request.URL.Path == "/v1/bulletins" && request.FormValue("allow_stale") != "true"
			switch {
			case isRefusedSearch && request.FormValue("page_token") != "":
				writeProblem(response, client.CodeInvalidRequest)
			case isRefusedSearch || err == nil && sequence <= skippedCount:
				writeProblem(response, code)
			default:
				return false
			}
			return true
		})
		page := openDashboard(t, node)
		page.waitForCount("#feed-list li", 60)
		page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "false")
		page.waitForText(".health", "History incomplete")
		page.runSearch()
		page.waitForCount("#search-list li", 50)
		page.clickElement("#load-more")
		page.waitForCount("#search-list li", 70)

		node.updateState(func() { node.intercept, node.status.Storage.UnfetchedCount = nil, 0 })
		page.waitForCount("#feed-list li", 70)
		page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "true")
	}
}

// The node has 100 old bulletins of node-1, and only the last 2 of the 30 newer ones of node-0.
func TestFullFeedReportsSkippedBulletins(t *testing.T) {
	for name, test := range map[string]struct {
		updateNode                    func(*fakeNode)
		expectedCount, expectedHidden string
	}{
		"fetched history": {func(node *fakeNode) { node.updateState(func() { node.status.Storage.UnfetchedCount = 0 }) }, "30", "true"},
		// The page does not know the times of the skipped bulletins, so those that arrive later can be older.
		"further bulletins": {func(node *fakeNode) { node.publishNumberedBodies(100) }, "100", "false"},
	} {
		t.Run(name, func(t *testing.T) {
			const countExpression = `[...document.querySelectorAll("#feed-list li")]
				.filter(item => item.textContent.includes("node-0 #")).length`
			node := startFakeNode(t)
			node.publishNumberedBodies(30)
			node.updateState(func() { node.status.Storage.UnfetchedCount, node.status.Senders[1].DeliveredSequence = 28, 100 })
			node.setInterceptor(func(response http.ResponseWriter, request *http.Request) (isSkipped bool) {
				sequence, _ := strconv.ParseUint(path.Base(request.URL.Path), 10, 64)
				switch path.Dir(request.URL.Path) {
				case "/v1/bulletins/node-1":
					interval := evidence.Interval{Earliest: baseTime, Latest: baseTime}
					_ = json.MarshalWrite(response, evidence.Record{Sender: "node-1", Sequence: sequence, Interval: interval})
					return true
				case "/v1/bulletins/node-0":
					node.updateState(func() { isSkipped = sequence <= node.status.Storage.UnfetchedCount })
				}
				if isSkipped {
					writeProblem(response, client.CodeCatchingUp)
				}
				return isSkipped
			})
			page := openDashboard(t, node)
			page.waitForCount("#feed-list li", 100)
			page.waitForValue(countExpression, "2")
			page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "false")
			test.updateNode(node)
			page.waitForText("#feed-list li strong", "node-0 #"+strconv.Itoa(len(node.records)))
			page.waitForValue(countExpression, test.expectedCount)
			page.waitForValue(`document.querySelector("#feed-skipped").hidden`, test.expectedHidden)
		})
	}
}

// The node lacks all 30 bulletins of node-1. Those of node-0, which can be older, arrive one status later.
func TestNoticeOfSkippedBulletinsStaysAfterALateLink(t *testing.T) {
	node := startFakeNode(t)
	node.updateState(func() { node.status.Storage.UnfetchedCount, node.status.Senders[1].DeliveredSequence = 30, 30 })
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		if path.Dir(request.URL.Path) != "/v1/bulletins/node-1" {
			return false
		}
		writeProblem(response, client.CodeCatchingUp)
		return true
	})
	page := openDashboard(t, node)
	page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "false")
	node.publishNumberedBodies(109)
	page.waitForText("#feed-list li strong", "node-0 #109")
	page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "false")
}

func TestOwnRowShowsTheNodesState(t *testing.T) {
	node := startFakeNode(t)
	page := openDashboard(t, node)
	page.waitForText(".health", "Healthy")
	node.updateState(func() { node.status.FailedMembers = []string{"node-0"} })
	page.waitForText(".health", "Degraded")
	node.updateState(func() { node.status.Health = client.Health{CaughtUp: true, HasStorage: true, HasTime: true} })
	page.waitForText(".health", "No quorum")
}

// The transfer of the older bulletin takes longer than the page's timeout, after one failed attempt.
func TestFeedLoadsOnASlowLinkAndKeepsItsProgress(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(2)
	slowText, _ := json.Marshal(node.records[0])
	var slowCount, newestCount atomic.Int64
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/bulletins/node-0/2" {
			newestCount.Add(1)
		}
		if request.URL.Path != "/v1/bulletins/node-0/1" {
			return false
		} else if slowCount.Add(1) == 1 {
			writeProblem(response, client.CodeOverloaded)
			return true
		}
		for range 30 {
			_, _ = response.Write([]byte(" "))
			_ = http.NewResponseController(response).Flush()
			time.Sleep(200 * time.Millisecond)
		}
		_, _ = response.Write(slowText)
		return true
	})
	openDashboard(t, node).waitForCount("#feed-list li", 2)
	if newestCount.Load() != 1 {
		t.Errorf("the newest bulletin was requested %d times, expected 1", newestCount.Load())
	}
}

// Sequence 3 is lost, so the page cannot tell whether lower ones belong in the list.
func TestFeedLoadsAfterTheGroupHasLostABulletin(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(8)
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		isLost := request.URL.Path == "/v1/bulletins/node-0/3"
		if isLost {
			writeProblem(response, client.CodeNotStored)
		}
		return isLost
	})
	page := openDashboard(t, node)
	page.waitForText("#feed-list li strong", "node-0 #8")
	page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "false")
	node.publishNumberedBodies(100)
	page.waitForCount("#feed-list li", 100)
	page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "true")
}

func TestFeedContinuesBelowAGap(t *testing.T) {
	const floor = 1_800_000_000_000_000
	node := startFakeNode(t)
	node.publishNumberedBodies(8)
	node.updateState(func() {
		node.status.Senders[0].DeliveredSequence = floor
		node.status.Gaps = []client.Gap{
			{Sender: "node-0", FirstSequence: 3, LastSequence: 4}, {Sender: "node-0", FirstSequence: 9, LastSequence: floor},
		}
	})
	page := openDashboard(t, node)
	page.waitForCount("#feed-list li", 6)
	page.waitForValue(`document.querySelector("#feed-skipped").hidden`, "false")
}

// The group reuses sequence 2 while the page cannot see its lower sequences.
func TestFeedShowsTheHistoryThatARestoreHasReplaced(t *testing.T) {
	replaceBody := func(node *fakeNode) {
		node.updateState(func() { node.isDown, node.records[1].Body = false, []byte("halt") })
	}
	for name, interrupt := range map[string]func(*fakeNode, *page){
		"connection error": func(node *fakeNode, page *page) {
			node.updateState(func() { node.isDown = true })
			page.waitForText("#feed-state", "Reconnecting")
			replaceBody(node)
		},
		"suspended browser": func(node *fakeNode, page *page) {
			replaceBody(node)
			page.waitForValue(`(now => { Date.now = () => now() + 60000; return true })(Date.now)`, "true")
		},
		"paused list": func(node *fakeNode, page *page) {
			page.clickElement("#pause-feed")
			node.updateState(func() {
				node.status.Senders[0].DeliveredSequence, node.status.Health = 1, client.Health{HasStorage: true}
			})
			page.waitForValue(`document.querySelector("#node-state").textContent === "Ready"`, "false")
			replaceBody(node)
			node.updateState(func() { node.status.Senders[0].DeliveredSequence = 2 })
			page.clickElement("#pause-feed")
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startFakeNode(t)
			node.publishNumberedBodies(2)
			page := openDashboard(t, node)
			page.waitForText("#feed-list .preview", "body 2")
			interrupt(node, page)
			page.waitForText("#feed-list .preview", "halt")
		})
	}
}

// A follower stays connected while the group gives up sequence 3, and its sequences only rise.
func TestOpenPageFollowsARestoreOfTheGroup(t *testing.T) {
	const floor = 1_799_566_894_750_001
	node := startFakeNode(t)
	node.publishNumberedBodies(3)
	page := openDashboard(t, node)
	page.waitForText(newestPreview, "body 3")
	node.updateState(func() {
		for index := range node.status.Senders {
			sender := &node.status.Senders[index]
			gap := client.Gap{Sender: sender.Member, FirstSequence: max(1, sender.DeliveredSequence), LastSequence: floor}
			node.status.Gaps, sender.DeliveredSequence = append(node.status.Gaps, gap), floor
		}
	})
	page.waitForText(newestPreview, "body 2")
	page.waitForText("#delivery-tile .value", "2 ")
	page.waitForText("#member-rows .number", "1,799,566,894,750,001")
	page.waitForValue(`[...document.querySelectorAll("#member-rows .number")].every(cell => cell.scrollWidth <= cell.clientWidth)`, "true")
}

func TestFollowerNamesItsUpstreamAsTheCause(t *testing.T) {
	node := startFakeNode(t)
	node.status.Member = ""
	page := openDashboard(t, node)
	node.updateState(func() { node.status.Health = client.Health{HasStorage: true, CaughtUp: true} })
	page.waitForText("#node-state", "No live upstream")
	node.updateState(func() { node.status.Health.HasQuorum = true })
	page.waitForText("#node-state", "Catching up")
}

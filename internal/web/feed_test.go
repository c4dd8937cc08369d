package web

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestFeedIsLiveOnlyWithTheNewestBulletins(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(3)
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		isRefused := strings.HasSuffix(request.URL.Path, "/node-0/2")
		if isRefused {
			writeProblem(response, client.CodeStorageUnavailable)
		}
		return isRefused
	})
	page := openPage(t, node)
	page.submitToken(validToken)
	page.waitForText("#feed-state", "Incomplete")
	page.waitForText("#feed-error", "Cannot load the newest bulletins: the node refuses. Retrying…")
	page.waitForValue(`document.querySelector("#feed").innerText.includes("Waiting for bulletins")`, "false")
	node.setInterceptor(nil)
	page.waitForText("#feed-state", "Live")
	page.waitForCount("#feed-list li", 3)

	node.setInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasPrefix(request.URL.Path, "/v1/bulletins/") {
			time.Sleep(time.Second) // a slow link
		}
		return false
	})
	node.publishNumberedBodies(200)
	page.waitForText("#feed-state", "Behind")
	node.setInterceptor(nil)
	page.waitForText("#feed-state", "Live")
	page.waitForText(newestPreview, "body 200")
}

func serveOldRecordsOfOak(response http.ResponseWriter, request *http.Request) bool {
	text, isFormer := strings.CutPrefix(request.URL.Path, "/v1/bulletins/oak/")
	if sequence, _ := strconv.ParseUint(text, 10, 64); isFormer {
		_ = json.MarshalWrite(response, evidence.Record{Sender: "oak", Sequence: sequence})
	}
	return isFormer
}

func TestFeedAndSenderListFollowAChangeOfTheRoster(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(3)
	page := openDashboard(t, node)
	page.waitForCount("#feed-list li", 3)
	page.waitForValue(`(window.firstItem = document.querySelector("#feed-list li")).isConnected`, "true")
	node.setInterceptor(serveOldRecordsOfOak)
	node.updateState(func() {
		senders := node.status.Senders
		senders[0], senders[1], node.status.FormerSequences = client.SenderStatus{Member: "elm"}, senders[0], client.Sequences{"oak": 7}
	})
	page.waitForValue(`[...document.querySelectorAll("#search-sender option")].slice(-2).map(option => option.value).join()`, "elm,oak")
	node.updateState(func() {
		node.status.Senders[0], node.status.Senders[1] = node.status.Senders[1], node.status.Senders[0]
	})
	node.publishNumberedBodies(1)
	page.waitForCount("#feed-list li", 4+7)
	page.waitForText("#delivery-tile .value", "11 ")
	page.waitForValue(`window.firstItem.isConnected`, "true")
}

func TestOlderBulletinsOfACatchUpDoNotEvictTheNewest(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(3)
	page := openDashboard(t, node)
	page.waitForCount("#feed-list li", 3)
	node.setInterceptor(serveOldRecordsOfOak)
	node.updateState(func() { node.status.FormerSequences = client.Sequences{"oak": 150} })
	page.waitForCount("#feed-list li", 100)
	page.waitForText(newestPreview, "body 3")
	page.waitForText("#feed-list li:nth-child(4) strong", "oak #150")
}

// A browser opens at most six HTTP/1.1 connections to a host, for all of its tabs together.
func TestEightTabsStayLive(t *testing.T) {
	node := startFakeNode(t)
	tabs := []*page{openDashboard(t, node)}
	for len(tabs) < 8 {
		ctx, cancel := chromedp.NewContext(tabs[0].ctx)
		t.Cleanup(cancel)
		tab := &page{t: t, ctx: ctx}
		tab.runActions(chromedp.Navigate(node.url))
		tab.submitToken(validToken)
		tab.waitForText("#feed-state", "Live")
		tabs = append(tabs, tab)
	}
	node.publishNumberedBodies(1)
	for _, tab := range tabs {
		tab.waitForText(newestPreview, "body 1")
	}
}

func TestBulletinIsReadableOnAPhone(t *testing.T) {
	node := startFakeNode(t)
	node.publishContents(
		evidence.Content{Body: []byte(strings.Repeat("line\n", 200))},
		evidence.Content{Topic: "settlement-cutoff", ID: "halt-8841", Body: []byte("توقف التداول XYZ!" + strings.Repeat("\r\nline", 200))},
	)
	page := openDashboard(t, node)
	page.runActions(chromedp.EmulateViewport(390, 844))
	page.waitForValue(`[...document.querySelectorAll(".metadata > *, .value")].every(part => part.scrollWidth <= part.clientWidth)`, "true")
	page.waitForValue(`getComputedStyle(document.querySelector("#feed-list .preview")).direction`, "rtl")
	page.clickElement("#feed-list button")
	page.waitForText("#detail-body", "توقف التداول XYZ!"+strings.Repeat("\nline", 200))
	page.saveScreenshot("narrow-detail")

	// The next bulletin has neither this one's scroll position nor the error of its download.
	page.waitForValue(`document.querySelector("#detail-body").scrollTop = 500`, "500")
	isRequested, mayAnswer := make(chan struct{}), make(chan struct{})
	node.setInterceptor(func(response http.ResponseWriter, request *http.Request) bool {
		isProof := strings.HasSuffix(request.URL.Path, "/proof")
		if isProof {
			close(isRequested)
			<-mayAnswer
			writeProblem(response, client.CodeStorageUnavailable)
		}
		return isProof
	})
	page.clickElement("#download-proof")
	<-isRequested
	page.clickElement("#close-detail")
	page.saveScreenshot("narrow-feed")
	page.clickElement("#feed-list li:last-child button")
	close(mayAnswer)
	page.waitForText("#detail-title", "node-0 #1")
	node.publishNumberedBodies(1)
	page.waitForText(newestPreview, "body 1") // The download has failed by now.
	page.waitForValue(`[document.querySelector("#detail-body").scrollTop, document.querySelector("#detail-error").hidden]`, "0,true")
}

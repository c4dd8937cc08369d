package web

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

const newestPreview = "#feed-list .preview"

func TestSignInReloadAndSignOut(t *testing.T) {
	node := startFakeNode(t)
	page := openPage(t, node)
	page.submitToken("wrong-token")
	page.waitForText("#sign-in-error", "This node does not accept that token.")
	page.submitToken("“" + validToken + "”")
	page.waitForText("#sign-in-error", "A token has only ASCII characters and no spaces, but this has “ (U+201C). Copy it without quotes.")
	page.saveScreenshot("sign-in")
	page.submitToken(" " + validToken + " ")
	page.waitForText("#node-name", "node-0")
	page.runActions(chromedp.Reload())
	page.waitForText("#node-state", "Ready")

	const isSignedOut = `sessionStorage.length === 0 && !document.querySelector("#sign-in").hidden && ` +
		`!document.body.textContent.includes("node-0")`
	page.clickElement("#sign-out")
	page.waitForValue(isSignedOut, "true")
	page.submitToken(validToken)
	page.waitForText("#node-name", "node-0")
	node.updateState(func() { node.token = "replaced-token" })
	page.waitForValue(isSignedOut, "true")
	page.waitForText("#sign-in-error", "You were signed out, because this node no longer accepts your token.")
}

func TestTextFromMembersStaysText(t *testing.T) {
	const markup = `<img id="injected" src="x" onerror="document.title='x'"></pre>&amp;`
	node := startFakeNode(t)
	node.status.Problems = []client.Diagnosis{{Severity: client.SeverityWarning, Message: markup, Action: markup}}
	node.status.Peers[0] = client.PeerStatus{Member: "node-1", LegalName: markup, LastError: markup}
	page := openDashboard(t, node)
	node.publishContents(evidence.Content{Body: []byte{0xff, 0xfe}}, evidence.Content{
		ID: markup, Topic: markup, Headers: map[string]string{markup: "\nforged: header"}, Body: []byte(markup + "\u202e\x1b\u2028"),
	})
	const expectedBody = markup + `\u202e\u001b\u2028`
	page.waitForText(newestPreview, expectedBody)
	page.waitForText("#feed-list .tag", markup)
	page.waitForText("#feed-list .code", markup)
	page.waitForText("#feed-list li:last-child .preview", "Binary body, 2 bytes")
	page.waitForText("#problems", markup+" "+markup)
	page.clickElement("#feed-list button")
	page.waitForText("#detail-body", expectedBody)
	page.waitForText("#detail-fields dd:nth-last-of-type(2)", fmt.Sprintf(`%q: "\nforged: header"`, markup))
	page.waitForCount("#injected", 0)
	page.saveScreenshot("detail")
}

func TestMembersShowTheCauseOfSlowness(t *testing.T) {
	node := startFakeNode(t)
	node.status.Problems = []client.Diagnosis{{Severity: client.SeverityWarning, Code: "disk_slow"}}
	peer := &node.status.Peers[0]
	peer.Slow, peer.RoundTripSeconds, peer.HostDelaySeconds = true, 0.04, 0.08
	page := openDashboard(t, node)
	page.waitForText("#member-rows .health", "Slow disk")
	page.waitForText("#member-rows tr:nth-child(3) .health", "Slow")
	page.waitForText("#member-rows tr:nth-child(4)", "Round trip 40 ms, host delay 80 ms")
}

func TestFeedShowsTheNewestBulletinsAndItsState(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(3)
	page := openDashboard(t, node)
	page.waitForCount("#feed-list li", 3)
	// The displayed midpoint is rounded down, and the error bound up, so that they enclose the interval.
	page.waitForText("#feed-list time", "2027-01-06 14:30:00.004500 ±1.6 ms")

	page.clickElement("#pause-feed")
	page.waitForText("#feed-state", "Paused")
	node.publishNumberedBodies(3000)
	page.waitForText("#delivery-tile .value", "3,003 ")
	page.waitForText(newestPreview, "body 3")
	page.clickElement("#pause-feed")
	page.waitForText(newestPreview, "body 3000")
	page.waitForCount("#feed-list li", 100)

	node.updateState(func() { node.status.Health.Live = false })
	page.waitForText("#feed-state", "Not current")
	node.updateState(func() { node.isDown = true })
	page.waitForText("#feed-state", "Reconnecting")
	page.waitForText(".stale #node-state", "No connection")
	page.saveScreenshot("no-connection")
	node.publishContents(evidence.Content{Body: []byte("published during the outage")})
	node.updateState(func() { node.isDown = false })
	page.waitForText(newestPreview, "published during the outage")
	page.waitForCount(".stale", 0)
}

func TestSearchPagesAndDownloadsAProof(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(60)
	page := openDashboard(t, node)
	page.clickElement("#show-search")
	for name, value := range map[string]string{
		"sender": "node-0", "topic": "a&b", "from_time": "2027-01-06T14:30", "to_time": "2027-01-06T14:30:05",
	} {
		page.runActions(chromedp.SetValue(chromedp.CSS("[name="+name+"]"), value))
	}
	page.clickElement("#run-search")
	page.waitForText("#search-state", "50 results so far")
	page.saveScreenshot("search")
	page.clickElement("#load-more")
	page.waitForText("#search-state", "60 results")
	page.waitForText(":focus .preview", "body 51")
	const query = "limit=50&sender=node-0&topic=a%26b&from_time=2027-01-06T14%3A30%3A00Z&to_time=2027-01-06T14%3A30%3A05Z"
	if actual, expected := node.getQueryCalls(), query+"\n"+query+"&page_token=50"; actual != expected {
		t.Errorf("queries are %q, expected %q", actual, expected)
	}

	downloadDirectory := t.TempDir()
	_, err := chromedp.CallBrowser(page.ctx, browser.SetDownloadBehavior,
		browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloadDirectory})
	if err != nil {
		t.Fatal(err)
	}
	page.clickElement("#search-list li:last-child button")
	page.clickElement("#download-proof")
	for ; ; time.Sleep(20 * time.Millisecond) {
		proof, err := os.ReadFile(filepath.Join(downloadDirectory, "proof-node-0-60.json"))
		if strings.Contains(string(proof), `"body 60"`) {
			break
		}
		if page.ctx.Err() != nil {
			t.Fatalf("the downloaded proof is %q with error %v, expected that of sequence 60", proof, err)
		}
	}
}

func TestMembersShowFaultsAndALiarDoesNotScaleThePlot(t *testing.T) {
	node := startFakeNode(t)
	status := &node.status
	status.FaultMargin = -1
	status.Peers[1].Reachable, status.Peers[1].Address = false, "192.0.2.2:7000"
	status.Peers[1].LastError = "the peer sends nothing: it is paused or partitioned"
	status.Peers[6].State = "storage_unavailable"
	status.TimeSources[2] = client.SourceStatus{Member: "node-2", Verdict: "unknown"}
	status.TimeSources[3].Verdict, status.TimeSources[3].Offset.Seconds = "disagrees", 86400
	status.TimeSources[4].Verdict, status.TimeSources[4].Offset.Seconds = "suspect", -0.25
	status.TimeSources[6].Offset.UncertaintySeconds = 0.2
	status.Misbehavior = []client.Misbehavior{{Member: "node-5"}}
	page := openDashboard(t, node)
	page.waitForValue(`[...document.querySelectorAll(".health")].slice(1, 6).map(cell => cell.textContent)`,
		"Healthy,Unreachable,Wrong time,Suspect source,Equivocated")
	page.waitForValue(`document.querySelectorAll(".health")[7].textContent`, "Disk failed")
	page.waitForValue(`document.querySelector("#members").innerText.includes("192.0.2.2:7000: the peer sends nothing")`, "true")
	page.waitForText("#margin-tile.error .value", "−1 of 3")
	page.waitForText("#quorum-tile .value", "9 of 10")
	page.waitForText("#plot-axis", "−500 µs0+500 µs")
	page.waitForText(".track.ahead", "+1 d →")
	page.waitForText(".track.behind", "← −250 ms")
	// node-0 spans -350 µs to 250 µs, so it is 60% of the plot, plus a minimum of 2 pixels.
	page.waitForValue(`Math.round(100 * (document.querySelector(".bar").offsetWidth - 2) / `+
		`document.querySelector(".track").clientWidth)`, "60")
	page.saveScreenshot("faults")

	node.updateState(func() {
		status.Time, status.Health = client.TimeStatus{}, client.Health{HasStorage: true, HasQuorum: true}
	})
	page.waitForText("#time-tile.error .value", "Unavailable ")
	page.waitForText("#node-state", "No trusted time")
	page.runActions(chromedp.EmulateViewport(390, 844))
	page.waitForValue("document.documentElement.scrollWidth <= innerWidth", "true")
	page.saveScreenshot("narrow")
}

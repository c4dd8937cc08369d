package web

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/hillcrest-clearing/quorate/client"
)

func TestRemovedMemberShowsNoOutage(t *testing.T) {
	node := startFakeNode(t)
	page := openDashboard(t, node)
	node.updateState(func() {
		node.status.Health, node.status.FaultMargin = client.Health{HasStorage: true}, -6
		node.status.Problems = []client.Diagnosis{{Severity: client.SeverityError, Code: "key_removed"}}
	})
	page.waitForText("#node-state", "Not a member")
	page.waitForCount(":is(#time-tile, #margin-tile, #quorum-tile, #members)[hidden]", 4)
}

func TestSmallScreenShowsAllProblemsAndTheFirstResult(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(3)
	problem := client.Diagnosis{Severity: client.SeverityWarning, Action: strings.Repeat("Repair it. ", 15)}
	node.status.Problems = slices.Repeat([]client.Diagnosis{problem}, 3)
	page := openDashboard(t, node)
	page.runActions(chromedp.EmulateViewport(375, 553))
	page.waitForCount("#problems p", 3)
	page.waitForValue(`(problems => problems.scrollHeight <= problems.clientHeight)(document.querySelector("#problems"))`, "true")
	page.clickElement("#show-search")
	page.waitForValue(`document.querySelector("#search-form").requestSubmit()`, "undefined")
	const isInView = `(item => (box => item.contains(document.elementFromPoint(box.x + box.width / 2, box.bottom - 5)))` +
		`(item.getBoundingClientRect()))(document.querySelector(%q))`
	page.waitForValue(fmt.Sprintf(isInView, "#search-list li"), "true")
	page.saveScreenshot("small-screen")
}

func TestFocusStaysInTheListWhenItsBulletinLeaves(t *testing.T) {
	node := startFakeNode(t)
	node.publishNumberedBodies(1)
	page := openDashboard(t, node)
	for index, opensDialog := range []bool{false, true} {
		page.waitForValue(`document.querySelector("#feed-list button").focus()`, "undefined")
		if opensDialog {
			page.waitForValue(`document.activeElement.click()`, "undefined")
		}
		node.publishNumberedBodies(101 + index)
		page.waitForText(newestPreview, fmt.Sprint("body ", 101+index))
		if opensDialog {
			page.clickElement("#close-detail")
		}
		page.waitForValue("document.activeElement.id", "feed-list")
	}
}

package web

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The layout of one paragraph takes time that is quadratic in its length, so each must be short.
func TestLargeBodyIsLaidOutInShortSegments(t *testing.T) {
	node := startFakeNode(t)
	page := openDashboard(t, node)
	for index, unit := range []string{"توقف التداول ", "ت", "\x00", "aא1", "\u0301", "\U0001F600", "\n", "\t"} {
		count := evidence.MaxBodySize / len(unit)
		node.publishContents(evidence.Content{Body: []byte(strings.Repeat(unit, count))})
		page.waitForCount("#feed-list li", index+1)
		start := time.Now()
		page.clickElement("#feed-list button")
		page.waitForValue(fmt.Sprintf(`document.querySelector("#detail-body").textContent === %q.repeat(%d)`,
			strings.NewReplacer("\x00", `\u0000`).Replace(unit), count), "true")
		page.waitForValue(`[...document.querySelector("#detail-body").childNodes].every(part =>
			[...part.textContent].length <= 2048 && part.textContent.isWellFormed() &&
			getComputedStyle(part).display === "inline-block")`, "true")
		page.saveScreenshot(fmt.Sprint("large-body-", index))
		page.clickElement("#close-detail")
		t.Logf("%q opened and closed in %s", unit, time.Since(start))
	}
}

func TestCopyOfALargeBodyHasNoAddedLineFeed(t *testing.T) {
	node := startFakeNode(t)
	node.publishContents(evidence.Content{Body: []byte(strings.Repeat("abc", 20000))})
	page := openDashboard(t, node)
	page.clickElement("#feed-list button")
	page.waitForValue(`(getSelection().selectAllChildren(document.querySelector("#detail-body")),
		getSelection().toString() === "abc".repeat(20000))`, "true")
}

func TestSpacesOfLabelsAreShownAndSearched(t *testing.T) {
	node := startFakeNode(t)
	node.publishContents(evidence.Content{Topic: "XYZ  halt", ID: "halt  1"})
	page := openDashboard(t, node)
	page.waitForValue(`[...document.querySelectorAll("#feed-list :is(.tag, .code)")].map(label => label.innerText)`, "XYZ  halt,halt  1")
	page.runSearch("id", "  ")
	page.waitForText("#search-state", "0 results")
}

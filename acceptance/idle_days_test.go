package acceptance

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// setSourceDay sets n's source to noon of that day of April 2061.
func setSourceDay(n *node, day int) (noon time.Time) {
	noon = time.Date(2061, time.April, day, 12, 0, 0, 0, time.UTC)
	n.source.offset.Store(int64(noon.Sub(getTrueTime())))
	return noon
}

// advanceToDay is setSourceDay for a running node that is the only member.
func advanceToDay(t *testing.T, n *node, day int) {
	t.Helper()
	noon := setSourceDay(n, day)
	waitUntil(t, "the node has the time of the new day", func() bool {
		if strings.Contains(string(n.sendRequest("/v1/time", "").body), `"earliest":"`+noon.Format(time.DateOnly)) {
			return true
		}
		captureCommand(t, n.addConnectionFlags("time", "reset")...)
		time.Sleep(time.Second) // The next reset would discard the round that this one starts.
		return false
	})
}

// The group publishes on days 6 and 9, and runs without bulletins on day 7. docs/auditing.md has the filter for day 6.
func TestDocumentedDownloadProvesTheDayBeforeIdleDays(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 1)
	n := c.nodes[0]
	enableRetention(t, n)
	setSourceDay(n, 6)
	startNodes(t, n)
	n.publishBulletin(t, object{"body": "before"}, http.StatusCreated)
	waitUntil(t, "the archive has a checkpoint", func() bool { return len(listMatches(t, n.getPath(checkpointPattern))) > 0 })
	advanceToDay(t, n, 7)
	waitUntil(t, "the archive has a checkpoint of the idle day", func() bool {
		return len(listMatches(t, n.getPath("archive/checkpoints/2061-04-07/*.checkpoint"))) > 0
	})
	advanceToDay(t, n, 9)
	n.publishBulletin(t, object{"body": "after"}, http.StatusCreated)
	verifyArchive := func() error {
		exitCode, stdout, stderr := captureCommand(t, "verify", "--roster", c.rosterPath, "--require-complete",
			"--from-time", "2061-04-06", "--to-time", "2061-04-06", n.getPath("archive"))
		if exitCode != 0 {
			return errors.New(stdout + stderr)
		}
		return nil
	}
	waitUntil(t, "the whole archive proves day 6", func() bool { return verifyArchive() == nil })
	terminateNode(t, n)

	filter := regexp.MustCompile(`rclone copy --include '2027-01-(\S+)' member`).FindSubmatch(readFile(t, "../docs/auditing.md"))
	if filter == nil {
		t.Fatal("docs/auditing.md has another download command: apply its selection here")
	}
	for _, path := range listMatches(t, n.getPath("archive/*/*/*")) {
		if isIncluded, _ := filepath.Match("2061-04-"+string(filter[1]), filepath.Base(path)); !isIncluded {
			requireNoError(t, os.RemoveAll(path))
		}
	}
	if len(listArchiveFiles(t, n)) == 0 {
		t.Fatal("the filter selects no archive file, expected that of day 6")
	}
	requireNoError(t, verifyArchive())
}
